"""Two network interfaces that deliver each other's packets after a delay."""

import fcntl
import multiprocessing
import os
import select
import struct
import time
from collections import deque

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
# IFF_TUN, IFF_NO_PI and IFF_VNET_HDR, with checksum and segmentation offloads: a read has 64 KiB.
TUN_FLAGS, OFFLOAD_FLAGS = 0x5001, 0x03
MAX_PACKET_BYTES = 1 << 17


def open_interface(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_FLAGS))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, OFFLOAD_FLAGS)
    return descriptor


def forward_packets(source: int, destination: int, delay_s: float) -> None:
    queue = deque[tuple[float, bytes]]()
    while True:
        while queue and queue[0][0] <= time.monotonic():
            os.write(destination, queue.popleft()[1])
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([source], [], [], timeout_s)[0]:
            queue.append((time.monotonic() + delay_s, os.read(source, MAX_PACKET_BYTES)))


def start_forwarding(ends: list[int], round_trip_s: float, cores: list[int]) -> None:
    """Forwards between the interfaces of `ends`, which must be up, until this process exits."""
    for source, destination in (ends, ends[::-1]):
        process = multiprocessing.get_context("fork").Process(
            target=forward_packets, args=(source, destination, round_trip_s / 2), daemon=True
        )
        process.start()
        assert process.pid
        os.sched_setaffinity(process.pid, cores)
        os.setpriority(os.PRIO_PROCESS, process.pid, -20)
