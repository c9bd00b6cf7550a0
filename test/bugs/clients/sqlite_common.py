"""An SQLite connection in a separate process."""
import os
import subprocess


def start_connection(simulation, path):
    """Return a function that runs statements in one sqlite3 process, and prints and returns their output lines."""
    process = subprocess.Popen(["sqlite3", "-init", os.devnull, "-cmd", ".timeout 30000", path], text=True,
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    simulation.cleanup.callback(process.kill)

    def run_statements(statements):
        print(f"{statements};\n.print done", file=process.stdin, flush=True)
        lines = []
        while (line := process.stdout.readline()) not in ("done\n", ""):
            print(f"{statements!r}: {line.strip()}")
            lines.append(line.strip())
        return lines

    return run_statements
