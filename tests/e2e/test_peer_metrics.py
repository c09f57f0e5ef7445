"""`cedarline peer --metrics`."""

import subprocess
from pathlib import Path

from driver import Network, connect_call, get_subnet, run_cedarline, wait_for_audio, wait_until
from measure_alerts import fetch_page


def read_metrics(address: str) -> dict[str, float]:
    lines = fetch_page(address, "/metrics").splitlines()
    samples = (line.removeprefix("cedarline_peer_").split() for line in lines if line[0] != "#")
    return {name: float(value) for name, value in samples}


def test_supernode_counts_its_clients_and_calls_in_a_fixed_set_of_series(tmp_path: Path) -> None:
    address, client_address = f"{get_subnet()}.51:7406", f"{get_subnet()}.52:7406"
    with Network(tmp_path, "--replicas", 1, "--supernodes", 0) as network:
        supernode = network.start_user("relay", "--supernode", "always", "--metrics", address)
        supernode.wait_for_event("role_changed", role="supernode")
        before = read_metrics(address)
        ann = network.start_user("ann", "--relay-only", "--metrics", client_address)
        bob = network.start_user("bob", "--relay-only")
        wait_until(lambda: ann.get_status()["callable"] and bob.get_status()["callable"])
        connect_call(ann, bob)
        wait_for_audio(bob, 50)

        after = read_metrics(address)
        assert after.keys() == before.keys() == read_metrics(client_address).keys()
        assert after['role{role="supernode"}'] == after["relayed_calls"] == 1
        assert after["primary_clients"] == supernode.get_status()["primary_clients"] >= 2
        assert after['attach_requests_total{result="accepted"}'] >= 2
        assert after['relay_requests_total{result="granted"}'] >= 1
        assert before["relayed_bytes_total"] == 0
        assert 50 * 60 < after["relayed_bytes_total"] < after["sent_bytes_total"]
        assert read_metrics(client_address)['role{role="client"}'] == 1
        subprocess.run(["promtool", "check", "metrics"], text=True, check=True,
                       input=fetch_page(address, "/metrics"))
        bob.run_command("sign_out")
        wait_until(lambda: read_metrics(address)['detached_clients_total{reason="signed_out"}'])

        for bad_address in (address, "7406", "127.0.0.1:0"):
            result = run_cedarline("peer", "--network", network.network_file, "--state-dir",
                                   tmp_path / "other", "--metrics", bad_address)
            assert result.returncode == 2 and "metrics address" in result.stderr
        assert ann.stop_process() == 0
