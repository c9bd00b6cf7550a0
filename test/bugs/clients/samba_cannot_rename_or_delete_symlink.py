"""An SMB client can neither rename nor delete a symbolic link: the module requires the name to have the inode of the link's target.

There is no fault and no other site. With --control, the names are a file and a directory.
"""
import os

from clients_common import IS_CONTROL, report_check, run_check, start_samba


def check_links(simulation):
    root = simulation.get_mount_path("vancouver")
    (root / "v1.usd").write_text("scene")
    (root / "v1").mkdir()
    run_smbclient = start_samba(simulation, "vancouver")
    for command, name, target in (("rename {0} {0}.old", "renamed.usd", "v1.usd"), ("rename {0} {0}.old", "renamed", "v1"),
                                  ("del {0}", "deleted.usd", "v1.usd"), ("rmdir {0}", "deleted", "v1")):
        if not IS_CONTROL:
            (root / name).symlink_to(target)
        elif target == "v1":
            (root / name).mkdir()
        else:
            (root / name).touch()
        output = run_smbclient(command.format(name)).stdout.strip()
        is_present = os.path.lexists(root / name)
        report_check(not is_present, f"presence of the name after {command.format(name)!r}, which printed {output!r}", is_present, False)


run_check(check_links, "--sites", "1", "--shards", "4")
