"""Checks that a replaced session's call ends, and that its presence is refused, within 5 s."""

import math

from audit.record import Event, Record, Takeover
from audit.verdict import Verdict

TAKEOVER_DEADLINE = 5.0
# Only a session that has been replaced for TAKEOVER_DEADLINE sets it.
STALE_PRESENCE = "busy"


def find_reachable_time(record: Record, time: float) -> float:
    """Return the start of the first TAKEOVER_DEADLINE without a major fault, from `time` on."""
    for fault in record.faults:
        if fault.is_major and fault.start_time < time + TAKEOVER_DEADLINE:
            time = max(time, fault.end_time)
    return time


def check_end_event(record: Record, takeover: Takeover, subject: str, events: list[Event],
                    reachable_time: float, verdict: Verdict) -> None:
    start_time = find_reachable_time(record, reachable_time)
    end_time = min((event.time for event in events), default=math.inf)
    suffix = "" if start_time == takeover.grant_time else "_after_fault"
    # The trial's own hang-up, before the deadline, proves nothing.
    if min(end_time, start_time + TAKEOVER_DEADLINE) <= takeover.end_time:
        verdict.check_delay(f"single_session.replaced_{subject}_ends{suffix}",
                            end_time - start_time, TAKEOVER_DEADLINE, takeover, events)


def check_display(record: Record, takeover: Takeover, changes: list[Event],
                  verdict: Verdict) -> None:
    """A device that returns may publish before it learns of its replacement, but not for long."""
    deadline = find_reachable_time(record, max(takeover.reachable_times.values())) + (
        TAKEOVER_DEADLINE)
    end_times = [change.time for change in changes[1:]] + [math.inf]
    displays = [(change, end_time) for change, end_time in zip(changes, end_times)
                if change.fields["presence"] == STALE_PRESENCE and end_time > deadline
                and takeover.grant_time + TAKEOVER_DEADLINE < change.time < takeover.end_time]
    if deadline < takeover.end_time:
        verdict.check_rule("single_session.replaced_presence_is_not_shown", not displays, displays,
                           takeover)


def check_takeover(record: Record, takeover: Takeover, verdict: Verdict) -> None:
    old, party = map(record.get_process, (takeover.old_process, takeover.party_process))
    for process in (old, party):
        check_end_event(
            record, takeover, "call",
            [event for event in process.list_events("call_ended")
             if event.fields["call_id"] == takeover.call_id],
            takeover.grant_time if takeover.has_direct_path
            else takeover.reachable_times[process.name], verdict)
    check_end_event(record, takeover, "session", old.list_events("superseded"),
                    takeover.reachable_times[old.name], verdict)
    start_time = find_reachable_time(record, takeover.reachable_times[old.name])
    check_display(record, takeover, party.list_events("presence_changed"), verdict)
    for request in old.list_requests("set_presence"):
        if request.send_time >= start_time + TAKEOVER_DEADLINE:
            verdict.check_rule("single_session.replaced_presence_is_refused",
                               request.outcome != "ok", request, takeover)
