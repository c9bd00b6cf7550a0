#!/usr/bin/env python3
"""Reading another user's files takes more FUSE requests than reading one's own, although none has an ACL (bug 450).

The kernel asks for the ACL of each inode with group permissions. With --control, the files and the root have none.
"""
import json
import re
import urllib.request

from guards_common import *

USER_ID = 61001
FILE_COUNT = 300
MAX_RATIO = 1.1


def count_requests(simulation):
    status = json.loads(simulation.run_roamfs("sim", "status", "--json", "--dir", simulation.state_directory, check=True).stdout)
    with urllib.request.urlopen(f"http://{status['sites'][0]['mounts'][0]['metrics_address']}/metrics") as response:
        return float(re.search(r"^roamfs_mount_fuse_requests_total (\S+)", response.read().decode(), re.MULTILINE)[1])


def test_request_counts(simulation):
    root = simulation.get_mount_point("vancouver-1")
    mode, counts = 0o705 if IS_CONTROL else 0o755, {}
    for uid in (0, USER_ID):
        make_directory(f"{root}/{uid}", mode, uid)
        for index in range(FILE_COUNT):
            write_file(f"{root}/{uid}/{index}", b"content", mode, uid)
        simulation.run_roamfs("seal", f"{root}/{uid}", check=True)  # No timeout then makes the counts depend on the speed.
        set_permissions(root, mode, uid, -1)
        initial_count = count_requests(simulation)
        for index in range(FILE_COUNT):
            read_file(f"{root}/{uid}/{index}")
        counts[uid] = count_requests(simulation) - initial_count
    ratio = counts[USER_ID] / counts[0]
    report_result(ratio <= MAX_RATIO, "ratio of the requests for another user's files", f"{ratio:.2f}", f"at most {MAX_RATIO}")


run_test(test_request_counts, "--sites", "1", "--metrics")
