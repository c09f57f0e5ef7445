"""`cedarline up` and `cedarline status`."""

import signal
import socket
from pathlib import Path

import pytest

from driver import (CEDARLINE, JsonProcess, Network, connect_call, get_base_port, is_running,
                    run_cedarline, wait_until)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_nodes_stop_with_up_and_a_second_run_keeps_the_data(network: Network,
                                                            signal_number: int) -> None:
    network.start_user("ann").run_command("update_profile", display_name="Ann")
    expected_status = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
    assert network.up.stop_process(signal_number) == expected_status
    nodes = network.replicas + network.supernodes
    wait_until(lambda: not any(is_running(node["pid"]) for node in nodes))
    assert run_cedarline("status", "--network", network.network_file).returncode == 1

    with Network(network.directory, uses_claimed_ports=False) as second_run:
        device = second_run.start_peer("second-device")
        device.sign_in("ann")
        assert device.run_command("get_profile")["display_name"] == "Ann"


def test_commands_restart_killed_nodes_and_status_follows(network: Network) -> None:
    watch = JsonProcess([CEDARLINE, "status", "--network", network.network_file, "--json",
                         "--watch"])
    network.callback(watch.stop_process)
    status = network.get_status()
    assert (status["serving_replicas"], status["pool"]["supernodes"]) == (3, 4)
    assert status["admission"]["state"] == "open"

    victims = [network.replicas[0], *network.supernodes]
    for node in victims:
        network.signal_node(node)
    status = watch.wait_for_message({"serving_replicas": 2}, timeout=30)
    assert status["replicas"][0]["state"] == "unreachable"
    for node in victims:
        network.restart_node(node)
    wait_until(lambda: network.get_status()["serving_replicas"] == 3)
    connect_call(network.start_user("ann", "--supernode", "never"),
                 network.start_user("bob", "--supernode", "never"))


def test_second_run_is_refused_while_a_restarted_replica_runs(network: Network) -> None:
    for replica in network.replicas:
        network.signal_node(replica)
        network.restart_node(replica)
    wait_until(lambda: network.get_status()["serving_replicas"] == 3)
    network.up.stop_process()
    second_run = JsonProcess([CEDARLINE, "up", "--dir", network.network_file.parent, "--json"])
    network.callback(second_run.stop_process)
    wait_until(lambda: second_run.messages or second_run.process.poll())
    assert not second_run.messages and second_run.process.returncode == 2


def test_smallest_network_carries_a_call(tmp_path: Path) -> None:
    with Network(tmp_path / "réseau local", "--replicas", 1, "--supernodes", 1,
                 uses_claimed_ports=False) as network:
        connect_call(network.start_user("ann"), network.start_user("bob"))
        result = run_cedarline("up", "--dir", network.network_file.parent)
        assert result.returncode == 2 and "in use" in result.stderr
    result = run_cedarline("up", "--dir", network.network_file.parent, "--replicas", 3)
    assert result.returncode == 2 and "--replicas 1" in result.stderr


def test_second_run_moves_the_network_to_another_base_port(network: Network) -> None:
    network.start_user("ann")
    network.close()
    base_port = get_base_port() + 1
    with Network(network.directory, "--base-port", base_port, "--supernodes", 3,
                 uses_claimed_ports=False) as second_run:
        assert second_run.replicas[0]["address"] == f"127.0.0.1:{base_port}"
        second_run.start_peer("ann").wait_for_event("signed_in")


def test_port_in_use_is_reported_before_a_network_is_created(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        result = run_cedarline("up", "--dir", tmp_path, "--base-port", port)
    assert result.returncode == 2 and str(port) in result.stderr
    assert not (tmp_path / "network.toml").exists()


def test_up_ignores_the_proxy_of_the_environment(tmp_path: Path,
                                                 monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("CEDARLINE_PROXY", "http://127.0.0.1:1")
    with Network(tmp_path, "--replicas", 1, "--supernodes", 1) as network:
        assert is_running(network.supernodes[0]["pid"])
