"""The probe reports success only for calls that it has placed and that have lasted."""

import signal
import time

from driver import CEDARLINE, JsonProcess, Network, get_subnet, wait_until


def start_probe(network: Network, call_count: int) -> JsonProcess:
    probe = JsonProcess([CEDARLINE, "probe", "--network", network.network_file, "--count",
                         call_count, "--state-dir", network.directory / "probe", "--interval", 1,
                         "--metrics", f"{get_subnet()}.50:7405"])
    network.callback(probe.stop_process, signal.SIGKILL)
    return probe


def test_call_fails_if_its_relays_stop(network: Network) -> None:
    probe = start_probe(network, 2)
    probe.wait_for_event("probe_call", outcome="success")
    # The second call starts at once, and has audio long before its second has passed.
    time.sleep(0.4)
    for supernode in network.supernodes:
        network.signal_node(supernode)
    assert probe.wait_for_event("probe_call")["outcome"] != "success"


def test_interrupted_count_is_no_success(network: Network) -> None:
    for replica in network.replicas:
        network.signal_node(replica)
    probe = start_probe(network, 1)
    wait_until((network.directory / "probe/client-1.toml").exists)
    assert probe.stop_process(signal.SIGTERM) != 0
