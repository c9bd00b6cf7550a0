#!/usr/bin/env python3
"""Measure the main job with OpenUSD, OpenImageIO and ffmpeg on a simulated cluster. See README.md."""

from __future__ import annotations

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parent
IMPORT_STATEMENT = "import pxr.Usd, numpy, OpenImageIO"
FRAME_COUNT = 192
MOUNT_COUNT = 16
TIMEOUT_SECONDS = 900
LINK_BYTES_PER_SECOND = 125e6
WARM_ROUND_COUNT = 3
# The group "scene" loads no shot of this sequence. The two sequences share a third of their assets.
SECOND_SEQUENCE_SHOT = 4
# No name or attribute that the kernel has cached under a lease outlasts this pause.
LEASE_SECONDS = 3
# As in a render, the user who loads owns no file, and the mount's user owns none of the show. The kernel then also asks for ACLs.
ARTIST_ID, RENDER_ID = 61000, 65534
Json = dict[str, Any]


def run_command(*arguments: object, user_id: int | None = None) -> str:
    command = [str(argument) for argument in arguments]
    identity: Json = {} if user_id is None else {"user": user_id, "group": user_id, "extra_groups": [], "cwd": "/"}
    output: str = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=TIMEOUT_SECONDS, **identity).stdout
    return output


def get_mount_cpu_seconds(directory: Path) -> float:
    """Return the CPU time of all mount processes whose arguments name a file in directory."""
    tick_count = 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # The process has exited.
            arguments = (process / "cmdline").read_bytes().split(b"\0")
            if arguments[1:2] == [b"mount"] and any(argument.startswith(bytes(directory)) for argument in arguments):
                user_ticks, system_ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
                tick_count += int(user_ticks) + int(system_ticks)
    return tick_count / os.sysconf("SC_CLK_TCK")


def copy_tree(source: Path, destination: Path) -> None:
    """Copy source with 32 threads, keeping symbolic links and modification times."""
    with ThreadPoolExecutor(32) as executor:
        futures = []
        for directory, directory_names, file_names in os.walk(source):
            target = destination / os.path.relpath(directory, source)
            target.mkdir(parents=True, exist_ok=True)
            links = [name for name in directory_names if os.path.islink(f"{directory}/{name}")]
            for name in file_names + links:
                futures.append(executor.submit(shutil.copy2, f"{directory}/{name}", target / name, follow_symlinks=False))
        for future in futures:
            future.result()


@dataclass
class Benchmark:
    program: Path
    environment: Path
    directory: Path
    texture_worker_count: int
    results: dict[str, Json] = field(default_factory=dict)

    def run_sim(self, *arguments: object) -> str:
        return run_command(self.program, "sim", *arguments, "--dir", self.directory / "sim")

    def get_root(self, mount_name: str) -> Path:
        """Return the show's root on a mount, on the local disk for "local", or on minimalfs for "minimal"."""
        return self.directory / (mount_name if mount_name in ("local", "minimal") else f"sim/mnt/{mount_name}/show")

    def get_wan_bytes(self) -> int:
        links = json.loads(self.run_sim("status", "--json"))["links"]
        return sum(link["bytes_a_to_b"] + link["bytes_b_to_a"] for link in links)

    def run_script(self, name: str, *arguments: object, user_id: int | None = None) -> Json:
        output = run_command(self.environment / "image/bin/python", "-B", SOURCE_DIRECTORY / name, *arguments, user_id=user_id)
        report: Json = json.loads(output)
        return report

    def measure_case(self, name: str, operation: Callable[[], Json | str]) -> Json:
        """Record the report of operation, its seconds, its WAN traffic and the mounts' CPU time. A load reports its own seconds."""
        initial_wan_bytes, initial_cpu_seconds, start_time = self.get_wan_bytes(), get_mount_cpu_seconds(self.directory), time.perf_counter()
        output = operation()
        report = output if isinstance(output, dict) else {}
        report["seconds"] = report.pop("total_seconds", round(time.perf_counter() - start_time, 3))
        report["mount_cpu_seconds"] = round(get_mount_cpu_seconds(self.directory) - initial_cpu_seconds, 2)
        report["wan_mb"] = round((self.get_wan_bytes() - initial_wan_bytes) / 1e6, 1)
        self.results[name] = report
        print(f"{name}: {report['seconds']} s, {report['wan_mb']} MB of WAN traffic", file=sys.stderr)
        return report

    def load_shot(self, root: Path, shot_index: int) -> Json:
        flags = ("--shot", shot_index, "--texture-workers", self.texture_worker_count, "--json")
        return self.run_script("usd_show.py", "load", root, *flags, user_id=RENDER_ID)

    def measure_load(self, name: str, mount_name: str, shot_index: int) -> None:
        self.measure_loads(name, [self.get_root(mount_name)], shot_index)

    def measure_loads(self, name: str, roots: list[Path], shot_index: int) -> None:
        """Load the shot from all roots at once, and record the median load with the seconds of the slowest."""
        expected_checksum = self.load_shot(self.get_root("local"), shot_index)["checksum"]

        def load_all() -> Json:
            with ThreadPoolExecutor(len(roots)) as executor:
                reports = sorted(executor.map(lambda root: self.load_shot(root, shot_index), roots), key=lambda report: report["total_seconds"])
            for report in reports:
                if report["checksum"] != expected_checksum:
                    sys.exit(f"{name}: expected checksum={expected_checksum}, got {report['checksum']}")
            return reports[len(reports) // 2] | {"slowest_seconds": reports[-1]["total_seconds"]}

        self.measure_case(name, load_all)

    @contextmanager
    def mount_again(self, mount_name: str, index: int) -> Iterator[Path]:
        """Start another mount with the certificate of mount_name, and yield the show's root on it."""
        prefix, mount_point = self.directory / f"sim/private/mount-{mount_name}", self.directory / f"mount-{index}"
        mount_point.mkdir()
        flags = ("--cluster", f"{prefix}.toml", "--cert", f"{prefix}.pem", "--log-file", f"{mount_point}.log")
        run_command(self.program, "mount", "--background", *flags, mount_point)
        try:
            yield mount_point / "show"
        finally:
            run_command("umount", mount_point)

    def measure_import(self, name: str, environment: Path) -> Json:
        return self.measure_case(name, lambda: run_command(environment / "image/bin/python", "-B", "-c", IMPORT_STATEMENT, user_id=RENDER_ID))

    @contextmanager
    def mount_minimal_server(self, source: Path) -> Iterator[None]:
        """Serve source at the root named "minimal"."""
        program = self.directory / "minimalfs"
        run_command("go", "-C", SOURCE_DIRECTORY, "build", "-o", program, "./minimalfs")
        self.get_root("minimal").mkdir(exist_ok=True)
        with subprocess.Popen([program, source, self.get_root("minimal")], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
            if not server.stdout or not server.stdout.readline():
                sys.exit(f"minimalfs did not mount source={source}")
            yield

    def compare_warm_cases(self, measure: Callable[[str, Any], object], sources: dict[str, Any]) -> None:
        """Measure each of sources in turn, once to warm it and then WARM_ROUND_COUNT times, and record the median run."""
        runs: dict[str, list[Json]] = {name: [] for name in sources}
        for _ in range(1 + WARM_ROUND_COUNT):
            for name, source in sources.items():
                time.sleep(LEASE_SECONDS)
                measure(name, source)
                runs[name].append(self.results[name])
        for name, (_, *reports) in runs.items():
            median_report = sorted(reports, key=lambda report: report["seconds"])[len(reports) // 2]
            self.results[name] = median_report | {"run_seconds": [report["seconds"] for report in reports]}

    def create_show(self, seed: int, scale: float) -> None:
        """Write the library at london and the shots at vancouver, with the programs' own write patterns."""
        self.get_root("local").mkdir()
        os.chown(self.get_root("local"), ARTIST_ID, ARTIST_ID)
        for mount_name, part in (("local", "all"), ("vancouver-2", "shots"), ("london-2", "library")):
            flags = ("--part", part, "--seed", seed, "--scale", scale, "--json")
            self.measure_case(f"generate_{part}", lambda: self.run_script("usd_show.py", "generate", self.get_root(mount_name), *flags, user_id=ARTIST_ID))

    def measure_scene(self) -> None:
        self.measure_load("scene_local_disk", "local", 0)
        self.measure_load("scene_unseen", "vancouver-1", 0)
        # The artist's last saves replace the files whose opening began the load.
        for name in ("shot.usda", "lighting/lighting.usda"):
            path = self.get_root("vancouver-1") / "shots/sq010/sh010" / name
            shutil.copyfile(path, f"{path}.tmp")
            os.rename(f"{path}.tmp", path)
        time.sleep(10)
        self.measure_load("scene_handover", "tokyo-1", 0)
        self.measure_load("scene_warm", "tokyo-1", 0)
        self.measure_load("scene_second_mount", "tokyo-2", 0)
        self.measure_load("scene_sibling", "tokyo-1", 1)

    def measure_mounts(self) -> None:
        """Load a shot on MOUNT_COUNT new mounts of tokyo at once, after one load at vancouver."""
        self.measure_loads("mounts_local_disk", [self.get_root("local")] * MOUNT_COUNT, SECOND_SEQUENCE_SHOT)
        self.measure_load("mounts_unseen", "vancouver-1", SECOND_SEQUENCE_SHOT)
        time.sleep(10)
        with ExitStack() as mounts:
            roots = [mounts.enter_context(self.mount_again("tokyo-1", index)) for index in range(MOUNT_COUNT)]
            self.measure_loads("mounts_handover", roots, SECOND_SEQUENCE_SHOT)

    def measure_software(self) -> None:
        copy_tree(self.environment, self.get_root("london-2") / "software")
        self.measure_import("import_local_disk", self.environment)
        self.measure_import("import_unseen", self.get_root("vancouver-1") / "software")
        time.sleep(10)
        self.measure_import("import_handover", self.get_root("tokyo-1") / "software")
        self.measure_import("import_warm", self.get_root("tokyo-1") / "software")

    def measure_roofline(self) -> None:
        """Compare warm loads and imports with the local disk and with a minimal FUSE server."""
        with self.mount_minimal_server(self.get_root("local")):
            self.compare_warm_cases(lambda name, mount_name: self.measure_load(name, mount_name, 0), {
                "roofline_scene_local_disk": "local", "roofline_scene_minimal_server": "minimal", "roofline_scene_warm": "tokyo-1",
            })
        if not (self.get_root("london-2") / "software").exists():
            copy_tree(self.environment, self.get_root("london-2") / "software")
        with self.mount_minimal_server(self.environment):
            self.compare_warm_cases(self.measure_import, {
                "roofline_import_local_disk": self.environment,
                "roofline_import_minimal_server": self.get_root("minimal"),
                "roofline_import_warm": self.get_root("tokyo-1") / "software",
            })

    def seal_tree(self, path: Path) -> None:
        result = subprocess.run([self.program, "seal", path], capture_output=True, text=True, check=False, timeout=TIMEOUT_SECONDS)
        if result.returncode != 0:
            sys.exit(result.stderr)

    def measure_sealed(self) -> None:
        """Seal each version of the assets and of their textures, and a copy of the software that nobody has used."""
        root, software = self.get_root("london-2"), self.get_root("tokyo-1") / "sealed-software"
        copy_tree(self.environment, root / software.name)
        self.seal_tree(root / software.name)
        versions = [*root.glob("library/*/*/v[0-9]*"), *root.glob("library/*/*/textures/v[0-9]*")]
        with ThreadPoolExecutor(16) as executor:
            self.measure_case("seal_versions", lambda: {"count": len(list(executor.map(self.seal_tree, versions)))})
        self.measure_load("sealed_scene_unseen", "vancouver-1", SECOND_SEQUENCE_SHOT)
        time.sleep(10)
        self.measure_load("sealed_scene_handover", "tokyo-1", SECOND_SEQUENCE_SHOT)
        tree_bytes = sum(path.lstat().st_size for path in self.environment.rglob("*") if not path.is_dir())
        self.measure_import("sealed_import_unseen", software)["transfer_seconds"] = round(tree_bytes / LINK_BYTES_PER_SECOND, 1)
        self.compare_warm_cases(self.measure_import, {"sealed_import_local_disk": self.environment, "sealed_import_warm": software})
        self.compare_warm_cases(lambda name, mount_name: self.measure_load(name, mount_name, 0), {
            "sealed_scene_local_disk": "local", "sealed_scene_warm": "tokyo-1",
        })

    def measure_farm(self) -> None:
        """Render into a directory that vancouver created, while it follows the job and london publishes."""
        output_flags = ("--output-directory", "renders/v001", "--frames", FRAME_COUNT)
        for name, supervisor, publisher, workers in (
            ("local_disk", "local", "local", ["local"]),
            ("remote", "vancouver-1", "london-1", ["tokyo-1", "tokyo-2"]),
        ):
            output_directory = self.get_root(supervisor) / "renders/v001"
            output_directory.mkdir(parents=True)
            with ThreadPoolExecutor() as executor:
                futures = {
                    "follow": executor.submit(self.run_script, "farm_frames.py", "follow", self.get_root(supervisor), *output_flags),
                    "publish": executor.submit(self.run_script, "usd_show.py", "publish", self.get_root(publisher), "--json"),
                    "save": executor.submit(self.run_script, "usd_show.py", "save", self.get_root(workers[0]), "--json"),
                }
                roots = [self.get_root(worker) for worker in workers]
                self.measure_case(f"farm_{name}", lambda: self.run_script("farm_frames.py", "render", *roots, *output_flags))
                self.results.update({f"{role}_{name}": future.result() for role, future in futures.items()})
            self.measure_case(f"review_{name}", lambda: run_command(
                self.environment / "image/bin/ffmpeg", "-nostdin", "-v", "error", "-start_number", 1001,
                "-i", output_directory / "beauty.%d.exr", "-f", "null", "-",
            ))
            self.run_script("farm_frames.py", "verify", self.get_root(supervisor), *output_flags)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=("scene", "mounts", "software", "farm", "roofline", "sealed"))
    parser.add_argument("--program", type=Path, required=True, help="the roamfs binary")
    parser.add_argument("--environment", type=Path, required=True, help="the directory given to setup.sh")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1.0, help="1.0 is a library of 1,000 assets")
    parser.add_argument("--texture-workers", type=int, default=8, help="processes that read texture tiles in a scene load")
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("only root can run the programs as other users")
    with tempfile.TemporaryDirectory(prefix="scenebench-") as directory:
        os.chmod(directory, 0o755)
        benchmark = Benchmark(arguments.program.resolve(), arguments.environment.resolve(), Path(directory), arguments.texture_workers)
        benchmark.run_sim("up", "--detach", "--sites", 3, "--mounts-per-site", 2)
        try:
            benchmark.create_show(arguments.seed, arguments.scale)
            for group in sorted(arguments.groups, key=lambda group: group == "sealed"):  # It changes the library for good.
                getattr(benchmark, f"measure_{group}")()
        finally:
            benchmark.run_sim("down")
    print(json.dumps(benchmark.results))


if __name__ == "__main__":
    run_benchmark()
