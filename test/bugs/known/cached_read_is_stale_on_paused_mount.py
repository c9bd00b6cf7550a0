"""With --cached-reads, read(2) on a paused mount returns bytes that another site has overwritten and saved (B3, B13, G4).

Case "dirty-page" pauses only the mount process, while a mapping has a store elsewhere in that page. Case "watchdog" also pauses the
watchdog, as a frozen container does. A call that blocks or fails passes. Control: the mount has no --cached-reads.
"""
import glob
from known_common import *

SIZE = 20_000


def list_child_pids(parent_pid):
    return [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/stat")
            if isinstance(content := try_call(read_file, path), bytes) and int(content.rpartition(b")")[2].split()[1]) == parent_pid]


def check_case(cluster, name):
    mount_point, prefix = cluster.get_path(name), f"{cluster.directory}/private/mount-tokyo-1"
    os.mkdir(mount_point)
    command = [PROGRAM, "mount", *([] if IS_CONTROL else ["--cached-reads"]), "--cluster", f"{prefix}.toml", "--cert", f"{prefix}.pem", mount_point]
    mount_pid = cluster.executor.submit(spawn_process, command, f"{cluster.directory}/logs/mount-{name}.log").result()
    assert wait_until(lambda: mount_point in list_mount_points(cluster.directory), 20), f"mount {name} did not start"
    relative_path = cluster.create_file(name, b"old".ljust(SIZE, b"."))
    time.sleep(2.5)  # A contended file gets a direct handle.
    if name == "dirty-page":
        address = map_file(os.open(cluster.get_path(name, relative_path), os.O_RDWR), SIZE, mmap.PROT_READ | mmap.PROT_WRITE)
        ctypes.memset(address + 2000, ord("s"), 1)
    descriptor = os.open(cluster.get_path(name, relative_path), os.O_RDONLY)
    assert os.pread(descriptor, 3, 0) == b"old"
    pids = [mount_pid] + (list_child_pids(mount_pid) if name == "watchdog" else [])
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        write_file(cluster.get_path("vancouver-1", relative_path), b"new", "r+b")
        time.sleep(1)
        content = get_result(start_call(os.pread, descriptor, 3, 0), 2)
        report_result(content == b"new" or isinstance(content, str), f"{name}: pread", content, "b'new', an error or a wait")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def check_reads(cluster):
    cluster.start_sites(rtt="20ms")
    check_case(cluster, "dirty-page")
    check_case(cluster, "watchdog")


run_check(check_reads)
