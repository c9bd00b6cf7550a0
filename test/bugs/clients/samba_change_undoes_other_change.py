"""smbd writes what its client has not sent, and so undoes another site's change.

A change of the access time also stores smbd's copy of the write time. A refused change of the size is followed by a write
of a zero; a preloaded library injects that refusal, and delays the write. With --control the client sends neither change.
"""
import concurrent.futures
import os
import random
import struct
import time
import unittest.mock

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import start_samba_server
from smb2_queries import QuerySession

BASIC_INFORMATION, END_OF_FILE_INFORMATION = 4, 20
FILETIME_OF_2020 = 132223104000000000
DURATION_SECONDS = 10
FAULT_LIBRARY_SOURCE = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

#define FAULT_LENGTH 10

int ftruncate(int descriptor, off_t length) {
    errno = EHOSTUNREACH;
    return length == FAULT_LENGTH ? -1 : syscall(SYS_ftruncate, descriptor, length);
}

ssize_t pwrite(int descriptor, const void *data, size_t length, off_t offset) {
    sleep(offset == FAULT_LENGTH - 1 ? 4 : 0);
    return syscall(SYS_pwrite64, descriptor, data, length, offset);
}
"""


def set_access_times(session, deadline):
    handle, count = session.open_file("shot/scene"), 0
    while time.monotonic() < deadline and not IS_CONTROL:
        count += 1
        status = session.set_information(handle, BASIC_INFORMATION, struct.pack("<QQQQI4x", 0, FILETIME_OF_2020 + count, 0, 0, 0))
        require_condition(status == "SUCCESS", f"SET_INFO returned {status}")


def check_times(shot, port):
    (shot / "scene").touch()
    deadline, count, undone_count = time.monotonic() + DURATION_SECONDS, 0, 0
    setter = concurrent.futures.ThreadPoolExecutor(1).submit(set_access_times, QuerySession(port), deadline)
    while time.monotonic() < deadline:
        count += 1
        os.utime(shot / "scene", (count, count))
        time.sleep(random.uniform(0.1, 0.3))
        undone_count += (shot / "scene").stat().st_mtime != count
    setter.result()
    report_check(undone_count == 0, f"write times of {count} that were undone", undone_count, 0)


def check_size(shot, port):
    (shot / "log").touch()
    session = QuerySession(port)
    handle = session.open_file("shot/log")
    change = concurrent.futures.ThreadPoolExecutor(1).submit(
        lambda: IS_CONTROL or session.set_information(handle, END_OF_FILE_INFORMATION, struct.pack("<Q", 10)))
    time.sleep(2)
    (shot / "log").write_bytes(b"0123456789")
    status, content = change.result(), (shot / "log").read_bytes()
    report_check(IS_CONTROL or status == "HOST_UNREACHABLE", "status of the refused change of the size", status, "HOST_UNREACHABLE")
    report_check(content == b"0123456789", "the other site's bytes", content, b"0123456789")


def check_changes(simulation):
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    library = simulation.work_directory / "fault.so"
    run_command("gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, input=FAULT_LIBRARY_SOURCE)
    with unittest.mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
        port = start_samba_server(simulation, "tokyo")
    check_times(shot, port)
    check_size(shot, port)


run_check(check_changes)
