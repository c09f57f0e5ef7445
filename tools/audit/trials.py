"""Scripted races of logins, and takeovers during a call. They repeat while faults are injected."""

import contextlib
import enum
import itertools
import random
import threading
import time
from pathlib import Path

from audit.deployment import Deployment, list_hosts
from audit.faults import RECOVERY_TIMEOUT
from audit.logins import LOGIN_RESOLUTION, is_login_result
from audit.record import Exclusion, Process, Takeover
from audit.recorder import RecordedPeer
from audit.takeovers import STALE_PRESENCE, TAKEOVER_DEADLINE
from audit.topology import Host, add_reverse_routes, list_routes
from audit.verdict import Verdict
from driver import REPLY_DEADLINE, make_password, read_clock

# A contact's supernode polls the index every 10 s.
PRESENCE_OBSERVATION_TIME = 12.0
# Before and after the call's permit expires.
CALL_AGES = (0.0, 3.0, 8.0)
# The longer ones outlast a client's attachments (14 s) and the repetition of a notice (60 s).
UNREACHABLE_DURATIONS = (0.0, 0.0, 0.0, 0.0, 0.0, 15.0, 15.0, 60.0)


class Trials(contextlib.ExitStack):
    """Runs one trial after another for one user. Each trial has new devices."""

    def __init__(self, directory: Path, deployment: Deployment, host_count: int, seed: int) -> None:
        super().__init__()
        self.hosts = [deployment.router.add_host() for _ in range(host_count)]
        self.records: list[Process] = []
        self.takeovers: list[Takeover] = []
        self.exclusions: list[Exclusion] = []
        self._user = directory.name
        self._directory = directory
        self._deployment = deployment
        self._router = deployment.router
        self._random = random.Random(f"{seed} {directory.name}")
        self._stop_event = threading.Event()
        self._device_indexes = itertools.count()
        with contextlib.ExitStack() as cleanup:
            self._start_device(cleanup, self.hosts[0], self._user).create_account()

    def run_workload(self, stop_event: threading.Event) -> None:
        self._stop_event = stop_event
        while not stop_event.wait(self._random.uniform(0, 1)):
            with contextlib.ExitStack() as cleanup:
                self._run_trial(cleanup)

    def check_changes(self, verdict: Verdict) -> None:
        """Read back, after the faults, what the trials have left in the directory."""

    def _run_trial(self, cleanup: contextlib.ExitStack) -> None:
        raise NotImplementedError

    def _start_device(self, cleanup: contextlib.ExitStack, host: Host, user: str,
                      *options: str) -> RecordedPeer:
        name = f"{user}.{next(self._device_indexes)}"
        host.reset_clocks(self._random)
        peer = RecordedPeer(Process(name, user, read_clock()), host, self._deployment.network_file,
                            self._directory / name, *options)
        cleanup.callback(lambda: self.records.append(peer.finish_record()))
        peer.get_status()
        return peer


def send_login(peer: RecordedPeer) -> None:
    peer.send_request("sign_in", user=peer.record.user, password=make_password(peer.record.user))


def wait_for_login(peer: RecordedPeer, timeout: float = RECOVERY_TIMEOUT) -> bool:
    """Return whether the only login of `peer` is granted within `timeout`."""
    result = peer.wait_for_match(is_login_result, timeout)
    return result is not None and result["event"] == "signed_in"


class LoginRaces(Trials):
    """Two devices sign in LOGIN_RESOLUTION apart, while either or both may be cut off."""

    def __init__(self, directory: Path, deployment: Deployment, seed: int) -> None:
        super().__init__(directory, deployment, 2, seed)

    def _run_trial(self, cleanup: contextlib.ExitStack) -> None:
        older, newer = (self._start_device(cleanup, host, self._user) for host in self.hosts)
        # The devices that are cut off, in the order in which they reconnect.
        orders: list[list[RecordedPeer]] = [[], [older], [older], [older], [newer], [older, newer],
                                            [newer, older]]
        cuts = {peer: cleanup.enter_context(contextlib.ExitStack())
                for peer in self._random.choice(orders)}
        for peer, cut in cuts.items():
            outbound = list_routes([peer.host], self._router.hosts)
            inbound = list_routes(self._router.hosts, [peer.host])
            cut.enter_context(self._router.drop_packets(
                self._random.choice([outbound, inbound, outbound + inbound])))
        send_login(older)
        older.get_status()
        time.sleep(LOGIN_RESOLUTION)
        send_login(newer)
        for peer, cut in cuts.items():
            wait_for_login(newer if peer is older else older, self._random.choice([1, 6]))
            time.sleep(self._random.choice([0, 0, 2, 6]))
            cut.close()
        for peer in (older, newer):
            wait_for_login(peer)
        for peer in (older, newer):
            peer.try_command("update_profile", display_name=peer.record.name)


class EndFault(enum.Enum):
    """What happens to one end of the call before the takeover."""

    NONE = enum.auto()
    FROZEN = enum.auto()
    ISOLATED = enum.auto()
    CUT_FROM_REPLICAS = enum.auto()
    CUT_FROM_NODES = enum.auto()


class TakeoverTrials(Trials):
    """A user who is in a call with a contact signs in on another device, which then fails."""

    def __init__(self, directory: Path, deployment: Deployment, seed: int) -> None:
        super().__init__(directory, deployment, 3, seed)
        # It runs throughout, so its supernodes come to differ from those of its sign-in.
        self._party = self._start_device(self, self.hosts[2], f"{self._user}-party")
        self._party.create_account()
        self._party.run_command("add_contact", user=self._user)
        with contextlib.ExitStack() as cleanup:
            peer = self._start_device(cleanup, self.hosts[0], self._user)
            peer.sign_in(self._user)
            peer.run_command("add_contact", user=self._party.record.user)

    def _run_trial(self, cleanup: contextlib.ExitStack) -> None:
        options = ["--relay-only"] if self._random.random() < 0.5 else []
        old = self._start_device(cleanup, self.hosts[0], self._user, *options)
        send_login(old)
        if not wait_for_login(old) or (call_id := self._connect_call(cleanup, old)) is None:
            return
        time.sleep(self._random.choice(CALL_AGES))
        end_faults = cleanup.enter_context(contextlib.ExitStack())
        victim = self._random.choice([old, self._party])
        end_fault = self._random.choice(list(EndFault))
        end_faults.enter_context(self._impair_call_end(victim, end_fault))
        is_reachable = end_fault in (EndFault.NONE, EndFault.CUT_FROM_REPLICAS)
        has_direct_path = end_fault is EndFault.CUT_FROM_NODES and all(
            peer.get_status()["call_is_direct"] for peer in (old, self._party))
        grant_time, device_fault = self._replace_session(cleanup)
        if grant_time is None:
            return
        time.sleep(max(0.0, grant_time + TAKEOVER_DEADLINE - read_clock()))
        is_set = not old.is_paused and self._set_stale_presence(old)
        self._stop_event.wait(0 if is_reachable else self._random.choice(UNREACHABLE_DURATIONS))
        end_faults.close()
        reachable_times = {
            peer.record.name: grant_time if is_reachable or peer is not victim else read_clock()
            for peer in (old, self._party)}
        if is_set or self._set_stale_presence(old):
            time.sleep(PRESENCE_OBSERVATION_TIME)
        elif not is_reachable:
            time.sleep(TAKEOVER_DEADLINE)
        self.takeovers.append(Takeover(
            old.record.name, self._party.record.name, call_id, grant_time, read_clock(),
            reachable_times, has_direct_path,
            f"{victim.record.name}: {end_fault.name}, new device: {device_fault}"))

    def _set_stale_presence(self, old: RecordedPeer) -> bool:
        return bool(old.try_command("set_presence", presence=STALE_PRESENCE)["ok"])

    def _connect_call(self, cleanup: contextlib.ExitStack, old: RecordedPeer) -> int | None:
        """Return the call_id, or None if the call fails, as it may during a fault."""
        caller, callee = self._random.sample([old, self._party], 2)
        reply = caller.try_command("call", user=callee.record.user)
        if not reply["ok"]:
            return None
        call_id: int = reply["call_id"]
        cleanup.callback(self._party.try_command, "hang_up", call_id=call_id)
        callee.try_command("answer", call_id=call_id)
        event = {"event": "call_connected", "call_id": call_id}
        is_connected = all(peer.wait_for_match(lambda message: event.items() <= message.items(),
                                               REPLY_DEADLINE) for peer in (caller, callee))
        return call_id if is_connected else None

    def _impair_call_end(self, peer: RecordedPeer,
                         fault: EndFault) -> contextlib.AbstractContextManager[None]:
        if fault is EndFault.FROZEN:
            return peer.keep_paused()
        hosts = {EndFault.ISOLATED: self._router.hosts,
                 EndFault.CUT_FROM_REPLICAS: list_hosts(self._deployment.replicas),
                 EndFault.CUT_FROM_NODES: list_hosts(self._deployment.nodes)}.get(fault, [])
        return self._router.drop_packets(add_reverse_routes(list_routes([peer.host], hosts)))

    def _replace_session(self, cleanup: contextlib.ExitStack) -> tuple[float | None, str]:
        """Return the time of the new device's grant, if it got one, and the name of its fault."""
        new = self._start_device(cleanup, self.hosts[1], self._user)
        fault = self._random.choice(["healthy", "killed", "killed", "frozen"])
        # A signal arrives too late to keep the device from announcing itself.
        is_cut = self._random.random() < 0.7
        if is_cut:
            cleanup.enter_context(self._router.drop_packets(
                list_routes([new.host], list_hosts(self._deployment.supernodes))))
        send_login(new)
        if not wait_for_login(new):
            return None, fault
        if fault == "killed":
            new.finish_record()
        elif fault == "frozen":
            cleanup.enter_context(new.keep_paused())
        return (new.get_event_time(new.list_events("signed_in")[0]),
                f"{fault} and cut from the supernodes" if is_cut else fault)
