"""What each peer process sent and received. Times are seconds of the recorder's boot clock."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from driver import Message

# The low bits of an epoch, which hold the process counter.
COUNTER_BITS = 21


@dataclass
class Request:
    command: str
    arguments: Message
    send_time: float
    reply_time: float = math.inf
    replies: list[Message] = field(default_factory=list)

    @property
    def outcome(self) -> str:
        """`ok` or the error code. A request without a reply has an unknown outcome."""
        if not self.replies:
            return "outcome_unknown"
        return "ok" if self.replies[0]["ok"] else str(self.replies[0]["error"])


@dataclass
class Event:
    time: float
    fields: Message


@dataclass
class Process:
    """One run of `cedarline peer`. It only ever signs in as `user`."""

    name: str
    user: str
    start_time: float
    # The sign_in requests that earlier processes made on this state directory or on its origin.
    inherited_logins: list[Request] = field(default_factory=list)
    end_time: float = math.inf
    unexpected_exit_status: int | None = None
    pauses: list[tuple[float, float]] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)

    def list_requests(self, *commands: str) -> list[Request]:
        return [request for request in self.requests if request.command in commands]

    def list_events(self, name: str) -> list[Event]:
        return [event for event in self.events if event.fields["event"] == name]

    def list_logins(self, before_time: float = math.inf) -> list[Request]:
        return [login for login in self.inherited_logins + self.list_requests("sign_in")
                if login.send_time < before_time]

    def get_epoch(self, time: float) -> int:
        """Return the highest epoch that the process had been granted at `time`, or 0."""
        return max((int(event.fields["epoch"]) for event in self.list_events("signed_in")
                    if event.time <= time), default=0)

    def get_call_parties(self, call: Request) -> tuple[str, str]:
        """Return the caller and the callee. Of two users who dial each other, either may ring."""
        target = call.arguments["user"]
        is_callee = any(ring.fields["call_id"] == call.replies[0].get("call_id")
                        and call.send_time < ring.time for ring in self.list_events("ringing"))
        return (target, self.user) if is_callee else (self.user, target)

    def get_running_time(self, start_time: float, end_time: float) -> float:
        """Return the part of the interval in which the process was alive and not paused."""
        end_time = min(end_time, self.end_time)
        return end_time - start_time - sum(
            max(0.0, min(end_time, resume_time) - max(start_time, pause_time))
            for pause_time, resume_time in self.pauses)


@dataclass
class Grant:
    """A `signed_in` event."""

    process: Process
    time: float
    epoch: int


@dataclass
class FaultPeriod:
    """From the injection of a fault until every replica serves again."""

    name: str
    is_major: bool
    start_time: float
    end_time: float = math.inf
    # When replicas started although each running one had lost its boot clock or its disk.
    clock_loss_time: float = math.inf
    # Of one packet, during `delay_packets`.
    max_delay: float = 0


@dataclass
class Takeover:
    """The replacement of the session of `old_process` during its call with `party_process`."""

    old_process: str
    party_process: str
    call_id: int
    grant_time: float
    # Both processes ran, and neither was told to hang up, until then.
    end_time: float
    # For each process, since when the trial's own fault has let it reach a supernode.
    reachable_times: dict[str, float]
    # Whether the ends reached each other without a supernode throughout.
    has_direct_path: bool = False
    description: str = ""


@dataclass
class Exclusion:
    """From `time` on, an acknowledged change keeps `party` from ringing `user`."""

    cause: str
    user: str
    party: str
    time: float
    # If so, `user` has no running session, and so can neither dial nor resume.
    ends_session: bool


class Record:
    def __init__(self, processes: list[Process], faults: Sequence[FaultPeriod] = (),
                 takeovers: Sequence[Takeover] = (), exclusions: Sequence[Exclusion] = ()) -> None:
        self.processes = processes
        self.faults = faults
        self.takeovers = takeovers
        self.exclusions = exclusions
        self.grants: dict[str, list[Grant]] = {process.user: [] for process in processes}
        for process in processes:
            self.grants[process.user] += [Grant(process, event.time, event.fields["epoch"])
                                          for event in process.list_events("signed_in")]

    def get_process(self, name: str) -> Process:
        return next(process for process in self.processes if process.name == name)

    def list_requests(self, *commands: str) -> list[tuple[Process, Request]]:
        return [(process, request) for process in self.processes
                for request in process.list_requests(*commands)]

    def list_events(self, name: str) -> list[tuple[Process, Event]]:
        return [(process, event) for process in self.processes
                for event in process.list_events(name)]

    def get_session_epoch(self, process: Process, time: float) -> int:
        """Before its first grant, a process continues the last login of its state directory.

        A later grant of that login to the same process confirms the session, and names its epoch.
        """
        if epoch := process.get_epoch(time):
            return epoch
        device = process.name.rpartition(".")[0]
        inherited_epoch = max(
            (grant.epoch for grant in self.grants[process.user]
             if process.inherited_logins and grant.time < process.start_time
             and grant.process.name.rpartition(".")[0] == device), default=0)
        return next((grant.epoch for grant in self.grants[process.user] if grant.process is process
                     and grant.epoch >> COUNTER_BITS == inherited_epoch >> COUNTER_BITS),
                    inherited_epoch)

    def get_replacement_time(self, user: str, epoch: int) -> float:
        """Return when a session above `epoch` was first acknowledged, or infinity."""
        return min((grant.time for grant in self.grants[user] if grant.epoch > epoch),
                   default=math.inf)
