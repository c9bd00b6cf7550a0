"""Nodes on tmpfs disks that a script can fill. The importing script restarts in a private mount namespace."""
import contextlib, sys
from history_common import *

if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"HAS_MOUNT_NAMESPACE": "1"})


@contextlib.contextmanager
def use_small_disks(simulation, nodes):
    """The simulation needs a second site, which confirms that the copied disks are current."""
    simulation.stop_cluster()
    mount_points = []
    for node in nodes:
        disk, data_directory = simulation.directory / node, simulation.directory / "sim/data" / node
        disk.mkdir()
        for command in (["mount", "-t", "tmpfs", "-o", "size=1100m", "tmpfs", disk], ["cp", "-a", data_directory, disk / "data"], ["mount", "--bind", disk / "data", data_directory]):
            subprocess.run(command, check=True)
        mount_points += [data_directory, disk]
    try:
        simulation.start_cluster()
        yield
    finally:
        simulation.stop_cluster(), subprocess.run(["umount", "--lazy", *mount_points])


def set_disks_full(simulation, nodes, is_full):
    """With is_full, leave 450 MiB free, which is below the reserve of 512 MiB."""
    for node in nodes:
        with open(simulation.directory / node / "filler", "wb") as file:
            status = os.statvfs(file.fileno())
            if is_full:
                os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - 450 * MIB)
    time.sleep(5)


def get_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
