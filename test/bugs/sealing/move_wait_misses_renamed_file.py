"""`move --wait` reports success although a file that was in the subtree all along is still at the old site.

While tokyo's command walks the shot, an artist at vancouver renames a saved file from a directory that the walk has not
reached into one that it has passed. The command never sees the file. After the documented decommissioning of
vancouver (move, stop, `site remove`), the file is lost. The chain of directories only makes the timing repeatable:
its owners alternate, because a site walks its own part in one round trip.

--hold runs `hold --at tokyo` instead, which leaves the file without a hold. --control renames the file before the command.
"""
from sealing_common import *

DEPTH = 30


def check_move(simulation):
    vancouver, tokyo = simulation.get_mount_path("vancouver"), simulation.get_mount_path("tokyo")
    deep_directory = f"{vancouver}/shot" + "/work" * DEPTH
    os.makedirs(deep_directory)
    simulation.run_command("link", "vancouver", "tokyo", "--rtt", "2ms")
    for depth in range(1, DEPTH + 1):
        require_roamfs("move", f"{vancouver}/shot" + "/work" * depth, "--to", "tokyo" if depth % 2 else "vancouver", "--wait")
    simulation.run_command("link", "vancouver", "tokyo", "--rtt", "150ms")
    content = os.urandom(200_000)
    write_file(f"{deep_directory}/frame", content)
    source, target = os.open(deep_directory, os.O_RDONLY), os.open(f"{vancouver}/shot", os.O_RDONLY)
    if IS_CONTROL:
        os.rename("frame", "frame", src_dir_fd=source, dst_dir_fd=target)
    arguments = ["hold", f"{tokyo}/shot", "--at", "tokyo"] if "--hold" in sys.argv else ["move", f"{tokyo}/shot", "--to", "tokyo", "--wait"]
    command = start_roamfs(*arguments)
    time.sleep(1.5)
    if not IS_CONTROL:
        os.rename("frame", "frame", src_dir_fd=source, dst_dir_fd=target)
        if command.done():
            raise SetupError("the command ended before the rename returned")
    os.close(source)
    os.close(target)
    result = command.result()
    if result.returncode:
        raise SetupError(result.stderr)
    print(result.stdout.strip() or result.stderr.splitlines()[-1])
    time.sleep(5)
    location = json.loads(require_roamfs("where", f"{tokyo}/shot/frame", "--json"))
    if "--hold" in sys.argv:
        report_result("hold of shot/frame", location.get("held_at"), "tokyo")
        return
    report_result("owner of shot/frame, 5 s after the command", location["owner"], "tokyo")
    print("repair:", simulation.remove_site("vancouver", "tokyo"))
    report_result("shot/frame after the removal of vancouver", compare_file(f"{tokyo}/shot/frame", content), "equal")


run_script(check_move, "--sites", "2", "--shards", "2")
