"""Only the first fsync after a failed close may repeat its EIO."""

import errno
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from data_workloads import SlotWorkload
from record import EarlierLossError
from syscalls import OpenFile

CLOSE_FILE = OpenFile.close_file


def raise_loss(*_):
    raise OSError(errno.EIO, "lost")


def close_with_loss(file):
    CLOSE_FILE(file)
    raise_loss()


class EarlierLossTest(unittest.TestCase):
    def test_one_fsync_repeats_a_failed_close(self):
        workload, directory = SlotWorkload("slots", [], [], 1), Path(self.enterContext(tempfile.TemporaryDirectory()))
        client = mock.Mock(directory=directory, scratch_directory=directory)
        self.enterContext(mock.patch("os.fsync", raise_loss))
        self.enterContext(mock.patch.object(OpenFile, "close_file", close_with_loss))
        for call, is_expected in ("fsync", False), ("fsync", False), ("close", False), ("write", False), ("fsync", True), ("fsync", False):
            with self.assertRaises(OSError) as raised, workload.use_file(client, os.O_RDWR | os.O_CREAT, call == "close"):
                if call == "write":
                    raise_loss()
            self.assertEqual(isinstance(raised.exception, EarlierLossError), is_expected, call)
