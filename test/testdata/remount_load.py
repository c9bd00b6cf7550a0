"""Checked load for takeovers of the mount LOCAL. REMOTE is another mount of the same directory.

Prints "ready". For each line of input, it then prints the longest step in seconds once each worker has made progress.
At the end of the input, it checks the final state. Any failed call or wrong result ends it with a failure.
"""
import ctypes
import fcntl
import itertools
import mmap
import multiprocessing
import os
import random
import signal
import sqlite3
import struct
import sys
import threading
import time
import traceback

LOCAL, REMOTE = sys.argv[1:3]
PAGE_SIZE = 4096
context = multiprocessing.get_context("fork")
is_stopping = context.RawValue(ctypes.c_bool)
confirmed_value = context.RawValue(ctypes.c_long)


def expect_equal(actual, expected, subject):
    assert actual == expected, f"{subject} is {actual!r:.200}, expected {expected!r:.200}"


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def transfer_balances(directory, name):
    connection = sqlite3.connect(f"{directory}/bank.db", timeout=120, isolation_level=None)
    step = 0
    while (yield):
        connection.execute("begin immediate")
        expect_equal(connection.execute("select sum(balance) from accounts").fetchone()[0], 0, "the sum")
        expect_equal(connection.execute("select count(*) from commits where name = ?", (name,)).fetchone()[0], step, "the commit count")
        connection.execute("update accounts set balance = balance + 7 where id = ?", (random.randrange(200),))
        connection.execute("update accounts set balance = balance - 7 where id = ?", (random.randrange(200),))
        connection.execute("insert into commits values (?)", (name,))
        connection.execute("commit")
        step += 1
        time.sleep(0.1)  # SQLite's polling is not fair.
    expect_equal(connection.execute("pragma integrity_check").fetchone()[0], "ok", "the integrity check")


def store_into_mapping():
    page_count = 64
    write_file(f"{LOCAL}/stores", bytes(page_count * PAGE_SIZE + 100))
    mapping = mmap.mmap(os.open(f"{LOCAL}/stores", os.O_RDWR), 0)
    expected = bytearray(len(mapping))
    while (yield):
        offset, value = random.randrange(len(mapping) - 8), random.randbytes(8)
        expect_equal(mapping[:], expected, "the mapping")
        mapping[offset:offset + 8] = expected[offset:offset + 8] = value
        time.sleep(0.001)
    expect_equal(read_file(f"{REMOTE}/stores"), expected, "the file")


def write_counter():
    descriptor = os.open(f"{REMOTE}/counter", os.O_WRONLY)
    while (yield):
        os.pwrite(descriptor, struct.pack("q", confirmed_value.value + 1), 0)
        confirmed_value.value += 1
        time.sleep(0.05)


def read_counter():
    descriptor = os.open(f"{LOCAL}/counter", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    while (yield):
        minimum = confirmed_value.value
        for content in mapping[:], os.pread(descriptor, 100, 0):
            assert struct.unpack("q", content)[0] >= minimum, f"the counter is {content!r}, expected at least {minimum}"
        expect_equal(os.lseek(descriptor, 0, os.SEEK_END), 8, "the size")
        time.sleep(0.001)


def save_files(writer, reader, name):
    os.mkdir(f"{writer}/{name}")
    step = 0
    while (yield):
        path, content = f"{name}/{step}", random.randbytes(random.choice([10, 5000, 70_000, 3 << 20]))
        assert not os.path.exists(f"{reader}/{path}"), f"{path} exists before its save"
        write_file(f"{writer}/{path}.tmp", content)
        os.rename(f"{writer}/{path}.tmp", f"{writer}/{path}")
        expect_equal(read_file(f"{reader}/{path}"), content, path)
        os.unlink(f"{writer}/{path}")
        assert not os.path.exists(f"{reader}/{path}"), f"{path} exists after its removal"
        step += 1
        time.sleep(0.02)


def write_in_parts():
    """The kernel splits each of these calls, and a drain often meets one between two parts."""
    length = 4 << 20
    descriptor, contents = os.open(f"{LOCAL}/parts", os.O_RDWR | os.O_CREAT), [bytes([value]) * length for value in range(2)]
    for content in itertools.cycle(contents):
        expect_equal(os.pwrite(descriptor, content, 0), length, "the written length")
        assert os.pread(descriptor, length, 0) == content, "a read differs from the write before it"
        if not (yield):
            break
        time.sleep(0.01)
    assert read_file(f"{REMOTE}/parts") == content, "the file differs from the last write"


def append_lines():
    descriptor, expected = os.open(f"{LOCAL}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), bytearray()
    while (yield):
        line = b"%d\n" % len(expected)
        expect_equal(os.write(descriptor, line), len(line), "the written length")
        expected += line
        time.sleep(0.002)
    expect_equal(read_file(f"{REMOTE}/log"), expected, "the log")


def resize_file():
    descriptor = os.open(f"{LOCAL}/resized", os.O_RDWR | os.O_CREAT)
    while (yield):
        content = random.randbytes(random.randrange(1, 20_000))
        os.pwrite(descriptor, content, 0)
        os.ftruncate(descriptor, len(content))
        expect_equal(os.lseek(descriptor, 0, os.SEEK_END), len(content), "the size")
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            expect_equal(mapping[:], content, "the mapping")
        time.sleep(0.005)


def is_locked(path, lock):
    """Uses another process, whose close ends none of the caller's locks."""
    if (child := os.fork()) == 0:
        try:
            lock(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os._exit(7)
        os._exit(0)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 7


def keep_references():
    names = {f"entry-{index:04}-{'x' * 200}" for index in range(200)}
    os.mkdir(f"{LOCAL}/kept")
    os.chdir(f"{LOCAL}/kept")
    for name in names:
        write_file(name, b"")
    listing = os.scandir(".")
    listed = [next(listing).name]
    for name in sorted(names)[:3]:  # The offsets of the listing in progress must not shift.
        os.unlink(name)
    orphan, content = os.open("orphan", os.O_RDWR | os.O_CREAT), random.randbytes(1 << 20)
    os.write(orphan, content)
    os.unlink("orphan")
    locks = [("flock", fcntl.flock, fcntl.LOCK_EX), ("shared", fcntl.flock, fcntl.LOCK_SH), ("range", fcntl.lockf, fcntl.LOCK_EX)]
    descriptors = [os.open(name, os.O_RDWR | os.O_CREAT) for name, _, _ in locks]
    for descriptor, (_, lock, kind) in zip(descriptors, locks):
        lock(descriptor, kind)
    while (yield):
        expect_equal(os.pread(orphan, len(content), 0), content, "the unlinked file")
        expect_equal(os.getcwd(), f"{LOCAL}/kept", "the working directory")
        for name, lock, _ in locks:
            assert is_locked(name, lock) and is_locked(f"{REMOTE}/kept/{name}", lock), f"{name} is not locked"
        time.sleep(0.05)
    expect_equal(sorted(listed + [entry.name for entry in listing]), sorted(names), "the listing")
    for descriptor, (name, lock, _) in zip(descriptors, locks):
        os.write(descriptor, b"under the lock")
        os.close(descriptor)
        assert not is_locked(f"{REMOTE}/kept/{name}", lock), f"{name} is locked after its close"


def wait_for_lock():
    held = os.open(f"{REMOTE}/awaited", os.O_RDWR | os.O_CREAT)
    fcntl.flock(held, fcntl.LOCK_EX)
    if (killed := os.fork()) == 0:
        os.close(held)
        fcntl.flock(os.open(f"{LOCAL}/awaited", os.O_RDWR), fcntl.LOCK_EX)
        os._exit(0)
    results = []
    waiter = threading.Thread(target=lambda: results.append(fcntl.flock(os.open(f"{LOCAL}/awaited", os.O_RDWR), fcntl.LOCK_EX)), daemon=True)
    waiter.start()
    while (yield):
        assert waiter.is_alive(), "the lock request has ended while another mount has the lock"
        time.sleep(0.05)
    os.kill(killed, signal.SIGKILL)
    expect_equal(os.waitstatus_to_exitcode(os.waitpid(killed, 0)[1]), -signal.SIGKILL, "the status of the killed waiter")
    os.close(held)
    waiter.join()
    expect_equal(results, [None], "the result of the lock request")


def describe_directory(directory):
    with open(f"{directory}/closed", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        content = mapping[:]
    is_present = [os.path.exists(f"{directory}/{name}") for name in ("added", "removed")]
    return content, os.stat(f"{directory}/closed").st_mode, os.readlink(f"{directory}/link"), is_present, sorted(os.listdir(directory))


def check_kernel_caches():
    """Fills the kernel's caches before each yield, and has the other mount outdate them afterwards."""
    for step in itertools.count():
        local, remote = f"{LOCAL}/cached-{step}", f"{REMOTE}/cached-{step}"
        os.mkdir(remote)
        write_file(f"{remote}/closed", b"old content")
        write_file(f"{remote}/removed", b"")
        os.symlink("old", f"{remote}/link")
        for _ in range(3):
            expect_equal(describe_directory(local), describe_directory(remote), "the directory")
        yield
        write_file(f"{remote}/closed", b"new")
        os.chmod(f"{remote}/closed", 0o600)
        os.rename(f"{remote}/removed", f"{remote}/added")
        os.unlink(f"{remote}/link")
        os.symlink("new", f"{remote}/link")
        expect_equal(describe_directory(local), (b"new", 0o100600, "new", [True, False], ["added", "closed", "link"]), "the changed directory")


def run_worker(steps, step_count, longest_step):
    try:
        next(steps)
        while True:
            start_time = time.monotonic()
            steps.send(not is_stopping.value)
            longest_step.value = max(longest_step.value, time.monotonic() - start_time)
            step_count.value += 1
    except StopIteration:
        os._exit(0)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def wait_for_progress(workers):
    for process, step_count, _ in workers:
        target = step_count.value + 2
        while step_count.value < target:
            if not all(other.is_alive() for other, _, _ in workers):
                is_stopping.value = True
                os.killpg(0, signal.SIGKILL)
            time.sleep(0.01)


def main():
    os.setpgid(0, 0)
    write_file(f"{LOCAL}/counter", bytes(8))
    connection = sqlite3.connect(f"{LOCAL}/bank.db")
    connection.executescript("create table commits (name); create table accounts (id integer primary key, balance, padding);")
    connection.executemany("insert into accounts values (?, 0, zeroblob(300))", [(index,) for index in range(200)])
    connection.commit()
    connection.close()
    workers = []
    for steps in [
        transfer_balances(LOCAL, "local"), transfer_balances(REMOTE, "remote"), store_into_mapping(), write_counter(), read_counter(),
        save_files(LOCAL, REMOTE, "outgoing"), save_files(REMOTE, LOCAL, "incoming"), write_in_parts(), append_lines(), resize_file(), keep_references(), wait_for_lock(),
    ]:
        counters = context.RawValue(ctypes.c_long), context.RawValue(ctypes.c_double)
        workers.append((context.Process(target=run_worker, args=(steps, *counters)), *counters))
        workers[-1][0].start()
    wait_for_progress(workers)
    cache_checks = check_kernel_caches()
    next(cache_checks)
    print("ready", flush=True)
    for _ in sys.stdin:
        next(cache_checks)
        wait_for_progress(workers)
        print(*(f"{longest.value:.2f}" for _, _, longest in workers), flush=True)
        for _, _, longest in workers:
            longest.value = 0
    is_stopping.value = True
    for process, _, _ in workers:
        process.join()
    sys.exit(any(process.exitcode for process, _, _ in workers))


try:
    main()
except Exception:
    traceback.print_exc()
    os.killpg(0, signal.SIGKILL)
