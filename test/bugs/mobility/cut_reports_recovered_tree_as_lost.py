"""After the recovery from a site's loss, a cut makes an intact sealed tree give EIO, and the log says that its bytes are lost.

The manifest names the removed site for good, so a site without a copy searches the others. A site that does not answer
counts as one without a copy. With --prefetch, the cut interrupts `prefetch`, which ignores that error and exits with 0.

--control removes no site.
"""
import errno
from mobility_common import *


def run_cut_after_recovery(simulation):
    vancouver, tokyo, london = (simulation.get_mount(f"{site}-1") for site in ("vancouver", "tokyo", "london"))
    private_directory = f"{simulation.directory}/private"
    os.mkdir(f"{london}/library")
    run_roamfs("hold", f"{london}/library", "--at", "london")
    write_file(f"{london}/library/texture", os.urandom(60 * MIB))
    run_roamfs("seal", f"{london}/library", "--copy-at", "tokyo", "--wait")
    if not IS_CONTROL:
        simulation.run_command("site", "destroy", "london")
        run_roamfs("site", "remove", "london", "--accept-loss", "--cluster", f"{private_directory}/admin.toml", "--cert", f"{private_directory}/admin.pem")
        repair = json.loads(run_roamfs("fsck", tokyo, "--repair", "--json"))["repair"]
        if repair["restored"] != ["/library"] or repair["incomplete"]:
            raise SetupError(f"unexpected result of the repair: {repair}")

    if "--prefetch" in sys.argv:
        for site in ("tokyo", "london"):
            simulation.run_command("link", "vancouver", site, "--mbit", 30)
        command = start_roamfs("prefetch", f"{vancouver}/library", "--wait")
        time.sleep(3)
        simulation.run_command("partition", "vancouver", "tokyo,london")
        result = command.result()
        report_result(result.returncode != 0, "prefetch of 60 MiB that a cut has interrupted after at most 12 MiB",
                      f"exit status {result.returncode}, {result.stderr.splitlines()[-1]}", "an error")
        return
    with open(f"{vancouver}/library/texture", "rb", buffering=0) as file:
        simulation.run_command("partition", "vancouver", "tokyo,london")
        (read := TimedCall(os.pread, file.fileno(), 100, 50 * MIB)).join()
    report_result(read.error is not None and read.error.errno == errno.EHOSTUNREACH and read.get_duration() < 5, "read in the cut",
                  f"{read.error} after {read.get_duration():.1f} s", "EHOSTUNREACH within 5 s")


run_scenario(run_cut_after_recovery, "--sites", 3, "--shards", 2)
