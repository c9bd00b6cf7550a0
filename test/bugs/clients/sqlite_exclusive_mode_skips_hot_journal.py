"""A cut that begins just before SQLite recovers from a hot journal with locking_mode = EXCLUSIVE makes a query return half of an uncommitted transaction.

The database and its directory have different owners. The queries start at different times after the cut. --control leaves the cut out.
"""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command

DATABASE_COUNT, START_INTERVAL_SECONDS = 24, 0.1
USER_ID = 1001  # As root, SQLite calls fchown on the journal, which waits for the refusal.
SCHEMA = "create table frames(state, padding); insert into frames values" + ",".join(["('committed', zeroblob(3000))"] * 12)
QUERY = "pragma locking_mode = exclusive; select state, count(*) from frames group by state;\n"
CRASHING_WRITER = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("pragma cache_size = 5; begin; update frames set state = 'uncommitted'")
os._exit(0)
"""


def check_queries(simulation):
    directory, reader_directory = (simulation.get_mount_path(site) / "show" for site in ("tokyo", "london"))
    directory.mkdir()
    os.chown(directory, USER_ID, -1)
    for path in (simulation.directory, simulation.directory / "mnt"):
        path.chmod(0o755)
    run_command(PROGRAM, "hold", directory, "--at", "tokyo")

    def start_reader(name):
        """Return an sqlite3 process that has loaded the schema of a database with a hot journal."""
        run_command("sqlite3", directory / name, SCHEMA)
        os.chown(directory / name, USER_ID, -1)
        reader = subprocess.Popen(["sqlite3", "-init", os.devnull, reader_directory / name], user=USER_ID, cwd="/", text=True,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        simulation.cleanup.callback(reader.kill)
        print("select count(*) from sqlite_schema;", file=reader.stdin, flush=True)
        require_condition(reader.stdout.readline() == "1\n", f"the first query of {name} failed")
        run_command(sys.executable, "-c", CRASHING_WRITER, directory / name)
        run_command(PROGRAM, "hold", directory / name, "--at", "vancouver")
        return reader

    names = [f"{index}.db" for index in range(DATABASE_COUNT)]
    with ThreadPoolExecutor(DATABASE_COUNT) as executor:
        readers = list(executor.map(start_reader, names))
    for _ in range(3):  # This gives the mount leases on the journals.
        for name in names:
            (reader_directory / f"{name}-journal").read_bytes()
    if not IS_CONTROL:
        simulation.run_sim("partition", "tokyo", "vancouver,london")
    for reader in readers:
        reader.stdin.write(QUERY)
        reader.stdin.close()
        time.sleep(START_INTERVAL_SECONDS)
    results = [" ".join(reader.stdout.read().split()) for reader in readers]
    wrong_results = [result for result in results if "uncommitted" in result]
    report_check(not wrong_results, "results with uncommitted rows", wrong_results, [])


run_check(check_queries, "--sites", "3", "--shards", "4")
