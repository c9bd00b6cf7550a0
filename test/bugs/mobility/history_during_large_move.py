"""The history check of `bench promises` passes while a move of 3 GiB fills the only link. No fault is injected.

--mbit N sets the link's bandwidth (default 1000). From 1000 on, the script also waits for the move and compares the files.
--control leaves out the move.
"""
from mobility_common import *

FILE_COUNT, FILE_LENGTH, LOAD_SECONDS, CLIENT_COUNT = 96, 32 * MIB, 20, 3
SITES = ("vancouver", "tokyo")
MBIT = int(sys.argv[sys.argv.index("--mbit") + 1]) if "--mbit" in sys.argv else 1000


def run_phase(simulation, phase, mounts, first_client, client_count, *flags):
    """Run one worker on each of mounts, and return the paths of their records."""
    records = [f"{simulation.directory}/{phase}-{mount}.jsonl" for mount in mounts]
    workers = [start_roamfs("bench", "promises", "run", "--phase", phase, "--record", record, "--mount", simulation.get_mount(mount), "--name", mount,
                            "--site", mount.partition("-")[0], "--site-names", ",".join(SITES), "--groups", 1,
                            "--first-client", first_client + index * client_count, "--clients", client_count, *flags)
               for index, (mount, record) in enumerate(zip(mounts, records))]
    if errors := [worker.result().stderr for worker in workers if worker.result().returncode]:
        raise SetupError(f"the phase {phase} failed: {errors}")
    return records


def get_link_bytes(simulation):
    link = json.loads(simulation.run_command("status", "--json"))["links"][0]
    return link["bytes_a_to_b"] + link["bytes_b_to_a"]


def check_history(simulation):
    mounts = [f"{site}-{number}" for site in SITES for number in (1, 2)]
    source, destination = (f"{simulation.get_mount(site + '-1')}/shot" for site in SITES)
    os.mkdir(source)
    content = os.urandom(FILE_LENGTH + FILE_COUNT)
    for index in range(FILE_COUNT):
        write_file(f"{source}/frame{index}", content[index : index + FILE_LENGTH])
    records = run_phase(simulation, "prepare", mounts[:1], 0, 1)
    simulation.run_command("link", *SITES, "--mbit", MBIT)
    time.sleep(2)
    if not IS_CONTROL:
        run_roamfs("move", destination, "--to", "tokyo")
    start_time, start_bytes = time.monotonic(), get_link_bytes(simulation)
    records += run_phase(simulation, "load", mounts, 100, CLIENT_COUNT, "--duration", f"{LOAD_SECONDS}s")
    print(f"the link carried {(get_link_bytes(simulation) - start_bytes) * 8e-6 / (time.monotonic() - start_time):.0f} of {MBIT} Mbit/s")
    if not get_location(source, "-r")["fragments_by_site"].get("vancouver"):
        raise SetupError("the move ended before the load")
    records += run_phase(simulation, "final", mounts[::2], 200, 1)
    check = start_roamfs("bench", "promises", "check", *records).result()
    verdict = json.loads(check.stdout)
    print("operations:", verdict["operations"], "longest calls:", verdict["longest_call_s"])
    report_result(check.returncode == 0, "violations", verdict["violations"] or "none", "none")
    if MBIT >= 1000 and not IS_CONTROL:
        run_roamfs("move", destination, "--to", "tokyo", "--wait")
        wrong_count = sum(read_file(f"{destination}/frame{index}") != content[index : index + FILE_LENGTH] for index in range(FILE_COUNT))
        report_result(wrong_count == 0, "moved files with wrong content", wrong_count, 0)


run_scenario(check_history, "--sites", 2, "--shards", 4, "--mounts-per-site", 2, timeout=600)
