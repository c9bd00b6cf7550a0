"""Stores into a mapping that has outlived its descriptor are discarded, and the next fsync of the file succeeds.

Their mount is paused while another site saves the file. Control: no pause, so the stores precede that save.
"""
from known_common import *

libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def check_stores(cluster):
    cluster.start_sites(rtt="10ms")
    name = cluster.create_file("file", b"old old")
    mount_pid = cluster.get_processes("mounts")["tokyo-1"]["pid"]
    with open(cluster.get_path("tokyo-1", name), "r+b") as file:
        address = map_file(file.fileno(), PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE)
    ctypes.memmove(address + 4, b"new", 3)
    os.kill(mount_pid, signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
    try:
        write_file(cluster.get_path("vancouver-1", name), b"NEW", "r+b")
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    libc.munmap(address, PAGE_SIZE)
    time.sleep(2)
    with open(cluster.get_path("tokyo-1", name), "r+b") as file:
        result, content = try_call(os.fsync, file.fileno()), file.read()
    report_result((result is None) == (content == b"NEW new"), f"fsync, with the content {content}", result, "an error exactly if the stores are lost")


run_check(check_stores)
