"""What an operator sees of rosters, and does about them, on real processes."""

import json
from pathlib import Path

from driver import (Message, Network, Peer, is_running, make_password, run_cedarline,
                    run_successfully, wait_until)

SUPERNODE_COUNT = 33
COVERAGE_DEADLINE = 120.0
HOUR_MS = 3_600_000


def wait_for_coverage(network: Network) -> None:
    wait_until(lambda: network.get_status()["witness_coverage"] == 1, COVERAGE_DEADLINE)


def kill_nodes(network: Network, nodes: list[Message]) -> None:
    for node in nodes:
        network.signal_node(node)
    wait_until(lambda: not any(is_running(node["pid"]) for node in nodes))


def start_takeover(network: Network, device: str) -> Peer:
    peer = network.start_peer(device)
    peer.send_request("sign_in", user="ann", password=make_password("ann"))
    return peer


def get_config_file(replica: Message) -> str:
    return str(replica["command"][replica["command"].index("--config") + 1])


def test_coverage_outage_restore_and_loss_of_the_witnesses(tmp_path: Path) -> None:
    with Network(tmp_path, "--supernodes", SUPERNODE_COUNT) as network:
        ann = network.start_user("ann")
        wait_for_coverage(network)
        run_successfully("backup", "--config", get_config_file(network.replicas[0]),
                         "--out", tmp_path / "backup")
        start_takeover(network, "second").wait_for_event("signed_in")
        ann.wait_for_event("superseded")

        kill_nodes(network, network.replicas[1:])
        wait_until(lambda: network.get_status()["serving_replicas"] == 0)
        wait_for_coverage(network)
        assert network.get_status()["witnesses"]["lease_remaining_ms"] > 3 * HOUR_MS

        kill_nodes(network, network.replicas[:1])
        assert network.get_status()["witness_coverage"] is None
        for replica in network.replicas:
            output = run_successfully("restore", "--replace", "--config", get_config_file(replica),
                                      "--from", tmp_path / "backup")
            assert "Password sign-ins wait until the witnesses" in output
        for replica in network.replicas:
            network.restart_node(replica)
        wait_for_coverage(network)
        third = start_takeover(network, "third")
        third.wait_for_event("signed_in")

        kill_nodes(network, network.supernodes[4:])
        wait_until(lambda: network.get_status()["witnesses"]["blocked_takeover_share"] == 1)
        fourth = start_takeover(network, "fourth")
        assert fourth.wait_for_event("sign_in_refused")["retry_after_ms"] > 0
        command = ["admin", "--network", str(network.network_file), "--json", "--key",
                   str(network.network_file.with_name("admin-key.toml")), "end-lease-wait"]
        refusal = run_cedarline(*command)
        assert refusal.returncode != 0 and "can ring" in refusal.stdout + refusal.stderr
        assert not fourth.list_events("signed_in")
        assert json.loads(run_successfully(*command, "--accept-stale-rings"))["ok"]
        fourth.wait_for_event("signed_in")
        third.wait_for_event("superseded")


def test_password_sign_in_works_after_a_run_with_more_supernodes(tmp_path: Path) -> None:
    with Network(tmp_path, "--supernodes", SUPERNODE_COUNT) as network:
        network.start_user("ann")
        wait_for_coverage(network)
    with Network(tmp_path) as network:
        assert network.get_status()["witnesses"]["blocked_takeover_share"] == 0
        start_takeover(network, "second").wait_for_event("signed_in")
        wait_until(lambda: network.get_status()["witnesses"]["rosters"] == 0)
