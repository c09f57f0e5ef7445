"""Prints how soon a real Prometheus alerts on an outage. Run it in a network namespace."""

import argparse
import contextlib
import http.client
import json
import subprocess
import time
from pathlib import Path

from driver import (CEDARLINE, REPOSITORY, JsonProcess, Message, Network, run_process_group,
                    wait_until)

ALERT_DEADLINE = 120.0
CALL_ALERTS = {"CallsFailing", "ClientsUnattached", "ProbeCallsFailing"}
EXPECTED_ALERTS = {"dead": CALL_ALERTS | {"NoSupernodes"}, "unreachable": CALL_ALERTS}
PROMETHEUS_ADDRESS = "127.0.0.1:9090"
PROBE_ADDRESS = "127.0.0.1:7405"


def fetch_page(address: str, path: str) -> str:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=5)) as client:
        client.request("GET", path)
        return client.getresponse().read().decode()


def query_prometheus(expression: str) -> list[Message]:
    """Return the labels of each result, or none while Prometheus is starting."""
    with contextlib.suppress(OSError, json.JSONDecodeError):
        reply = json.loads(fetch_page(PROMETHEUS_ADDRESS, f"/api/v1/query?query={expression}"))
        return [result["metric"] for result in reply["data"]["result"]]
    return []


def list_firing_alerts() -> set[str]:
    return {labels["alertname"] for labels in query_prometheus("ALERTS")
            if labels["alertstate"] == "firing"}


def start_prometheus(network: Network) -> None:
    targets = [PROBE_ADDRESS, *(replica["health_address"] for replica in network.replicas)]
    (network.directory / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "15s", "evaluation_interval": "15s"},
        "rule_files": [str(REPOSITORY / "packaging/prometheus-alerts.yml")],
        "scrape_configs": [{"job_name": "cedarline", "static_configs": [{"targets": targets}]}]}))
    network.enter_context(run_process_group(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus",
         f"--web.listen-address={PROMETHEUS_ADDRESS}"],
        network.directory / "prometheus.log", network.directory))
    wait_until(lambda: len(query_prometheus("up")) == len(targets), ALERT_DEADLINE)


def partition_clients_from_supernodes(network: Network) -> None:
    def format_ports(nodes: list[Message]) -> str:
        return "{" + ",".join({node["address"].split(":")[1] for node in nodes}) + "}"

    supernode_ports = format_ports(network.supernodes)
    server_ports = format_ports(network.supernodes + network.replicas)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip outage {{
        chain input {{
            type filter hook input priority filter;
            udp dport {supernode_ports} udp sport != {server_ports} drop
            tcp dport {supernode_ports} drop
        }}
    }}""")


def measure_alerts(network: Network, outage: str) -> Message:
    probe = JsonProcess([CEDARLINE, "probe", "--network", network.network_file,
                         "--state-dir", network.directory / "probe", "--metrics", PROBE_ADDRESS])
    network.callback(probe.stop_process)
    ann, bob = (network.start_user(user, "--supernode", "never") for user in ("ann", "bob"))
    probe.wait_for_event("probe_call", outcome="success")
    start_prometheus(network)
    wait_until(lambda: not list_firing_alerts(), ALERT_DEADLINE)

    if outage == "dead":
        for supernode in network.supernodes:
            network.signal_node(supernode)
    else:
        partition_clients_from_supernodes(network)
    start_time = time.monotonic()
    delays: dict[str, float] = {}
    while EXPECTED_ALERTS[outage] - set(delays) and time.monotonic() < start_time + ALERT_DEADLINE:
        ann.send_request("call", user="bob")
        time.sleep(1)
        delays = dict.fromkeys(list_firing_alerts(), round(time.monotonic() - start_time)) | delays
    status = network.get_status()
    while status["pool"]["supernodes"] > 0 and time.monotonic() < start_time + ALERT_DEADLINE:
        time.sleep(1)
        status = network.get_status()
    return {"alert_delays": delays, "status": status, "status_delay": time.monotonic() - start_time,
            "is_callable": bob.get_status()["callable"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("outage", choices=EXPECTED_ALERTS, help="the state of every supernode")
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    with Network(arguments.directory) as network:
        print(json.dumps(measure_alerts(network, arguments.outage)))


if __name__ == "__main__":
    main()
