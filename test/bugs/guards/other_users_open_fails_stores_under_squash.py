#!/usr/bin/env python3
"""On a mount with root squash, the stores of a file's owner are discarded without a fault (G24, G15), if the file's
latest O_RDWR open there was that of another user, who has closed it and has lost write access since.

The page fault requests the write lease with that user's credentials. With --control, the other user does not open the file.
"""
import mmap
from guards_common import *

OWNER_UID, OTHER_UID, LENGTH, ROUND_COUNT = 1000, 1001, 1 << 20, 5


def test_stores(simulation):
    remote = simulation.get_mount_point("vancouver-1")
    squashed = simulation.start_mount("squashed", "tokyo", certificate_flags=["--root-squash"])
    for index in range(ROUND_COUNT):
        path, remote_path = f"{squashed}/{index}", f"{remote}/{index}"
        write_file(remote_path, b"o" * LENGTH, 0o666, OWNER_UID, OWNER_UID)
        owner_reader, parent_writer = os.pipe()
        parent_reader, owner_writer = os.pipe()

        def store_and_sync():
            descriptor = os.open(path, os.O_RDWR)
            os.write(owner_writer, b"."), os.read(owner_reader, 1)
            os.fchmod(descriptor, 0o644)
            mapping = mmap.mmap(descriptor, 0)
            mapping[:4] = b"SSSS"
            os.write(owner_writer, b"."), os.read(owner_reader, 1)
            return get_errno_name(mapping.flush)

        owner = UserProcess(OWNER_UID, store_and_sync)
        os.read(parent_reader, 1)
        if not IS_CONTROL:
            run_as_user(OTHER_UID, lambda: os.close(os.open(path, os.O_RDWR)))
        os.write(parent_writer, b"."), os.read(parent_reader, 1)
        with open(remote_path, "r+b", buffering=0) as file:
            file.seek(LENGTH // 2), file.write(b"W" * 4)
        os.write(parent_writer, b".")
        outcome = (owner.get_result(), read_file(remote_path)[:4])
        report_result(outcome == ("success", b"SSSS"), "msync after another site's write to another page, and the content", outcome, ("success", b"SSSS"))
    print(read_file(f"{simulation.directory}/squashed.log").decode()[-400:])


run_test(test_stores, "--sites", "2")
