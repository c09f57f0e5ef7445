"""Missed calls, contact requests, display names and the call policy, on real processes."""

import datetime
import json
import signal
import time
from pathlib import Path

from administration import Admin
from driver import Network, make_password, run_cedarline

HOSTILE_NAME = 'B\x1b[2J\n"}\x9b'


def test_missed_calls_requests_and_policy(tmp_path: Path) -> None:
    with Network(tmp_path) as network:
        ann, bob, eve = (network.start_user(user) for user in ("ann", "bob", "eve"))
        bob.run_command("update_profile", display_name=HOSTILE_NAME)
        assert bob.run_command("add_contact", user="ann").keys() == {"id", "ok"}
        ann.wait_for_event("contact_request", user="bob", display_name=HOSTILE_NAME)
        eve.run_command("add_contact", user="ann")
        ann.run_command("reject_contact_request", user="eve")
        assert ann.run_command("list_contact_requests")["requests"] == [
            {"user": "bob", "display_name": HOSTILE_NAME}]
        assert bob.run_command("list_contacts")["contacts"][0]["state"] == "pending"
        ann.run_command("add_contact", user="bob")
        contact, = ann.run_command("list_contacts")["contacts"]
        assert (contact["display_name"], contact["state"]) == (HOSTILE_NAME, "mutual")

        assert ann.try_command("set_call_policy", policy="none")["error"] == "invalid_argument"
        ann.run_command("set_call_policy", policy="contacts")
        assert eve.try_command("call", user="ann")["error"] == "blocked"
        call_id = bob.run_command("call", user="ann")["call_id"]
        ann.wait_for_event("ringing", user="bob", display_name=HOSTILE_NAME)
        bob.run_command("hang_up", call_id=call_id)
        event = ann.wait_for_event("missed_call", user="bob", reason="no_answer")
        assert abs(datetime.datetime.fromisoformat(event["time"]).timestamp() - time.time()) < 60
        ann.run_command("clear_missed_calls")
        assert ann.run_command("list_missed_calls")["missed_calls"] == []

        ann.stop_process(signal.SIGKILL)
        assert bob.try_command("call", user="ann")["error"] == "unreachable"
        bob.stop_process()
        text = run_cedarline(
            "peer", "--network", network.network_file, "--state-dir", tmp_path / "console",
            input_text=f"sign_in ann\n{make_password('ann')}\nlist_missed_calls\nlist_contacts\n")
        assert "Missed calls: 1" in text.stdout and "Z bob (offline)" in text.stdout
        assert f"bob {json.dumps(HOSTILE_NAME)}" in text.stdout and "\x1b" not in text.stdout
        account = Admin(network.network_file.parent).run_command("export-account", "ann")
        assert [call["reason"] for call in account["missed_calls"]] == ["offline"]
        assert (account["call_policy"], account["blocked_users"], account["blocked_count"],
                account["contact_requests"]) == ("contacts", [], 0, [])


def test_report_outlasts_an_outage_and_a_restart_of_the_caller(tmp_path: Path) -> None:
    with Network(tmp_path) as network:
        ann, bob = (network.start_user(user) for user in ("ann", "bob"))
        ann.stop_process(signal.SIGKILL)
        for replica in network.replicas:
            network.signal_node(replica)
        assert bob.try_command("call", user="ann")["error"] == "unreachable"
        bob.stop_process()
        for replica in network.replicas:
            network.restart_node(replica)
        network.start_peer("bob")
        network.start_peer("ann").wait_for_event("missed_call", 60, user="bob", reason="offline")
