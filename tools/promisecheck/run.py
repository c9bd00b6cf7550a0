#!/usr/bin/env python3
"""Record system calls and applications on a simulated cluster under faults, and check the record. See README.md."""

from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from application_workloads import GitWorkload, RecursiveModeWorkload, SealedCopyWorkload, SqliteWorkload, TreeWorkload
from check import report_record
from data_workloads import AppendWorkload, LockWorkload, SlotWorkload
from faults import Cluster, FaultInjector
from name_workloads import AttributeWorkload, ListingWorkload, SaveWorkload, SeriesWorkload
from record import Event, Recorder, require_equal, run_command
from workload import BORROWED_DIRECTORY, Client, Workload

# Writers stop for the start of each period, so that readers get leases and contention ends.
PERIOD_SECONDS, IDLE_SECONDS = 29, 7
EXIT_TIMEOUT_SECONDS = 240
REPAIR_TIMEOUT_SECONDS = 120


def create_workloads(cluster: Cluster, generator: random.Random, entry_count: int) -> list[Workload]:
    def select_mounts(count: int) -> list[str]:
        return generator.sample(cluster.mounts, min(count, len(cluster.mounts)))

    mounts, one_per_site = cluster.mounts, cluster.mounts[: len(cluster.sites)]
    site_mounts = [[mount for mount in mounts if cluster.get_site(mount) == site] for site in cluster.sites]
    return [
        SlotWorkload("slots-inline", select_mounts(6), mounts, 1536),
        SlotWorkload("slots-extents", select_mounts(6), mounts, 25088, ("pwrite", "write", "pwritev2", "aio", "io_uring")),
        SlotWorkload("slots-large", select_mounts(2), mounts, 200192),
        SlotWorkload("slots-single", select_mounts(1), mounts, 9216),
        AppendWorkload("append-open", select_mounts(6), mounts, True),
        AppendWorkload("append-rwf", select_mounts(4), mounts, False),
        LockWorkload("lock-flock", select_mounts(4), one_per_site, "flock"),
        LockWorkload("lock-fcntl", select_mounts(4), one_per_site, "fcntl"),
        AttributeWorkload("attributes", select_mounts(1), mounts),
        SaveWorkload("save", select_mounts(1), mounts, False),
        *(SaveWorkload(f"save-{site}", local[:1], local, True) for site, local in zip(cluster.sites, site_mounts)),
        SeriesWorkload("series", select_mounts(1), mounts),
        ListingWorkload("listing", select_mounts(1), one_per_site, entry_count),
        RecursiveModeWorkload("modes", select_mounts(1), one_per_site),
        SealedCopyWorkload("sealed", [], mounts),
        SqliteWorkload("sqlite", one_per_site, select_mounts(2)),
        GitWorkload("git", select_mounts(1), one_per_site),
        *(TreeWorkload(f"trees-{index}", select_mounts(1), []) for index in range(4)),
    ]


class Run:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.generator = arguments, random.Random(arguments.seed)
        self.cluster = Cluster(arguments.program.resolve(), arguments.dir.resolve(), arguments.mounts_per_site)
        self.record_directory = self.cluster.directory / "records"
        self.recorder = Recorder(self.record_directory / "run.jsonl", "")
        workloads = create_workloads(self.cluster, self.generator, arguments.entries)
        self.workloads = [workload for workload in workloads if workload.name.startswith(tuple(arguments.workloads.split(",")))]
        self.deadline = 0.0

    def create_client(self, workload: Workload, mount: str, role: str) -> Client:
        name = f"{workload.name}-{mount}-{role}"
        recorder = Recorder(self.record_directory / f"{name}.jsonl", mount, is_final=role == "final")
        root, generator = self.cluster.get_root(mount), random.Random(f"{self.arguments.seed} {name}")
        return Client(self.cluster, mount, root / workload.get_relative_path(), root / f"scratch-{mount}", recorder, generator)

    def create_files(self) -> None:
        self.cluster.get_root(self.cluster.mounts[0]).mkdir()
        for mount in self.cluster.mounts:
            (self.cluster.get_root(mount) / f"scratch-{mount}").mkdir()
        for workload in self.workloads:
            client = self.create_client(workload, (workload.writers or workload.readers)[0], "setup")
            client.directory.mkdir(parents=True)
            workload.create_files(client)

    def run_client(self, workload: Workload, mount: str, role: str) -> None:
        client, phase = self.create_client(workload, mount, role), self.workloads.index(workload) * 5
        if role == "final":
            workload.read_once(client)
        while time.monotonic() < self.deadline:
            if role == "read":
                workload.read_once(client)
            elif (time.monotonic() + phase) % PERIOD_SECONDS > IDLE_SECONDS:
                workload.write_once(client)
            time.sleep(client.generator.uniform(0, 2) * (workload.read_pause_seconds if role == "read" else workload.write_pause_seconds))

    def move_directories(self) -> None:
        """Move random workloads, or one of their entries. The method of the event tells whether the owner had changed since the last move."""
        generator, recorder = random.Random(self.arguments.seed), Recorder(self.record_directory / "moves.jsonl", "")
        owners: dict[str, str] = {}
        moved = [workload for workload in self.workloads if workload.is_moved]
        while moved and time.monotonic() < self.deadline:
            workload = generator.choice(moved)
            name = workload.name
            with recorder.record_operation("move", name, "same-owner") as event:
                event.mount = generator.choice(self.cluster.mounts)
                path = self.cluster.get_root(event.mount) / workload.get_relative_path()
                location = json.loads(self.cluster.run_roamfs("where", path, "--json"))
                if owners.get(name, location["owner"]) != location["owner"]:
                    event.method = "new-owner"
                owners[name] = location["owner"]
                if generator.random() < 0.4:
                    path /= generator.choice(os.listdir(path))
                self.cluster.run_roamfs("move", path, "--to", generator.choice(self.cluster.sites))
            time.sleep(generator.uniform(0, 1.5))

    def borrow_files(self) -> None:
        """Change the group of the workloads' files from random mounts while they are in use."""
        generator, recorder = random.Random(self.arguments.seed), Recorder(self.record_directory / "loans.jsonl", "")
        while time.monotonic() < self.deadline:
            with recorder.record_operation("move", BORROWED_DIRECTORY, "chgrp -R") as event:
                event.mount = generator.choice(self.cluster.mounts)
                run_command("chgrp", "-Rh", str(generator.randrange(1000)), self.cluster.get_root(event.mount) / BORROWED_DIRECTORY)
            time.sleep(generator.uniform(5, 40))

    def wait_for_replicas(self) -> None:
        """Wait until each shard has all its replicas, because the promises assume one failed replica at a time."""
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with self.recorder.time_operation("step", "cluster", "status"):
                sites = json.loads(self.cluster.run_roamfs("status", self.cluster.get_root(self.cluster.mounts[0]).parent, "--json"))["sites"]
                if not any(site["under_replicated_shards"] for site in sites):
                    return
            time.sleep(1)
        self.record_failure("status", f"shards are under-replicated {REPAIR_TIMEOUT_SECONDS} s after a fault")

    def record_failure(self, method: str, explanation: str) -> None:
        self.recorder.append_event(Event("step", "cluster", method, "", time.monotonic(), time.monotonic(), wrong_answer=explanation))

    def inject_faults(self) -> None:
        injector = FaultInjector(self.cluster, self.recorder, self.generator)
        pending: list[str] = []
        while time.monotonic() < self.deadline - 30 and self.arguments.faults:
            time.sleep(self.generator.uniform(6, 14))
            self.wait_for_replicas()
            pending = pending or self.generator.sample(self.arguments.faults, len(self.arguments.faults))
            print(f"{time.strftime('%T', time.gmtime())} {time.monotonic():.3f} {pending[-1]}", file=sys.stderr)
            injector.inject_fault(pending.pop())

    def run_processes(self, targets: dict[str, Callable[[], None]], run_meanwhile: Callable[[], None]) -> None:
        processes = [multiprocessing.get_context("fork").Process(target=target, name=name, daemon=True) for name, target in targets.items()]
        for process in processes:
            process.start()
        run_meanwhile()
        deadline = max(self.deadline, time.monotonic()) + EXIT_TIMEOUT_SECONDS
        for process in processes:
            process.join(max(deadline - time.monotonic(), 0))
            if process.exitcode != 0:
                self.record_failure("client", f"client {process.name} has exit code {process.exitcode}, where None means that it hangs")
                process.kill()

    def get_targets(self, role: str) -> dict[str, Callable[[], None]]:
        return {f"{workload.name} {mount} {role}": partial(self.run_client, workload, mount, role)
                for workload in self.workloads for mount in (workload.writers if role == "write" else workload.readers)}

    def restart_everything(self) -> None:
        """Kill all nodes at once, and start the nodes and mounts again."""
        self.cluster.control_nodes("kill", [node for site in self.cluster.sites for node in self.cluster.get_nodes(site)])
        self.cluster.run_sim("down")
        self.cluster.start_cluster()
        self.wait_for_replicas()

    def record_run(self) -> None:
        self.record_directory.mkdir(parents=True)
        try:
            self.cluster.start_cluster()
            self.create_files()
            self.deadline = time.monotonic() + self.arguments.seconds
            targets = {**self.get_targets("write"), **self.get_targets("read"), "mover": self.move_directories, "borrower": self.borrow_files}
            self.run_processes(targets, self.inject_faults)
            self.restart_everything()
            self.run_processes(self.get_targets("final"), lambda: None)
            with self.recorder.record_operation("step", "cluster", "fsck") as event:
                event.is_application = True
                report = json.loads(self.cluster.run_roamfs("fsck", self.cluster.get_root(self.cluster.mounts[0]).parent, "--json"))
                print("fsck:", report)
                require_equal("damage", [name for name in ("multiple_owners", "no_owner", "dangling_entries", "corrupt") if report[name]], [])
        finally:
            self.cluster.run_sim("down")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the roamfs binary")
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for the cluster, its logs and the record")
    parser.add_argument("--seconds", type=float, default=1800, help="duration of the load")
    parser.add_argument("--seed", type=int, default=1, help="selects the mounts, methods and faults")
    parser.add_argument("--mounts-per-site", type=int, default=2)
    parser.add_argument("--entries", type=int, default=10000, help="size of the listed directory; listings above 131,072 are paged")
    parser.add_argument("--workloads", default="", help="comma-separated prefixes of the workloads to run; default all")
    parser.add_argument("--faults", nargs="*", choices=FaultInjector.NAMES, default=FaultInjector.NAMES)
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("the clients change owners and modes, so they need root")
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    run = Run(arguments)
    run.record_run()
    return report_record(run.record_directory)


if __name__ == "__main__":
    sys.exit(main())
