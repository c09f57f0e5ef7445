"""A supernode publishes its address, so a `--relay-only` peer never has that role."""

from pathlib import Path

from driver import Network, run_cedarline


def test_relay_only_peer_does_not_stand_for_the_supernode_role(tmp_path: Path) -> None:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 1) as network:
        # Only a peer that may become a supernode has an estimate of its uplink.
        assert network.start_user("bob").get_status()["uplink_kbps"] > 0
        assert network.start_user("ann", "--relay-only").get_status()["uplink_kbps"] == 0


def test_relay_only_peer_cannot_be_made_a_supernode(tmp_path: Path) -> None:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 1) as network:
        result = run_cedarline("peer", "--network", network.network_file, "--state-dir",
                               tmp_path / "ann", "--relay-only", "--supernode", "always")
    assert result.returncode != 0
    assert "relay-only" in result.stderr
