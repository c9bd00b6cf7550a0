#!/usr/bin/env python3
"""A rolling upgrade from format 4 fails no call, keeps all data, and ends with a clean fsck (R21 to R24).

$ROAMFS_FORMAT_4 is the previous release. It founds two sites with a trash, a quota and a protection policy. Worker processes on three mounts
save, overwrite, append, lock, map, restore from the trash, and run tree commands, moves and snapshots. Meanwhile the script follows
docs/deployment.md: it upgrades nodes and mounts, takes them back, upgrades all of them, runs `upgrade finalize`, and restarts each node.
At the end, new mounts must return each saved byte, and the trash entries and the snapshot that the previous release has made.

--faults kills nodes instead of terminating them, pauses one, interrupts the first `finalize`, and kills a node per site just after that.
--control runs the same steps with $ROAMFS alone.
"""
import errno
import mmap
import multiprocessing

import storage_common
from storage_common import *

NEW_PROGRAM = PROGRAM
HAS_FAULTS = "--faults" in sys.argv
FILE_SIZES = 0, 200, 5000, 60_000, 70_000, 400_000, 1_500_000
RECORD_SIZE = 32
MAX_STEP_SECONDS = 30


def select_program(program):
    """Make the helpers of storage_common start program."""
    storage_common.PROGRAM = program


def set_command_program(mount, program):
    """Install program as the one that the workers of mount run."""
    os.symlink(program, f"{mount.path}.new")
    os.rename(f"{mount.path}.new", f"{mount.path}.roamfs")


def run_mount_command(mount, *arguments):
    return run_command(f"{mount.path}.roamfs", *arguments).stdout


def check_equal(description, actual, expected):
    if actual != expected:
        raise AssertionError(f"{description}: actual {actual!r:.80}, expected {expected!r:.80}")


class Worker:
    """Repeats run_step in a process. files maps each path, relative to the mount point, to the arguments of generate_content."""

    def __init__(self, mount, other_mount):
        self.mount, self.other_mount, self.files = mount, other_mount, {}
        self.name = f"{type(self).__name__}-{mount.name}"
        self.random = random.Random(f"{self.name}{os.getpid()}")
        self.directory = f"show/work/{self.name}"

    def get_path(self, name, mount=None):
        return f"{(mount or self.mount).path}/{self.directory}/{name}"

    def save_file(self, name, is_renamed=False):
        arguments = self.random.getrandbits(48), self.random.choice(FILE_SIZES)
        self.files.pop(f"{self.directory}/{name}", None)
        write_file(self.get_path(name + ".tmp" * is_renamed), generate_content(*arguments))
        if is_renamed:
            os.rename(self.get_path(name + ".tmp"), self.get_path(name))
        self.files[f"{self.directory}/{name}"] = arguments

    def check_file(self, name):
        check_equal(name, read_file(self.get_path(name, self.other_mount)), generate_content(*self.files[f"{self.directory}/{name}"]))

    def run_steps(self, stop_event, connection):
        libc.prctl(1, signal.SIGKILL)
        errors, longest_seconds, step = [], 0, 0
        os.mkdir(self.get_path(""))
        while not stop_event.is_set():
            step_start_time = time.monotonic()
            try:
                self.run_step(step)
            except Exception as error:
                errors.append(f"{self.name}, step {step}: {error!r:.600}")
                log_event(errors[-1])
                time.sleep(1)
            longest_seconds, step = max(longest_seconds, time.monotonic() - step_start_time), step + 1
            time.sleep(self.pause_seconds)
        connection.send({"files": self.files, "errors": errors, "step_count": step, "longest_seconds": longest_seconds})


class Saver(Worker):
    """Saves by rename and by truncation, restores removed files, and reads each result at the other site."""
    pause_seconds = 0.1

    def run_step(self, step):
        name = f"file-{step}" if step % 3 == 0 else f"scene-{step % 8}"
        self.save_file(name, is_renamed=step % 2 == 0)
        if step % 15 == 0:
            os.unlink(self.get_path(name))
            check_equal(f"{name} exists", name in os.listdir(self.get_path("", self.other_mount)), False)
            run_mount_command(self.mount, "trash", "restore", self.get_path(name))
        self.check_file(name)


class Holder(Worker):
    """Keeps a lock, a shared mapping and an unlinked file for the whole run."""
    pause_seconds = 0.2

    def run_step(self, step):
        if step == 0:
            self.locked, self.mapped, self.unlinked = (os.open(self.get_path(name), os.O_RDWR | os.O_CREAT) for name in ("locked", "mapped", "unlinked"))
            fcntl.flock(self.locked, fcntl.LOCK_EX)
            os.unlink(self.get_path("unlinked"))
            os.pwrite(self.unlinked, generate_content(0, 100_000), 0)
            os.ftruncate(self.mapped, 100_000)
            self.mapping = mmap.mmap(self.mapped, 100_000)
        check_equal("unlinked", os.pread(self.unlinked, 200_000, 0), generate_content(step, 100_000))
        content = generate_content(step + 1, 100_000)
        os.pwrite(self.unlinked, content, 0)
        os.pwrite(self.locked, content, 0)
        self.mapping[:] = content
        if step % 4 == 0:
            self.mapping.flush()
            check_equal("mapped", read_file(self.get_path("mapped", self.other_mount)), content)
            with open(self.get_path("locked", self.other_mount), "rb") as file:
                check_equal("locked", file.read(), content)
                try:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    return
                raise AssertionError("another mount has got the lock")


class Appender(Worker):
    """Appends numbered records to the file that all mounts share."""
    pause_seconds = 0.3

    def run_step(self, step):
        with open(f"{self.mount.path}/show/log", "ab", buffering=0) as file:
            file.write(f"{self.mount.name} {step}".ljust(RECORD_SIZE).encode())


class TreeChanger(Worker):
    """Builds a tree, and runs chmod, chown, move, seal, rm, restore and trash restore on it."""
    pause_seconds = 0.3

    def run_step(self, step):
        tree, names = self.get_path(f"tree-{step}"), [f"tree-{step}/{index % 2}/{index}" for index in range(6)]
        for name in names:
            os.makedirs(os.path.dirname(self.get_path(name)), exist_ok=True)
            self.save_file(name)
        run_mount_command(self.mount, "move", tree, "--to", self.other_mount.site, "--wait")
        run_mount_command(self.mount, "chmod", "-R", "750", tree)
        run_mount_command(self.mount, "chown", "-R", "1234:5678", tree)
        snapshot = f"{self.mount.path}/snapshots/{self.name}-{step}"
        run_mount_command(self.mount, "seal", tree, "--as", snapshot)
        run_mount_command(self.mount, "rm", "-r", tree)
        run_mount_command(self.mount, *(["restore", snapshot, tree] if step % 2 else ["trash", "restore", tree]))
        run_mount_command(self.mount, "unseal", "--remove", snapshot)
        for name in names:
            self.check_file(name)
            status = os.stat(self.get_path(name, self.other_mount))
            check_equal(f"attributes of {name}", (status.st_mode & 0o777, status.st_uid, status.st_gid), (0o750, 1234, 5678))


class Workload:
    """Creates the trash entries, the quotas, the policy and the snapshot, and starts the workers. The last of mounts is at another site than the others."""

    def __init__(self, cluster, mounts):
        self.cluster, self.mounts, root = cluster, mounts, mounts[0].path
        for mount in mounts:
            set_command_program(mount, storage_common.PROGRAM)
        for name in "show/work", "show/protected/removed", "snapshots/scheduled", "limited":
            os.makedirs(f"{root}/{name}")
        for size in FILE_SIZES:
            write_file(f"{root}/show/protected/removed/{size}", generate_content(size, size))
        write_file(f"{root}/limited/file", b"x")
        mounts[0].run_roamfs("seal", f"{root}/show/protected/removed", "--as", f"{root}/snapshots/first", "--copy-at", mounts[-1].site, "--wait")
        mounts[0].run_roamfs("rm", "-r", f"{root}/show/protected/removed")
        mounts[0].run_roamfs("quota", "set", f"{root}/show", "--bytes", "100GiB", "--files", "1000000")
        mounts[0].run_roamfs("quota", "set", f"{root}/limited", "--files", "1")
        mounts[0].run_roamfs("protect", f"{root}/show/protected", "--every", "10s", "--keep", "30s", "--into", f"{root}/snapshots/scheduled", "--copy-at", mounts[-1].site)
        pairs = [(mount, mounts[-1]) for mount in mounts[:-1]] + [(mounts[-1], mounts[0])]
        workers = [kind(*pair) for kind in (Saver, Holder, Appender) for pair in pairs] + [TreeChanger(*pairs[0]), TreeChanger(*pairs[-1])]
        workers[0].directory = f"show/protected/{workers[0].name}"
        context = multiprocessing.get_context("fork")
        self.stop_event, self.connections = context.Event(), {}
        for worker in workers:
            self.connections[worker], sender = context.Pipe(duplex=False)
            context.Process(target=worker.run_steps, args=(self.stop_event, sender)).start()
            sender.close()

    def stop_workers(self):
        self.stop_event.set()
        self.results, deadline = {}, time.monotonic() + MAX_STEP_SECONDS
        for worker, connection in self.connections.items():
            try:
                if connection.poll(max(0, deadline - time.monotonic())):
                    self.results[worker] = connection.recv()
            except EOFError:
                pass
        results = self.results.values()
        report_result("workers that hang or have crashed", [worker.name for worker in self.connections if worker not in self.results], [])
        errors = [error for result in results for error in result["errors"]]
        report_result(f"first failures of {sum(result['step_count'] for result in results)} steps", errors[:5], [])
        longest_seconds = round(max(result["longest_seconds"] for result in results), 1)
        report_result("seconds of the longest step", longest_seconds, f"under {MAX_STEP_SECONDS}", longest_seconds < MAX_STEP_SECONDS)

    def check_data(self, mounts):
        files = {path: arguments for result in self.results.values() for path, arguments in result["files"].items()}
        root = mounts[0].path
        mounts[0].run_roamfs("trash", "restore", f"{root}/show/protected/removed")
        files |= {f"{directory}/{size}": (size, size) for directory in ("show/protected/removed", "snapshots/first") for size in FILE_SIZES}
        for mount in mounts:
            def is_intact(path):
                try:
                    return read_file(f"{mount.path}/{path}") == generate_content(*files[path])
                except OSError:
                    return False
            report_result(f"first wrong files of {len(files)} at {mount.name}", [path for path in files if not is_intact(path)][:5], [])
        words = read_file(f"{root}/show/log").decode().split()
        for worker, result in self.results.items():
            if isinstance(worker, Appender):
                steps = [int(step) for name, step in zip(words[::2], words[1::2]) if name == worker.mount.name]
                report_result(f"the {result['step_count']} appends of {worker.mount.name} appear once and in order", steps == list(range(result["step_count"])), True)
        def get_save_error():
            try:
                write_file(f"{root}/limited/{uuid.uuid4()}", b"x")
            except OSError as error:
                return errno.errorcode[error.errno]
        # A node enforces a quota only once it has counted its files after its start.
        report_result("the error of a save beyond the quota", wait_until(get_save_error, 10), "EDQUOT")
        def has_new_snapshot(known_names=set(os.listdir(f"{root}/snapshots/scheduled"))):
            return bool(set(os.listdir(f"{root}/snapshots/scheduled")) - known_names)
        report_result("the policy takes another snapshot", bool(wait_until(has_new_snapshot, 30)), True)
        result = self.cluster.run_admin("fsck", "--json", check=False)
        report_result("exit status of fsck", result.returncode and (result.returncode, result.stdout, result.stderr), 0)


def restart_nodes(cluster, index, program):
    """Restart the node with index at each site, and wait until all sites are healthy."""
    nodes = [cluster.nodes[f"{site}-{index}"] for site in cluster.sites]
    for node in nodes:
        node.stop_process(signal.SIGKILL if HAS_FAULTS else signal.SIGTERM)
    time.sleep(2 if HAS_FAULTS else 0)
    select_program(program)
    for node in nodes:
        node.start_node()
    select_program(NEW_PROGRAM)
    wait_for_health(cluster, f"the restart of the nodes {index} with {os.path.basename(program)}")


def wait_for_health(cluster, event):
    if not wait_until(cluster.is_healthy, 40):
        report_result(f"status 40 s after {event}", cluster.run_admin("status", check=False).stdout, "healthy")
        raise StopIteration
    log_event(f"healthy after {event}")


def take_over_mount(mount, program):
    """Replace the process of mount. A takeover may fail beside a long command, and is then repeated."""
    set_command_program(mount, program)
    directory, previous = mount.cluster.directory, mount.process
    for _ in range(3):
        mount.start_process([program, "mount", "--takeover", "--cluster", f"{directory}/cluster.toml", "--cert", f"{directory}/{mount.name}.pem", *mount.flags, mount.path])
        wait_until(lambda: previous.poll() is not None or not mount.is_running(), 30, 0.05)
        if previous.poll() is not None and mount.is_running():
            return log_event(f"{os.path.basename(program)} has taken {mount.name} over")
        mount.stop_process()
    mount.process = previous
    report_result(f"takeover of {mount.name}", mount.read_log()[-600:], "success")
    raise StopIteration


def get_upgrade_status(cluster):
    return json.loads(cluster.run_admin("upgrade", "status", "--json").stdout)


def check_refused_finalize(cluster, name):
    if not IS_CONTROL:
        result, status = cluster.run_admin("upgrade", "finalize", check=False), get_upgrade_status(cluster)
        report_result(f"finalize beside the old {name}: exit status, names it, active_format, can_go_back",
                      (result.returncode, name in result.stderr, status["active_format"], status["can_go_back"]), (1, True, 4, True))


def interrupt_finalize(cluster):
    process = subprocess.Popen([NEW_PROGRAM, "upgrade", "finalize", "--cluster", "cluster.toml", "--cert", "admin.pem"], cwd=cluster.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    for _ in range(random.randint(1, 3)):
        line = process.stdout.readline()
    time.sleep(random.uniform(0, 0.05))
    process.kill()
    process.wait()
    log_event(f"finalize is killed after {line!r}")
    restart_nodes(cluster, random.randint(1, 3), NEW_PROGRAM)


def upgrade_cluster(cluster, mounts, old_program):
    restart_nodes(cluster, 1, NEW_PROGRAM)
    take_over_mount(mounts[0], NEW_PROGRAM)
    restart_nodes(cluster, 2, NEW_PROGRAM)
    check_refused_finalize(cluster, "tokyo-3")
    if HAS_FAULTS:
        cluster.nodes["tokyo-1"].process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        cluster.nodes["tokyo-1"].process.send_signal(signal.SIGCONT)
        wait_for_health(cluster, "the pause of tokyo-1")
    restart_nodes(cluster, 3, NEW_PROGRAM)
    check_refused_finalize(cluster, mounts[-1].name)
    for index in 1, 2:
        restart_nodes(cluster, index, old_program)
        time.sleep(1)
    take_over_mount(mounts[0], old_program)
    for index, mount in enumerate(mounts, 1):
        restart_nodes(cluster, index, NEW_PROGRAM)
        take_over_mount(mount, NEW_PROGRAM)
        time.sleep(1)
    if HAS_FAULTS:
        interrupt_finalize(cluster)
    result, status = cluster.run_admin("upgrade", "finalize", check=False), get_upgrade_status(cluster)
    report_result("finalize: error, finalized, can_go_back", (result.returncode and result.stderr, status["finalized"], status["can_go_back"]), (0, True, False))
    time.sleep(3)
    for index in 1, 2, 3:
        restart_nodes(cluster, index, NEW_PROGRAM)
    take_over_mount(mounts[0], NEW_PROGRAM)
    time.sleep(2)


def reproduce(cluster):
    old_program = NEW_PROGRAM if IS_CONTROL else os.path.abspath(os.environ["ROAMFS_FORMAT_4"])
    select_program(old_program)
    cluster.init_cluster({"tokyo": "---", "london": "---"}, "--shards", "4")
    cluster.set_round_trip(0.01)
    cluster.start_cluster()
    mounts = [cluster.add_mount(site) for site in ("tokyo", "tokyo", "london")]
    workload = Workload(cluster, mounts)
    time.sleep(4)
    try:
        upgrade_cluster(cluster, mounts, old_program)
    except StopIteration:
        return workload.stop_workers()
    workload.stop_workers()
    workload.check_data([cluster.add_mount(site) for site in cluster.sites])


if __name__ == "__main__":
    run_reproduction(reproduce)
