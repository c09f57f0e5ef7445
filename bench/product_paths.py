"""Measures Cedarline. The replicas, their etcd members and the supernodes share SERVER_CORES."""

import json
import subprocess

from bench.testbed import (ACCOUNT_COUNT, CALL_LOAD_CORES, LOAD_CORES, OVERLOAD_RATE,
                           PACKETS_IN_FLIGHT, REPLICA_COUNT, RING_SECONDS,
                           RINGING_CALLS_PER_GENERATOR, SERVER_CORES, Figures, Testbed, sum_results)
from driver import CEDARLINE, START_TIMEOUT, wait_until

NETWORK_OPTION = "--network=network.toml"

# The open loops are near the capacity of the server cores. The log costs about the same at any
# rate, so one core has far less than a third of the capacity of three.
HAS_ONE_CORE = len(SERVER_CORES) == 1
RESUME_RATE = 12_000 if HAS_ONE_CORE else 110_000
# A thread offers at most about 30,000 resumes a second, and sends in bursts near that limit.
SIGN_IN_THREAD_COUNT = min(len(LOAD_CORES), 8)
PASSWORD_SIGN_IN_RATE = 3000 if HAS_ONE_CORE else 14_000
# Every user then has all its attachments.
CALL_SUPERNODE_COUNT = 3
# Keeps each user below its limits on lookups and signals.
CALL_USERS_PER_GENERATOR = 200
CALLS_IN_FLIGHT_PER_GENERATOR = 24
COLD_CALLS_IN_FLIGHT_PER_GENERATOR = 2
# A relay forwards at most 266 packets a second from one user, which must not be the limit.
RELAY_USER_COUNT = 1200


def wait_for_status(testbed: Testbed, supernode_count: int) -> None:
    def is_ready() -> bool:
        status = json.loads(subprocess.run([CEDARLINE, "status", NETWORK_OPTION, "--json"],
                                           cwd=testbed.directory, stdout=subprocess.PIPE).stdout)
        return bool(status["serving_replicas"] == REPLICA_COUNT
                    and status["pool"]["supernodes"] == supernode_count)

    wait_until(is_ready, START_TIMEOUT)


def start_directory(testbed: Testbed, core_count: int = REPLICA_COUNT) -> None:
    indexes = range(REPLICA_COUNT)
    configs = [f"--config=replica-{index}/replica.toml" for index in indexes]
    testbed.run_command([CEDARLINE, "init", "--dir=.", "--password-passes=1",
                         "--password-memory-kib=8", "--replica",
                         *(f"{testbed.subnet}.0.{index + 1}:7400" for index in indexes)])
    # The peers do no presence work, so the contact lists are as short as possible.
    testbed.run_command([CEDARLINE, "load-import", f"--accounts={ACCOUNT_COUNT}",
                         "--contacts-mean=1", *configs])
    for index, config in enumerate(configs):
        testbed.start_server("replicas", [CEDARLINE, "directory", config], index % core_count)
    wait_for_status(testbed, 0)


def start_network(testbed: Testbed, supernode_count: int, *options: str) -> None:
    start_directory(testbed)
    for index in range(supernode_count):
        account_file = testbed.directory / f"supernode{index}.toml"
        account_file.touch(0o600)
        account_file.write_text(f'user = "supernode{index}"\npassword = "secret"\n')
        testbed.start_server("supernodes", [
            CEDARLINE, "peer", NETWORK_OPTION, f"--state-dir=supernode{index}",
            f"--listen={testbed.subnet}.{index + 1}.1:7500", f"--account-file={account_file}",
            "--supernode=always", "--supernode-uplink-kbps=10000000", *options], index)
    wait_for_status(testbed, supernode_count)


def measure_sign_ins(testbed: Testbed, kind: str, rate: int) -> Figures:
    def summarize(results: list[Figures]) -> Figures:
        counts = results[0][kind]
        return {**sum_results([counts]), "refused": counts["refused"],
                "skipped": results[0]["skipped"],
                "answered_within_5s": counts["answered_within_5s"]}

    return testbed.measure_generators([[
        CEDARLINE, "load", NETWORK_OPTION, f"--accounts={ACCOUNT_COUNT}",
        f"--users={ACCOUNT_COUNT}", f"--sign-ins={rate}", f"--threads={SIGN_IN_THREAD_COUNT}",
        f"--password-share={int(kind == 'password_sign_in')}", "--wait-for-start"]], summarize)


def measure_resume(testbed: Testbed) -> Figures:
    start_directory(testbed)
    return measure_sign_ins(testbed, "resume", RESUME_RATE)


def measure_resume_overload(testbed: Testbed) -> Figures:
    start_directory(testbed, core_count=1)
    return measure_sign_ins(testbed, "resume", OVERLOAD_RATE)


def measure_password_sign_in(testbed: Testbed) -> Figures:
    start_directory(testbed)
    return measure_sign_ins(testbed, "password_sign_in", PASSWORD_SIGN_IN_RATE)


def measure_calls(testbed: Testbed, in_flight_per_generator: int, *options: str) -> Figures:
    testbed.load_cores = CALL_LOAD_CORES
    count = len(CALL_LOAD_CORES)
    user_count = count * CALL_USERS_PER_GENERATOR
    start_network(testbed, CALL_SUPERNODE_COUNT, f"--supernode-capacity={2 * user_count}")
    return testbed.measure_bench_load(["calls", NETWORK_OPTION, *options], count, users=user_count,
                                      in_flight=count * in_flight_per_generator)


def measure_warm_calls(testbed: Testbed) -> Figures:
    return measure_calls(testbed, CALLS_IN_FLIGHT_PER_GENERATOR)


def measure_relayed_calls(testbed: Testbed) -> Figures:
    return measure_calls(testbed, CALLS_IN_FLIGHT_PER_GENERATOR, "--relay-only")


def measure_cold_calls(testbed: Testbed) -> Figures:
    return measure_calls(testbed, COLD_CALLS_IN_FLIGHT_PER_GENERATOR, "--restart-caller")


def measure_ringing_calls(testbed: Testbed, *options: str) -> Figures:
    return measure_calls(testbed, RINGING_CALLS_PER_GENERATOR, f"--ring-seconds={RING_SECONDS}",
                         *options)


def measure_relayed_ringing_calls(testbed: Testbed) -> Figures:
    return measure_ringing_calls(testbed, "--relay-only")


def measure_relay(testbed: Testbed) -> Figures:
    start_network(testbed, 1, f"--supernode-capacity={4 * RELAY_USER_COUNT}")
    figures = testbed.measure_bench_load(["relay", NETWORK_OPTION], users=RELAY_USER_COUNT,
                                         in_flight=PACKETS_IN_FLIGHT)
    # The directory takes no part in a connected call.
    cpu_seconds = figures["cpu_seconds"]["supernodes"]
    return {**figures, "cpu_us_per_operation": 1e6 * cpu_seconds / figures["succeeded"]}
