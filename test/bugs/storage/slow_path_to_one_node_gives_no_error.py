"""A node that is slow only towards one mount keeps its roles. The mount's calls must still succeed, with the right bytes.

A second mount reaches vancouver-2 through a proxy that delays its replies by 300 ms. It saves files and reads those
that the first mount has just replaced. --control: the proxy adds no delay.
"""
import queue
import re
import socket
import threading

from storage_common import *

NODE, DELAY, DURATION = f"{SITE}-2", 0 if IS_CONTROL else 0.3, 20


def forward_bytes(source, destination, delay):
    chunks = queue.Queue()

    def send_chunks():
        while (chunk := chunks.get())[1]:
            time.sleep(max(0, chunk[0] - time.monotonic()))
            destination.sendall(chunk[1])
        destination.close()

    def receive_chunks():
        while data := source.recv(1 << 20):
            chunks.put((time.monotonic() + delay, data))
        chunks.put((0, b""))
    for function in (send_chunks, receive_chunks):
        threading.Thread(target=function, daemon=True).start()


def start_proxy(address):
    host, port = address.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            forward_bytes(client, server, 0)
            forward_bytes(server, client, DELAY)
    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def run_scenario(simulation):
    threading.excepthook = lambda arguments: None  # The connections end with the mount.
    simulation.start_cluster()
    prefix, mount_path = f"{simulation.directory}/private/mount-{SITE}-1", f"{simulation.directory}/slow"
    with open(f"{prefix}.toml") as file:
        text = file.read()
    address = re.search(rf"""{NODE}['"].*?address = ['"](.*?)['"]""", text, re.DOTALL)[1]
    write_file(f"{prefix}-slow.toml", text.replace(address, start_proxy(address)).encode())
    os.mkdir(mount_path)
    mount = subprocess.Popen([PROGRAM, "mount", mount_path, "--cluster", f"{prefix}-slow.toml", "--cert", f"{prefix}.pem"], stderr=subprocess.DEVNULL)
    simulation.cleanup_actions.append(lambda: (mount.terminate(), mount.wait(), subprocess.run(["umount", "--lazy", mount_path])))
    require_condition(wait_until(lambda: os.path.ismount(mount_path), 30), "the second mount has not started")
    failures, durations, deadline = [], [], time.monotonic() + DURATION
    for index in range(8):
        os.mkdir(f"{simulation.mount_path}/{index}")
    while time.monotonic() < deadline:
        for writer, reader in ((mount_path, simulation.mount_path), (simulation.mount_path, mount_path)):
            name, start_time = f"{len(durations) // 2 % 8}/file", time.monotonic()
            content = generate_content(len(durations), 100_000)
            try:
                write_file(f"{writer}/{name}", content)
                with open(f"{reader}/{name}", "rb") as file:
                    failures += ["wrong content"] * (file.read() != content)
            except OSError as error:
                failures.append(error.strerror)
            durations.append(time.monotonic() - start_time)
    print(f"{len(durations)} saves and reads, the longest in {max(durations):.2f} s; {NODE} is", simulation.get_node_status(NODE).get("state"))
    report_result("failed or wrong calls", failures, [])


run_reproduction(run_scenario)
