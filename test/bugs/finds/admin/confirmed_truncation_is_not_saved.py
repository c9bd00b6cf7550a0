#!/usr/bin/env python3
"""At a byte quota, a truncation that truncate(2) or close(2) has confirmed is still only in the mount's memory (G1).

1. A process with an unused writable descriptor calls truncate(path, 0), and then appends more than the old size. No fault.
2. The same truncate(path, 0), and then SIGKILL of the mount.
3. A process has the file open for reading, and opens it with O_TRUNC. A cut begins, and close(2) of the only writable descriptor succeeds.

--control sets a quota that is not reached.
"""
from admin_common import *

OLD_CONTENT = b"o" * 300_000


def test(simulation):
    owner_show = f"{simulation.get_mount_point('vancouver-1')}/show"
    remote_site = next(name for name in simulation.list_processes("mounts") if name != "vancouver-1").rsplit("-", 1)[0]
    make_directory(owner_show, 0o777)
    for name in "append", "kill", "cut", "other1", "other2":
        write_file(f"{owner_show}/{name}", OLD_CONTENT * (10 if name.startswith("other") else 1))
    simulation.run_roamfs("quota", "set", owner_show, "--bytes", "1GiB" if IS_CONTROL else "1MiB", check=True)
    killed_show = simulation.start_mount("killed", "vancouver") + "/show"
    time.sleep(6)

    descriptor = os.open(f"{owner_show}/append", os.O_WRONLY | os.O_APPEND)
    os.truncate(f"{owner_show}/append", 0)
    print("write and close:", get_errno_name(os.write, descriptor, b"n" * 400_000), get_errno_name(os.close, descriptor))
    old_count = read_file(f"{killed_show}/append").count(b"o")
    report_result(old_count == 0, "old bytes after truncate(2) and an append", old_count, 0)

    descriptor = os.open(f"{killed_show}/kill", os.O_WRONLY | os.O_APPEND)
    os.truncate(f"{killed_show}/kill", 0)
    time.sleep(1)
    simulation.mount_processes[-1][0].kill()
    size = len(read_file(f"{owner_show}/kill"))
    get_errno_name(os.close, descriptor)
    report_result(size == 0, "size after truncate(2) and the death of the mount", size, 0)

    # A helper that is forked first starts the cut, since a later fork would close duplicates of the descriptors.
    trigger_reader, trigger_writer = os.pipe()
    helper = UserProcess(0, lambda: os.read(trigger_reader, 1) and simulation.run_sim("partition", "vancouver", remote_site).returncode)
    path = f"{simulation.get_mount_point(remote_site + '-1')}/show/cut"
    reader = os.open(path, os.O_RDONLY)
    writer = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(trigger_writer, b"x")
    helper.get_result()
    outcome = get_errno_name(os.close, writer)
    size = len(read_file(f"{owner_show}/cut"))
    get_errno_name(os.close, reader)
    simulation.run_sim("heal")
    time.sleep(8)
    final_size = len(read_file(f"{owner_show}/cut"))
    report_result(outcome != "success" or size == final_size == 0, f"sizes in the cut and after it (close: {outcome})", (size, final_size), (0, 0))


run_test(test, "--sites", "2")
