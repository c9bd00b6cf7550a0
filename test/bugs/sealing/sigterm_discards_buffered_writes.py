"""SIGTERM (`systemctl stop`, a shutdown) makes a mount discard buffered writes that need over 7 s to save.

tokyo's mount writes 96 MiB to a file that is held at vancouver, over a healthy link of 50 Mbit/s, and still has it open.
Every write has returned. The mount then gets SIGTERM, which promises to save the buffered writes, and gives up after 7 s.

--control leaves the link at 1 Gbit/s.
"""
import signal

from sealing_common import *

MIB = 1 << 20


def check_sigterm(simulation):
    vancouver, tokyo = simulation.get_mount_path("vancouver"), simulation.get_mount_path("tokyo")
    simulation.run_command("link", "vancouver", "tokyo", "--mbit", "1000" if IS_CONTROL else "50")
    os.mkdir(f"{vancouver}/library")
    require_roamfs("hold", f"{vancouver}/library", "--at", "vancouver")
    write_file(f"{vancouver}/library/cache", os.urandom(MIB))
    sites = json.loads(simulation.run_command("status", "--json"))["sites"]
    mount = next(site for site in sites if site["name"] == "tokyo")["mounts"][0]

    content = os.urandom(96 * MIB)
    descriptor = os.open(f"{tokyo}/library/cache", os.O_WRONLY)
    for offset in range(0, len(content), MIB):  # 12 MiB/s for 8 s, so the timer starts a commit meanwhile.
        os.write(descriptor, content[offset:offset + MIB])
        time.sleep(1 / 12)
    start = time.monotonic()
    os.kill(mount["pid"], signal.SIGTERM)
    while os.path.exists(f"/proc/{mount['pid']}") and time.monotonic() < start + 90:
        time.sleep(0.1)
    print(f"the mount exited after {time.monotonic() - start:.1f} s:", read_file(mount["log"]).decode().splitlines()[-1])
    get_outcome(os.close, descriptor)

    deadline = time.monotonic() + 20  # A commit that has reached the owner may still complete.
    while os.stat(f"{vancouver}/library/cache").st_size < len(content) and time.monotonic() < deadline:
        time.sleep(1)
    report_result("size at the owner", os.stat(f"{vancouver}/library/cache").st_size, len(content))
    report_result("content at the owner", compare_file(f"{vancouver}/library/cache", content), "equal")


run_script(check_sigterm, "--sites", "2", "--shards", "2")
