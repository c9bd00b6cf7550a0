#!/usr/bin/env python3
"""Record the listings and changes of standard programs with strace, as the traces of trace_test.go.

Each line of NAME.trace.gz is a thread, a kind and a path. The kinds are: list, file (a change of an existing file) and entry (a change
of the directory itself). The tree is show/shots/s0 to s5, each with 6 x 4 x 4 directories of 5 files.
"""
import gzip
import itertools
import re
import subprocess
import tempfile
from pathlib import Path

COMMANDS = {
    "chmod": "chmod -R o= show/shots/s2",
    "touch": "find show/shots/s2 -type f -exec touch {} +",
    "rm": "rm -r show/shots/s2",
    "rsync": "rsync -r --ignore-times show/shots/s5/ $PWD/show/shots/s2",
    "scattered": "ls show/shots/s2/*/*/*/* | shuf -n 300 | xargs sed -i s/a/b/",
    "two-shots": "rm -r show/shots/s2 show/shots/s3",
    "notes": "sed -i s/a/b/ show/shots/s2/a0/b0/c0/f0 show/shots/s3/a0/b0/c0/f0",
}
CHANGE = re.compile(r'(\d+) +(fchmodat2?|unlinkat|openat|rename|renameat2?)\((.*)\) += \d')
LISTING = re.compile(r"(\d+) +getdents64\(\d+<([^>]*)>.* = [1-9]")


def parse_trace(root: Path, text: str, files: set[Path]) -> list[str]:
    lines = []
    for line in text.splitlines():
        if match := LISTING.match(line):
            thread, kind, path = match[1], "list", Path(match[2])
        elif (match := CHANGE.match(line)) and (match[2] != "openat" or "O_CREAT" in match[3]):
            directory, name = re.findall(r'(?:<([^>]*)>, )?"([^"]*)"', match[3])[-1]
            thread, path = match[1], Path(directory or (root / "show/shots/s2" if not name.startswith("show") else root), name)
            is_directory_change = match[2].startswith("fchmod") and path.name[0] in "sabc"
            kind, path = ("file", path) if path in files else ("entry", path if is_directory_change else path.parent)
        else:
            continue
        if path.is_relative_to(root / "show"):
            lines.append(f"{thread} {kind} {path.relative_to(root)}\n")
    return lines


for trace_name, command in COMMANDS.items():
    with tempfile.TemporaryDirectory() as directory_name:
        root = Path(directory_name)
        files = {root / "show/shots/s{}/a{}/b{}/c{}/f{}".format(*indices) for indices in itertools.product(*map(range, (6, 6, 4, 4, 5)))}
        for file in sorted(files):
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text("a")
        subprocess.run(["strace", "-f", "-y", "-z", "-o", "trace", "sh", "-c", command], cwd=root, check=True)
        trace_lines = parse_trace(root, (root / "trace").read_text(), files)
    Path(__file__).with_name(f"{trace_name}.trace.gz").write_bytes(gzip.compress("".join(trace_lines).encode(), mtime=0))
