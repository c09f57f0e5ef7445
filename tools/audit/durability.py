"""Checks each list entry, profile and password as a register with concurrent writers."""

import collections
import math
from collections.abc import Iterator
from dataclasses import dataclass

from audit.record import Record, Request
from audit.verdict import Verdict

# A user, a field of the account and, for a list, the listed user.
Key = tuple[str, str, str]

LIST_WRITES = {"add_contact": ("contact", True), "remove_contact": ("contact", False),
               "block_user": ("block", True), "unblock_user": ("block", False)}
VALUE_WRITES = {"update_profile": ("profile", "display_name"),
                "create_account": ("password", "password"),
                "change_password": ("password", "new_password")}
INITIAL_VALUES = {"contact": False, "block": False, "profile": "", "password": None}


@dataclass
class Write:
    value: object
    start_time: float
    end_time: float
    is_acknowledged: bool = True
    # Set for list changes, which apply in the order in which their process was sent them.
    process_name: str | None = None


@dataclass
class Read:
    """Shows that the register held `value` during `request`, or with `is_equal` off, another."""

    key: Key
    request: Request
    value: object
    is_equal: bool = True


def collect_writes(record: Record) -> dict[Key, list[Write]]:
    writes: dict[Key, list[Write]] = collections.defaultdict(list)
    for process, request in record.list_requests(*LIST_WRITES, *VALUE_WRITES):
        process_name = process.name if request.command in LIST_WRITES else None
        if request.command in LIST_WRITES:
            field, value = LIST_WRITES[request.command]
            key = (process.user, field, request.arguments["user"])
        else:
            field, argument = VALUE_WRITES[request.command]
            key, value = (process.user, field, ""), request.arguments[argument]
        if request.outcome == "ok":
            writes[key].append(
                Write(value, request.send_time, request.reply_time, True, process_name))
        elif request.outcome == "outcome_unknown":
            # It may apply until its session is replaced. An account creation has no session.
            end_time = record.get_replacement_time(process.user,
                                                   process.get_epoch(request.reply_time))
            if end_time > request.send_time:
                writes[key].append(Write(value, request.send_time, end_time, False, process_name))
    return writes


def collect_reads(record: Record) -> Iterator[Read]:
    listed_users = {request.arguments["user"] for _, request in record.list_requests(*LIST_WRITES)}
    for process, request in record.list_requests("list_contacts"):
        if request.outcome == "ok" and not request.replies[0].get("cached"):
            reply = request.replies[0]
            contacts = {contact["user"] for contact in reply["contacts"]}
            for user in sorted((listed_users - {process.user}).union(contacts,
                                                                     reply["blocked_users"])):
                yield Read((process.user, "contact", user), request, user in contacts)
                yield Read((process.user, "block", user), request, user in reply["blocked_users"])
    for process, request in record.list_requests("get_profile"):
        if request.outcome == "ok":
            yield Read((process.user, "profile", ""), request, request.replies[0]["display_name"])
    # The call policy also answers `blocked`.
    policy_users = {process.user for process, _ in record.list_requests("set_call_policy")}
    for process, request in record.list_requests("call"):
        if request.outcome == "ok" or (request.outcome == "blocked"
                                       and request.arguments["user"] not in policy_users):
            caller, callee = process.get_call_parties(request)
            yield Read((callee, "block", caller), request, request.outcome == "blocked")
    for process, request in record.list_requests("sign_in", "change_password", "create_account"):
        key = (process.user, "password", "")
        if request.command == "create_account":
            if request.outcome in ("ok", "account_exists"):
                yield Read(key, request, None, request.outcome == "ok")
        elif request.outcome in ("ok", "wrong_password"):
            password = request.arguments.get("password", request.arguments.get("old_password"))
            yield Read(key, request, password, request.outcome == "ok")
        elif request.outcome == "unknown_user":
            yield Read(key, request, None)


def list_visible_writes(writes: list[Write], read: Read) -> list[Write]:
    """Return the writes that were not certainly overwritten before `read`, nor sent after it."""
    writes = [Write(INITIAL_VALUES[read.key[1]], -math.inf, -math.inf), *writes]
    finished_writes = [write for write in writes
                       if write.is_acknowledged and write.end_time < read.request.send_time]
    overwrite_time = max(write.start_time for write in finished_writes)
    last_start_times = {write.process_name: write.start_time for write in finished_writes}
    last_start_times[None] = -math.inf
    return [write for write in writes
            if write.end_time >= overwrite_time and write.start_time < read.request.reply_time
            and write.start_time >= last_start_times.get(write.process_name, -math.inf)]


def check_display_names(record: Record, writes: dict[Key, list[Write]], verdict: Verdict) -> None:
    """Another user's name may be cached or empty, but that user must have set it."""
    displays = [(ring.time, ring.fields) for _, ring in record.list_events("ringing")] + [
        (request.reply_time, contact) for _, request in record.list_requests("list_contacts")
        if request.outcome == "ok" for contact in request.replies[0]["contacts"]]
    start_times = {(key[0], write.value): write.start_time for key in writes
                   if key[1] == "profile" for write in reversed(writes[key])}
    for time, display in displays:
        if name := display.get("display_name"):
            verdict.check_rule("durability.display_name",
                               start_times.get((display["user"], name), math.inf) < time, time,
                               display)


def check_durability(record: Record, verdict: Verdict) -> None:
    writes = collect_writes(record)
    check_display_names(record, writes, verdict)
    for read in sorted(collect_reads(record), key=lambda read: read.request.reply_time):
        visible_writes = list_visible_writes(writes[read.key], read)
        sources = [write for write in visible_writes
                   if (write.value == read.value) == read.is_equal]
        verdict.check_rule(f"durability.{read.key[1]}", bool(sources), read, visible_writes)
        if len(sources) == 1:
            # The read proves that this write has applied, so no later read may miss it.
            sources[0].is_acknowledged = True
            sources[0].end_time = min(sources[0].end_time, read.request.reply_time)
