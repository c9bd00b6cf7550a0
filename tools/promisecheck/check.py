#!/usr/bin/env python3
"""Check a record against the promises. Usage: check.py RECORD_DIRECTORY"""

from __future__ import annotations

import bisect
import dataclasses
import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from record import UNBOUNDED, Event, load_events

REFUSAL_SECONDS = 5
RECOVERY_SECONDS = 4
SLOW_SECONDS = 10
REFUSAL_ERRORS = {"EHOSTUNREACH", "ApplicationError"}


class Violation(NamedTuple):
    rule: str
    event: Event
    explanation: str


def resolve_modulus(read: Event, newest_attempt: int) -> Event:
    """Return read with the highest versions that are congruent to its own, and not above newest_attempt."""
    shift = max(newest_attempt - read.newest, 0) // read.modulus * read.modulus
    return dataclasses.replace(read, at_least=read.at_least + shift, at_most=read.at_most + shift, newest=read.newest + shift, modulus=0)


class RunningMaximum:
    """The highest version, and the event that proves it, before each time."""

    def __init__(self, points: list[tuple[float, int, Event]]) -> None:
        points.sort(key=lambda point: point[0])
        self.times = [point[0] for point in points]
        maxima: Iterator[tuple[float, int, Event]] = itertools.accumulate(points, lambda best, point: point if point[1] > best[1] else best)
        self.maxima = list(maxima)

    def get_before(self, time: float) -> tuple[int, Event | None]:
        index = bisect.bisect_left(self.times, time)
        return self.maxima[index - 1][1:] if index else (0, None)


def check_register(writes: list[Event], reads: list[Event]) -> Iterator[Violation]:
    """Check one key whose versions only grow. It is linearizable if no read is stale, torn or ahead of the writes."""
    writes_by_version: dict[int, list[Event]] = defaultdict(list)
    for write in writes:
        # EAGAIN promises that nothing was written.
        if write.error != "EAGAIN":
            writes_by_version[write.version].append(write)
    if len({write.mount for write in writes}) > 1:
        for version, attempts in writes_by_version.items():
            saved = [write for write in attempts if not write.error]
            if len(saved) > 1:
                yield Violation("lost_update", saved[1], f"version {version} was also saved by {format_event(saved[0])}")
    attempts_before = RunningMaximum([(write.start, write.version, write) for write in writes])
    reads = [resolve_modulus(read, attempts_before.get_before(read.end)[0]) if read.modulus else read for read in reads]

    def is_binding(read: Event) -> bool:
        """A mount may show its own unsaved bytes, which a fault can discard, and its own stores before msync."""
        return not any(write.mount == read.mount and (write.error or write.method == "mmap") for write in writes_by_version[read.at_least])

    floors = RunningMaximum([(write.visible or write.end, write.version, write) for write in writes if not write.error and not write.wrong_answer]
                            + [(read.end, read.at_least, read) for read in reads if is_binding(read)])
    for read in reads:
        floor, proof = floors.get_before(read.start)
        if proof is not None and read.at_most < floor:
            yield Violation("lost_write" if read.is_final else "stale_read", read, f"version {floor} precedes it: {format_event(proof)}")
        for version in {read.at_least, read.newest} - {0}:
            if not any(write.start < read.end for write in writes_by_version[version]):
                yield Violation("unwritten_version", read, f"no write of version {version} had begun")
        if read.newest > read.at_least and read.is_atomic and all(write.is_atomic for write in writes_by_version[read.newest]):
            yield Violation("torn_read", read, f"it has versions {read.at_least} and {read.newest}")


def is_error_permitted(event: Event, fault: Event) -> bool:
    if event.mount not in fault.targets or event.is_final:
        return False
    if fault.method == "mount-kill":
        return True
    if event.is_local and not fault.method.startswith("mount-") and not (fault.method == "site-restart" and event.mount.startswith(fault.detail)):
        return False
    # EIO reports unsaved bytes or locks that were lost, so the descriptor must have been written to.
    can_lose = event.kind != "read" or event.method == "copy_file_range"
    return event.error in REFUSAL_ERRORS or (event.error, event.method) == ("EFAULT", "mmap") or (event.error == "EIO" and can_lose)


def get_overlap(event: Event, fault: Event) -> float:
    return max(min(event.end, fault.end) - max(event.start, fault.start), 0)


def check_outcome(event: Event, faults: list[Event]) -> Iterator[Violation]:
    overlapping = [fault for fault in faults if fault.start < event.end and event.start < fault.end + RECOVERY_SECONDS]
    if event.wrong_answer:
        yield Violation("wrong_answer", event, event.wrong_answer)
    if event.error == "EAGAIN" and event.kind == "write" and event.method.startswith("io_uring"):
        return
    if event.error and not event.is_earlier_loss and not any(is_error_permitted(event, fault) for fault in overlapping):
        yield Violation("unexpected_error", event, f"{event.detail}; faults: {[fault.method for fault in overlapping]}")
    if event.is_application or any(fault.method == "mount-pause" and event.mount in fault.targets for fault in overlapping):
        return
    cuts = [fault for fault in overlapping if fault.method in ("partition", "partition+node-kill", "one-way", "mount-isolate", "flap-outage") and event.mount in fault.targets]
    wait = sum(get_overlap(event, cut) for cut in cuts)
    # A call keeps trying while short cuts follow each other.
    flap_seconds = sum(get_overlap(event, fault) for fault in overlapping if fault.method == "flap-outage")
    if event.error and wait > REFUSAL_SECONDS:
        yield Violation("late_refusal", event, f"it took {wait:.2f} s of the cut")
    elif event.end - event.start - flap_seconds > SLOW_SECONDS:
        yield Violation("slow_operation", event, f"{event.detail}faults: {[fault.method for fault in overlapping]}")


def find_violations(events: list[Event]) -> list[Violation]:
    faults = [event for event in events if event.kind == "fault"]
    violations = [Violation("failed_fault", fault, fault.detail) for fault in faults if fault.error]
    remounts = [fault for fault in faults if fault.method == "mount-start"]
    writes: dict[str, list[Event]] = defaultdict(list)
    reads: dict[str, list[Event]] = defaultdict(list)
    checked_operations: set[tuple[str, float]] = set()
    for event in events:
        if event.kind == "write":
            writes[event.key].append(event)
        # While a mount restarts, its mount point is briefly an empty local directory.
        if event.kind in ("fault", "move") or any(event.mount in fault.targets and fault.start < event.end and event.start < fault.end for fault in remounts):
            continue
        if (event.mount, event.start) not in checked_operations:
            checked_operations.add((event.mount, event.start))
            violations += check_outcome(event, faults)
        if event.kind == "read" and not event.error and not event.wrong_answer:
            reads[event.key].append(event)
    for key, key_reads in reads.items():
        violations += check_register(writes[key], key_reads)
        if not any(read.is_final and read.at_least > 0 for read in key_reads):
            violations.append(Violation("unverified_key", key_reads[-1], "no read after the last restart has found a written version"))
    return violations


def plant_stale_reads(events: list[Event]) -> tuple[list[Event], set[str]]:
    """Return a copy of events whose final reads miss the last saved write of their keys, and those keys."""
    saved_versions = {event.key: event.version for event in sorted(events, key=lambda event: event.version) if event.kind == "write" and not event.error}
    planted, keys = [], set()
    for event in events:
        if event.is_final and event.kind == "read" and not event.error and saved_versions.get(event.key):
            event = dataclasses.replace(event, modulus=0)
            event.set_versions({saved_versions[event.key] - 1})
            keys.add(event.key)
        planted.append(event)
    return planted, keys


def format_event(event: Event) -> str:
    result = f"version {event.version}" if event.kind == "write" else f"versions {event.at_least}..{'' if event.at_most == UNBOUNDED else event.at_most}"
    return f"{event.kind} {event.key} by {event.method} on {event.mount} at {event.start:.3f} for {event.end - event.start:.3f} s: {event.error or result}"


def report_record(record_directory: Path) -> int:
    """Print the counts and the violations, and return the exit status."""
    events = load_events(record_directory)
    violations = find_violations(events)
    planted, planted_keys = plant_stale_reads(events)
    found_keys = {violation.event.key for violation in find_violations(planted) if violation.rule == "lost_write"}
    for kind in ("write", "read", "step", "move", "fault"):
        # A read of several keys has one event for each.
        operations = {(event.mount, event.start): event for event in events if event.kind == kind}.values()
        print(f"{kind}: {len(operations)}, errors {dict(Counter(event.error for event in operations if event.error))}")
        print("  successful:", dict(sorted(Counter(event.method for event in operations if not event.error).items())))
    print(f"planted lost writes: {len(planted_keys)}, found {len(planted_keys & found_keys)}")
    rule_counts: Counter[str] = Counter()
    printed_counts: Counter[tuple[str, str]] = Counter()
    for rule, event, explanation in sorted(violations, key=lambda violation: (violation.rule, violation.event.start)):
        group = rule, event.key.split("/")[0]
        rule_counts[rule] += 1
        printed_counts[group] += 1
        if printed_counts[group] <= 3:
            print(f"{rule}: {format_event(event)}; {explanation}")
    print("violations:", dict(rule_counts))
    return int(bool(violations) or not planted_keys or not planted_keys <= found_keys)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    sys.exit(report_record(Path(sys.argv[1])))
