#!/usr/bin/env python3
"""Run the reproductions of bugs.toml on real processes. Needs root, and smbd and smbclient for the Samba scripts.

Without bug IDs it runs those of the open bugs, as CI does. Such a script may fail only with its symptom.
ROAMFS and the variables of RELEASE_COMMITS name built programs; otherwise they are built.
"""
import argparse
import enum
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SCRIPT_DIRECTORY.parent.parent
RELEASE_COMMITS = {"ROAMFS_PREVIOUS": "b8319d91d855", "ROAMFS_FORMAT_3": "10fae959", "ROAMFS_FORMAT_4": "e8c9515e"}
SCRIPT_TIMEOUT_SECONDS = 900


class Verdict(enum.Enum):
    PASSED = "passed"
    EXPECTED_FAILURE = "expected failure"
    UNEXPECTED_PASS = "unexpected pass"
    FAILED = "FAILED"


@dataclass(frozen=True)
class Reproduction:
    bug_id: str
    command: str
    # symptom matches each FAIL line that the open bug causes. It is None if the script must pass.
    symptom: str | None
    # is_heavy states that it needs the whole machine, so that the pattern "open" omits it.
    is_heavy: bool = False


def load_reproductions(manifest: dict, known_issues: str) -> list[Reproduction]:
    """Return all reproductions, after checking that the list of open bugs agrees with the scripts and with the table rows in known_issues."""
    scripts, open_bugs = manifest["scripts"], manifest["open"]
    described_ids = set(re.findall(r"^\| (\d{3}) \|", known_issues, re.MULTILINE))
    if described_ids != set(open_bugs):
        raise ValueError(f"only one of bugs.toml and the known issues lists these bugs as open: {sorted(described_ids ^ set(open_bugs))}")
    for bug_id, symptoms in open_bugs.items():
        if unknown_commands := set(symptoms) - set(scripts.get(bug_id, [])):
            raise ValueError(f"open bug {bug_id} names commands that [scripts] lacks: {sorted(unknown_commands)}")
    return [Reproduction(bug_id, command, open_bugs.get(bug_id, {}).get(command), bug_id in manifest.get("heavy", []))
            for bug_id, commands in scripts.items() for command in commands]


def select_reproductions(reproductions: list[Reproduction], patterns: list[str]) -> list[Reproduction]:
    id_pattern = re.compile("|".join(patterns).replace("x", "."))
    return [candidate for candidate in reproductions if id_pattern.fullmatch(candidate.bug_id)
            or (("heavy" if candidate.is_heavy else "open") in patterns and candidate.symptom is not None)]


def judge_result(symptom: str | None, exit_status: int, output: str) -> Verdict:
    """A script exits with 0 if all its checks pass, with 1 if one fails, and with 2 if its set-up fails."""
    if exit_status == 0:
        return Verdict.PASSED if symptom is None else Verdict.UNEXPECTED_PASS
    failures = [line for line in output.splitlines() if line.startswith("FAIL")]
    is_expected = symptom is not None and exit_status == 1 and failures and all(re.search(symptom, line) for line in failures)
    return Verdict.EXPECTED_FAILURE if is_expected else Verdict.FAILED


def build_programs(output_directory: str) -> dict[str, str]:
    """Return the environment of a script."""
    environment = {"ROAMFS_SOURCE": str(SOURCE_DIRECTORY), **os.environ}
    if "ROAMFS" not in environment:
        environment["ROAMFS"] = f"{output_directory}/roamfs"
        subprocess.run(["go", "build", "-o", environment["ROAMFS"], "./cmd/roamfs"], cwd=SOURCE_DIRECTORY, check=True)
    return environment


def build_previous_program(output_directory: str, commit: str) -> str:
    program, source_directory = f"{output_directory}/roamfs-{commit}", f"{output_directory}/source-{commit}"
    subprocess.run(["git", "clone", "--quiet", "--no-checkout", SOURCE_DIRECTORY, source_directory], check=True)
    subprocess.run(["git", "checkout", "--quiet", commit], cwd=source_directory, check=True)
    subprocess.run(["go", "build", "-o", program, "./cmd/roamfs"], cwd=source_directory, check=True)
    return program


def get_script_path(reproduction: Reproduction) -> Path:
    return SCRIPT_DIRECTORY / f"{reproduction.command.split()[0]}.py"


def run_reproduction(reproduction: Reproduction, environment: dict[str, str]) -> Verdict:
    # SIGINT lets a script stop its simulation.
    command = ["timeout", "-s", "INT", "-k", "60", str(SCRIPT_TIMEOUT_SECONDS), sys.executable, "-B", str(get_script_path(reproduction))]
    start_time = time.monotonic()
    result = subprocess.run(command + reproduction.command.split()[1:], env=environment, stdin=subprocess.DEVNULL,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    verdict = judge_result(reproduction.symptom, result.returncode, result.stdout)
    report = f"{reproduction.bug_id} {verdict.value}: {reproduction.command} ({time.monotonic() - start_time:.0f} s)"
    if verdict is Verdict.FAILED:
        report += f", exit status {result.returncode}" + "".join(f"\n    {line[:300]}" for line in result.stdout.splitlines()[-30:])
    print(report, flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["open"], help="bug IDs, in which x matches any digit; xxx runs all scripts, open those of the open bugs, and heavy those of them that need --jobs 1 and that open omits")
    parser.add_argument("--control", action="store_true", help="leave each trigger out; every script must then pass")
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // 4, 1), help="scripts that run at once")
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("the scripts need root")
    known_issues = "".join((SOURCE_DIRECTORY / page).read_text() for page in ("README.md", "docs/known-issues.md"))
    reproductions = load_reproductions(tomllib.loads((SCRIPT_DIRECTORY / "bugs.toml").read_text()), known_issues)
    selected = select_reproductions(reproductions, arguments.patterns)
    if not selected:
        parser.error(f"no script matches {arguments.patterns}")
    if arguments.control:
        selected = [Reproduction(candidate.bug_id, f"{candidate.command} --control", None) for candidate in selected]
    with tempfile.TemporaryDirectory(prefix="roamfs-bugs-") as directory, ThreadPoolExecutor(arguments.jobs) as executor:
        os.chmod(directory, 0o755)  # Some scripts run the program as another user.
        environment = build_programs(directory)
        for variable, commit in RELEASE_COMMITS.items():
            if variable not in environment and any(variable.removeprefix("ROAMFS_") in get_script_path(candidate).read_text() for candidate in selected):
                environment[variable] = build_previous_program(directory, commit)
        verdicts = list(executor.map(lambda candidate: run_reproduction(candidate, environment), selected))
    print(", ".join(f"{verdict.value}: {verdicts.count(verdict)}" for verdict in Verdict), f"(Linux {os.uname().release})")
    return int(Verdict.FAILED in verdicts)


if __name__ == "__main__":
    sys.exit(main())
