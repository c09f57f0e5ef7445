"""A client whose only way out is tinyproxy. test_proxy.py runs this program in private namespaces.

The proxy needs a password and connects only to port 443. The client's site passes no other packet,
and does not resolve the directory's name. It prints a JSON object of durations in seconds.
"""

import json
import signal
import subprocess
import sys
from pathlib import Path

from call_networks import RECOVERY_TIMEOUT, add_site, start_supernodes
from driver import (Message, Peer, connect_call, make_password, read_clock, wait_for_audio,
                    wait_until)
from nat_network import (SERVER_ADDRESS, NatNetwork, configure_root_namespace, make_command_prefix,
                         run_command)

PROXY_PASSWORD = "proxy-secret"
FIREWALL_RULES = f"""
table ip firewall {{
  chain output {{
    type filter hook output priority filter; policy drop;
    ip daddr {SERVER_ADDRESS} tcp dport 3128 accept
    counter
  }}
}}
"""


def start_proxy(network: NatNetwork) -> subprocess.Popen[bytes]:
    configuration = network.directory / "tinyproxy.conf"
    configuration.write_text(f"Port 3128\nListen {SERVER_ADDRESS}\nConnectPort 443\n"
                             f"BasicAuth office {PROXY_PASSWORD}\nLogLevel Critical\n")
    proxy = network.start_process(None, "tinyproxy", "-d", "-c", configuration)
    wait_until(lambda: b":3128" in subprocess.check_output(["ss", "--listening", "-tn"]))
    return proxy


def start_office_peer(network: NatNetwork, user: str, proxy_password: str) -> Peer:
    hosts = network.directory / "office-hosts"
    hosts.write_text(f"{SERVER_ADDRESS} proxy.test\n")
    peer = Peer(network.network_file, network.directory / user,
                "--proxy", f"http://office:{proxy_password}@proxy.test:3128",
                command_prefix=[*make_command_prefix("office"), "unshare", "--mount", "sh", "-c",
                                'mount --bind "$0" /etc/hosts && exec "$@"', hosts])
    network.callback(peer.stop_process, signal.SIGKILL)
    return peer


def hold_call(caller: Peer, callee: Peer) -> float:
    """Return the time from the dial to the connection."""
    dial_time = read_clock()
    call_id = connect_call(caller, callee)
    connect_seconds = read_clock() - dial_time
    for peer in (caller, callee):
        wait_for_audio(peer)
        assert not peer.get_status()["call_is_direct"]
    caller.run_command("hang_up", call_id=call_id)
    callee.wait_for_event("call_ended", call_id=call_id)
    return connect_seconds


def call_through_proxy(network: NatNetwork) -> Message:
    hosts = network.directory / "hosts"
    hosts.write_text(f"127.0.0.1 localhost\n{SERVER_ADDRESS} directory.test\n")
    run_command(None, f"mount --bind {hosts} /etc/hosts")
    network.create_files("directory.test:443")
    network.start_replica(None, 0)
    network.wait_for_status("1 of 1 serving")
    start_supernodes(network, {"https0": 443, "https1": 443, "relay0": 8000, "relay1": 8000})
    remote = network.start_client("symmetric")
    add_site(network, "office")
    run_command("office", "nft --file -", FIREWALL_RULES)
    proxy = start_proxy(network)

    ann = start_office_peer(network, "ann", PROXY_PASSWORD)
    eve = start_office_peer(network, "eve", "wrong-secret")
    refused_request = eve.send_request("sign_in", user="eve", password="x")
    ann.run_command("create_account", user="ann", password=make_password("ann"))
    start_time = read_clock()
    ann.sign_in("ann")
    durations = {"sign_in": read_clock() - start_time}
    wait_until(lambda: ann.get_status()["callable"], 2 * RECOVERY_TIMEOUT)
    durations["callable"] = read_clock() - start_time
    durations["outgoing_call"] = hold_call(ann, remote)
    durations["incoming_call"] = hold_call(remote, ann)

    connect_call(ann, remote)
    proxy.kill()
    proxy.wait()
    start_time = read_clock()
    start_proxy(network)
    for peer in (ann, remote):
        wait_for_audio(peer)
    durations["audio_after_proxy_restart"] = read_clock() - start_time - 1

    refusal = eve.wait_for_reply(refused_request)
    assert refusal["error"] == "unavailable", refusal
    assert "the proxy at" in refusal["message"] and "credentials" in refusal["message"], refusal
    for peer in (ann, eve):
        assert "secret" not in json.dumps(peer.messages)
    rules = subprocess.check_output([*make_command_prefix("office"), "nft", "list", "ruleset"])
    assert b"counter packets 0 " in rules, rules
    return durations


def main() -> None:
    configure_root_namespace()
    with NatNetwork(Path(sys.argv[1])) as network:
        print(json.dumps(call_through_proxy(network)))


if __name__ == "__main__":
    main()
