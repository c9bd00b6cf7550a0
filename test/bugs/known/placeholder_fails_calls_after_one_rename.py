"""After one completed rename at another mount, `cp FILE DIRECTORY` and inotify_add_watch give ESTALE, and link gives EINVAL.

The new parent is busy with mkdir calls of this mount, so the lookup gets a placeholder inode, and these calls are not repeated.
The directory is some process's working directory, on an ordinary mount. The file is on a mount that cannot trace its callers.
No fault is injected. Control: the mkdir calls go to another directory.
"""
from known_common import *
import itertools

ROUND_COUNT, IN_MODIFY = 3, 2


def watch_path(path):
    descriptor = libc.inotify_init()
    result, error_number = libc.inotify_add_watch(descriptor, path.encode(), IN_MODIFY), ctypes.get_errno()
    os.close(descriptor)
    if result < 0:
        raise OSError(error_number, "inotify_add_watch")


def copy_into(path):
    return subprocess.run(["cp", __file__, path], capture_output=True, text=True).stderr.rpartition(": ")[2].strip() or None


def link_file(path):
    os.link(path, f"{path}.link")


def make_directories(prefix, stop_event):
    for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        os.mkdir(f"{prefix}-{index}")


def check_calls(cluster):
    cluster.start_sites(rtt="40ms")
    vancouver = cluster.get_path("vancouver-1")
    for name in ("old", "new", "other"):
        cluster.create_file(name, b"")
    for mount, calls in (("tokyo-1", (copy_into, watch_path)), (cluster.mount_in_pid_namespace("tokyo"), (link_file,))):
        tokyo, stop_event = cluster.get_path(mount), threading.Event()
        loads = [start_call(make_directories, f"{tokyo}/{'other' if IS_CONTROL else 'new'}/{mount}-{index}", stop_event) for index in range(2)]
        for call in calls:
            errors = []
            for index in range(ROUND_COUNT):
                name, is_file = f"{call.__name__}{index}", call is link_file
                write_file(f"{vancouver}/old/{name}", b"frame") if is_file else os.mkdir(f"{vancouver}/old/{name}")
                os.stat(f"{tokyo}/old/{name}")
                shell = subprocess.Popen(["sleep", "60"], cwd="/" if is_file else f"{tokyo}/old/{name}")
                os.rename(f"{vancouver}/old/{name}", f"{vancouver}/new/{name}")
                errors.append(try_call(call, f"{tokyo}/new/{name}"))
                shell.kill()
                shell.wait()
            report_result(not any(errors), f"errors of {call.__name__} on {mount}", errors, "none")
        stop_event.set()
        assert not any(load.result(30) for load in loads), "a mkdir has failed"


run_check(check_calls)
