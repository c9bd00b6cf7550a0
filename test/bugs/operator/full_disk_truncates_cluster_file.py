"""A membership command on a full disk truncates the cluster file, so the command cannot be repeated.

The administrator's cluster file is on a small file system that is full. `site add` rewrites it in place, and needs one more block.
The cluster file is the only record of the node numbers and of revoked_serials on that machine.

--control leaves the file system free.
"""
from operator_common import *

BLOCK_BYTES = 4096


def run_site_add(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    disk = cluster.directory / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", disk], check=True)
    try:
        path, original = disk / "cluster.toml", cluster.cluster_file.read_text()
        path.write_text(original)
        if not IS_CONTROL:
            write_file(disk / "other", bytes(65536 - BLOCK_BYTES))
        command = ["site", "add", f"seoul={cluster.allocate_addresses(40)}", "--cluster", path, "--cert", "admin.pem"]
        print(cluster.run_command(*command, check=False).stderr.strip())
        print(f"the cluster file had {len(original)} bytes, and has {path.stat().st_size}")
        (disk / "other").unlink(missing_ok=True)
        result = cluster.run_command(*command, check=False)
        report_result("repeated command, with free space", result.stderr.strip() if result.returncode else "success", "success")
    finally:
        subprocess.run(["umount", disk], check=True)


run_scenario(run_site_add, ["tokyo"])
