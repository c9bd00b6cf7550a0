#!/usr/bin/env python3
"""At a byte quota, a refused `cat larger >file` replaces the old content if the file has another writable handle on that mount.

docs/quotas.md: "A larger overwrite fails and keeps the old content", and the close of a duplicate "saves nothing". No fault.
--control opens the other descriptor read-only.
"""
from admin_common import *

OLD_CONTENT = b"o" * 300_000


def test(simulation):
    show, source = f"{simulation.get_mount_point('vancouver-1')}/show", f"{simulation.directory}/larger"
    redirection = "<" if IS_CONTROL else "<>"
    commands = {
        "flock": f'exec 9{redirection}"$1"; flock 9; cat "$0" >"$1"',
        "dd": f'exec 9{redirection}"$1"; dd if="$0" of="$1" bs=1M 9<&-',
        "other_process": f'(exec 9{redirection}"$1"; exec sleep 2) & sleep 1; cat "$0" >"$1"; status=$?; wait; exit $status',
    }
    make_directory(show, 0o777)
    write_file(source, b"n" * 400_000)
    write_file(f"{show}/filler", OLD_CONTENT * 10)
    for name in commands:
        write_file(f"{show}/{name}", OLD_CONTENT)
    simulation.run_roamfs("quota", "set", show, "--bytes", "1MiB", check=True)
    time.sleep(6)
    for name, command in commands.items():
        result = run_program("bash", "-c", command, source, f"{show}/{name}")
        require_condition(result.returncode != 0 and "uota exceeded" in result.stderr, f"{name} was not refused: {result}")
        old_count = read_file(f"{show}/{name}").count(b"o")
        report_result(old_count == len(OLD_CONTENT), f"old bytes after the refused overwrite ({name})", old_count, len(OLD_CONTENT))
    print(simulation.run_roamfs("trash", "list", show).stdout)


run_test(test, "--sites", "1")
