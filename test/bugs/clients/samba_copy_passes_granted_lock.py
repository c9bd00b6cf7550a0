"""A server-side copy (FSCTL_SRV_COPYCHUNK) passes another owner's exclusive lock. This is bug 712 by copy_file_range.

The holder writes "tmp" under its lock, and "old" before it unlocks. There is no fault. With --control, READ and WRITE make the copy.
"""
import collections
import concurrent.futures
import fcntl
import os
import random
import struct
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import SmbSession, start_samba_server

IOCTL, REQUEST_RESUME_KEY, COPYCHUNK_WRITE = 11, 0x140078, 0x1480F2
DURATION_SECONDS = 15


def send_ioctl(session, handle, code, data):
    return session.send_request(IOCTL, struct.pack("<HHI16s8I", 57, 0, code, handle, 120 if data else 0, len(data), 0, 0, 0, 64, 1, 0) + (data or b"\0"))


def copy_range(session, source, target):
    if IS_CONTROL:
        status, data = session.read_range(source, 0, 3)
        return session.write_range(target, 0, data) if status == "SUCCESS" else status
    reply = send_ioctl(session, source, REQUEST_RESUME_KEY, b"")[1]
    offset, = struct.unpack_from("<I", reply, 96)
    return send_ioctl(session, target, COPYCHUNK_WRITE, reply[offset:offset + 24] + struct.pack("<IIQQII", 1, 0, 0, 0, 3, 0))[0]


def hold_locks(path, deadline):
    while time.monotonic() < deadline:
        descriptor = os.open(path, os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"tmp", 0)
        time.sleep(0.02)
        os.pwrite(descriptor, b"old", 0)
        os.close(descriptor)
        time.sleep(random.uniform(0, 0.2))


def count_copies(port, target_path, deadline):
    session, counts = SmbSession(port), collections.Counter()
    source, target = session.open_file("shot/locked"), session.open_file(target_path)
    while time.monotonic() < deadline:
        status = copy_range(session, source, target)
        counts[session.read_range(target, 0, 3)[1] if status == "SUCCESS" else status] += 1
    return counts


def check_copies(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "6ms")
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    (shot / "locked").write_bytes(b"old")
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    ports = {site: start_samba_server(simulation, site) for site in ("vancouver", "tokyo")}
    for site, other_site in zip(ports, reversed(ports)):  # A remote target prolongs the time from smbd's lock query to the copy.
        (simulation.get_mount_path(site) / site).touch()
        run_command(PROGRAM, "hold", simulation.get_mount_path(site) / site, "--at", other_site)
    executor, deadline = concurrent.futures.ThreadPoolExecutor(4), time.monotonic() + DURATION_SECONDS
    holders = [executor.submit(hold_locks, simulation.get_mount_path(site) / "shot/locked", deadline) for site in ports]
    copiers = {site: executor.submit(count_copies, port, site, deadline) for site, port in ports.items()}
    for holder in holders:
        holder.result()
    for site, copier in copiers.items():
        counts = copier.result()
        require_condition(counts[b"old"] > 0, f"no copy succeeded: {counts}")
        report_check(counts[b"tmp"] == 0, f"copies at {site} of bytes that exist only under the lock, among {dict(counts)}", counts[b"tmp"], 0)


run_check(check_copies)
