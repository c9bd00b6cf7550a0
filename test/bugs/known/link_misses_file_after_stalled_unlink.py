"""X1: linkat of a descriptor gives ENOENT after the kernel has subtracted a stalled unlink from the count that a later fstat has stored.

With --rename, a rename replaces the name. With --untraceable, the mount is in another PID namespace. Control: no fstat during the stall.
"""
from known_common import *

sys.path.append(os.path.join(os.path.dirname(__file__), "../history"))
import stall_common  # noqa: E402

stall_common.STALL_SECONDS = 1.5


def check_link(cluster):
    cluster.start_sites(rtt=f"{stall_common.RTT_MS}ms")
    mount = cluster.mount_in_pid_namespace("tokyo") if "--untraceable" in sys.argv else "tokyo-1"
    relative_path = cluster.create_file("directory", b"x")
    owner_path, path = cluster.get_path("vancouver-1", relative_path), cluster.get_path(mount, relative_path)
    os.chmod(owner_path, 0o4644)  # For other modes, fs.protected_hardlinks makes linkat fetch the attributes again.
    os.link(owner_path, f"{owner_path}-second")
    write_file(f"{owner_path}-other", b"y")
    descriptor, owner_descriptor = os.open(path, os.O_PATH), os.open(owner_path, os.O_PATH)
    remove_name = (lambda: os.rename(f"{path}-other", f"{path}-second")) if "--rename" in sys.argv else (lambda: os.unlink(f"{path}-second"))
    with stall_common.stall_call(remove_name, lambda: os.fstat(owner_descriptor).st_nlink == 1):
        if not IS_CONTROL:
            os.fstat(descriptor)
    # src_dir_fd selects linkat with AT_SYMLINK_FOLLOW.
    error = try_call(lambda: os.link(f"/proc/self/fd/{descriptor}", f"{path}-third", src_dir_fd=descriptor))
    report_result(error is None, "error of linkat", error, None)


run_check(check_link)
