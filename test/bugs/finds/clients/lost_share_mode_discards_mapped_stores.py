"""A share mode has no effect on programs that use a mount (docs/samba.md), also after its loss in a cut.

An SMB client at vancouver keeps a file open for reading with "deny write". In a cut, one at tokyo opens it for writing. After the heal,
a program on the Samba server's mount opens the file, and saves through a shared mapping. --control closes the first handle before that.
"""
import mmap
import time

from clients_common import IS_CONTROL, SmbSession, check_equal, get_outcome, require_condition, run_check, start_samba

READ, SHARE_READ = 1, 1


def save_by_mapping(path, calls_msync):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"version 2"
        if calls_msync:
            mapping.flush()


def check_mapped_stores(simulation):
    vancouver, tokyo = (simulation.get_mount_path(name) for name in ("vancouver-1", "tokyo-1"))
    reader, writer = (SmbSession(start_samba(simulation, root.name, root)) for root in (vancouver, tokyo))
    (tokyo / "shot").mkdir()
    simulation.hold_tree(tokyo / "shot", "tokyo")
    names, handles = {"shot/with_msync": True, "shot/without_msync": False}, []
    for name in names:
        (tokyo / name).write_bytes(b"version 1")
        status, handle = reader.create_file(name, READ, SHARE_READ)
        require_condition(status == "SUCCESS", f"the reader's open returned {status}")
        handles.append(handle)
    time.sleep(1)
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(4)
    for name in names:
        status, handle = writer.create_file(name)
        require_condition(status == writer.close_file(handle) == "SUCCESS", f"the writer's open in the cut returned {status}")
    simulation.run_sim("heal")
    time.sleep(5)
    for handle in handles if IS_CONTROL else ():
        reader.close_file(handle)
    for name, calls_msync in names.items():
        check_equal(f"error of the save of {name}", get_outcome(save_by_mapping, vancouver / name, calls_msync), None)
    time.sleep(5)
    for name in names:
        check_equal(f"content of {name} at tokyo", (tokyo / name).read_bytes(), b"version 2")


run_check(check_mapped_stores, timeout_seconds=100)
