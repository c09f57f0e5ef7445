"""delay_device.py DEVICE MAX_DELAY SEED

Returns each packet that is routed to the TUN device DEVICE after a random delay of up to MAX_DELAY
seconds, which also reorders them. Not every kernel has netem. It prints a line once it runs.
"""

import asyncio
import fcntl
import os
import random
import struct
import sys

TUNSETIFF = 0x400454CA
IFF_TUN = 0x1
IFF_NO_PI = 0x1000
MAX_PACKET_SIZE = 65536


def main() -> None:
    device, max_delay, seed = sys.argv[1:]
    generator = random.Random(seed)
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_NO_PI))
    loop = asyncio.new_event_loop()
    loop.add_reader(descriptor, lambda: loop.call_later(
        generator.uniform(0, float(max_delay)), os.write, descriptor,
        os.read(descriptor, MAX_PACKET_SIZE)))
    print(flush=True)
    loop.run_forever()


if __name__ == "__main__":
    main()
