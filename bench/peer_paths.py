"""Measures Kamailio, coturn and a bare UDP echo. All loads but the overload are closed loops."""

import csv
import shutil
import subprocess
import time
from pathlib import Path

from bench.testbed import (ACCOUNT_COUNT, BENCH_LOAD, CALL_LOAD_CORES, LOAD_CORES, OVERLOAD_RATE,
                           PACKETS_IN_FLIGHT, PEER_FILES, RING_SECONDS,
                           RINGING_CALLS_PER_GENERATOR, SERVER_CORES, Command, Figures, Testbed)
from driver import REPLY_DEADLINE, START_TIMEOUT, wait_until

SERVER_PORT = 5060
CALLER_PORT = 5070
# The Contact header in register.xml names it.
CALLEE_PORT = 5080
CALLEES_PER_GENERATOR = 1000
TURN_ALLOCATION_COUNT = 200
# A server binds its port before it starts its workers.
WORKER_START_SECONDS = 1.0


def wait_for_port(ip: str, port: int) -> None:
    command = ["ss", "--no-header", "--listening", "--tcp", "--udp", "src", f"{ip}:{port}"]
    wait_until(lambda: subprocess.check_output(command), START_TIMEOUT)


def start_server(testbed: Testbed, name: str, command: Command, core_count: int = 1) -> None:
    testbed.start_server(name, command, core_count=core_count)
    wait_for_port(testbed.server_ip, SERVER_PORT)
    time.sleep(WORKER_START_SECONDS)


def start_kamailio(testbed: Testbed, protocol: str, *options: str, worker_count: int = 1) -> None:
    # Kamailio finds its certificate relative to this file.
    config_file = shutil.copy(PEER_FILES / "kamailio.cfg", testbed.directory)
    start_server(testbed, "kamailio", [
        "/usr/sbin/kamailio", "-f", config_file, "-DD", "-E", "-m", 2048, "-M", 32, "-x", "tlsf",
        "-X", "tlsf", "-Y", testbed.directory, "-w", testbed.directory,
        "-A", f"LISTEN_ADDRESS={protocol}:{testbed.server_ip}:{SERVER_PORT}",
        "-A", f"WORKER_COUNT={worker_count}", *options], worker_count)


def get_sipp_ip(testbed: Testbed, index: int) -> str:
    return f"{testbed.subnet}.1.{index + 1}"


def make_sipp_command(testbed: Testbed, scenario_file: Path, index: int, port: int) -> Command:
    ip = get_sipp_ip(testbed, index)
    return ["sipp", "-sf", scenario_file, "-i", ip, "-p", port, "-bind_local",
            "-mi", ip, "-mp", 2 * port + 10000, "-ci", ip, "-cp", port + 1000, "-nostdin",
            "-buff_size", 4 << 20, "-default_behaviors", "none"]


def make_client_command(testbed: Testbed, scenario: str, index: int, user_count: int) -> Command:
    user = f"g{index}u%d"
    users_file = testbed.directory / f"users{index}.csv"
    users_file.write_text(f"SEQUENTIAL,PRINTF={user_count}\n"
                          f"{user};[authentication username={user} password=secret]\n")
    return [*make_sipp_command(testbed, PEER_FILES / f"{scenario}.xml", index, CALLER_PORT),
            "-inf", users_file, "-recv_timeout", 32000, f"{testbed.server_ip}:{SERVER_PORT}"]


def read_tables(testbed: Testbed, pattern: str) -> list[list[dict[str, str]]]:
    return [list(csv.DictReader(path.read_text().splitlines(), delimiter=";"))
            for path in testbed.directory.glob(pattern)]


def measure_sipp(testbed: Testbed, commands: list[Command], drain_seconds: float = 0) -> Figures:
    """SIPp counts an operation as successful only if it got every response of its scenario."""
    def generate_load() -> Figures:
        generators = [testbed.start_process(testbed.load_cores, [
            *command, "-trace_rtt", "-rtt_freq", 50, "-trace_stat", "-stf", f"totals{index}.csv"])
            for index, command in enumerate(commands)]
        time.sleep(testbed.seconds + drain_seconds)
        for generator in generators:
            generator.terminate()
        for generator in generators:
            generator.wait(START_TIMEOUT)
        rows = [table[-1] for table in read_tables(testbed, "totals*.csv")]
        return {"offered": sum(int(row["OutgoingCall(C)"]) for row in rows),
                "succeeded": sum(int(row["SuccessfulCall(C)"]) for row in rows)}

    figures = testbed.measure_load(generate_load)
    latencies_ms = sorted(float(row["response_time_ms"])
                          for table in read_tables(testbed, "*_rtt.csv") for row in table)
    answered_count = sum(latency <= 1000 * REPLY_DEADLINE for latency in latencies_ms)
    return {**figures, "p99_ms": latencies_ms[len(latencies_ms) * 99 // 100],
            "answered_within_5s": answered_count / figures["offered"]}


def measure_udp_register(testbed: Testbed) -> Figures:
    start_kamailio(testbed, "udp")
    count = min(len(LOAD_CORES), 8)
    return measure_sipp(testbed, [
        [*make_client_command(testbed, "register", index, ACCOUNT_COUNT // count),
         "-users", 128 // count] for index in range(count)])


def measure_register_overload(testbed: Testbed) -> Figures:
    start_kamailio(testbed, "udp")
    count = len(LOAD_CORES)
    rate = OVERLOAD_RATE // count
    operation_count = int(rate * testbed.seconds)
    return measure_sipp(testbed, [
        [*make_client_command(testbed, "register", index, ACCOUNT_COUNT // count),
         "-r", rate, "-l", operation_count, "-m", operation_count] for index in range(count)],
        REPLY_DEADLINE)


def measure_tls_register(testbed: Testbed) -> Figures:
    testbed.run_command("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
                        "-subj /CN=localhost -keyout key.pem -out certificate.pem".split())
    start_kamailio(testbed, "tls", "-A", "WITH_TLS")
    return testbed.measure_bench_load(["sip-tls", f"--server={testbed.server_ip}:{SERVER_PORT}"],
                                      users=4000, in_flight=32)


def start_callees(testbed: Testbed, count: int, scenario_file: Path) -> None:
    for index in range(count):
        testbed.run_command([
            *make_client_command(testbed, "register", index, CALLEES_PER_GENERATOR),
            "-m", CALLEES_PER_GENERATOR, "-r", 20000, "-l", 20])
        testbed.start_process(testbed.load_cores,
                              make_sipp_command(testbed, scenario_file, index, CALLEE_PORT))
        wait_for_port(get_sipp_ip(testbed, index), CALLEE_PORT)


def measure_invite(testbed: Testbed, worker_count: int = 1) -> Figures:
    start_kamailio(testbed, "udp", worker_count=worker_count)
    count = max(len(testbed.load_cores) // 3, 1)
    start_callees(testbed, count, PEER_FILES / "callee.xml")
    return measure_sipp(testbed, [
        [*make_client_command(testbed, "caller", index, CALLEES_PER_GENERATOR),
         "-users", 48 * worker_count // count] for index in range(count)])


def measure_invite_on_all_cores(testbed: Testbed) -> Figures:
    testbed.load_cores = CALL_LOAD_CORES
    return measure_invite(testbed, len(SERVER_CORES))


def measure_ringing_invite(testbed: Testbed) -> Figures:
    """Offers the rate of Cedarline's closed loop, and measures until the last call has ended."""
    start_kamailio(testbed, "udp")
    scenario = testbed.directory / "ringing_callee.xml"
    answer = '<send retrans="500">'
    scenario.write_text((PEER_FILES / "callee.xml").read_text().replace(
        answer, f'<pause milliseconds="{1000 * RING_SECONDS}"/>{answer}'))
    start_callees(testbed, 1, scenario)
    rate = len(CALL_LOAD_CORES) * RINGING_CALLS_PER_GENERATOR // RING_SECONDS
    call_count = int(rate * testbed.seconds)
    figures = measure_sipp(testbed, [[
        *make_client_command(testbed, "caller", 0, CALLEES_PER_GENERATOR),
        "-r", rate, "-l", call_count, "-m", call_count]], RING_SECONDS + 1)
    del figures["answered_within_5s"]
    return {**figures, "p99_ms": figures["p99_ms"] - 1000 * RING_SECONDS}


def measure_packets(testbed: Testbed, generator: str) -> Figures:
    return testbed.measure_bench_load([generator, f"--server={testbed.server_ip}:{SERVER_PORT}"],
                                      users=2 * TURN_ALLOCATION_COUNT, in_flight=PACKETS_IN_FLIGHT)


def measure_turn_relay(testbed: Testbed) -> Figures:
    start_server(testbed, "coturn", [
        "turnserver", "-c", PEER_FILES / "turnserver.conf", f"--listening-port={SERVER_PORT}",
        f"--listening-ip={testbed.server_ip}", f"--relay-ip={testbed.server_ip}"])
    return measure_packets(testbed, "turn")


def measure_udp_echo(testbed: Testbed) -> Figures:
    start_server(testbed, "echo", [
        BENCH_LOAD, "echo-server", f"--server={testbed.server_ip}:{SERVER_PORT}"])
    return measure_packets(testbed, "echo")
