"""A short run of the audit, and records that its checker must reject."""

import json
import math
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pytest

from audit.checker import check_record, check_rings, check_sessions
from audit.record import Event, Exclusion, FaultPeriod, Process, Record, Request, Takeover
from audit.topology import is_time_namespace_entered_at_exec
from audit.verdict import Verdict
from driver import REPOSITORY, Message, make_epoch
from namespaces import run_in_namespaces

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


def make_retried_login(name: str, time: float, result: Event, read_delay: float = 0) -> list[Step]:
    return [(name, make_request(time, "sign_in", {}, "unavailable", delay=4.5)),
            (name, make_request(time, "get_status", {}, delay=read_delay)), (name, result)]


def list_violated_rules(steps: list[Step], **record_fields: Any) -> list[str]:
    processes = {name: Process(name, user, 0)
                 for name, user in (("old", "ann"), ("new", "ann"), ("bob", "bob"))}
    for name, step in VALID_STEPS + steps:
        if isinstance(step, Request):
            processes[name].requests.append(step)
        else:
            processes[name].events.append(step)
    verdict = Verdict()
    check_record(Record(list(processes.values()), **record_fields), verdict)
    return list(verdict.violations)


LATE_GRANT = make_event(20, "signed_in", epoch=4)
LATE_REFUSAL = make_event(20, "sign_in_refused", error="superseded", retry_after_ms=1000)
UNKNOWN_ORDER = make_event(20, "sign_in_refused", error="login_order_unknown", retry_after_ms=1000)
VALID_STEPS = [("old", make_request(0, "create_account", {"password": "a"})),
               *make_login("old", 1, epoch=2),
               ("old", make_request(2, "add_contact", {"user": "bob"})),
               ("old", make_request(3, "update_profile", {"display_name": "A"}, "outcome_unknown")),
               ("old", make_request(4, "update_profile", {"display_name": "B"}, "unavailable")),
               *make_login("new", 10, epoch=3)]


@pytest.mark.parametrize("device, expected_rules", [("new", []), ("old", ["no_stale_ring.start"])])
def test_only_the_latest_device_may_ring_before_its_resume(device: str,
                                                           expected_rules: list[str]) -> None:
    processes = {name: Process(f"{name}.1", "ann", 0) for name in ("old", "new")}
    for name, step in VALID_STEPS:
        if isinstance(step, Request):
            processes[name].requests.append(step)
        else:
            processes[name].events.append(step)
    restarted = Process(f"{device}.2", "ann", 20, processes[device].list_logins(), events=[
        make_event(21, "ringing", call_id=7, user="bob")])
    verdict = Verdict()
    check_record(Record([*processes.values(), restarted]), verdict)
    assert list(verdict.violations) == expected_rules


@pytest.mark.parametrize("takeover_time, granted_epoch, expected_rules", [
    (None, make_epoch(1, 1), set()),
    (10, make_epoch(1, 1), {"no_stale_ring.start", "single_session.no_stale_command"}),
    (21.5, make_epoch(1, 1), {"no_stale_ring.end", "single_session.no_stale_command"}),
    (10, make_epoch(3), {"no_stale_ring.start", "single_session.no_stale_command"}),
])
def test_restored_session_may_ring_and_answer_until_another_login(
        takeover_time: float | None, granted_epoch: int, expected_rules: set[str]) -> None:
    """The grant of its own resume, which has a higher process counter, does not replace it."""
    first = Process("old.1", "ann", 0, requests=[make_request(1, "sign_in", {}, "unavailable")],
                    events=[make_event(2, "signed_in", epoch=make_epoch(1))])
    restarted = Process("old.2", "ann", 20, first.list_logins(),
                        requests=[make_request(22, "answer", {"call_id": 7})],
                        events=[make_event(21, "ringing", call_id=7, user="bob"),
                                make_event(23, "signed_in", epoch=granted_epoch),
                                make_event(24, "call_connected", call_id=7)])
    other = Process("new.1", "ann", 0, events=[
        make_event(takeover_time, "signed_in", epoch=make_epoch(2))] if takeover_time else [])
    record, verdict = Record([first, restarted, other]), Verdict()
    check_rings(record, verdict)
    check_sessions(record, verdict)
    assert set(verdict.violations) == expected_rules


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
    ("single_session.epoch_order", [("old", make_request(10.5, "sign_in", {"password": "a"},
                                                         epoch=2))]),
    ("single_session.unique_epoch", make_login("old", 10, epoch=3)),
    ("single_session.newest_login_wins", [("old", make_event(11, "signed_in", epoch=4))]),
    ("single_session.newest_login_wins", make_retried_login("old", 9, LATE_GRANT)),
    (None, make_retried_login("old", 9, LATE_GRANT, read_delay=0.5)),
    ("single_session.newest_login_is_not_refused", make_retried_login("old", 11.2, LATE_REFUSAL)),
    (None, make_retried_login("old", 9, LATE_REFUSAL)),
    ("single_session.no_stale_command", [("old", make_request(11, "block_user", {"user": "bob"}))]),
    (None, [("old", make_event(9, "call_connected", call_id=7)),
            ("old", make_request(11, "answer", {"call_id": 7}))]),
    ("single_session.no_stale_command", [("old", make_event(10.5, "call_connected", call_id=7)),
                                         ("old", make_request(11, "answer", {"call_id": 7}))]),
    ("single_session.no_stale_command", [("old", make_event(9, "call_connected", call_id=8)),
                                         ("old", make_request(11, "answer", {"call_id": 7}))]),
    ("no_stale_ring.start", make_ring(11, 12)),
    ("no_stale_ring.end", make_ring(9, 11)),
    ("no_stale_ring.callee_rang", [("new", make_request(11, "call", {"user": "bob"}, call_id=7))]),
    (None, [("old", make_request(7.95, "call", {"user": "bob"}, call_id=7)), *make_ring(8, 9)]),
    ("sign_in_deadline.one_reply_in_time",
     [("new", make_request(11, "sign_in", {}, "unavailable", delay=5.1))]),
    ("sign_in_deadline.retry_after",
     [("new", make_request(11, "sign_in", {}, "unavailable", retry_after_ms=0))]),
    ("sign_in_deadline.automatic_retry",
     [("old", make_event(11, "sign_in_refused", error="unavailable", retry_after_ms=1))]),
    (None, [("old", make_request(10.5, "sign_out", {}, delay=1)),
            ("old", make_event(11, "sign_in_refused", error="unavailable", retry_after_ms=1))]),
    ("interface.fields", [("old", make_event(11, "call_ended"))]),
])
def test_checker_names_the_violated_rule(expected_rule: str | None, steps: list[Step]) -> None:
    assert list_violated_rules(steps) == ([expected_rule] if expected_rule else [])


@pytest.mark.parametrize("expected_rule, clock_loss_time, steps", [
    ("newest_login_wins", 15, make_retried_login("old", 9, LATE_GRANT)),
    (None, 15, make_retried_login("old", 9, UNKNOWN_ORDER)),
    ("order_is_unknown_only_after_overlap_or_clock_loss", math.inf,
     make_retried_login("old", 9, UNKNOWN_ORDER)),
    ("newest_login_wins", 9.5, make_retried_login("old", 9, LATE_GRANT)),
    ("newest_login_wins", 15, [("old", LATE_GRANT)]),
    ("newest_login_is_not_refused", 15, make_retried_login("old", 11.2, LATE_REFUSAL)),
])
def test_loss_of_all_clocks_excuses_only_the_refusal_of_a_pending_login(
        expected_rule: str | None, clock_loss_time: float, steps: list[Step]) -> None:
    faults = [FaultPeriod("reboot", True, 9, 16, clock_loss_time)]
    assert list_violated_rules(steps, faults=faults) == (
        [f"single_session.{expected_rule}"] if expected_rule else [])


@pytest.mark.parametrize("is_excused, command_time, max_delay", [
    (True, 9.5, 0), (False, 9, 0), (True, 9, 0.3), (False, 7, 0.3), (True, 7, 6), (False, 15.2, 6)])
def test_order_is_unknown_only_within_the_error_of_a_date(is_excused: bool, command_time: float,
                                                          max_delay: float) -> None:
    violated_rules = list_violated_rules(
        make_retried_login("old", command_time, UNKNOWN_ORDER),
        faults=[FaultPeriod("delay_packets", True, 4, 16, max_delay=max_delay)])
    rule = "single_session.order_is_unknown_only_after_overlap_or_clock_loss"
    assert (rule not in violated_rules) == is_excused


@pytest.mark.parametrize("expected_rule, call_end_time, session_end_time, faults, steps", [
    (None, 14.9, 14.9, [], []),
    ("call_ends", 15.1, 11, [], []),
    ("session_ends", 11, 15.1, [], []),
    ("call_ends", 15.1, 11, [FaultPeriod("minor", False, 9, 20)], []),
    ("call_ends", 15.1, 11, [FaultPeriod("major", True, 15.05, 20)], []),
    (None, 24.9, 24.9, [FaultPeriod("major", True, 14, 20)], []),
    ("call_ends_after_fault", 25.1, 11, [FaultPeriod("major", True, 14, 20)], []),
    ("presence_is_refused", 11, 11, [], [("old", make_request(15, "set_presence", {}))]),
    ("presence_is_not_shown", 11, 11, [],
     [("bob", make_event(16, "presence_changed", user="ann", presence="busy"))]),
])
def test_checker_judges_the_end_of_a_replaced_session(
        expected_rule: str | None, call_end_time: float, session_end_time: float,
        faults: list[FaultPeriod], steps: list[Step]) -> None:
    steps = [*steps, ("old", make_event(session_end_time, "superseded", epoch=2)),
             ("old", make_event(11, "call_ended", call_id=7, reason="superseded")),
             ("bob", make_event(call_end_time, "call_ended", call_id=7, reason="superseded"))]
    takeover = Takeover("old", "bob", 7, 10, 40, {"old": 10, "bob": 10})
    assert list_violated_rules(steps, faults=faults, takeovers=[takeover]) == (
        [f"single_session.replaced_{expected_rule}"] if expected_rule else [])


@pytest.mark.parametrize("expected_rule, ends_session, steps", [
    (None, True, [("new", make_event(19, "ringing", call_id=7, user="bob"))]),
    (None, True, [("new", make_event(21, "ringing", call_id=7, user="eve"))]),
    ("no_stale_ring.after_change", False,
     [("new", make_event(21, "ringing", call_id=7, user="bob"))]),
    ("no_stale_ring.after_change", True,
     [("bob", make_event(21, "ringing", call_id=7, user="ann"))]),
    (None, False, [("bob", make_event(21, "ringing", call_id=7, user="ann"))]),
    ("single_session.ended_session_stays_ended", True,
     [("new", make_event(21, "signed_in", epoch=4))]),
    (None, False, [("new", make_event(21, "signed_in", epoch=4))]),
])
def test_checker_judges_rings_after_an_acknowledged_change(
        expected_rule: str | None, ends_session: bool, steps: list[Step]) -> None:
    exclusions = [Exclusion("change", "ann", "bob", 20, ends_session)]
    assert list_violated_rules(steps, exclusions=exclusions) == (
        [expected_rule] if expected_rule else [])


@pytest.mark.parametrize("time, name, is_valid", [
    (5, "A", True), (5, "", True), (5, "B", False), (2.5, "A", False)])
def test_ring_shows_only_a_name_that_the_caller_may_have_set(time: float, name: str,
                                                             is_valid: bool) -> None:
    ring = make_event(time, "ringing", call_id=7, user="ann", display_name=name)
    assert list_violated_rules([("bob", ring)]) == ([] if is_valid else ["durability.display_name"])


def test_delay_device_reports_a_late_packet() -> None:
    sender, device = socket.socketpair(type=socket.SOCK_DGRAM)
    device.setblocking(False)
    script = ("import delay_device, types; delay_device.forward_packets("
              "0, 1, types.SimpleNamespace(uniform=lambda *_: print(flush=True) or 1))")
    with sender, device, subprocess.Popen([sys.executable, "-c", script], stdin=device.fileno(),
                                          stdout=subprocess.PIPE,
                                          cwd=REPOSITORY / "tools/audit") as process:
        try:
            assert process.stdout
            sender.send(b"packet")
            process.stdout.readline()  # The delay of 1 s has been drawn.
            process.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            process.send_signal(signal.SIGCONT)
            assert sender.recv(100) == b"packet"
            assert float(process.stdout.readline().split()[1]) >= 0.5
        finally:
            process.kill()


@pytest.mark.skipif(not is_time_namespace_entered_at_exec(), reason="needs time namespaces")
def test_short_audit_finds_no_violation(tmp_path: Path) -> None:
    # The shell sends the summary to standard error, which pytest shows after a failure.
    run_in_namespaces("sh", "-c", '"$@" >&2', "-", sys.executable,
                      REPOSITORY / "tools/run_audit.py", "--in-namespaces", "--seconds", 20,
                      "--users", 4, "--no-witnesses", "--out", tmp_path / "audit")
    checked_counts = json.loads((tmp_path / "audit/verdict.json").read_text())["checked_counts"]
    assert checked_counts["availability.after_fault"] and checked_counts["durability.contact"]
