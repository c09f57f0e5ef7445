"""delay_device.py DEVICE MAX_DELAY SEED

Returns each packet that is routed to the TUN device DEVICE after a random delay of up to MAX_DELAY
seconds, which also reorders them. Not every kernel has netem. It prints a line once it runs,
and then the due time and the excess delay of packets that it returns late, as without CPU time.
"""

import contextlib
import fcntl
import heapq
import os
import random
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN = 0x1
IFF_NO_PI = 0x1000
MAX_PACKET_SIZE = 65536
MIN_STALL_DURATION = 0.1


def forward_packets(descriptor: int, max_delay: float, generator: random.Random) -> None:
    """Empty the kernel's queue before each write, so that the measured delay has the backlog."""
    packets: list[tuple[float, bytes]] = []  # A heap, by due time.
    next_report_time = 0.0
    while True:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet = os.read(descriptor, MAX_PACKET_SIZE)
                heapq.heappush(packets, (read_clock() + generator.uniform(0, max_delay), packet))
        now = read_clock()
        if not packets or packets[0][0] > now:
            select.select([descriptor], [], [], packets[0][0] - now if packets else None)
            continue
        due_time, packet = heapq.heappop(packets)
        os.write(descriptor, packet)
        if now - due_time >= MIN_STALL_DURATION and now >= next_report_time:
            print(due_time, now - due_time, flush=True)
            next_report_time = now + MIN_STALL_DURATION


def read_clock() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def main() -> None:
    device, max_delay, seed = sys.argv[1:]
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_NO_PI))
    print(flush=True)
    forward_packets(descriptor, float(max_delay), random.Random(seed))


if __name__ == "__main__":
    main()
