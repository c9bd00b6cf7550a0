#!/usr/bin/env python3
"""X1: fstat keeps giving EIO for a file that was never mapped, on a lazily unmounted mount without a clone (as without CAP_SYS_ADMIN).

The descriptor has O_RDWR, and another mount calls chmod or link. With --control, the mount is not unmounted.
"""
from core_common import deny_open_tree, get_outcome
from history_common import *

SIZE, MNT_DETACH = 100, 2


def check_promise(simulation, is_control):
    remote, local = (Path(simulation.get_mount_point(mount)) for mount in simulation.mounts)
    descriptors, results = {}, []
    for name in ("chmod", "link"):
        (remote / name).write_bytes(b"x" * SIZE)
        descriptors[name] = os.open(local / name, os.O_RDWR)
    assert is_control or libc.umount2(os.fsencode(local), MNT_DETACH) == 0, "umount2 failed"
    (remote / "chmod").chmod(0o666), os.link(remote / "link", remote / "second-name")
    for delay in (1.5, 5):
        time.sleep(delay)
        for name, descriptor in descriptors.items():
            results.append(report_result(f"st_size after {name}", get_outcome(lambda: os.fstat(descriptor).st_size), SIZE))
    for descriptor in descriptors.values():
        os.close(descriptor)
    return all(results)


deny_open_tree()
run_reproduction(check_promise, node_counts=(3,), mounts_per_site=2, shard_count=2)
