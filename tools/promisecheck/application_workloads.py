"""Workloads that run real programs."""

from __future__ import annotations

import errno
import os
import shutil
import sqlite3
import sys
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from content import decode_versions, encode_content
from name_workloads import is_present
from record import ApplicationError, WrongAnswerError, require_equal, run_command
from workload import Client, Workload

IMPORT_SCRIPT = "import sys; sys.path.insert(0, sys.argv[1]); import package; print(package.TOTAL)"
MODULE_COUNT = 12


def create_source_tree(directory: Path, seed: int) -> None:
    """Create a Python package, a C program, data files of up to 200 KiB, and links. The programs print seed * MODULE_COUNT."""
    for name in ("package", "data/a/deep", "data/b"):
        (directory / name).mkdir(parents=True)
    for index in range(MODULE_COUNT):
        (directory / f"package/m{index}.py").write_text(f"VALUE = {seed}\n")
        for name in ("a", "a/deep", "b"):
            (directory / f"data/{name}/{index}").write_bytes(encode_content(name, seed, 204800 if index % 6 == 0 else 512 * index))
    modules = [f"m{index}" for index in range(MODULE_COUNT)]
    (directory / "package/__init__.py").write_text(f"from . import {', '.join(modules)}\nTOTAL = {' + '.join(f'{name}.VALUE' for name in modules)}\n")
    (directory / "main.c").write_text(f'#include <stdio.h>\nint main(void) {{ printf("%d\\n", {seed * MODULE_COUNT}); }}\n')
    (directory / "Makefile").write_text("program: main.o\n\tcc -o $@ $<\n")
    os.symlink("data/a/1", directory / "symlink")
    os.link(directory / "data/b/6", directory / "hardlink")


def describe_tree(directory: Path, prefix: str = "") -> set[tuple[str, int, int, int]]:
    """Return the path, mode, link count and content checksum of each entry."""
    rows = set()
    for entry in list(os.scandir(directory)):
        status, path = entry.stat(follow_symlinks=False), Path(entry.path)
        if entry.is_dir(follow_symlinks=False):
            rows |= describe_tree(path, f"{prefix}{entry.name}/") | {(prefix + entry.name, status.st_mode, 0, 0)}
        else:
            content = os.readlink(path).encode() if entry.is_symlink() else path.read_bytes()
            rows.add((prefix + entry.name, status.st_mode, status.st_nlink, zlib.crc32(content)))
    return rows


def import_package(tree: Path, seed: int) -> None:
    require_equal("package.TOTAL", int(run_command(sys.executable, "-ISB", "-c", IMPORT_SCRIPT, tree)), seed * MODULE_COUNT)


class TreeWorkload(Workload):
    """Takes a tree through its life, each step on a random mount, and compares it with a local copy after each change."""

    is_moved = False
    STEP_TIMEOUT_SECONDS = 120

    def create_files(self, client: Client) -> None:
        """Each round creates its own tree."""

    def read_once(self, client: Client) -> None:
        """Each round reads its own tree."""

    def run_step(self, client: Client, method: str, action: Callable[[Path], object]) -> None:
        """Repeat action(tree) until it succeeds. A repetition uses the same mount, which orders it after a refused change."""
        mount, deadline = client.generator.choice(client.cluster.mounts), time.monotonic() + self.STEP_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with client.recorder.record_operation("step", self.name, method) as event:
                event.mount, event.is_application = mount, True
                # "rm -rf" would succeed on the empty mount point of a mount that is restarting.
                os.statvfs(client.cluster.get_root(mount))
                action(client.cluster.get_root(mount) / self.name / f"tree-{self.version}")
            if not event.error:
                return
            time.sleep(1)

    def write_once(self, client: Client) -> None:
        seed, roamfs, choose = self.advance_version(), client.cluster.run_roamfs, client.generator.choice
        model = client.cluster.directory / "models" / f"{self.name}-{seed}"
        create_source_tree(model, seed)

        def compare_tree(tree: Path) -> None:
            require_equal(f"difference between {tree} and its model", sorted(describe_tree(tree) ^ describe_tree(model))[:4], [])

        def change_tree(method: str, action: Callable[[Path], object]) -> None:
            action(model)
            self.run_step(client, method, action)
            self.run_step(client, f"compare-after-{method}", compare_tree)

        def copy_tree(tree: Path) -> None:
            run_command("rm", "-rf", tree)
            tree.mkdir()
            run_command("bash", "-o", "pipefail", "-c", copy_script, "copy", model, tree)

        def save_file(tree: Path) -> None:
            (tree / "data/a/saved").write_bytes(encode_content("saved", seed, 70144))
            os.rename(tree / "data/a/saved", tree / "data/a/3")

        def is_sealed(tree: Path) -> bool:
            try:
                os.utime(tree / "main.c")
            except OSError as error:
                if error.errno != errno.EROFS:
                    raise
                return True
            return False

        def remove_tree(tree: Path) -> None:
            run_command("rm", "-rf", tree)

        copy_method, copy_script = choose((("tar", 'tar -C "$1" -c . | tar -C "$2" -x'), ("cp -a", 'cp -a "$1/." "$2"'), ("rsync", 'rsync -aH "$1/" "$2"')))
        self.run_step(client, copy_method, copy_tree)
        self.run_step(client, f"compare-after-{copy_method}", compare_tree)
        change_tree("first-save", save_file)
        change_tree("chmod -R", lambda tree: run_command("chmod", "-R", "g+w,o-r", tree))
        change_tree("rm -r", lambda tree: run_command("rm", "-rf", tree / "data/a/deep"))
        if client.generator.random() < 0.5:
            self.run_step(client, "move", lambda tree: roamfs("move", tree, "--to", choose(client.cluster.sites), "--wait"))
        if client.generator.random() < 0.6:
            self.run_step(client, "seal", lambda tree: roamfs("seal", tree))
            self.run_step(client, "write-sealed", lambda tree: require_equal(f"EROFS in {tree}", is_sealed(tree), True))
            self.run_step(client, "python-import", lambda tree: import_package(tree, seed))
            self.run_step(client, "compare-after-seal", compare_tree)
            self.run_step(client, "unseal", lambda tree: is_sealed(tree) and roamfs("unseal", tree))
            self.run_step(client, "compare-after-unseal", compare_tree)
        self.run_step(client, "make", lambda tree: run_command("make", "-B", "-C", tree))
        self.run_step(client, "execute", lambda tree: require_equal("output", int(run_command(tree / "program")), seed * MODULE_COUNT))
        self.run_step(client, "rm -r", remove_tree)
        self.run_step(client, "lookup-removed", lambda tree: require_equal(f"presence of {tree}", is_present(tree), False))
        shutil.rmtree(model)


class RecursiveModeWorkload(Workload):
    """Stores the version in all modes of a tree with chmod -R. Readers list it like ls -lR, or take a snapshot and list that."""

    write_pause_seconds = read_pause_seconds = 3.0

    def create_files(self, client: Client) -> None:
        create_source_tree(client.directory / "tree", 1)
        run_command("chmod", "-R", "000", client.directory / "tree")
        self.expected_rows = {(path, checksum) for path, _, _, checksum in describe_tree(client.directory / "tree")}

    def write_once(self, client: Client) -> None:
        with client.recorder.record_operation("write", self.name, "chmod -R") as event:
            event.version, event.is_atomic, event.is_application = self.advance_version(), False, True
            run_command("chmod", "-R", f"{self.version % 0o1000:03o}", client.directory / "tree")

    def read_once(self, client: Client) -> None:
        # Only one mount takes snapshots, because overlapping commands refuse each other.
        tree, is_snapshot = client.directory / "tree", client.mount == self.readers[1] and client.generator.random() < 0.5
        snapshot = client.scratch_directory / f"snapshot-{os.getpid()}-{self.advance_version()}"
        with client.recorder.record_operation("read", self.name, "seal --as" if is_snapshot else "ls -lR") as event:
            event.modulus, event.is_atomic, event.is_application = 0o1000, False, True
            if is_snapshot:
                client.cluster.run_roamfs("seal", tree, "--as", snapshot)
            rows = describe_tree(snapshot if is_snapshot else tree)
            require_equal("changed files", {(path, checksum) for path, _, _, checksum in rows} ^ self.expected_rows, set())
            modes = {mode & 0o777 for path, mode, _, _ in rows if path != "symlink"}
            event.set_versions({mode + 0o1000 if mode < max(modes) - 0o400 else mode for mode in modes})
            if is_snapshot:
                client.cluster.run_roamfs("unseal", snapshot, "--remove")


class SealedCopyWorkload(Workload):
    """Imports a package from a sealed tree that each site has copied, which no partition may prevent."""

    is_moved = False
    read_pause_seconds = 2.0

    def create_files(self, client: Client) -> None:
        create_source_tree(client.directory / "tree", 7)
        self.expected_rows = describe_tree(client.directory / "tree")
        client.cluster.run_roamfs("seal", client.directory / "tree", "--copy-at", ",".join(client.cluster.sites), "--wait")

    def write_once(self, client: Client) -> None:
        """A sealed tree has no writer."""

    def read_once(self, client: Client) -> None:
        with client.recorder.record_operation("step", self.name, "python-import") as event:
            event.is_local = event.is_application = True
            import_package(client.directory / "tree", 7)
            require_equal("changed files", describe_tree(client.directory / "tree") ^ self.expected_rows, set())


class SqliteWorkload(Workload):
    """All writers insert the next row into one database with a rollback journal. The version is the row count."""

    write_pause_seconds = read_pause_seconds = 6.0

    @contextmanager
    def connect_database(self, client: Client) -> Iterator[sqlite3.Connection]:
        try:
            with closing(sqlite3.connect(client.directory / "database", timeout=120, isolation_level=None)) as connection:
                yield connection
        except sqlite3.OperationalError as error:
            raise ApplicationError(f"{error.sqlite_errorname}: {error}") from error
        except sqlite3.DatabaseError as error:
            raise WrongAnswerError(f"{error.sqlite_errorname}: {error}") from error

    def create_files(self, client: Client) -> None:
        with self.connect_database(client) as connection:
            connection.executescript("CREATE TABLE rows (version INTEGER PRIMARY KEY, content BLOB); CREATE TABLE total (row_count); INSERT INTO total VALUES (0)")

    def write_once(self, client: Client) -> None:
        with client.recorder.record_operation("write", self.name, "sqlite") as event:
            event.is_application = True
            with self.connect_database(client) as connection:
                connection.execute("BEGIN IMMEDIATE")
                event.version = connection.execute("UPDATE total SET row_count = row_count + 1 RETURNING row_count").fetchall()[0][0]
                connection.execute("INSERT INTO rows VALUES (?, ?)", (event.version, encode_content(self.name, event.version, 1536)))
                connection.execute("COMMIT")

    def read_once(self, client: Client) -> None:
        with client.recorder.record_operation("read", self.name, "sqlite") as event:
            event.is_application = True
            with self.connect_database(client) as connection:
                connection.execute("BEGIN")
                require_equal("integrity_check", connection.execute("PRAGMA integrity_check").fetchall(), [("ok",)])
                ((row_count,),) = connection.execute("SELECT row_count FROM total").fetchall()
                rows = connection.execute("SELECT version, content FROM rows ORDER BY version").fetchall()
            require_equal("row count", len(rows), row_count)
            for version, content in rows:
                require_equal("versions in a row", decode_versions(self.name, content, 1536), {version})
            event.set_versions({row_count})


class GitWorkload(Workload):
    """Commits the version to a repository, which other mounts read. The writer also runs gc and fsck."""

    write_pause_seconds = read_pause_seconds = 2.0

    def run_git(self, client: Client, *arguments: str) -> str:
        return run_command("git", "-C", client.directory, "-c", "user.name=check", "-c", "user.email=check@example.com", "-c", "gc.auto=0", *arguments)

    def commit_version(self, client: Client) -> None:
        (client.directory / "version").write_text(str(self.version))
        self.run_git(client, "add", "version")
        self.run_git(client, "commit", "-m", str(self.version))

    def create_files(self, client: Client) -> None:
        self.run_git(client, "init")
        self.commit_version(client)
        self.has_failed = False

    def write_once(self, client: Client) -> None:
        with client.recorder.record_operation("write", self.name, "git commit") as event:
            event.version, event.is_application = self.advance_version(), True
            if self.has_failed:
                run_command("find", client.directory / ".git", "(", "-name", "*.lock", "-o", "-name", "gc.pid", "-o", "-name", "packed-refs.new", ")", "-delete")
            self.commit_version(client)
        if not event.error and self.version % 10 == 0:
            with client.recorder.record_operation("step", self.name, "git gc+fsck") as event:
                event.is_application = True
                self.run_git(client, "gc")
                self.run_git(client, "fsck", "--full")
        self.has_failed = bool(event.error)

    def read_once(self, client: Client) -> None:
        with client.recorder.record_operation("read", self.name, "git show") as event:
            event.is_application = True
            event.set_versions({int(self.run_git(client, "show", "HEAD:version"))})
