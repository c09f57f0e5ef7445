"""Checks a record against the promises about replies, sessions and calls."""

import math

from audit.durability import LIST_WRITES, check_durability
from audit.logins import RETRIED_ERRORS, check_logins
from audit.record import Event, Exclusion, Process, Record, Request
from audit.takeovers import check_takeover
from audit.verdict import Verdict
from driver import REPLY_DEADLINE, Message

# The bound that docs/scenarios.md gives for a ring that outlasts its session.
RING_END_TOLERANCE = 0.25
SESSION_COMMANDS = (*LIST_WRITES, "update_profile", "change_password", "call", "answer")
EVENT_FIELDS = {"signed_in": {"epoch"}, "sign_in_refused": {"retry_after_ms"},
                "ringing": {"call_id", "user"}, "call_ended": {"reason"},
                "presence_changed": {"user", "presence"}, "role_changed": {"role"}}
REPLY_FIELDS = {"sign_in": {"epoch"}, "call": {"call_id"}, "list_contacts": {"contacts"}}
REFUSAL_FIELDS = {"error", "message", "retry_after_ms"}


def check_interface(process: Process, verdict: Verdict) -> None:
    verdict.check_rule("interface.no_crash", process.unexpected_exit_status is None, process.name,
                       process.unexpected_exit_status)
    for request in process.requests:
        delay = process.get_running_time(request.send_time, request.reply_time)
        promise = "sign_in_deadline" if request.command == "sign_in" else "interface"
        verdict.check_rule(f"{promise}.one_reply_in_time",
                           delay <= REPLY_DEADLINE and len(request.replies) <= 1,
                           process.name, request)
        for reply in request.replies:
            fields = REPLY_FIELDS.get(request.command, set()) if reply["ok"] else REFUSAL_FIELDS
            verdict.check_rule("interface.fields", fields <= reply.keys(), process.name, request)
    for event in process.events:
        fields = EVENT_FIELDS.get(event.fields["event"], set())
        verdict.check_rule("interface.fields", fields <= event.fields.keys(), process.name, event)


def check_refusals(process: Process, verdict: Verdict) -> None:
    events = process.list_events("sign_in_refused")
    refusals: list[Message] = [reply for login in process.list_requests("sign_in")
                               for reply in login.replies if not reply["ok"]]
    for refusal in refusals + [event.fields for event in events]:
        verdict.check_rule("sign_in_deadline.retry_after", refusal.get("retry_after_ms", 0) > 0,
                           process.name, refusal)
    outcomes = events + process.list_events("signed_in") + process.list_events("superseded")
    # A command that overtakes the retry has a deadline of its own.
    end_times = [event.time for event in outcomes] + [
        request.send_time for request in process.list_requests("sign_in", "sign_out")]
    # A sign-out that was queued behind the refused attempt cancels the retry.
    end_times += [request.reply_time for request in process.list_requests("sign_out")
                  if request.outcome == "ok"]
    for event in events:
        if event.fields["error"] in RETRIED_ERRORS:
            next_time = min((time for time in end_times if time > event.time), default=math.inf)
            retry_time = event.time + event.fields["retry_after_ms"] / 1000
            verdict.check_rule("sign_in_deadline.automatic_retry",
                               process.get_running_time(retry_time, next_time) <= REPLY_DEADLINE,
                               process.name, event)


def get_action_time(process: Process, request: Request) -> float:
    """An `answer` does nothing to a call that has connected, as two crossing dials do."""
    if request.command != "answer":
        return request.send_time
    return min([request.send_time] + [event.time for event in process.list_events("call_connected")
                                      if event.fields["call_id"] == request.arguments["call_id"]])


def check_sessions(record: Record, verdict: Verdict) -> None:
    for process, request in record.list_requests("sign_in", *SESSION_COMMANDS):
        if request.outcome != "ok":
            continue
        rule, epoch = "no_stale_command", process.get_epoch(request.reply_time)
        if request.command in ("call", "answer"):
            epoch = record.get_session_epoch(process, request.reply_time)
        elif request.command == "sign_in":
            rule, epoch = "epoch_order", request.replies[0]["epoch"]
        verdict.check_rule(f"single_session.{rule}",
                           get_action_time(process, request)
                           < record.get_replacement_time(process.user, epoch),
                           process.name, request)
    for grants in record.grants.values():
        for grant in grants:
            verdict.check_rule("single_session.unique_epoch",
                               sum(other.epoch == grant.epoch for other in grants) == 1,
                               grant.process.name, "got epoch", grant.epoch, "at", grant.time)


def get_ring_end_time(process: Process, ring: Event) -> float:
    return min((event.time for event in process.events if event is not ring
                and event.time >= ring.time
                and event.fields.get("call_id") == ring.fields["call_id"]), default=math.inf)


def check_rings(record: Record, verdict: Verdict) -> None:
    rings = set()
    for process, ring in record.list_events("ringing"):
        rings.add((ring.fields["call_id"], ring.fields["user"], process.user))
        replacement_time = record.get_replacement_time(
            process.user, record.get_session_epoch(process, ring.time))
        evidence = (process.name, ring, "replaced at", replacement_time)
        verdict.check_rule("no_stale_ring.start", ring.time < replacement_time, *evidence)
        if ring.time < replacement_time < math.inf:
            excess = process.get_running_time(replacement_time, get_ring_end_time(process, ring))
            verdict.check_rule("no_stale_ring.end", excess <= RING_END_TOLERANCE, *evidence)
    for process, request in record.list_requests("call"):
        if request.outcome == "ok":
            caller, callee = process.get_call_parties(request)
            # A callee can be killed after it has told the caller, and before it prints the event.
            is_callee_killed = any(
                other.user == callee and request.send_time < other.end_time
                and abs(other.end_time - request.reply_time) < RING_END_TOLERANCE
                and (epoch := record.get_session_epoch(other, other.end_time))
                and (other.get_epoch(other.end_time)
                     or request.send_time < record.get_replacement_time(callee, epoch))
                for other in record.processes)
            verdict.check_rule("no_stale_ring.callee_rang", is_callee_killed
                               or (request.replies[0]["call_id"], caller, callee) in rings,
                               process.name, request)


def check_exclusion(record: Record, exclusion: Exclusion, verdict: Verdict) -> None:
    def list_later_events(user: str, name: str) -> list[Event]:
        return [event for process, event in record.list_events(name)
                if process.user == user and event.time > exclusion.time]

    directions = [(exclusion.party, exclusion.user)]
    if exclusion.ends_session:
        directions.append((exclusion.user, exclusion.party))
        grants = list_later_events(exclusion.user, "signed_in")
        verdict.check_rule("single_session.ended_session_stays_ended", not grants, exclusion,
                           grants)
    rings = [ring for caller, callee in directions for ring in list_later_events(callee, "ringing")
             if ring.fields["user"] == caller]
    verdict.check_rule(f"no_stale_ring.after_{exclusion.cause}", not rings, exclusion, rings)


def check_record(record: Record, verdict: Verdict) -> None:
    for process in record.processes:
        check_interface(process, verdict)
        check_refusals(process, verdict)
    check_sessions(record, verdict)
    check_logins(record, verdict)
    for takeover in record.takeovers:
        check_takeover(record, takeover, verdict)
    check_rings(record, verdict)
    for exclusion in record.exclusions:
        check_exclusion(record, exclusion, verdict)
    check_durability(record, verdict)
