#!/usr/bin/env python3
"""G28, X22: with no fault, calls on a file in the root directory that another mount appends to block until the load ends.

One mount writes the file, seeks to its end, reads its last page, and links and unlinks a second name in the root.
A remount with unchanged flags drops that mount's unused dentries, as memory pressure does. --control puts both names in a subdirectory.
With --no-eviction, only the mount's first internal lookup can block.
With --no-clone, open_tree(2) gives EPERM in all processes of the simulation, as it does for a mount without CAP_SYS_ADMIN.
"""
import sys, threading
from core_common import deny_open_tree
from history_common import *

DURATION_SECONDS, MS_REMOUNT_NOSUID_NODEV = 20, 32 | 2 | 4


def check_call_durations(simulation, is_control):
    vancouver, tokyo = (Path(simulation.get_mount_point(mount), "directory" if is_control else "") for mount in ("vancouver-1", "tokyo-1"))
    vancouver.mkdir(exist_ok=True)
    (vancouver / "file").write_bytes(b"x" * 10000)
    reader, writer, appender = OpenFile(tokyo / "file", os.O_RDONLY), OpenFile(tokyo / "file", os.O_WRONLY), OpenFile(vancouver / "file", os.O_WRONLY | os.O_APPEND)
    calls = {
        "SEEK_END": (0.02, lambda: os.lseek(reader.descriptor, 0, os.SEEK_END)),
        "page fault": (0.02, lambda: reader.read_range("mmap", os.fstat(reader.descriptor).st_size - 10, 10)),
        "pwrite": (0.1, lambda: os.pwrite(writer.descriptor, b"a", 5)),
        "link and unlink": (0.1, lambda: (os.link(tokyo / "file", tokyo / "alias"), os.unlink(tokyo / "alias"))),
        "remote append": (0.1, lambda: os.write(appender.descriptor, b"abc")),
    }
    if "--no-eviction" not in sys.argv:
        calls["remount"] = (0.1, lambda: libc.mount(None, os.fsencode(simulation.get_mount_point("tokyo-1")), None, MS_REMOUNT_NOSUID_NODEV, None))
    deadline, max_durations, start_times = time.monotonic() + DURATION_SECONDS, dict.fromkeys(calls, 0), {}

    def repeat_call(name, max_pause_seconds, function):
        time.sleep(0 if name == "link and unlink" else 0.5)
        while time.monotonic() < deadline:
            start_times[name] = time.monotonic()
            try:
                function()
            except OSError as error:
                print(f"{name}: {error}", flush=True)
            max_durations[name] = max(max_durations[name], time.monotonic() - start_times[name])
            time.sleep(random.uniform(0, max_pause_seconds))

    threads = [threading.Thread(target=repeat_call, name=name, args=(name, *call), daemon=True) for name, call in calls.items()]
    for thread in threads:
        thread.start()
    time.sleep(DURATION_SECONDS - 1)
    for thread in threads:
        if time.monotonic() - start_times[thread.name] > 5:
            print(f"{thread.name} waits in", *(line.split()[1].split("+")[0] for line in Path(f"/proc/self/task/{thread.native_id}/stack").read_text().splitlines()[:5]), flush=True)
    for thread in threads:
        thread.join(max(0, deadline + 20 - time.monotonic()))
    blocked_names = [thread.name for thread in threads if thread.is_alive()]
    if blocked_names:
        libc.umount2(os.fsencode(simulation.get_mount_point("tokyo-1")), 1)  # MNT_FORCE
        return report_result("calls that are blocked 20 s after the load has ended", blocked_names, [])
    for file in (reader, writer, appender):
        file.close_file()
    return report_result("calls of over 10 s", {name: round(seconds, 1) for name, seconds in max_durations.items() if seconds > 10}, {})


if "--no-clone" in sys.argv:
    deny_open_tree()
run_reproduction(check_call_durations, node_counts=(3, 3), mounts_per_site=1, rtt_ms=40)
