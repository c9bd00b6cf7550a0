"""A refused write lock that overlaps a read lock of its owner stays in force on the overlap, and only there.

A descriptor at tokyo has a read lock on bytes 0 to 3. Its request for a write lock on bytes 0 to 7 is granted at vancouver, but the reply is lost.
The mount then unlocks bytes 4 to 7, and does not restore the read lock. With --control the link is cut in both directions, so the request is not applied.
"""
import errno
import fcntl
import os
import struct
import time

from leads_common import IS_CONTROL, SetupError, report_result, run_roamfs, run_scenario, write_file

LOCK_FORMAT = "hhqqi4x"
TYPE_SYMBOLS = {fcntl.F_RDLCK: "R", fcntl.F_WRLCK: "W", fcntl.F_UNLCK: "-"}


def call_fcntl(descriptor, command, lock_type, start, length):
    """Return the lock type of the result."""
    return struct.unpack(LOCK_FORMAT, fcntl.fcntl(descriptor, command, struct.pack(LOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)))[0]


def check_refused_conversion(simulation):
    owner_path, remote_path = (f"{simulation.get_mount(name)}/records" for name in ("vancouver-1", "tokyo-1"))
    write_file(owner_path, bytes(8))
    run_roamfs("hold", owner_path, "--at", "vancouver")
    holder = os.open(remote_path, os.O_RDWR)
    call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 0, 4)
    simulation.run_command("link", "vancouver", "tokyo", "--down", *([] if IS_CONTROL else ["--one-way"]))
    try:
        call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 8)
        raise SetupError("the lock request in the cut was not refused")
    except OSError as error:
        if error.errno != errno.EHOSTUNREACH:
            raise
    simulation.run_command("heal")
    time.sleep(10)
    observer = os.open(owner_path, os.O_RDWR)
    locks = "".join(TYPE_SYMBOLS[call_fcntl(observer, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, offset, 1)] for offset in range(8))
    report_result(locks in ("RRRR----", "WWWWWWWW"), "lock type of each byte, 10 s after the heal", locks, "RRRR---- or WWWWWWWW")


run_scenario(check_refused_conversion, "--sites", 2, "--shards", 4)
