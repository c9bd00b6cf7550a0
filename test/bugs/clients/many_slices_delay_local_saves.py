"""Concurrent calls on a file with many slices delay the saves of another file in its shard (bug 414).

The file is within docs/limits.md, and the link is not the bottleneck. With --control the file has the same size and 1,000 slices.
"""
import concurrent.futures
import contextlib
import fcntl
import pathlib
import re
import subprocess
import time

from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, run_check, run_command

# That script runs its check when it is imported.
WRITER_SOURCE = re.search(r"WRITER_SOURCE = r'''(.*?)'''", pathlib.Path(__file__).with_name("many_slices_stall_shard.py").read_text(), re.DOTALL)[1]
MAX_SAVE_SECONDS = 1
THREAD_COUNT = 16


def check_stall(simulation):
    local = simulation.get_mount_path("vancouver") / "shot"
    local.mkdir()
    # Without Create and Truncate, a second run keeps the slices.
    source = WRITER_SOURCE.replace("roamfs.Create(ctx, os.Args[3])", "roamfs.OpenFile(ctx, os.Args[3], os.O_RDWR|os.O_CREATE, 0o644)")
    writer = build_go_program(source.replace("requireSuccess(file.Truncate(1 << 36))", ""), simulation.work_directory / "writer")
    run_command(writer, *simulation.get_client_files("vancouver"), "/shot/cache", 1000 if IS_CONTROL else 524288)
    (local / "log").write_text("first")

    def lock_file():
        with (local / "cache").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH)

    def run_concurrently(call):
        with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as callers:
            list(callers.map(lambda _: call(), range(THREAD_COUNT)))

    steps = {
        "locks": lambda: run_concurrently(lock_file),
        "changes of the mode": lambda: run_concurrently(lambda: (local / "cache").chmod(0o644)),
        "commands where": lambda: run_concurrently(lambda: run_command(PROGRAM, "where", local / "cache")),
        "first writes of new clients": lambda: run_concurrently(lambda: subprocess.run([writer, *simulation.get_client_files("vancouver"), "/shot/cache", "1"], capture_output=True, timeout=120)),
    }
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for name, step in steps.items():
            running, durations = executor.submit(step), []
            while not durations or not running.done():
                start = time.monotonic()
                with contextlib.suppress(OSError):  # A refusal takes longer than MAX_SAVE_SECONDS.
                    (local / "log").write_text("next")
                durations.append(time.monotonic() - start)
                time.sleep(0.01)
            running.result()
            report_check(max(durations) < MAX_SAVE_SECONDS, f"longest of {len(durations)} saves during the {name}", f"{max(durations):.2f} s", f"under {MAX_SAVE_SECONDS} s")


run_check(check_stall)
