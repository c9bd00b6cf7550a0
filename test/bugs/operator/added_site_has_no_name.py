#!/usr/bin/env python3
"""A running mount must show the name of a site that was added after it started."""
import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

ROAMFS = os.environ["ROAMFS"]
started_processes: list[subprocess.Popen[bytes]] = []


def run_roamfs(*arguments: object, timeout_s: float = 120, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [ROAMFS, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="backslashreplace", timeout=timeout_s)
    if check and result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result


def stop_simulation(directory: Path) -> None:
    for process in reversed(started_processes):
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(5)
        process.kill()
    for mount_path in (directory / "extra").glob("*"):
        subprocess.run(["umount", "-f", "-l", mount_path], capture_output=True)
    run_roamfs("sim", "down", "--dir", directory, check=False)


@contextlib.contextmanager
def start_simulation(*flags: object, timeout_s: float = 600) -> Iterator[Path]:
    """Yield the directory of a new simulation. After timeout_s it is stopped, which ends blocked calls."""
    directory = Path(tempfile.mkdtemp(prefix="roamfs-"))
    directory.chmod(0o755)
    watchdog = threading.Timer(timeout_s, stop_simulation, [directory])
    watchdog.start()
    try:
        run_roamfs("sim", "up", "--detach", "--dir", directory, *flags)
        yield directory
    finally:
        watchdog.cancel()
        stop_simulation(directory)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(directory / "logs", log_directory, dirs_exist_ok=True)
        subprocess.run(["rm", "-rf", "--one-file-system", directory])


def allocate_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def start_process(directory: Path, kind: str, name: str, *flags: object) -> subprocess.Popen[bytes]:
    stem = directory / "private" / f"{kind}-{name}"
    with open(directory / "logs" / f"{kind}-{name}.log", "ab") as log_file:
        command = [ROAMFS, kind, "--cluster", f"{stem}.toml", "--cert", f"{stem}.pem", *map(str, flags)]
        started_processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
    return started_processes[-1]


with start_simulation("--sites", 1, "--nodes-per-site", 1) as directory:
    private, shot = directory / "private", directory / "mnt/vancouver-1/shot"
    shot.mkdir()
    run_roamfs("site", "add", f"seoul=127.0.0.1:{allocate_port()}", "--cluster", private / "admin.toml", "--cert", private / "admin.pem")
    shutil.copy(private / "admin.toml", private / "node-seoul-1.toml")
    run_roamfs("cert", "issue", "--cluster", private / "admin.toml", "--authority", private / "authority.pem",
               "--role", "node", "--name", "seoul-1", "--out", private / "node-seoul-1.pem")
    start_process(directory, "node", "seoul-1", "--name", "seoul-1", "--data", directory / "data/seoul-1")
    run_roamfs("site", "accept-disks", "seoul", "--cluster", private / "admin.toml", "--cert", private / "admin.pem")
    time.sleep(8)
    run_roamfs("move", shot, "--to", "seoul", "--wait")
    time.sleep(10)
    owner = json.loads(run_roamfs("where", shot, "--json").stdout)["owner"]
print(f"owner after 'move --to seoul': {owner!r} (expected 'seoul')")
sys.exit(owner != "seoul")
