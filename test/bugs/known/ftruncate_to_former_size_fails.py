"""ftruncate by an untraceable caller fails with EINTR although no other mount uses the file (X1, G15, G28).

The caller is outside the mount's PID namespace. Case "regrow" truncates a file to 0 and back to its former size, which fails
on each repetition, so a runtime that repeats after EINTR never returns. Case "concurrent" has two threads that truncate one file.
Control: the same calls on a mount that can trace its callers.
"""
from known_common import *

SIZE, RETRY_SECONDS, CALL_COUNT = 8192, 10, 50
libc.ftruncate.argtypes = [ctypes.c_int, ctypes.c_long]


def truncate_once(descriptor, size):
    return "ok" if libc.ftruncate(descriptor, size) == 0 else errno.errorcode[ctypes.get_errno()]


def check_regrowth(path, flags, description):
    write_file(path, b"x" * SIZE)
    descriptor = os.open(path, flags)
    if not flags & os.O_TRUNC:
        os.ftruncate(descriptor, 0)
    attempt_count, deadline = 1, time.monotonic() + RETRY_SECONDS
    while (result := truncate_once(descriptor, SIZE)) == "EINTR" and time.monotonic() < deadline:
        attempt_count += 1
        time.sleep(0.01)
    os.close(descriptor)
    report_result((result, attempt_count) == ("ok", 1), f"regrow: ftruncate({SIZE}) after {description}", f"{result} at attempt {attempt_count}", "ok at attempt 1")


def check_concurrent_calls(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    futures = [start_call(lambda base: [truncate_once(descriptor, base + index) for index in range(CALL_COUNT)], base) for base in (100_000, 200_000)]
    failed_count = sum(result != "ok" for future in futures for result in future.result())
    os.close(descriptor)
    report_result(failed_count == 0, f"concurrent: failures of {2 * CALL_COUNT} calls", failed_count, 0)


def check_truncation(cluster):
    cluster.start_sites(rtt="20ms")
    mount = "vancouver-1" if IS_CONTROL else cluster.mount_in_pid_namespace("vancouver")
    check_regrowth(cluster.get_path(mount, "first"), os.O_RDWR, "ftruncate(0)")
    check_regrowth(cluster.get_path(mount, "second"), os.O_RDWR | os.O_TRUNC, "open(O_TRUNC)")
    check_concurrent_calls(cluster.get_path(mount, "third"))


run_check(check_truncation)
