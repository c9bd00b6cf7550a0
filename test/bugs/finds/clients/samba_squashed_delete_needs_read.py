"""On a mount with root squash, an SMB client must be able to delete and rename a file that it may not read, as the mount permits.

The SMB user owns the directory, and another user has a file of mode 0600 in it. --control leaves --root-squash out.
--no-module serves the same mount without the roamfs module.
"""
import os
import shutil
import sys

from clients_common import IS_CONTROL, PROGRAM, SmbSession, check_equal, get_outcome, run_check, run_command, start_samba

DELETE, DELETE_ON_CLOSE, NOBODY, OTHER_USER = 0x10000, 0x1000, 65534, 1000


def check_deletion(simulation):
    private = simulation.directory / "private"
    run_command(PROGRAM, "cert", "issue", "--role", "mount", "--site", "vancouver", "--name", "samba", "--out", private / "mount-samba.pem",
                "--cluster", private / "admin.toml", "--authority", private / "authority.pem", *(() if IS_CONTROL else ("--root-squash",)))
    shutil.copy(private / "mount-vancouver-1.toml", private / "mount-samba.toml")
    share, directory = simulation.start_mount("samba", "samba").path, simulation.get_mount_path("vancouver-1") / "shot"
    directory.mkdir()
    os.chown(directory, NOBODY, NOBODY)
    for name in "by_smb", "by_mount":
        (directory / name).write_text("frame")
        os.chown(directory / name, OTHER_USER, OTHER_USER)
        os.chmod(directory / name, 0o600)
    os.environ["ROAMFS_SAMBA_SETTINGS"] = "force user = nobody"
    port = start_samba(simulation, "vancouver", share)
    if "--no-module" in sys.argv:  # Each connection reads the configuration again.
        with open(simulation.work_directory / "samba-vancouver/smb.conf", "a") as configuration:
            configuration.write("[studio]\nvfs objects =\n")
    session = SmbSession(port)
    check_equal("rm through the mount", run_command("rm", "-f", share / "shot/by_mount", user=NOBODY, must_succeed=False).returncode, 0)
    status, handle = session.create_file("shot/by_smb", DELETE, SmbSession.SHARE_ALL, SmbSession.FILE_OPEN, DELETE_ON_CLOSE)
    check_equal("SMB deletion", session.close_file(handle) if status == "SUCCESS" else status, "SUCCESS")
    check_equal("remaining names", get_outcome(os.listdir, directory), [])


run_check(check_deletion, timeout_seconds=100)
