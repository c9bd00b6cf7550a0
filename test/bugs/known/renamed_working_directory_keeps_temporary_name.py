"""A working directory gets the mount's temporary name, under the wrong parent, when its own mount renames it after another mount did.

Vancouver renames old/shot to new/shot. Tokyo, where a process is in that directory, renames it on to done/shot.
The relocation that waited for the rename's lock then moves the kernel's dentry to new/.roamfs-RANDOM. No fault is injected.
Control: tokyo calls stat on new/shot before its rename.
"""
from known_common import *

ROUND_COUNT = 5


def check_working_directory(cluster):
    cluster.start_sites(rtt="40ms")
    vancouver, tokyo = cluster.get_path("vancouver-1"), cluster.get_path("tokyo-1")
    for name in ("old", "new", "done"):
        cluster.create_file(name, name.encode())
    for index in range(ROUND_COUNT):
        name = f"shot{index}"
        os.mkdir(f"{vancouver}/old/{name}")
        os.chdir(f"{tokyo}/old/{name}")
        os.rename(f"{vancouver}/old/{name}", f"{vancouver}/new/{name}")
        if IS_CONTROL:
            os.stat(f"{tokyo}/new/{name}")
        os.rename(f"{tokyo}/new/{name}", f"{tokyo}/done/{name}")
        time.sleep(float(os.environ.get("DELAY", 1)))
        path = try_call(os.getcwd).removeprefix(tokyo)
        report_result(path == f"/done/{name}", "getcwd after the own rename", path, f"/done/{name}")
        content = try_call(read_file, "../file")
        report_result(content == b"done", "content of ../file", content, b"done")
        path = try_call(os.getcwd).removeprefix(tokyo)
        report_result(path == f"/done/{name}", "getcwd after the use of a relative path", path, f"/done/{name}")


run_check(check_working_directory)
