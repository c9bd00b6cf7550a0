"""read(2) into a shared mapping that has PROT_WRITE without PROT_READ fails with EFAULT.

That is a common way to copy a file. There is no fault and only one mount. With --control, the mapping has PROT_READ too.
"""
import mmap
import os

from clients_common import IS_CONTROL, report_check, require_condition, run_check

CONTENT = b"content\n" * 8192


def copy_file(directory):
    """Return "success", or the description of the failure."""
    (directory / "source").write_bytes(CONTENT)
    with open(directory / "source", "rb", buffering=0) as source, open(directory / "target", "w+b") as target:
        target.truncate(len(CONTENT))
        with mmap.mmap(target.fileno(), len(CONTENT), mmap.MAP_SHARED, mmap.PROT_WRITE | (mmap.PROT_READ if IS_CONTROL else 0)) as mapping:
            try:
                source.readinto(mapping)
            except OSError as error:
                return os.strerror(error.errno)
            mapping.flush()
    return "success" if (directory / "target").read_bytes() == CONTENT else "wrong content"


def check_copy(simulation):
    require_condition(copy_file(simulation.work_directory) == "success", "the copy fails on the local file system")
    outcome = copy_file(simulation.get_mount_path("vancouver"))
    report_check(outcome == "success", "copy by read into a mapping", outcome, "success")


run_check(check_copy)
