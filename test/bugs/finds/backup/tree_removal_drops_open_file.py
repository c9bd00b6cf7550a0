#!/usr/bin/env python3
"""A silent mount must keep an open file that it has itself removed, also by `roamfs rm -r` (docs/limits.md, bug 886).

--control removes the tree with rm(1).
"""
from backup_common import *


def check_silence(simulation):
    vancouver, content = simulation.get_mount_path("vancouver"), os.urandom(300_000)
    os.mkdir(f"{vancouver}/shot")
    write_file(f"{vancouver}/shot/cache", content)
    descriptor = os.open(f"{vancouver}/shot/cache", os.O_RDONLY)
    require_success(run_program(*(() if IS_CONTROL else (PROGRAM,)), "rm", "-r", f"{vancouver}/shot"))
    # A child process would close the descriptor, which waits for the mount. So one that is started now also ends the pause.
    command = f"{PROGRAM} sim mount {{}} vancouver-1 --dir {simulation.directory}"
    require_success(run_program("sh", "-c", f"{command.format('pause')} && sleep 105 && {command.format('resume')}", timeout_s=150))
    time.sleep(2)
    try:
        outcome = "the synced bytes" if os.pread(descriptor, len(content), 0) == content else "other bytes"
        os.close(descriptor)
    except OSError as error:
        outcome = errno.errorcode[error.errno]
    report_result("a read after the pause", outcome, "the synced bytes")


run_script(check_silence, "--sites", 2, "--shards", 4)
