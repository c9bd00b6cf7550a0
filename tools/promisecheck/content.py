"""File content that names its key, version and offset, so that a reader can validate every byte."""

from __future__ import annotations

import struct
import zlib

from record import WrongAnswerError, require_equal

SECTOR_BYTES = 512
WORD = struct.Struct("<II")
LOG_ENTRY = struct.Struct("<IIII")


def encode_word(key: str, version: int, offset: int) -> bytes:
    return WORD.pack(version, zlib.crc32(f"{key} {version} {offset // SECTOR_BYTES}".encode()))


def encode_content(key: str, version: int, length: int) -> bytes:
    """length is a multiple of SECTOR_BYTES."""
    return b"".join(encode_word(key, version, offset) * (SECTOR_BYTES // WORD.size) for offset in range(0, length, SECTOR_BYTES))


def decode_versions(key: str, content: bytes, length: int) -> set[int]:
    """Return the versions of all 8-byte words of content."""
    require_equal(f"length of {key}", len(content), length)
    versions = set()
    for offset in range(0, length, SECTOR_BYTES):
        sector = content[offset : offset + SECTOR_BYTES]
        is_uniform = sector[WORD.size :] == sector[: -WORD.size]
        for version, checksum in set(WORD.iter_unpack(sector[: WORD.size] if is_uniform else sector)):
            if WORD.pack(version, checksum) != encode_word(key, version, offset):
                raise WrongAnswerError(f"sector at offset {offset} of {key} has the invalid word ({version}, {checksum})")
            versions.add(version)
    return versions


def encode_log_entry(writer_index: int, version: int, saved_version: int) -> bytes:
    """saved_version is the writer's latest entry whose save has succeeded."""
    return LOG_ENTRY.pack(writer_index, version, saved_version, hash((writer_index, version, saved_version)) & 0xFFFFFFFF)


def decode_log(content: bytes, writer_count: int) -> list[int]:
    """Return each writer's last version. Entries must be whole, unique and in order, and no saved one may be missing."""
    require_equal("log length modulo the entry size", len(content) % LOG_ENTRY.size, 0)
    last_versions = [0] * writer_count
    for index, (writer_index, version, saved_version, checksum) in enumerate(LOG_ENTRY.iter_unpack(content)):
        if checksum != hash((writer_index, version, saved_version)) & 0xFFFFFFFF:
            raise WrongAnswerError(f"log entry {index} of {len(content) // LOG_ENTRY.size} is invalid: {(writer_index, version, saved_version, checksum)}")
        if not saved_version <= last_versions[writer_index] < version:
            raise WrongAnswerError(f"log entry {index} of writer {writer_index} has version {version} and follows "
                                   f"{last_versions[writer_index]}, but its last saved version was {saved_version}")
        last_versions[writer_index] = version
    return last_versions
