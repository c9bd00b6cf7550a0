"""A FUSE file system with one file, in a child process. It shares no code with roamfs, and sends no notification."""
import contextlib
import ctypes
import multiprocessing
import os
import stat
import struct
import tempfile
import time

LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 16, 18, 20, 25, 26, 36, 42
AUTO_INVAL_DATA, ASYNC_DIO, INIT_EXT, DIRECT_IO_ALLOW_MMAP_FLAGS2, FOPEN_DIRECT_IO = 1 << 12, 1 << 15, 1 << 30, 1 << 4, 1
HEADER_LENGTH, TRANSFER_LENGTH, ENOSYS, MNT_DETACH = 40, 40, 38, 2
libc = ctypes.CDLL(None, use_errno=True)


def serve_requests(device, log, content, read_delay, write_errno):
    """Send (opcode, offset, flags, data) of each READ and WRITE to log. No attribute has a timeout."""
    while message := os.read(device, 1 << 21):
        _, opcode, unique, node_id = struct.unpack_from("IIQQ", message)
        mode = stat.S_IFDIR | 0o755 if node_id == 1 and opcode != LOOKUP else stat.S_IFREG | 0o644
        attributes = struct.pack("6Q10I", 1 if stat.S_ISDIR(mode) else 2, len(content), *[0] * 7, mode, 1, *[0] * 5)
        error_number, reply = 0, b""
        if opcode in (FORGET, BATCH_FORGET, INTERRUPT):
            continue
        elif opcode == INIT:
            reply = struct.pack("4I2H2I2HI28x", 7, 39, 0, AUTO_INVAL_DATA | ASYNC_DIO | INIT_EXT, 0, 0, 1 << 17, 1, 0, 0, DIRECT_IO_ALLOW_MMAP_FLAGS2)
        elif opcode == LOOKUP:
            reply = struct.pack("Q32x", 2) + attributes
        elif opcode == GETATTR:
            reply = bytes(16) + attributes
        elif opcode == OPEN:
            reply = struct.pack("QI4x", 1, FOPEN_DIRECT_IO)
        elif opcode in (READ, WRITE):
            _, offset, length, flags = struct.unpack_from("QQII", message, HEADER_LENGTH)
            data = message[HEADER_LENGTH + TRANSFER_LENGTH:]
            log.send((opcode, offset, flags, data))
            if opcode == READ:
                time.sleep(read_delay)
                reply = content[offset:offset + length]
            elif not (error_number := write_errno):
                content, reply = content[:offset] + data + content[offset + length:], struct.pack("I4x", length)
        elif opcode not in (RELEASE, FSYNC, FLUSH):
            error_number = ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(reply), -error_number, unique) + reply)


def run_server(directory, log, *arguments):
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    log.send(libc.mount(b"minimal", directory.encode(), b"fuse", 0, options))
    with contextlib.suppress(OSError):  # The unmount ends the connection.
        serve_requests(device, log, *arguments)


@contextlib.contextmanager
def mount_minimal_file_system(content, read_delay=0.0, write_errno=0):
    """Yield the path of the file, the server's process and the connection that receives its log."""
    with tempfile.TemporaryDirectory() as directory:
        log, server_log = multiprocessing.Pipe()
        server = multiprocessing.get_context("fork").Process(target=run_server, args=(directory, server_log, content, read_delay, write_errno))
        server.start()
        try:
            assert log.poll(30) and log.recv() == 0, "mount(2) failed"
            yield f"{directory}/file", server, log
        finally:
            server.kill()
            server.join()
            libc.umount2(directory.encode(), MNT_DETACH)
