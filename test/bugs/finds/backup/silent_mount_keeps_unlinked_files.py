#!/usr/bin/env python3
"""A mount that is silent for longer than 90 s keeps its open, unlinked files (bug 886).

The mount is paused right after it has synced an O_TMPFILE, an unlinked file and a replaced one. It also has a file open that
another site removed 35 s earlier. --control pauses for 10 s.
"""
import os
import time

from backup_common import *


def check_silence(simulation):
    vancouver, london = simulation.get_mount_path("vancouver"), simulation.get_mount_path("london")
    content, descriptors = os.urandom(300_000), {}
    for name, mount_path in ("reported", london), ("unlinked", vancouver), ("replaced", london), ("new", vancouver):
        write_file(f"{mount_path}/{name}", content if name != "new" else b"new version")
    descriptors["reported"] = os.open(f"{vancouver}/reported", os.O_RDONLY)
    os.unlink(f"{london}/reported")
    time.sleep(35)
    for name in "unlinked", "replaced":
        descriptors[name] = os.open(f"{vancouver}/{name}", os.O_RDONLY)
    descriptors["O_TMPFILE"] = os.open(vancouver, os.O_TMPFILE | os.O_RDWR)
    os.write(descriptors["O_TMPFILE"], content)
    os.fsync(descriptors["O_TMPFILE"])
    os.rename(f"{vancouver}/new", f"{vancouver}/replaced")
    os.unlink(f"{vancouver}/unlinked")
    # A child process would close the descriptors, which waits for the mount. So one that is started now also ends the pause.
    pause_s = 10 if IS_CONTROL else 135
    command = f"{PROGRAM} sim mount {{}} vancouver-1 --dir {simulation.directory}"
    require_success(run_program("sh", "-c", f"{command.format('pause')} && sleep {pause_s} && {command.format('resume')}", timeout_s=pause_s + 60))
    time.sleep(5)
    for name, descriptor in descriptors.items():
        try:
            outcome = "the synced bytes" if os.pread(descriptor, len(content), 0) == content else "other bytes"
            os.close(descriptor)
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        report_result(f"a read of the {name} file after the pause", outcome, "the synced bytes")


run_script(check_silence, "--sites", 3, "--shards", 4)
