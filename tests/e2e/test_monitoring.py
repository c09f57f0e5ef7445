"""Client reports, `cedarline probe`, the alert rules and the dashboard."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from driver import (CEDARLINE, REPOSITORY, Argument, JsonProcess, Network, connect_call,
                    get_subnet, run_cedarline, wait_for_audio, wait_until)
from measure_alerts import EXPECTED_ALERTS, fetch_page
from namespaces import run_in_namespaces

REPORT_TIMEOUT = 90.0
RULES_FILE = REPOSITORY / "packaging/prometheus-alerts.yml"
DASHBOARD_FILE = REPOSITORY / "packaging/grafana-dashboard.json"


def get_probe_address() -> str:
    return f"{get_subnet()}.40:7405"


def list_probe_arguments(network: Network) -> list[Argument]:
    return ["probe", "--network", network.network_file, "--state-dir", network.directory / "probe",
            "--metrics", get_probe_address(), "--interval", 1]


def sum_replica_metric(network: Network, prefix: str) -> float:
    return sum(float(line.split()[-1]) for replica in network.replicas
               for line in fetch_page(replica["health_address"], "/metrics").splitlines()
               if line.startswith(f"cedarline_client_{prefix}"))


def test_clients_report_calls_unless_they_opt_out(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob", "--no-telemetry")
    assert network.get_status()["call_failure_rate"] is None
    assert ann.get_status()["call_loss_rate"] is None
    bob.run_command("hang_up", call_id=connect_call(bob, ann))
    ann.wait_for_event("call_ended")
    call_id = connect_call(ann, bob)
    wait_for_audio(ann)
    wait_until(lambda: ann.get_status()["call_round_trip_ms"] is not None)
    assert ann.get_status()["callable"] and ann.get_status()["call_loss_rate"] < 0.5
    ann.run_command("hang_up", call_id=call_id)
    bob.run_command("sign_out")
    assert ann.try_command("call", user="bob")["error"] == "unreachable"

    wait_until(lambda: network.get_status()["client_reports"]["unanswered_calls"], REPORT_TIMEOUT)
    status = network.get_status()
    assert (status["call_failure_rate"], status["client_reports"]["successful_calls"]) == (0, 1)
    wait_until(lambda: sum_replica_metric(network, "ring_seconds_count") == 1)
    wait_until(lambda: sum_replica_metric(network, "time_to_callable_seconds_count") >= 1)
    assert sum_replica_metric(network, "supernode_uplink_bytes_per_second_sum") > 0
    version = run_cedarline("--version").stdout.strip()
    assert sum_replica_metric(network, f'signed_in_seconds_total{{version="{version}"}}') > 0


def test_probe_keeps_its_accounts_and_reports_failures(network: Network) -> None:
    def run_probe(call_count: int) -> tuple[int, list[str]]:
        result = run_cedarline(*list_probe_arguments(network), "--count", call_count)
        return result.returncode, [json.loads(line)["outcome"]
                                   for line in result.stdout.splitlines()]

    assert run_probe(2) == (0, ["success", "success"])
    account_file = network.directory / "probe/client-0.toml"
    account = account_file.read_text()
    for supernode in network.supernodes:
        network.signal_node(supernode)
    assert run_probe(1) == (1, ["no_ring"])
    for replica in network.replicas:
        network.signal_node(replica)
    assert run_probe(1) == (1, ["not_signed_in"])
    assert run_probe(0) == (2, [])
    assert account_file.read_text() == account


def test_rules_and_dashboard_use_exported_metrics(network: Network) -> None:
    probe = JsonProcess([CEDARLINE, *list_probe_arguments(network)])
    network.callback(probe.stop_process)
    probe.wait_for_event("probe_call")
    text = "".join(fetch_page(address, "/metrics")
                   for address in (get_probe_address(), network.replicas[0]["health_address"]))
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    metric_name = re.compile(r"cedarline_\w+")
    for path in (RULES_FILE, DASHBOARD_FILE):
        assert set() < set(metric_name.findall(path.read_text())) <= set(metric_name.findall(text))
    assert probe.stop_process() == 0


def test_dashboard_queries_are_valid(tmp_path: Path) -> None:
    rules = [{"record": f"panel{panel['id']}{target['refId']}", "expr": target["expr"]}
             for panel in json.loads(DASHBOARD_FILE.read_text())["panels"]
             for target in panel["targets"]]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    subprocess.check_call(["promtool", "check", "rules", tmp_path / "rules.yml"])


def test_alert_rules_pass_their_unit_tests() -> None:
    subprocess.check_call(["promtool", "test", "rules",
                           Path(__file__).with_name("alert-rule-tests.yml")])


@pytest.mark.parametrize("outage", EXPECTED_ALERTS)
def test_supernode_outage_alerts_within_two_minutes(outage: str, tmp_path: Path) -> None:
    result = json.loads(run_in_namespaces(
        sys.executable, Path(__file__).with_name("measure_alerts.py"), outage, tmp_path))
    print(result)
    assert EXPECTED_ALERTS[outage] <= set(result["alert_delays"])
    assert result["status"]["call_failure_rate"] == 1
    assert result["status"]["pool"]["supernodes"] == 0
    assert result["status"]["pool"]["unreachable_supernodes"] == (0 if outage == "dead" else 4)
    assert not result["is_callable"]
