"""A peer whose state directory is slow or unreadable, on real processes."""

import signal

from driver import Network, Peer, connect_call, make_password, wait_for_audio, wait_until
from test_session_faults import start_peer_on_slow_disk


def restart_on_slow_disk(network: Network, user: str) -> Peer:
    network.start_user(user).stop_process(signal.SIGKILL)
    peer = start_peer_on_slow_disk(network, user)
    peer.wait_for_event("signed_in")
    return peer


def test_call_continues_while_a_presence_waits_for_the_disk_and_a_retry_succeeds(
        network: Network) -> None:
    bob = network.start_user("bob")
    ann = restart_on_slow_disk(network, "ann")
    wait_until(lambda: ann.get_status()["callable"] and bob.get_status()["callable"])
    connect_call(ann, bob)
    request_id = ann.send_request("set_presence", presence="invisible")
    wait_for_audio(ann)
    assert not any(message.get("id") == request_id for message in ann.messages)
    assert ann.wait_for_reply(request_id)["error"] == "storage_failure"
    wait_until(lambda: ann.try_command("set_presence", presence="invisible")["ok"], timeout=60)


def test_unattended_peer_outlasts_a_slow_write(network: Network) -> None:
    account_file = network.directory / "account.toml"
    account_file.write_text(f'user = "ann"\npassword = "{make_password("ann")}"\n')
    account_file.chmod(0o600)
    (network.directory / "ann").mkdir(mode=0o700)
    ann = start_peer_on_slow_disk(network, "ann", "--account-file", account_file)
    ann.wait_for_event("sign_in_refused", error="storage_failure")
    ann.wait_for_event("signed_in")
    assert ann.stop_process() == 0


def test_unreadable_caches_count_as_absent(network: Network) -> None:
    network.start_user("ann").stop_process()
    for name in ("contacts", "supernode-cache", "uptime-history"):
        (network.directory / "ann" / name).unlink(missing_ok=True)
        (network.directory / "ann" / name).mkdir()
    ann = network.start_peer("ann")
    assert ann.run_command("list_contacts")["contacts"] == []
    assert ann.stop_process() == 0
