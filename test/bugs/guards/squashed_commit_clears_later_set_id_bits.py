"""On a mount with root squash, set-ID bits that a file's owner sets with fchmod are removed again by the close.

The commit of the earlier, buffered writes has no credentials, so the nodes take it for a write of user 65534.
No fault is injected, and all callers are user 2001.
Control: the certificate has no root squash.
"""
from guards_common import *

USER_ID = 2001


def get_mode(path):
    return oct(os.stat(path).st_mode & 0o7777)


def set_mode_before_close(path, mode):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o755)
    os.write(descriptor, b"version 1")
    os.fsync(descriptor)
    os.write(descriptor, b"version 2")
    os.fchmod(descriptor, mode)
    os.close(descriptor)


def check_modes(simulation):
    directory = f"{simulation.get_mount_point('vancouver-1')}/tools"
    make_directory(directory, 0o755, USER_ID, USER_ID)
    squashed = simulation.start_mount("workstation", "vancouver", certificate_flags=[] if IS_CONTROL else ["--root-squash"]) + "/tools"
    for mode in (0o2755, 0o4755):
        run_as_user(USER_ID, lambda: set_mode_before_close(f"{squashed}/{mode:o}", mode))
        actual = get_mode(f"{directory}/{mode:o}")
        report_result(actual == oct(mode), "mode at another mount after write, fchmod and close", actual, oct(mode))


run_test(check_modes, "--sites", "1")
