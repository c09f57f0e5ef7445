"""A short run of the audit, and records that its checker must reject."""

from pathlib import Path
from typing import Any

import pytest

from audit.checker import check_record
from audit.record import Event, Process, Record, Request
from audit.runner import run_audit
from audit.verdict import Verdict
from driver import Message

# The name of a process, and something that it did.
Step = tuple[str, Request | Event]


def make_request(time: float, command: str, arguments: Message, error: str = "",
                 delay: float = 0.1, **fields: Any) -> Request:
    refusal = {"error": error, "message": "", "retry_after_ms": 1000} if error else {}
    return Request(command, arguments, time, time + delay, [{"ok": not error, **refusal, **fields}])


def make_event(time: float, name: str, **fields: Any) -> Event:
    return Event(time, {"event": name, **fields})


def make_login(name: str, time: float, epoch: int, password: str = "a") -> list[Step]:
    return [(name, make_request(time, "sign_in", {"password": password}, epoch=epoch)),
            (name, make_event(time + 0.05, "signed_in", epoch=epoch))]


def make_ring(start_time: float, end_time: float) -> list[Step]:
    return [("old", make_event(start_time, "ringing", call_id=7, user="bob")),
            ("old", make_event(end_time, "call_ended", call_id=7, reason="superseded"))]


VALID_STEPS = [("old", make_request(0, "create_account", {"password": "a"})),
               *make_login("old", 1, epoch=2),
               ("old", make_request(2, "add_contact", {"user": "bob"})),
               ("old", make_request(3, "update_profile", {"display_name": "A"}, "outcome_unknown")),
               ("old", make_request(4, "update_profile", {"display_name": "B"}, "unavailable")),
               *make_login("new", 10, epoch=3)]


@pytest.mark.parametrize("expected_rule, steps", [
    (None, [("new", make_request(11, "get_profile", {}, display_name="A")), *make_ring(8, 9)]),
    ("durability.contact",
     [("new", make_request(11, "list_contacts", {}, contacts=[], blocked_users=[]))]),
    ("durability.contact",
     [("new", make_request(11, "remove_contact", {"user": "bob"})),
      ("new", make_request(11.01, "add_contact", {"user": "bob"})),
      ("new", make_request(12, "list_contacts", {}, contacts=[], blocked_users=[]))]),
    ("durability.block", [("bob", make_request(11, "call", {"user": "ann"}, "blocked"))]),
    ("durability.profile", [("new", make_request(11, "get_profile", {}, display_name="B"))]),
    ("durability.profile", [("new", make_request(11, "get_profile", {}, display_name="A")),
                            ("new", make_request(12, "get_profile", {}, display_name=""))]),
    ("durability.password", make_login("new", 11, epoch=4, password="b")),
    ("durability.password", [("new", make_request(11, "create_account", {"password": "b"}))]),
    ("single_session.epoch_order", make_login("old", 11, epoch=1)),
    ("single_session.unique_epoch", make_login("old", 10, epoch=3)),
    ("single_session.newest_login_wins", [("old", make_event(11, "signed_in", epoch=4))]),
    ("single_session.no_stale_command", [("old", make_request(11, "block_user", {"user": "bob"}))]),
    ("no_stale_ring.start", make_ring(11, 12)),
    ("no_stale_ring.end", make_ring(9, 11)),
    ("no_stale_ring.callee_rang", [("new", make_request(11, "call", {"user": "bob"}, call_id=7))]),
    ("sign_in_deadline.one_reply_in_time",
     [("new", make_request(11, "sign_in", {}, "unavailable", delay=5.1))]),
    ("sign_in_deadline.retry_after",
     [("new", make_request(11, "sign_in", {}, "unavailable", retry_after_ms=0))]),
    ("sign_in_deadline.automatic_retry",
     [("old", make_event(11, "sign_in_refused", error="unavailable", retry_after_ms=1))]),
    ("interface.fields", [("old", make_event(11, "call_ended"))]),
])
def test_checker_names_the_violated_rule(expected_rule: str | None, steps: list[Step]) -> None:
    processes = {name: Process(name, user, 0)
                 for name, user in (("old", "ann"), ("new", "ann"), ("bob", "bob"))}
    for name, step in VALID_STEPS + steps:
        if isinstance(step, Request):
            processes[name].requests.append(step)
        else:
            processes[name].events.append(step)
    verdict = Verdict()
    check_record(Record(list(processes.values())), verdict)
    assert list(verdict.violations) == ([expected_rule] if expected_rule else [])


def test_short_audit_finds_no_violation(tmp_path: Path) -> None:
    verdict, faults = run_audit(tmp_path, seed=1, duration=20, user_count=4, replica_count=3)
    assert not verdict.violations, verdict.format_table()
    assert faults and verdict.checked_counts["durability.contact"] > 0
