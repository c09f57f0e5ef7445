"""Accounts, presence and calls through `cedarline peer --json`."""

import signal

from driver import PRESENCE_DEADLINE, Network, connect_call, make_password, wait_for_audio


def test_contacts_hold_a_call_and_only_the_newest_session_rings(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    ann.run_command("add_contact", user="bob")
    bob.run_command("add_contact", user=" Ann ")
    ann.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="bob", presence="online")
    bob.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="ann", presence="online")
    bob.run_command("set_presence", presence="away")
    ann.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="bob", presence="away")
    assert ann.run_command("list_contacts")["contacts"] == [
        {"user": "bob", "presence": "away", "display_name": "", "state": "mutual"}]

    call_id = connect_call(ann, bob)
    wait_for_audio(ann)
    wait_for_audio(bob)
    ann.run_command("hang_up", call_id=call_id)
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")

    old_epoch = bob.get_status()["epoch"]
    new_bob = network.start_peer("second-device")
    assert new_bob.sign_in("bob")["epoch"] > old_epoch
    connect_call(ann, new_bob)
    bob.wait_for_event("superseded")
    assert [event["call_id"] for event in bob.list_events("ringing")] == [call_id]
    assert not bob.try_command("remove_contact", user="ann")["ok"]


def test_killed_peer_resumes_on_its_port_until_it_signs_out(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    old_status = bob.get_status()
    bob.stop_process(signal.SIGKILL)
    bob = network.start_peer("bob")
    assert bob.wait_for_event("signed_in")["epoch"] > old_status["epoch"]
    assert bob.get_status()["address"] == old_status["address"]
    connect_call(ann, bob)
    bob.run_command("sign_out")
    ann.wait_for_event("call_ended")
    assert bob.stop_process() == 0
    state_files = (network.directory / "bob").iterdir()
    assert {path.stat().st_mode & 0o777 for path in state_files} == {0o600}
    assert network.start_peer("bob").get_status()["user"] == ""


def test_graceful_shutdown_hangs_up_and_keeps_the_session(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    connect_call(ann, bob)
    assert bob.stop_process() == 0
    ann.wait_for_event("call_ended", reason="remote_hung_up")
    network.start_peer("bob").wait_for_event("signed_in", user="bob")


def test_account_commands_and_their_refusals(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    assert ann.try_command("create_account", user="BOB", password="x")["error"] == "account_exists"
    assert ann.try_command("add_contact", user="nobody")["error"] == "unknown_user"
    ann.run_command("update_profile", display_name="Ann Müller")
    assert ann.run_command("get_profile")["display_name"] == "Ann Müller"

    bob.run_command("block_user", user="ann")
    assert not ann.try_command("call", user="bob")["ok"]
    assert not bob.list_events("ringing")
    bob.run_command("unblock_user", user="ann")
    bob.run_command("reject", call_id=ann.run_command("call", user="bob")["call_id"])
    ann.wait_for_event("call_ended", reason="rejected")

    ann.run_command("change_password", old_password=make_password("ann"), new_password="new")
    device = network.start_peer("second-device")
    refusal = device.try_command("sign_in", user="ann", password=make_password("ann"))
    assert refusal["error"] == "wrong_password" and refusal["retry_after_ms"] > 0
    device.run_command("sign_in", user="ann", password="new")
