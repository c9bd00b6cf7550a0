"""Workloads on names and attributes. Each has one writer."""

from __future__ import annotations

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from content import decode_versions, encode_content
from record import Event, require_equal
from syscalls import open_descriptor
from workload import Client, Workload

SIZE_STEP, INITIAL_SIZE = 1000, 1 << 30


def is_present(path: Path) -> bool:
    """Unlike os.path.exists, raise every error but ENOENT."""
    try:
        os.lstat(path)
    except FileNotFoundError:
        return False
    return True


class AttributeWorkload(Workload):
    """Stores versions in the size, mode, owner, time and an extended attribute of files, and in a symbolic link."""

    write_pause_seconds = 0.1
    KEYS = ("truncate", "fallocate", "chmod", "chown", "utimens", "setxattr", "symlink")

    def create_files(self, client: Client) -> None:
        self.versions = dict.fromkeys(self.KEYS, 0)
        for name in ("truncate", "fallocate", "attributes"):
            (client.directory / name).touch()
        for key in self.KEYS:
            self.store_version(client.directory, key, 0)

    def store_version(self, directory: Path, key: str, version: int) -> None:
        path = directory / "attributes"
        if key == "truncate":
            os.truncate(directory / key, INITIAL_SIZE - version * SIZE_STEP)
        elif key == "fallocate":
            with open_descriptor(directory / key, os.O_WRONLY) as descriptor:
                os.posix_fallocate(descriptor, 0, (version + 1) * SIZE_STEP)
        elif key == "chmod":
            os.chmod(path, version % 0o1000)
        elif key == "chown":
            os.chown(path, version, -1)
        elif key == "utimens":
            os.utime(path, ns=(version, version))
        elif key == "setxattr":
            os.setxattr(path, "user.version", str(version).encode())
        else:
            os.symlink(str(version), directory / f"link-{version}")
            os.rename(directory / f"link-{version}", directory / key)

    def load_version(self, directory: Path, key: str) -> int:
        path = directory / "attributes"
        if key == "truncate":
            with open_descriptor(directory / key, os.O_RDONLY) as descriptor:
                version, remainder = divmod(INITIAL_SIZE - os.lseek(descriptor, 0, os.SEEK_END), SIZE_STEP)
        elif key == "fallocate":
            version, remainder = divmod(os.stat(directory / key).st_size - SIZE_STEP, SIZE_STEP)
        elif key == "setxattr":
            return int(os.getxattr(path, "user.version"))
        elif key == "symlink":
            return int(os.readlink(directory / key))
        else:
            status = os.stat(path)
            return {"chmod": status.st_mode & 0o777, "chown": status.st_uid, "utimens": status.st_mtime_ns}[key]
        require_equal(f"size modulo {SIZE_STEP}", remainder, 0)
        return version

    def write_once(self, client: Client) -> None:
        key = client.generator.choice(self.KEYS)
        self.versions[key] += 1
        with client.recorder.record_operation("write", f"{self.name}/{key}", key) as event:
            event.version = self.versions[key]
            self.store_version(client.directory, key, event.version)

    def read_once(self, client: Client) -> None:
        for key in self.KEYS:
            with client.recorder.record_operation("read", f"{self.name}/{key}", f"after-{key}") as event:
                event.modulus = 0o1000 if key == "chmod" else 0
                event.set_versions({self.load_version(client.directory, key)})


class SaveWorkload(Workload):
    """Saves by temporary file and rename. With is_local, the directory is held at the site of all its clients."""

    SIZES = (512, 8192, 65536, 66048, 300032, 2048, 1536000)

    def __init__(self, name: str, writers: list[str], readers: list[str], is_local: bool) -> None:
        super().__init__(name, writers, readers)
        self.is_local, self.is_moved = is_local, not is_local

    def create_files(self, client: Client) -> None:
        (client.directory / "staging").mkdir()
        (client.directory / "file").write_bytes(encode_content(self.name, 0, self.SIZES[0]))
        if self.is_local:
            client.cluster.run_roamfs("hold", client.directory, "--at", client.cluster.get_site(client.mount))

    def write_once(self, client: Client) -> None:
        method, version = client.generator.choice(("rename", "rename-across", "link+rename")), self.advance_version()
        content = encode_content(self.name, version, self.SIZES[version % len(self.SIZES)])
        with client.recorder.record_operation("write", self.name, method) as event:
            event.version, event.is_local = version, self.is_local
            source = first_name = client.directory / ("." if method == "rename" else "staging") / f"file.{version}"
            source.write_bytes(content)
            event.mark_step("close")
            if method == "link+rename":
                source = client.directory / f"link.{version}"
                os.link(first_name, source)
                event.mark_step("link")
                os.unlink(first_name)
                event.mark_step("unlink")
            os.rename(source, client.directory / "file")

    def read_once(self, client: Client) -> None:
        with client.recorder.record_operation("read", self.name, "open+read") as event:
            event.is_local = self.is_local
            content = (client.directory / "file").read_bytes()
            version = int.from_bytes(content[:4], "little")
            event.set_versions(decode_versions(self.name, content, self.SIZES[version % len(self.SIZES)]))


class SeriesWorkload(Workload):
    """Version N renames pending/tile.N to done/tile.N. Readers probe runs of numbered names, as renderers do, and list."""

    RUN_LENGTH = 40
    read_pause_seconds = 0.3

    def create_files(self, client: Client) -> None:
        (client.directory / "pending").mkdir()
        (client.directory / "done").mkdir()

    def get_path(self, client: Client, directory: str, version: int) -> Path:
        return client.directory / directory / f"tile.{version:06}.tx"

    def write_once(self, client: Client) -> None:
        source, destination = (self.get_path(client, directory, self.version + 1) for directory in ("pending", "done"))
        with client.recorder.record_operation("write", f"{self.name}/created", "create") as event:
            event.version = self.version + 1
            # A refused rename can take effect until the next change of its directory.
            os.utime(source.parent)
            if not is_present(source) and not is_present(destination):
                source.touch(exist_ok=False)
        if event.error:
            return
        with client.recorder.record_operation("write", self.name, "rename-across") as event:
            event.version = self.version + 1
            if not is_present(destination):
                os.rename(source, destination)
            self.advance_version()

    def probe_name(self, client: Client, directory: str, version: int) -> Event:
        with client.recorder.time_operation("read", self.name, f"lookup-{directory}") as event:
            is_found = is_present(self.get_path(client, directory, version))
            if is_found != (directory == "done"):
                event.at_most = version - 1
            else:
                event.at_least = event.newest = version
        return event

    def read_once(self, client: Client) -> None:
        if client.recorder.is_final or client.generator.random() < 0.2:
            with client.recorder.record_operation("read", self.name, "readdir") as event:
                names = sorted(os.listdir(client.directory / "done"))
                gaps = [name for index, name in enumerate(names) if name != f"tile.{index + 1:06}.tx"]
                require_equal("first name after a gap", gaps[:1], [])
                event.set_versions({len(names)})
            return
        # The absence of pending/tile.N proves its rename only if the reader has seen that name before.
        next_version = self.version + 1
        event = self.probe_name(client, "pending", next_version)
        if event.error or event.at_most < next_version:
            client.recorder.append_event(event)
        while event.at_most < next_version and client.generator.random() < 0.9:
            client.recorder.append_event(self.probe_name(client, "done", next_version))
            event = self.probe_name(client, "pending", next_version)
            client.recorder.append_event(event)
        has_missed = False
        for version in range(next_version, (next_version // self.RUN_LENGTH + 2) * self.RUN_LENGTH):
            event = self.probe_name(client, "done", version)
            if event.at_least or event.error or not has_missed:
                client.recorder.append_event(event)
            if event.error:
                return
            has_missed = has_missed or not event.at_least
            self.version = max(self.version, event.at_least)


class ListingWorkload(Workload):
    """Renames one file between the first and the last position of a large directory. Each listing must have it once."""

    is_borrowed = False

    def __init__(self, name: str, writers: list[str], readers: list[str], entry_count: int) -> None:
        super().__init__(name, writers, readers)
        self.entry_count, self.read_pause_seconds = entry_count, 0.3 + entry_count / 20000
        self.candidates = [0]

    def get_token_name(self, version: int) -> str:
        return f"{'az'[version % 2]}-{version}"

    def create_files(self, client: Client) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: os.close(os.open(client.directory / f"m-{index}", os.O_CREAT | os.O_WRONLY)), range(self.entry_count)))
        (client.directory / self.get_token_name(0)).touch()

    def write_once(self, client: Client) -> None:
        with client.recorder.record_operation("write", self.name, "rename") as event:
            event.version = self.advance_version()
            # After refusals, the file has the name of the last successful rename or of any later one.
            self.candidates.append(self.version)
            for version in self.candidates[:-1]:
                with suppress(FileNotFoundError):
                    os.rename(client.directory / self.get_token_name(version), client.directory / self.get_token_name(self.version))
                    self.candidates = [self.version]
                    break
            require_equal("candidate versions after a rename", self.candidates, [self.version])

    def read_once(self, client: Client) -> None:
        with client.recorder.record_operation("read", self.name, "readdir") as event:
            names = os.listdir(client.directory)
            tokens = [name for name in names if not name.startswith("m-")]
            require_equal(f"count of the renamed file's names {tokens}", len(tokens), 1)
            require_equal("(entry count, distinct count)", (len(names), len(set(names))), (self.entry_count + 1,) * 2)
            event.set_versions({int(tokens[0][2:])})
