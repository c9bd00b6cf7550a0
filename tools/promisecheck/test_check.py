"""Each rule must reject a planted wrong answer, and accept the correct record that differs only in that answer."""

from __future__ import annotations

import dataclasses
import unittest
from typing import Any

from check import find_violations
from content import decode_log, decode_versions, encode_content, encode_log_entry
from record import Event, WrongAnswerError


def create_write(version: int, start: float, end: float, **fields: Any) -> Event:
    return dataclasses.replace(Event("write", "key", "pwrite", "tokyo-1", start, end, version=version), **fields)


def create_read(versions: set[int], start: float, end: float, **fields: Any) -> Event:
    event = dataclasses.replace(Event("read", "key", "pread", "london-1", start, end), **fields)
    event.set_versions(versions)
    return event


def create_fault(method: str, targets: list[str]) -> Event:
    return Event("fault", "", method, "", 20, 40, targets=targets)


def find_rules(*events: Event, final_version: int = 2) -> list[str]:
    """Check events in a record in which version 1 is saved during 0..1, and version 2 during 5..10."""
    base = [create_write(1, 0, 1), create_write(2, 5, 10), create_read({final_version}, 90, 91, is_final=True)]
    return sorted(violation.rule for violation in find_violations(base + list(events)))


class RegisterTest(unittest.TestCase):
    def test_read_after_write(self) -> None:
        self.assertEqual(find_rules(create_read({1}, 9, 11)), [])
        self.assertEqual(find_rules(create_read({1}, 10.1, 11)), ["stale_read"])

    def test_read_after_read(self) -> None:
        self.assertEqual(find_rules(create_read({1}, 6, 7), create_read({2}, 8, 9)), [])
        self.assertEqual(find_rules(create_read({2}, 6, 7), create_read({1}, 8, 9)), ["stale_read"])

    def test_write_is_visible_before_its_save(self) -> None:
        self.assertEqual(find_rules(create_write(3, 11, 15, visible=12), create_read({2}, 13, 14), final_version=3), ["stale_read"])

    def test_lost_write(self) -> None:
        self.assertEqual(find_rules(final_version=1), ["lost_write"])

    def test_read_before_write(self) -> None:
        self.assertEqual(find_rules(create_read({2}, 2, 3)), ["unwritten_version"])

    def test_torn_read(self) -> None:
        self.assertEqual(find_rules(create_read({1, 2}, 6, 7, is_atomic=False)), [])
        self.assertEqual(find_rules(create_read({1, 2}, 6, 7)), ["torn_read"])

    def test_lost_update(self) -> None:
        self.assertEqual(find_rules(create_write(2, 6, 9, mount="london-1")), ["lost_update"])

    def test_modular_version(self) -> None:
        write = create_write(515, 11, 12)
        self.assertEqual(find_rules(write, create_read({3}, 13, 14, modulus=512), final_version=515), [])
        self.assertIn("stale_read", find_rules(write, create_read({2}, 13, 14, modulus=512), final_version=515))

    def test_refused_write_stays_once_another_mount_has_read_it(self) -> None:
        events = create_fault("partition", ["tokyo-1"]), create_write(3, 21, 22, error="EHOSTUNREACH")
        self.assertEqual(find_rules(*events, create_read({3}, 23, 24, mount="tokyo-1")), [])
        self.assertEqual(find_rules(*events, create_read({3}, 23, 24)), ["lost_write"])

    def test_key_without_final_read(self) -> None:
        self.assertEqual(find_rules(create_read({0}, 1, 2, key="other")), ["unverified_key"])


class ErrorTest(unittest.TestCase):
    def test_errors_need_a_fault_that_permits_them(self) -> None:
        refusal, partition = create_read({0}, 21, 22, error="EHOSTUNREACH"), create_fault("partition", ["london-1"])
        self.assertEqual(find_rules(partition, refusal), [])
        self.assertEqual(find_rules(create_fault("node-kill", []), refusal), ["unexpected_error"])
        for fields in ({"error": "ENOENT"}, {"error": "EIO"}, {"is_local": True}, {"start": 45, "end": 46}):
            self.assertEqual(find_rules(partition, dataclasses.replace(refusal, **fields)), ["unexpected_error"], fields)

    def test_late_loss_needs_a_failed_close(self) -> None:
        self.assertEqual(find_rules(create_write(3, 50, 51, error="EIO", is_earlier_loss=True)), [])
        self.assertEqual(find_rules(create_write(3, 50, 51, error="EIO")), ["unexpected_error"])

    def test_time_limits(self) -> None:
        self.assertEqual(find_rules(create_fault("partition", ["london-1"]), create_read({0}, 21, 26.1, error="EHOSTUNREACH")), ["late_refusal"])
        self.assertEqual(find_rules(create_read({2}, 21, 31.1)), ["slow_operation"])

    def test_outages_of_a_flapping_link_add_up(self) -> None:
        outages = [dataclasses.replace(create_fault("flap-outage", ["london-1"]), start=start, end=start + 2) for start in (21, 24, 27)]
        self.assertEqual(find_rules(*outages, create_read({0}, 21, 28.1, error="EHOSTUNREACH")), ["late_refusal"])

    def test_wrong_answer_has_no_excuse(self) -> None:
        self.assertEqual(find_rules(create_fault("partition", ["london-1"]), create_read({2}, 21, 22, wrong_answer="zeros")), ["wrong_answer"])


class ContentTest(unittest.TestCase):
    def test_damaged_content(self) -> None:
        content = encode_content("key", 3, 1024)
        self.assertEqual(decode_versions("key", content[:600] + encode_content("key", 4, 1024)[600:], 1024), {3, 4})
        for damaged in (content[:512], content[:1016] + bytes(8), content[512:] + content[:512], encode_content("other", 3, 1024)):
            self.assertRaises(WrongAnswerError, decode_versions, "key", damaged, 1024)

    def test_damaged_log(self) -> None:
        first, second, third = (encode_log_entry(0, version, version - 1) for version in (1, 2, 3))
        self.assertEqual(decode_log(first + second + third, 2), [3, 0])
        for damaged in (first + third, first + second + second, second + first, first + bytes(16), first + second[:8]):
            self.assertRaises(WrongAnswerError, decode_log, damaged, 2)
