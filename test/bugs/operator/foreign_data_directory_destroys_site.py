"""A node accepts the data directory of another cluster, and that one disk destroys its healthy site.

Both clusters are created as in docs/deployment.md, without `init --name`, so they have different certificate
authorities and the same default name. The trial cluster has run longer than the production cluster, and is stopped
for good. tokyo-1 of the production cluster is then started once on the trial cluster's tokyo-1 disk, as
after a disk replacement with a spare disk that was not erased. The other two nodes are never touched.

--grow also adds a node to the trial cluster. --younger lets the production cluster run longer than the trial one.
--two-sites gives the production cluster a second site. --control gives the trial cluster another name, so the node refuses the disk.
"""
from operator_common import *

NODES = list_node_names("tokyo")
IS_TRIAL_YOUNGER = "--younger" in sys.argv


def create_trial_disk(directory):
    directory.mkdir()
    trial = Cluster(directory, ["tokyo"])
    if IS_CONTROL:
        trial.cluster_file.write_text(trial.cluster_file.read_text().replace('name = "roamfs"', 'name = "trial"'))
    try:
        trial.start_nodes(*NODES)
        trial.wait_until_healthy()
        mount = trial.start_mount("workstation", "tokyo")
        for index in range(20):
            os.mkdir(mount / f"trial{index}")
            write_file(mount / f"trial{index}/file", os.urandom(200_000))
        if "--grow" in sys.argv:
            trial.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", trial.allocate_addresses(1))
            trial.start_nodes("tokyo-4")
        time.sleep(10)
        trial.wait_until_healthy()
    finally:
        trial.stop_all()
    return trial.get_data_directory("tokyo-1")


def report_files(cluster, description, contents):
    """Read the files through a new mount, for up to 20 s."""
    mount = cluster.start_mount("reader", "tokyo")

    def list_names():
        try:
            return sorted(os.listdir(mount))
        except OSError as error:
            return error.strerror

    poll_until(lambda: list_names() == sorted(contents), 20)
    names = list_names()
    report_result(f"root directory {description}", names, sorted(contents))
    if isinstance(names, list):
        intact_count = sum(read_file(mount / name / "file") == content for name, content in contents.items())
        report_result(f"intact files {description}", intact_count, len(contents))
    cluster.stop_mount("reader")


def run_foreign_disk(cluster):
    if not IS_TRIAL_YOUNGER:
        trial_disk = create_trial_disk(cluster.directory / "trial")
    cluster.start_nodes(*NODES, *list_node_names(*SITES[1:]))
    cluster.wait_until_healthy()
    if IS_TRIAL_YOUNGER:
        time.sleep(5)
        trial_disk = create_trial_disk(cluster.directory / "trial")
    mount = cluster.start_mount("writer", "tokyo")
    contents = {f"shot{index}": os.urandom(200_000) for index in range(4)}
    for name, content in contents.items():
        os.mkdir(mount / name)
        write_file(mount / name / "file", content)
    cluster.stop_mount("writer")

    cluster.stop_nodes("tokyo-1")
    disk, own_disk = cluster.get_data_directory("tokyo-1"), cluster.directory / "own-disk"
    disk.rename(own_disk)
    trial_disk.rename(disk)
    cluster.start_nodes("tokyo-1")
    time.sleep(10)
    report_result("tokyo-1 refuses the other cluster's data directory", cluster.nodes["tokyo-1"].poll() is not None, True)
    report_files(cluster, "after tokyo-1 started on that directory", contents)
    print(cluster.run_admin_command("status", check=False).stdout)

    cluster.stop_nodes(*NODES)
    shutil.rmtree(disk)
    own_disk.rename(disk)
    cluster.start_nodes(*NODES)
    report_files(cluster, "after a restart of all three nodes on their own disks", contents)
    print(cluster.run_admin_command("status", check=False).stdout)


SITES = ["tokyo", "london"] if "--two-sites" in sys.argv else ["tokyo"]
run_scenario(run_foreign_disk, SITES)
