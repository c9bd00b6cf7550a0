#!/usr/bin/env python3
"""`prefetch --files-from` keeps one descriptor for each listed name outside the mount, such as a local symbolic link into it.

With more names than the hard limit of RLIMIT_NOFILE, the command fails with EMFILE and copies nothing.

Expected: exit status 0, since symbolic links are followed (`prefetch --help`).

--control lists the targets of the links.
"""
import resource

from admin_common import *

FILE_COUNT, DESCRIPTOR_LIMIT = 1500, 1024


def test(simulation):
    library, links = f"{simulation.get_mount_point('vancouver-1')}/library", f"{simulation.directory}/links"
    for directory in (library, links):
        make_directory(directory, 0o755)
    for index in range(FILE_COUNT):
        write_file(f"{library}/{index}", b"texture")
        os.symlink(f"{library}/{index}", f"{links}/{index}")
    paths = "".join(f"{library if IS_CONTROL else links}/{index}\n" for index in range(FILE_COUNT))
    result = simulation.run_roamfs("prefetch", "--files-from", "-", "--wait", uid=ALICE_UID, input=paths,
                                   preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)))
    report_result(result.returncode == 0, f"exit status of prefetch, whose output ends in {(result.stdout + result.stderr)[-160:]!r}", result.returncode, 0)


run_test(test, "--sites", "1")
