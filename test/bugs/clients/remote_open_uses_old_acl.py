"""An open at a remote site can use the old ACL of a file, although it has started after the change has returned.

It needs other calls on that file beside it, and shows in about one change of 200. There is no fault. --control serialises the calls on each file.
With --directory, the change is a chmod of the file's directory.
"""
import contextlib
import multiprocessing
import os
import random
import struct
import sys
import time

from clients_common import IS_CONTROL, Simulation, report_check, require_condition, run_check

CHANGES_DIRECTORY = "--directory" in sys.argv
DURATION_SECONDS = 90
FILE_COUNT, READER_COUNT, READER_ID = 60, 40, 1002
# The permissions admit the reader at even versions. Its started version is ahead of the confirmed one during a change.
started_versions, confirmed_versions = multiprocessing.RawArray("q", FILE_COUNT), multiprocessing.RawArray("q", FILE_COUNT)
start_times = multiprocessing.RawArray("d", FILE_COUNT)
wrong_count = multiprocessing.RawValue("q")
file_locks = [multiprocessing.Lock() if IS_CONTROL else contextlib.nullcontext() for _ in range(FILE_COUNT)]


def encode_acl(reader_bits: int) -> bytes:
    entries = [(0x01, 6, -1), (0x02, reader_bits, READER_ID), (0x04, 4, -1), (0x10, 4, -1), (0x20, 4, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def is_running(deadline: float) -> bool:
    return time.monotonic() < deadline and wrong_count.value == 0


def change_permissions(path: str, index: int, deadline: float) -> None:
    while is_running(deadline):
        time.sleep(random.uniform(0.5, 4))
        start_times[index] = time.monotonic()
        started_versions[index] += 1
        if CHANGES_DIRECTORY:
            os.chmod(path, 0o700 if started_versions[index] % 2 else 0o755)
        else:
            os.setxattr(f"{path}/file", "system.posix_acl_access", encode_acl(0 if started_versions[index] % 2 else 4))
        confirmed_versions[index] += 1


def is_open_refused(name: str) -> bool:
    try:
        os.close(os.open(name, os.O_RDONLY))
    except PermissionError:
        return True
    return False


def open_files(directory: str, deadline: float) -> None:
    os.chdir(directory)
    os.setgroups([])
    os.setgid(READER_ID)
    os.setuid(READER_ID)
    while is_running(deadline):
        changing = [index for index in range(FILE_COUNT) if time.monotonic() - start_times[index] < 0.3]
        index = random.choice(changing if changing and random.random() < 0.6 else range(FILE_COUNT))
        with file_locks[index]:
            version = confirmed_versions[index]
            if is_open_refused(f"{index}/file") != bool(version % 2) and version == started_versions[index]:
                wrong_count.value += 1
        time.sleep(random.uniform(0, 0.1))


def check_opens(simulation: Simulation) -> None:
    require_condition(os.geteuid() == 0, "only root can act as another user")
    owner_directory, remote_directory = (simulation.get_mount_path(site) / "shot" for site in ("vancouver", "tokyo"))
    owner_directory.mkdir()
    for index in range(FILE_COUNT):
        (owner_directory / str(index)).mkdir(0o755)
        (owner_directory / str(index) / "file").touch(0o644)
    deadline = time.monotonic() + DURATION_SECONDS
    workers = [multiprocessing.Process(target=change_permissions, args=(str(owner_directory / str(index)), index, deadline)) for index in range(FILE_COUNT)]
    workers += [multiprocessing.Process(target=open_files, args=(str(remote_directory), deadline)) for _ in range(READER_COUNT)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    require_condition(not any(worker.exitcode for worker in workers), "a worker has failed")
    report_check(wrong_count.value == 0, f"opens with old permissions in {sum(confirmed_versions)} changes", wrong_count.value, 0)


run_check(check_opens)
