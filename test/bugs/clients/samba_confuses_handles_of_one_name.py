"""With two handles of one file and one name, an SMB deletion or rename takes the entry of the wrong handle.

Another site moves the file and leaves a symbolic link, or does the reverse, between the two opens. There is no fault.
"""
import os

from clients_common import report_check, run_check
from smb2_client import ACCESS_MAXIMUM, FILE_OPEN, start_samba_server
from smb2_queries import QuerySession


def check_handles(simulation):
    root, port = simulation.get_mount_path("vancouver"), start_samba_server(simulation, "vancouver")
    first, second = QuerySession(port), QuerySession(port)

    def open_path(session, path):
        return session.open_file(str(path.relative_to(root)), ACCESS_MAXIMUM, FILE_OPEN, 0)

    def publish_file(path):
        path.symlink_to(path.rename(path.with_suffix(".published")).name)

    def withdraw_file(path):
        path.unlink()
        path.with_suffix(".published").rename(path)

    for kind, create in ("file", lambda path: path.touch()), ("directory", lambda path: path.mkdir()):
        for name, before, between, expected in ("new link", None, publish_file, True), ("old link", publish_file, withdraw_file, True), \
                ("same link", publish_file, None, True), ("no link", None, None, False):
            create(path := root / f"{kind} with {name}")
            if before:
                before(path)
            handle = open_path(first, path)
            if kind == "directory":
                first.list_names(handle)
            if between:
                between(path)
            other_handle = open_path(second, path)
            statuses = first.set_delete_on_close(handle), first.close_file(handle), second.close_file(other_handle)
            report_check(os.path.lexists(path) == expected, f"presence of the {path.name} after {statuses}", os.path.lexists(path), expected)

    for name, moves_ancestor in ("shot", False), ("moved shot", True):
        (directory := root / name).mkdir()
        (path := directory / "scene").touch()
        direct = open_path(first, path)
        publish_file(path)
        linked = open_path(first, path)
        if moves_ancestor:
            publish_file(directory)
        actual, expected = [first.rename_file(handle, f"{name}/renamed", False) for handle in (direct, linked)], ["OBJECT_NAME_NOT_FOUND", "SUCCESS"]
        report_check(actual == expected, f"renames in the {name} by the outdated handle and by that of the link", actual, expected)


run_check(check_handles, "--sites", "1", "--shards", "2")
