#!/usr/bin/env python3
"""Times `proofgate model get` against curl on emulated links. Needs root, iproute2 and curl.

    unshare --net benches/download_links.py --binary target/release/proofgate 2,40,0 100,250,1

A link is MBIT_S,ROUND_TRIP_MS,LOSS_PERCENT. The cluster runs in the caller's network namespace, and
the bank in a second one. This process forwards their IP packets, so TCP sees real delay and loss.
"""

import argparse
import collections
import contextlib
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

SERVICE_ADDRESS, BANK_ADDRESS = "192.0.2.1", "192.0.2.2"
QUEUE_SECONDS = 0.25
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def open_tun(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_HEADER))
    return descriptor


@contextlib.contextmanager
def start_process(*command: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def time_command(command: list[str | Path], ends: tuple[int, int], link: str) -> str:
    """Run `command`, and forward the packets between `ends` until it exits."""
    mbit_s, round_trip_ms, loss_percent = map(float, link.split(","))
    queues = {end: collections.deque[tuple[float, bytes]]() for end in ends}
    free_at = dict.fromkeys(ends, 0.0)
    start = time.monotonic()
    with start_process(*command) as process:
        while process.poll() is None:
            select.select(ends, [], [], 0.0005)
            now = time.monotonic()
            for source, target in (ends, ends[::-1]):
                queue = queues[source]
                with contextlib.suppress(BlockingIOError):
                    while packet := os.read(source, 65536):
                        is_lost = 100 * random.random() < loss_percent
                        if free_at[source] < now + QUEUE_SECONDS and not is_lost:
                            duration = 8e-6 * len(packet) / mbit_s
                            free_at[source] = max(now, free_at[source]) + duration
                            queue.append((free_at[source] + round_trip_ms / 2000, packet))
                while queue and queue[0][0] <= now:
                    os.write(target, queue.popleft()[1])
        return f"{time.monotonic() - start:.2f} s" + (" (failed)" if process.returncode else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--dimension", default="2000000")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("links", nargs="+")
    options = parser.parse_args()
    if subprocess.check_output(["ip", "route"]):
        sys.exit("expected a private network namespace; run this under `unshare --net`")
    binary = options.binary.resolve()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ends = open_tun("service"), open_tun("bank")
        namespace = stack.enter_context(start_process("unshare", "--net", "sleep", "infinity")).pid
        while os.readlink(f"/proc/{namespace}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        in_bank = f"nsenter --net --target {namespace}"
        for command in [
            "ip link set lo up",
            f"ip link set bank netns {namespace}",
            f"ip address add {SERVICE_ADDRESS}/24 dev service",
            "ip link set service txqueuelen 10000 up",
            f"{in_bank} ip address add {BANK_ADDRESS}/24 dev bank",
            f"{in_bank} ip link set bank txqueuelen 10000 up",
        ]:
            subprocess.run(command.split(), check=True)

        addresses = [f"{SERVICE_ADDRESS}:{port}" for port in range(7001, 7008)]
        cluster = [binary, "cluster", "up", directory / "cluster", "--banks=3", "--verifiers=2"]
        cluster += [f"--dimension={options.dimension}", "--ingest-nodes=4"]
        cluster += [f"--coordinator-addresses={','.join(addresses[:3])}"]
        stack.enter_context(
            start_process(*cluster, f"--ingest-addresses={','.join(addresses[3:])}")
        )
        web_server = ["-m", "http.server", "--bind", SERVICE_ADDRESS, "--directory", directory]
        stack.enter_context(start_process(sys.executable, *web_server))
        get_model = [binary, "model", "get", "--config", directory / "cluster/banks/1/bank.toml"]
        command = [*get_model, "--output", directory / "model"]
        while subprocess.run(command, capture_output=True, check=False).returncode:
            time.sleep(1)

        curl = ["curl", "--fail", f"http://{SERVICE_ADDRESS}:8000/model"]
        for link in options.links:
            for _ in range(options.repeat_count):
                curl_time, proofgate_time = (
                    time_command(
                        [*in_bank.split(), *tool, "--output", directory / "copy"], ends, link
                    )
                    for tool in (curl, get_model)
                )
                print(f"{link}: curl {curl_time}, proofgate {proofgate_time}", flush=True)


if __name__ == "__main__":
    main()
