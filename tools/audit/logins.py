"""Checks that the newest login wins, where the time of a login is that of the user's command."""

import math
from dataclasses import dataclass

from audit.record import Grant, Process, Record, Request
from audit.verdict import Verdict
from driver import REPLY_DEADLINE, Message

# Logins at least this far apart must resolve in order.
LOGIN_RESOLUTION = 1.0
RETRIED_ERRORS = ("overloaded", "rate_limited", "storage_failure", "unavailable")
CREDENTIAL_ERRORS = ("wrong_password", "unknown_user")


@dataclass
class Login:
    """A sign_in command, with its result after any automatic retries."""

    process_name: str
    request: Request
    # The peer had read the command by then.
    receipt_time: float
    result_time: float
    outcome: str
    epoch: int | None

    def is_older_than(self, other: "Login") -> bool:
        request, other_time = self.request, other.request.send_time
        return self.receipt_time + LOGIN_RESOLUTION <= other_time or (
            max(request.send_time + REPLY_DEADLINE, request.reply_time) < other_time)


def is_login_result(message: Message) -> bool:
    return message.get("event") == "signed_in" or (message.get("event") == "sign_in_refused"
                                                   and message["error"] not in RETRIED_ERRORS)


def resolve_login(process: Process, request: Request) -> Login:
    # A peer reads its commands in order.
    receipt_time = min(process.end_time, *(other.reply_time for other in process.requests
                                           if other.send_time >= request.send_time))
    login = Login(process.name, request, receipt_time, request.reply_time, request.outcome,
                  request.replies[0].get("epoch") if request.replies else None)
    cancel_time = min((other.send_time for other in process.list_requests("sign_in", "sign_out")
                       if other.send_time > request.send_time), default=math.inf)
    refusal_time = min((event.time for event in process.list_events("sign_in_refused")
                        if event.time > request.send_time), default=math.inf)
    results = [event for event in process.events if is_login_result(event.fields)
               and min(refusal_time, request.reply_time) < event.time < cancel_time]
    if login.outcome in RETRIED_ERRORS and results:
        login.result_time = results[0].time
        login.outcome = results[0].fields.get("error", "ok")
        login.epoch = results[0].fields.get("epoch")
    return login


def is_displaced(login: Login, rival: Login, grant: Grant) -> bool:
    """Return whether the granted login `rival` certainly denies `grant` to `login`."""
    assert rival.epoch is not None
    if login.epoch is not None and login.epoch < grant.epoch:
        # The grant is a resume. The login's own grant is judged separately.
        return login.epoch < rival.epoch
    return login.is_older_than(rival)


def check_grant(grant: Grant, logins: list[Login], verdict: Verdict) -> None:
    """Some login on the state directory of the grant must not have been displaced before it."""
    request_ids = set(map(id, grant.process.list_logins(grant.time)))
    own_logins = [login for login in logins if id(login.request) in request_ids
                  and login.request.outcome not in CREDENTIAL_ERRORS]
    rivals = [login for login in logins if login.epoch is not None and login.epoch < grant.epoch]
    verdict.check_rule("single_session.newest_login_wins",
                       any(not any(is_displaced(login, rival, grant) for rival in rivals)
                           for login in own_logins),
                       grant.process.name, "got epoch", grant.epoch, "at", grant.time,
                       own_logins[-1:])


def check_refusal(login: Login, logins: list[Login], verdict: Verdict) -> None:
    """A login may be refused as superseded only for another that may be newer."""
    verdict.check_rule("single_session.newest_login_is_not_refused",
                       any(rival is not login and rival.request.send_time < login.result_time
                           and rival.request.outcome not in CREDENTIAL_ERRORS
                           and not rival.is_older_than(login) for rival in logins), login)


def may_overlap(record: Record, login: Login, rival: Login) -> bool:
    """Return whether the errors of the two logins' dates can have spanned their interval."""
    if not login.is_older_than(rival) and not rival.is_older_than(login):
        return True
    interval = abs(login.request.send_time - rival.request.send_time)
    # Each of the two dates has the delays of a request and a reply.
    return any(
        interval < min(REPLY_DEADLINE, LOGIN_RESOLUTION + 4 * fault.max_delay)
        and fault.max_delay > 0 and fault.start_time < login.result_time
        and min(login.request.send_time, rival.request.send_time) < fault.end_time
        for fault in record.faults)


def check_unknown_order(record: Record, login: Login, logins: list[Login],
                        verdict: Verdict) -> None:
    """The order is unknown only if the dates overlap, or no replica's clock spans both logins and
    the refusal."""
    rivals = [rival for rival in logins if rival is not login]
    is_overlapping = any(may_overlap(record, login, rival) for rival in rivals
                         if rival.request.send_time < login.result_time
                         and rival.request.outcome not in CREDENTIAL_ERRORS
                         and rival.outcome != "login_order_unknown")
    has_lost_clock = any(max(rival.request.send_time, login.request.send_time) < fault.end_time
                         and fault.clock_loss_time < login.result_time
                         for rival in rivals for fault in record.faults)
    verdict.check_rule("single_session.order_is_unknown_only_after_overlap_or_clock_loss",
                       is_overlapping or has_lost_clock, login)


def check_logins(record: Record, verdict: Verdict) -> None:
    logins: dict[str, list[Login]] = {user: [] for user in record.grants}
    for process, request in record.list_requests("sign_in"):
        logins[process.user].append(resolve_login(process, request))
    for user, grants in record.grants.items():
        for grant in grants:
            check_grant(grant, logins[user], verdict)
        for login in logins[user]:
            if login.outcome == "superseded":
                check_refusal(login, logins[user], verdict)
            elif login.outcome == "login_order_unknown":
                check_unknown_order(record, login, logins[user], verdict)
