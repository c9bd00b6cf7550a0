"""A minimal SMB 2.1 client on the standard library, for byte-range locks, which smbclient lacks."""
import os
import socket
import struct

from clients_common import require_condition, start_samba

NEGOTIATE, SESSION_SETUP, TREE_CONNECT, CREATE, CLOSE, FLUSH, READ, WRITE, LOCK, SET_INFO = 0, 1, 3, 5, 6, 7, 8, 9, 10, 17
STATUS_PENDING = 0x103
STATUS_NAMES = {
    0: "SUCCESS", 0xC0000011: "END_OF_FILE", 0xC0000016: "MORE_PROCESSING_REQUIRED", 0xC0000022: "ACCESS_DENIED",
    0xC0000034: "OBJECT_NAME_NOT_FOUND", 0xC0000035: "OBJECT_NAME_COLLISION", 0xC000003A: "OBJECT_PATH_NOT_FOUND",
    0xC0000054: "FILE_LOCK_CONFLICT", 0xC0000055: "LOCK_NOT_GRANTED", 0xC000007E: "RANGE_NOT_LOCKED", 0xC000007F: "DISK_FULL",
    0xC0000185: "IO_DEVICE_ERROR", 0xC00001A1: "INVALID_LOCK_RANGE", 0xC000023D: "HOST_UNREACHABLE",
}
ACCESS_READ, ACCESS_READ_WRITE, ACCESS_DELETE, ACCESS_MAXIMUM = 0x120089, 0x12019F, 0x10000, 0x2000000
FILE_OPEN, FILE_CREATE, FILE_OPEN_IF, FILE_OVERWRITE_IF = 1, 2, 3, 5
LOCK_SHARED, LOCK_EXCLUSIVE, LOCK_UNLOCK, LOCK_FAIL_IMMEDIATELY = 1, 2, 4, 16


def start_samba_server(simulation, site):
    """Serve the mount of site with the settings of docs/samba.md, and return the server's loopback port."""
    start_samba(simulation, site)
    settings = (simulation.work_directory / f"samba-{site}" / "smb.conf").read_text()
    return int(settings.split("smb ports = ")[1].split()[0])


class SmbSession:
    """One anonymous session on the share `studio`. The methods return the name of the NT status first."""

    def __init__(self, port):
        self.connection = socket.create_connection(("127.0.0.1", port), timeout=60)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.connection.makefile("rb")
        self.message_id = self.session_id = self.tree_id = 0
        self.send_request(NEGOTIATE, struct.pack("<HHHHI16sQH", 36, 1, 1, 0, 0, os.urandom(16), 0, 0x210))
        flags = struct.pack("<I", 0x80A05)  # Unicode, request target, NTLM, anonymous, extended session security.
        for token in (b"NTLMSSP\0\1\0\0\0" + flags + bytes(16), b"NTLMSSP\0\3\0\0\0" + struct.pack("<HHI", 0, 0, 64) * 6 + flags):
            status, reply = self.send_request(SESSION_SETUP, struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0) + token)
            self.session_id, = struct.unpack_from("<Q", reply, 40)
        require_condition(status == "SUCCESS", f"SESSION_SETUP returned {status}")
        path = r"\\127.0.0.1\studio".encode("utf-16-le")
        status, reply = self.send_request(TREE_CONNECT, struct.pack("<HHHH", 9, 0, 72, len(path)) + path)
        require_condition(status == "SUCCESS", f"TREE_CONNECT returned {status}")
        self.tree_id, = struct.unpack_from("<I", reply, 36)

    def send_request(self, command, body):
        header = struct.pack("<4sHHIHHIIQIIQ16x", b"\xfeSMB", 64, 1, 0, command, 8, 0, 0, self.message_id, 0, self.tree_id, self.session_id)
        self.message_id += 1
        self.connection.sendall(struct.pack(">I", len(header) + len(body)) + header + body)
        while True:
            reply = self.input.read(struct.unpack(">I", self.input.read(4))[0])
            status, = struct.unpack_from("<I", reply, 8)
            if status != STATUS_PENDING:
                return STATUS_NAMES.get(status, hex(status)), reply

    def send_create(self, path, access=ACCESS_READ_WRITE, disposition=FILE_OPEN, options=0x40):
        """Return the status and the response. All share modes are permitted."""
        name = path.replace("/", "\\").encode("utf-16-le")
        return self.send_request(CREATE, struct.pack("<HBBI16xIIIIIHHII", 57, 0, 0, 2, access, 0x80, 7, disposition, options, 120, len(name), 0, 0) + name)

    def create_file(self, path, *arguments):
        """Return the status and the handle."""
        status, reply = self.send_create(path, *arguments)
        return status, reply[128:144]

    def open_file(self, path, *arguments):
        status, handle = self.create_file(path, *arguments)
        require_condition(status == "SUCCESS", f"CREATE of {path} returned {status}")
        return handle

    def close_file(self, handle):
        return self.send_request(CLOSE, struct.pack("<HHI16s", 24, 0, 0, handle))[0]

    def flush_file(self, handle):
        return self.send_request(FLUSH, struct.pack("<HHI16s", 24, 0, 0, handle))[0]

    def read_range(self, handle, offset, length):
        """Return the status and the bytes."""
        status, reply = self.send_request(READ, struct.pack("<HBBIQ16sIIIHHx", 49, 80, 0, length, offset, handle, 0, 0, 0, 0, 0))
        return status, reply[reply[66]:] if status == "SUCCESS" else b""

    def write_range(self, handle, offset, data):
        return self.send_request(WRITE, struct.pack("<HHIQ16sIIHHI", 49, 112, len(data), offset, handle, 0, 0, 0, 0, 0) + data)[0]

    def lock_range(self, handle, offset, length, flags):
        return self.send_request(LOCK, struct.pack("<HHI16sQQII", 48, 1, 0, handle, offset, length, flags, 0))[0]

    def rename_file(self, handle, path, replaces):
        name = path.replace("/", "\\").encode("utf-16-le")
        information = struct.pack("<B7xQI", replaces, 0, len(name)) + name
        return self.send_request(SET_INFO, struct.pack("<HBBIHHI16s", 33, 1, 10, len(information), 96, 0, 0, handle) + information)[0]
