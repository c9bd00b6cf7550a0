"""Further requests for SmbSession."""
import struct

from smb2_client import ACCESS_READ, CLOSE, FILE_OPEN, SET_INFO, SmbSession

QUERY_DIRECTORY, DIRECTORY_FILE, NO_MORE_FILES = 14, 1, "0x80000006"
QUERY_REOPEN = 0x10


class QuerySession(SmbSession):
    def set_information(self, handle, information_class, information):
        return self.send_request(SET_INFO, struct.pack("<HBBIHHI16s", 33, 1, information_class, len(information), 96, 0, 0, handle) + information)[0]

    def set_delete_on_close(self, handle):
        return self.set_information(handle, 13, b"\1")

    def close_with_attributes(self, handle):
        return self.send_request(CLOSE, struct.pack("<HHI16s", 24, 1, 0, handle))[0]

    def open_directory(self, path, access=ACCESS_READ):
        return self.open_file(path, access, FILE_OPEN, DIRECTORY_FILE)

    def list_names(self, handle, flags=0):
        """Return the last status and the names without the dot entries. The first request has flags."""
        names = []
        while True:
            status, reply = self.send_request(QUERY_DIRECTORY, struct.pack("<HBBI16sHHI", 33, 37, flags, 0, handle, 96, 2, 65536) + b"*\0")
            if status != "SUCCESS":
                return status, [name for name in names if name not in (".", "..")]
            offset, step, flags = struct.unpack_from("<H", reply, 66)[0], 1, 0
            while step:
                step, length = struct.unpack_from("<I56xI", reply, offset)
                names.append(reply[offset + 104:offset + 104 + length].decode("utf-16-le"))
                offset += step
