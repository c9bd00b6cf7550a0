"""munmap(2) returns on a paused mount, and its stores replace another site's later save when the mount resumes.

If the other site only reads, the stores must survive. Control: the mount is not paused.
"""
from known_common import *

FILE_SIZE = 5000


def check_stores(cluster):
    cluster.start_sites(rtt="10ms")
    paths, descriptors, addresses = {}, {}, []
    for name in ("written", "read"):
        relative_path = cluster.create_file(name, b"o" * FILE_SIZE)
        paths[name], descriptors[name] = cluster.get_path("vancouver-1", relative_path), os.open(cluster.get_path("tokyo-1", relative_path), os.O_RDWR)
        addresses.append(map_file(descriptors[name], FILE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE))
    mount_process = cluster.get_processes("mounts")["tokyo-1"]["pid"]
    for address in addresses:  # A child process would write these back when it closes the descriptors.
        ctypes.memset(address, ord("s"), FILE_SIZE)
    os.kill(mount_process, signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
    try:
        results = [get_result(start_call(libc.munmap, ctypes.c_void_p(address), FILE_SIZE), 10) for address in addresses]
        write_file(paths["written"], b"n" * FILE_SIZE, "r+b")
        read_file(paths["read"])
    finally:
        os.kill(mount_process, signal.SIGCONT)
    report_result(results == [0, 0], "results of munmap", results, [0, 0])
    for name, expected_byte in (("written", b"n"), ("read", b"s")):
        result = try_call(os.fsync, descriptors[name])
        is_loss_expected = name == "written" and not IS_CONTROL
        report_result((result is not None) == is_loss_expected, f"fsync of the {name} file", result, "EIO" if is_loss_expected else None)
        content = read_file(paths[name])
        report_result(content == expected_byte * FILE_SIZE, f"content of the {name} file", content[:4], expected_byte * 4)


run_check(check_stores)
