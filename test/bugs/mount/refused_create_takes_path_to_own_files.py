"""In a cut, refused creates in a remote directory make stat(2) of the site's own files below it give EHOSTUNREACH.

Each showN is held at west, and showN/shot at east. After the cut, three processes at east keep trying to create files in showN.
Another one keeps calling stat on showN/shot/scene, which docs/guarantees.md promises to work by full path.

With --control, no process tries to create files.
"""
import errno
import os
import time

from mount_common import receive_message, report_result, run_main, write_file

SHOW_COUNT, CREATOR_COUNT = 8, 3


def stat_repeatedly(connection, path):
    errors, deadline = [], time.monotonic() + 8
    while (start_time := time.monotonic()) < deadline:
        try:
            os.stat(path)
        except OSError as error:
            errors.append(f"{errno.errorcode[error.errno]} after {time.monotonic() - start_time:.1f} s")
        time.sleep(0.02)
    connection.send(errors)


def create_repeatedly(connection, prefix):
    connection.recv()
    for index in range(100):
        try:
            write_file(f"{prefix}{index}", b"")
        except OSError:
            time.sleep(0.05)  # The directory's owner is unreachable.


def check_own_files(simulation, is_control):
    east, west = simulation.mounts["east-1"], simulation.mounts["west-1"]
    shows = [f"shows/show{index}" for index in range(SHOW_COUNT)]
    for show in shows:
        os.makedirs(f"{west}/{show}/shot")
        write_file(f"{west}/{show}/shot/scene", b"scene")
    simulation.run_roamfs("hold", f"{west}/shows", "--at", "west")
    for show in shows:
        simulation.run_roamfs("hold", f"{west}/{show}/shot", "--at", "east")
    time.sleep(3)
    prefixes = [f"{east}/{show}/log-{letter}" for show in shows for letter in "abcdef"[:CREATOR_COUNT]]
    for prefix in prefixes:
        os.path.exists(f"{prefix}0")  # The kernel keeps this missing name.
    creators = [] if is_control else [simulation.start_process(create_repeatedly, prefix) for prefix in prefixes]
    readers = [simulation.start_process(stat_repeatedly, f"{east}/{show}/shot/scene") for show in shows]
    time.sleep(1)
    simulation.run_sim("partition", "east", "west")
    for creator in creators:
        creator.send("start")
    errors = [error for reader in readers for error in receive_message(reader, 30)]
    simulation.run_sim("heal")
    report_result(f"errors of stat of {SHOW_COUNT} scenes at their owner's site", errors, [])


run_main(check_own_files)
