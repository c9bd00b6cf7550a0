"""The simulated cluster, and the faults that a run injects into it."""

from __future__ import annotations

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record import Recorder, run_command

SITES = ["vancouver", "tokyo", "london"]
NODES_PER_SITE = 3


class Cluster:
    def __init__(self, program: Path, directory: Path, mounts_per_site: int) -> None:
        self.program, self.directory, self.sites = program, directory, SITES
        self.mounts = [f"{site}-{index + 1}" for index in range(mounts_per_site) for site in SITES]

    def run_roamfs(self, *arguments: str | Path) -> str:
        return run_command(self.program, *arguments)

    def run_sim(self, *arguments: str) -> str:
        return self.run_roamfs("sim", *arguments, "--dir", self.directory / "sim")

    def start_cluster(self) -> None:
        self.run_sim("up", "--detach", "--lan-faults", "--sites", str(len(SITES)), "--mounts-per-site", str(len(self.mounts) // len(SITES)))

    def get_root(self, mount: str) -> Path:
        return self.directory / "sim" / "mnt" / mount / "check"

    def get_site(self, mount: str) -> str:
        return mount.rsplit("-", 1)[0]

    def get_nodes(self, site: str) -> list[str]:
        return [f"{site}-{index + 1}" for index in range(NODES_PER_SITE)]

    def control_nodes(self, action: str, nodes: list[str], *flags: str) -> None:
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(lambda node: self.run_sim("node", action, node, *flags), nodes))


class FaultInjector:
    """Each fault is one event. Its targets are the mounts whose calls may fail, and are empty if none may."""

    NODE_FAULTS = {"node-kill": ("kill", "start"), "node-pause": ("pause", "resume"), "node-isolate": ("isolate", "reconnect")}
    MOUNT_FAULTS = {"mount-kill": ("kill", "start"), "mount-pause": ("pause", "resume"), "mount-isolate": ("isolate", "reconnect")}
    NAMES = (*NODE_FAULTS, *MOUNT_FAULTS, "node-wipe", "node-slow", "link-down", "partition", "partition+node-kill", "one-way", "flap", "site-restart")

    def __init__(self, cluster: Cluster, recorder: Recorder, generator: random.Random) -> None:
        self.cluster, self.recorder, self.generator = cluster, recorder, generator

    def inject_fault(self, name: str) -> None:
        cluster, generator = self.cluster, self.generator
        site, *others = generator.sample(cluster.sites, len(cluster.sites))
        nodes, mount = [generator.choice(cluster.get_nodes(each)) for each in cluster.sites], generator.choice(cluster.mounts)
        duration = generator.choice((2, 5, 8, 12))
        with self.recorder.record_operation("fault", "", name) as event:
            if name in self.MOUNT_FAULTS:
                event.detail, event.targets = mount, [mount]
                begin, end = self.MOUNT_FAULTS[name]
                cluster.run_sim("mount", begin, mount)
                time.sleep(duration)
                with self.recorder.record_operation("fault", "", f"mount-{end}") as recovery:
                    recovery.targets = [mount]
                    cluster.run_sim("mount", end, mount)
            elif name.startswith("node-"):
                event.detail = ",".join(nodes)
                self.fail_nodes(name, nodes, duration)
            elif name == "site-restart":
                event.detail, event.targets = site, cluster.mounts
                self.fail_nodes("node-kill", cluster.get_nodes(site), duration)
            else:
                event.detail, event.targets = f"{site} from {others[0] if name == 'link-down' else others}", [] if name == "link-down" else cluster.mounts
                self.fail_links(name, site, others, duration, lambda: self.fail_nodes("node-kill", nodes, duration))

    def fail_nodes(self, name: str, nodes: list[str], duration: float) -> None:
        control_nodes = self.cluster.control_nodes
        if name == "node-slow":
            control_nodes("slow", nodes, "--disk-delay", "300ms")
            time.sleep(duration)
            control_nodes("slow", nodes)
            return
        begin, end = self.NODE_FAULTS["node-kill" if name == "node-wipe" else name]
        control_nodes(begin, nodes)
        if name == "node-wipe":
            control_nodes("wipe", nodes)
        time.sleep(duration)
        control_nodes(end, nodes)

    def fail_links(self, name: str, site: str, others: list[str], duration: float, fail_nodes: Callable[[], None]) -> None:
        run_sim = self.cluster.run_sim
        for _ in range(4 if name == "flap" else 1):
            if name == "link-down":
                run_sim("link", site, others[0], "--down")
            elif name == "one-way":
                for other in others:
                    run_sim("link", site, other, "--down", "--one-way")
            else:
                run_sim("partition", site, ",".join(others))
            if name == "flap":
                with self.recorder.record_operation("fault", "", "flap-outage") as outage:
                    outage.targets = self.cluster.mounts
                    time.sleep(self.generator.uniform(0.3, 3.5))
            else:
                time.sleep(self.generator.uniform(0.3, 3.5) if name == "partition+node-kill" else duration)
            if name == "partition+node-kill":
                fail_nodes()
            run_sim("heal")
            if name == "flap":
                time.sleep(self.generator.uniform(0.1, 1))
