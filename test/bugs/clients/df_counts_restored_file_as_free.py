"""After `trash restore`, df still counts the bytes of the restored file as free."""
from clients_common import *

FILE_MIB = 100
TOPOLOGY = 'shards = 2\n[[sites]]\nname = "vancouver"\ncapacities_mib = [300, 300, 300]\n'


def get_available_mib(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize >> 20


def wait_for_available_mib(path, is_expected):
    """Return the available space once is_expected accepts it, or after a timeout."""
    deadline = time.monotonic() + 15
    while not is_expected(available_mib := get_available_mib(path)) and time.monotonic() < deadline:
        time.sleep(0.2)
    return available_mib


def check_space(simulation):
    root = simulation.get_mount_path("vancouver")
    (root / "file").write_bytes(os.urandom(FILE_MIB << 20))
    limit_mib = 300 - FILE_MIB
    require_condition(wait_for_available_mib(root, lambda mib: mib <= limit_mib) <= limit_mib, "df does not count the file")
    (root / "file").unlink()
    require_condition(wait_for_available_mib(root, lambda mib: mib > limit_mib) > limit_mib, "df does not count the trash as free")
    run_command(PROGRAM, "trash", "restore", root / "file")
    available_mib = wait_for_available_mib(root, lambda mib: mib <= limit_mib)
    report_check(available_mib <= limit_mib, "available MiB after the restore", available_mib, f"at most {limit_mib}")


with tempfile.NamedTemporaryFile("w", suffix=".toml") as topology:
    print(TOPOLOGY, file=topology, flush=True)
    run_check(check_space, "--topology", topology.name, "--trash-retention", "1h")
