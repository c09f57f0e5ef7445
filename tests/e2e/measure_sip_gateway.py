"""Holds concurrent SIPp calls through two SIP gateways, and prints their cost as one JSON line.

    python3 tests/e2e/measure_sip_gateway.py DIRECTORY [--calls 200] [--codec pcmu]

    SIPp caller --- calling gateway === Cedarline === called gateway --- SIPp callee

SIPp does the signalling. This script is the RTP endpoint of both: it answers each packet with one
of a synthetic voice, and counts those that carry audio. It exits with 1 if a call fails.
"""

import argparse
import array
import collections
import ctypes
import json
import math
import os
import random
import select
import socket
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from driver import Message, Network, get_subnet, read_clock
from sip import SIP_PASSWORD, Address, Gateway, create_accounts, format_line

SCENARIOS = Path(__file__).with_name("sipp")
CALLS_PER_SECOND = 20
PACKETS_PER_SECOND = 50
WARM_UP_SECONDS = 5
RTP_HEADER_SIZE = 12
# The payload type, the encoding and the clock rate.
FORMATS = {"pcmu": (0, "PCMU/8000", 8000), "opus": (111, "opus/48000/2", 48_000)}


def synthesize_voice(sample_rate: int) -> list["array.array[int]"]:
    """Return the frames of one second of a vowel whose pitch and loudness vary."""
    samples = array.array("h")
    phase = 0.0
    for index in range(sample_rate):
        variation = math.sin(2 * math.pi * 3 * index / sample_rate)
        phase += 2 * math.pi * (150 + 30 * variation) / sample_rate
        value = sum(math.sin(harmonic * phase) / harmonic for harmonic in range(1, 20))
        samples.append(round((4000 + 2000 * variation) * value + random.gauss(0, 100)))
    size = sample_rate // PACKETS_PER_SECOND
    return [samples[offset:offset + size] for offset in range(0, sample_rate, size)]


def encode_voice(codec: str) -> list[bytes]:
    sample_rate = FORMATS[codec][2]
    frames = synthesize_voice(sample_rate)
    if codec == "pcmu":
        return [bytes((0xff if sample >= 0 else 0x7f)
                      - round(127 * math.log(1 + abs(sample) / 128, 257)) for sample in frame)
                for frame in frames]
    opus = ctypes.CDLL("libopus.so.0")
    voip_application = 2048
    encoder = ctypes.create_string_buffer(opus.opus_encoder_get_size(1))
    opus.opus_encoder_init(encoder, sample_rate, 1, voip_application)
    output = ctypes.create_string_buffer(400)
    return [ctypes.string_at(output, opus.opus_encode(encoder, frame.tobytes(), len(frame), output,
                                                      len(output))) for frame in frames]


class MediaEndpoint:
    """One socket for every call of both gateways."""

    def __init__(self, codec: str) -> None:
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind((f"{get_subnet()}.10", 0))
        self.socket.setblocking(False)
        self._codec = codec
        self._payloads = encode_voice(codec)
        self._sequences: collections.Counter[Address] = collections.Counter()

    def exchange_packets(self, duration: float) -> collections.Counter[Address]:
        """Return how many packets with audio each RTP port of the gateways has sent."""
        payload_type, _, clock_rate = FORMATS[self._codec]
        audible_counts: collections.Counter[Address] = collections.Counter()
        deadline = read_clock() + duration
        while read_clock() < deadline:
            try:
                datagram, source = self.socket.recvfrom(1500)
            except BlockingIOError:
                select.select([self.socket], [], [], 0.1)
                continue
            # G.711 silence has few byte values, and a missing Opus frame has one byte.
            audible_counts[source] += len(set(datagram[RTP_HEADER_SIZE:])) > 30
            sequence = self._sequences[source] = self._sequences[source] + 1
            header = struct.pack("!BBHII", 0x80, payload_type, sequence & 0xffff,
                                 sequence * clock_rate // PACKETS_PER_SECOND, 1)
            self.socket.sendto(header + self._payloads[sequence % len(self._payloads)], source)
        return audible_counts


def start_sipp(network: Network, role: str, port: int, options: argparse.Namespace,
               media: MediaEndpoint, *arguments: object) -> "subprocess.Popen[bytes]":
    payload_type, encoding, _ = FORMATS[options.codec]
    command = ["sipp", "-sf", SCENARIOS / f"{role}.xml", "-nostdin", "-m", options.calls,
               "-i", media.socket.getsockname()[0], "-p", port, "-mp", port + 1000,
               "-ci", "127.0.0.1", "-key", "audio_port", media.socket.getsockname()[1],
               "-key", "payload_type", payload_type, "-key", "encoding", encoding, *arguments]
    with (network.directory / f"{role}.log").open("w") as log:
        process = network.enter_context(subprocess.Popen(
            list(map(str, command)), cwd=network.directory, stdout=log, stderr=log))
    network.callback(process.kill)
    return process


def start_gateways(network: Network, call_count: int) -> list[Gateway]:
    callers = [f"caller{index + 1}" for index in range(call_count)]
    callees = [f"callee{index + 1}" for index in range(call_count)]
    users = callers + callees
    creator_count = min(len(os.sched_getaffinity(0)), len(users))
    with ThreadPoolExecutor(creator_count) as executor:
        list(executor.map(lambda index: create_accounts(network, *users[index::creator_count]),
                          range(creator_count)))
    trunks = [(5070, "".join(map(format_line, callers))),
              (5080, "".join(format_line(user, number=user) for user in callees))]
    gateways = []
    for index, (port, lines) in enumerate(trunks):
        gateways.append(Gateway(
            network, f'calls_max = {call_count}\n[[trunk]]\naddress = "{get_subnet()}.10:{port}"\n'
                     f'sip_user = "sipp"\nsip_password = "{SIP_PASSWORD}"\n{lines}', 1 + index))
        for count in range(call_count):
            gateways[-1].wait_for_log("signed in", count + 1)
    return gateways


def read_cpu_seconds(gateways: list[Gateway]) -> list[float]:
    return [sum(psutil.Process(gateway.process.pid).cpu_times()[:2]) for gateway in gateways]


def measure_calls(network: Network, options: argparse.Namespace) -> Message:
    gateways = start_gateways(network, options.calls)
    media = MediaEndpoint(options.codec)
    ramp_seconds = options.calls / CALLS_PER_SECOND + WARM_UP_SECONDS
    callee = start_sipp(network, "callee", 5080, options, media)
    caller = start_sipp(network, "caller", 5070, options, media, "-r", CALLS_PER_SECOND,
                        "-d", round(1000 * (ramp_seconds + options.seconds + 2)),
                        "-l", options.calls,
                        "-au", "sipp", "-ap", SIP_PASSWORD, "%s:%d" % gateways[0].address)
    media.exchange_packets(ramp_seconds)
    start_cpu_seconds = read_cpu_seconds(gateways)
    audible_counts = media.exchange_packets(options.seconds)
    cpu_seconds = read_cpu_seconds(gateways)
    processes = [psutil.Process(gateway.process.pid) for gateway in gateways]
    audible_shares = [count / (PACKETS_PER_SECOND * options.seconds)
                      for count in audible_counts.values()]
    result = {
        "codec": options.codec,
        "concurrent_calls": len(audible_counts) / 2,
        "core_percent_per_call": [round(100 * (end - start) / options.seconds / options.calls, 3)
                                  for start, end in zip(start_cpu_seconds, cpu_seconds)],
        "resident_mb": [process.memory_info().rss >> 20 for process in processes],
        "threads": [process.num_threads() for process in processes],
        "audible_share_mean": round(sum(audible_shares) / (2 * options.calls), 4),
        "audible_share_min": round(min(audible_shares, default=0), 4),
        "load_average": round(os.getloadavg()[0])}
    media.exchange_packets(ramp_seconds)
    # SIPp exits with 0 only if every call has succeeded.
    result["sipp_exit_statuses"] = [process.wait(60) for process in (caller, callee)]
    for gateway in gateways:
        gateway.stop_process()
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory for the data and logs")
    parser.add_argument("--calls", type=int, default=200)
    parser.add_argument("--codec", choices=FORMATS, default="pcmu")
    parser.add_argument("--seconds", type=int, default=30, help="the measured period")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    with Network(options.directory.resolve(), "--replicas", 1, "--supernodes", 8) as network:
        result = measure_calls(network, options)
    print(json.dumps(result))
    return int(any(result["sipp_exit_statuses"]) or result["concurrent_calls"] != options.calls)


if __name__ == "__main__":
    sys.exit(main())
