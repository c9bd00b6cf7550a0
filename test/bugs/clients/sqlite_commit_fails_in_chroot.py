"""Without any fault, a job cannot commit to two attached local databases if its main database is in the mount, and mountinfo omits theirs.

That is so after a chroot into their file system, and after an unshare of the mount namespace. With --control, the job does neither.
"""
import sys

from clients_common import IS_CONTROL, report_check, run_check, run_command

JOB_SOURCE = """
import ctypes, os, sqlite3, subprocess, sys
mount_point, root_directory, step = sys.argv[1:]
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root_directory], check=True)
os.makedirs(f"{root_directory}/job/studio")
os.chdir(f"{root_directory}/job")
subprocess.run(["mount", "--bind", mount_point, "studio"], check=True)
for index in range(3000):  # The databases get inode numbers that are valid in roamfs too.
    open(f"frame{index}", "w").close()
if step == "chroot":
    os.chroot(".")
database = sqlite3.connect(f"studio/{step}.db", isolation_level=None)
database.executescript("create table assets(name); insert into assets values (1)")
for name in "meshes", "textures":
    database.executescript(f"attach '{name}.db' as {name}; create table {name}.copies(name)")
if step == "unshare":
    assert ctypes.CDLL(None).unshare(0x20000) == 0, "unshare(CLONE_NEWNS) failed"
try:
    database.executescript("begin; insert into meshes.copies select * from assets; insert into textures.copies select * from assets; commit")
    print("success")
except sqlite3.Error as error:
    print(error)
"""


def check_commits(simulation):
    (root_directory := simulation.work_directory / "jobs").mkdir()
    for step in ["none"] if IS_CONTROL else ["chroot", "unshare"]:
        outcome = run_command("unshare", "--mount", sys.executable, "-c", JOB_SOURCE, simulation.get_mount_path("vancouver"), root_directory, step).strip()
        report_check(outcome == "success", f"commit after {step}", outcome, "success")


run_check(check_commits, "--sites", "1", "--shards", "2")
