"""Runs the workload and the faults together, and then checks convergence and a restart storm."""

import collections
import contextlib
import itertools
import json
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.account_changes import AccountChanges
from audit.checker import check_record
from audit.deployment import Deployment
from audit.faults import RECOVERY_TIMEOUT, Fault, FaultInjector
from audit.inbox_changes import InboxChanges
from audit.network_faults import NetworkFaults
from audit.outage_faults import STORM_FRACTION, OutageFaults
from audit.outage_trials import CHANGES, OutageTrials
from audit.process_faults import ProcessFaults
from audit.record import Process, Record
from audit.recorder import RecordedPeer
from audit.stalls import measure_stalls
from audit.topology import Host
from audit.trials import LoginRaces, TakeoverTrials, Trials
from audit.verdict import Verdict
from audit.workload import Account, Device
from driver import PRESENCE_DEADLINE, connect_call, read_clock, wait_for_audio, wait_until

DEVICES_PER_USER = 3
# For this many users of the random workload, one more user runs each kind of trial.
USERS_PER_TRIAL_USER = 3
# The end of the fault period has only minor faults, which suspend no deadline.
MINOR_FAULT_SHARE = 0.2
# With witnesses, a period of outages precedes the others. Its length is this share of theirs.
OUTAGE_SHARE = 0.6
# A trial's takeover can wait 15.9 s for the witnesses' permits.
MIN_OUTAGE_INTERVAL = 18.0
TRIAL_KINDS: dict[str, Callable[[Path, Deployment, int], Trials]] = {"race": LoginRaces,
                                                                     "takeover": TakeoverTrials}
STORM_RECOVERY_DEADLINE = 600.0


@contextlib.contextmanager
def check_assertions(verdict: Verdict, rule: str) -> Iterator[None]:
    """Count the block as one case of `rule`, so that a timeout does not discard the record."""
    try:
        yield
    except (AssertionError, BrokenPipeError):
        verdict.check_rule(rule, False, traceback.format_exc())
    else:
        verdict.check_rule(rule, True)


def run_under_load(workloads: list[Device | Trials | AccountChanges | InboxChanges],
                   run_faults: Callable[[], None], verdict: Verdict) -> None:
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(workloads)) as executor:
        futures = [executor.submit(workload.run_workload, stop_event) for workload in workloads]
        try:
            with check_assertions(verdict, "recovery.replicas_serve"):
                run_faults()
        finally:
            stop_event.set()
    for future in futures:
        with check_assertions(verdict, "interface.peer_responds"):
            future.result()


def is_presence_correct(devices: list[Device]) -> bool:
    lists, presences = {}, {}
    for device in devices:
        reply = device.peer.try_command("list_contacts")
        if reply["ok"] and not reply.get("cached"):
            lists[device.account.user] = reply
            presences[device.account.user] = device.peer.get_status()["presence"]
    displays = {(user, contact["user"]): contact["presence"]
                for user, reply in lists.items() for contact in reply["contacts"]}

    def is_visible(watcher: str, user: str) -> bool:
        return ((user, watcher) in displays and presences[user] != "invisible"
                and watcher not in lists[user]["blocked_users"])

    return all(presence == (presences[user] if is_visible(watcher, user) else "offline")
               for (watcher, user), presence in displays.items())


def check_convergence(devices: list[Device], verdict: Verdict) -> None:
    """Check the state that the faults left, and again after a login that reads everything back."""
    with check_assertions(verdict, "presence_lag.converges"):
        wait_until(lambda: is_presence_correct(devices), PRESENCE_DEADLINE)
    for index, device in enumerate(devices):
        if index % DEVICES_PER_USER == 0:
            with check_assertions(verdict, "recovery.user_signs_in"):
                wait_until(device.sign_in, RECOVERY_TIMEOUT)
                device.peer.run_command("get_profile")
    for index, device in enumerate(devices):
        if index % DEVICES_PER_USER != 0:
            with check_assertions(verdict, "single_session.replaced_device_notices"):
                wait_until(lambda: not device.peer.get_status()["signed_in"], PRESENCE_DEADLINE)
    with check_assertions(verdict, "presence_lag.converges"):
        wait_until(lambda: is_presence_correct(devices), PRESENCE_DEADLINE)


def check_restart_storm(devices: list[Device], faults: ProcessFaults, verdict: Verdict) -> None:
    """Kill STORM_FRACTION of the supernodes and of `devices`, which hold one session each."""
    victims = devices[:max(1, int(STORM_FRACTION * len(devices)))]
    survivors = devices[len(victims):]
    with check_assertions(verdict, "presence_lag.converges"):
        for victim, survivor in itertools.product(victims, survivors):
            for device, contact in ((victim, survivor), (survivor, victim)):
                device.peer.run_command("unblock_user", user=contact.account.user)
                device.peer.run_command("add_contact", user=contact.account.user)
        for victim in victims:
            victim.peer.run_command("set_presence", presence="online")
        wait_until(lambda: is_presence_correct(devices), PRESENCE_DEADLINE)
    for victim in victims:
        victim.stop_process()
    faults.kill_supernode_share(STORM_FRACTION)
    with check_assertions(verdict, "presence_lag.crash_is_shown"):
        wait_until(lambda: is_presence_correct(survivors), PRESENCE_DEADLINE)
    for victim in victims:
        victim.resume_process()
    for victim in victims:
        with check_assertions(verdict, "storm_recovery.device_resumes"):
            victim.peer.wait_for_event("signed_in", STORM_RECOVERY_DEADLINE)
    with check_assertions(verdict, "presence_lag.return_is_shown"):
        wait_until(lambda: is_presence_correct(devices), PRESENCE_DEADLINE)


class Audit:
    """Needs new network and mount namespaces."""

    def __init__(self, output_directory: Path, seed: int, replica_count: int,
                 has_witnesses: bool) -> None:
        self.verdict = Verdict()
        self._directory = output_directory
        self._seed = seed
        self._deployment = Deployment(output_directory / "network", replica_count, has_witnesses)
        self._processes: list[Process] = []
        self._outages: list[tuple[float, float]] = []

    def run_and_check(self, duration: float, user_count: int) -> str:
        """Write record.json and verdict.json into the output directory, and return a summary."""
        with measure_stalls(self._directory / "sync-probe") as stalls, self._deployment:
            stalls["router"] = self._deployment.router.stalls
            self._deployment.start_replicas()
            self._deployment.start_supernodes()
            injector = FaultInjector(self._deployment, self._start_user("writer"), self.verdict,
                                     self._seed)
            devices = self._start_devices(user_count)
            indexes = range(max(1, user_count // USERS_PER_TRIAL_USER))
            trials = [self._deployment.enter_context(
                kind(self._directory / f"{name}{index}", self._deployment, self._seed))
                for name, kind in TRIAL_KINDS.items() for index in indexes]
            if self._deployment.has_witnesses:
                trials += [self._deployment.enter_context(OutageTrials(
                    self._directory / f"outage{index}", self._deployment, self._seed, change))
                    for index, change in enumerate(CHANGES)]
            self._run_phases(injector, devices, trials, duration)
        workloads: list[Device | Trials] = [*devices, *trials]
        record = Record(
            self._processes + [process for workload in workloads for process in workload.records],
            injector.periods, [takeover for trial in trials for takeover in trial.takeovers],
            [exclusion for trial in trials for exclusion in trial.exclusions])
        (self._directory / "record.json").write_text(json.dumps(
            {"faults": record.faults, "fault_steps": injector.steps, "stalls": stalls,
             "wall_clock_offset": time.time() - read_clock(), "takeovers": record.takeovers,
             "exclusions": record.exclusions, "outages": self._outages,
             "processes": record.processes}, default=vars))
        check_record(record, self.verdict)
        outage_ring_count = sum(start_time < ring.time < end_time
                                for _, ring in record.list_events("ringing")
                                for start_time, end_time in self._outages)
        if self._outages:
            self.verdict.check_rule("availability.witnesses_permit_a_ring", outage_ring_count > 0)
        (self._directory / "verdict.json").write_text(json.dumps(vars(self.verdict)))
        fault_counts = collections.Counter(sorted(fault.name for fault in record.faults))
        longest_stalls = {source: round(max((delay for _, delay in samples), default=0.0), 2)
                          for source, samples in stalls.items()}
        return (f"Faults: {dict(fault_counts)}\nLongest stalls in seconds: {longest_stalls}\n"
                f"Rings while no replica served: {outage_ring_count}\n"
                + self.verdict.format_table())

    def _start_user(self, user: str, *options: str) -> RecordedPeer:
        """Start a signed-in peer that no fault stops or cuts off."""
        peer = RecordedPeer(Process(user, user, read_clock()), self._deployment.router.add_host(),
                            self._deployment.network_file, self._directory / user, *options)
        self._deployment.callback(lambda: self._processes.append(peer.finish_record()))
        peer.create_account()
        return peer

    def _start_devices(self, user_count: int) -> list[Device]:
        users = [f"user{index}" for index in range(user_count)]
        devices = []
        for account, index in itertools.product(map(Account, users), range(DEVICES_PER_USER)):
            devices.append(Device(self._deployment.router.add_host(),
                                  self._directory / f"{account.user}-{index}",
                                  self._deployment.network_file, account, users, self._seed))
            self._deployment.callback(devices[-1].stop_process)
        return devices

    def _run_phases(self, injector: FaultInjector, devices: list[Device], trials: list[Trials],
                    duration: float) -> None:
        call_ends = [self._start_user(user, "--relay-only") for user in ("caller", "callee")]
        connect_call(*call_ends)
        account_changes = self._deployment.enter_context(
            AccountChanges(self._directory / "operator", self._deployment))
        inbox_changes = self._deployment.enter_context(
            InboxChanges(self._directory / "inboxes", self._deployment))
        process_faults = ProcessFaults(injector)
        hosts = [device.host for device in devices] + [host for trial in trials
                                                       for host in trial.hosts]
        network_faults = NetworkFaults(injector, hosts)
        outage_faults = self._list_outage_faults(injector, process_faults, hosts)

        def run_faults() -> None:
            minor_faults = process_faults.minor_faults + network_faults.minor_faults
            major_faults = process_faults.major_faults + network_faults.major_faults
            if outage_faults:
                injector.run_faults([], outage_faults, OUTAGE_SHARE * duration, MIN_OUTAGE_INTERVAL)
                major_faults += outage_faults
            injector.run_faults(minor_faults, major_faults, (1 - MINOR_FAULT_SHARE) * duration)
            injector.run_faults(minor_faults, [], MINOR_FAULT_SHARE * duration)

        run_under_load([*devices, *trials, account_changes, inbox_changes], run_faults,
                       self.verdict)
        if self._is_network_usable():
            with check_assertions(self.verdict, "recovery.operator_is_served"):
                account_changes.check_changes(self.verdict)
                inbox_changes.check_changes(self.verdict)
                for trial in trials:
                    trial.check_changes(self.verdict)
        if self._is_network_usable():
            check_convergence(devices, self.verdict)
        if self._is_network_usable():
            check_restart_storm(devices[::DEVICES_PER_USER], process_faults, self.verdict)
        for peer in call_ends:
            with check_assertions(self.verdict, "call_continuity.relayed_call_survives"):
                assert not peer.list_events("call_ended"), peer.list_events("call_ended")
                wait_for_audio(peer)

    def _list_outage_faults(self, injector: FaultInjector, process_faults: ProcessFaults,
                            device_hosts: list[Host]) -> list[Fault]:
        if not self._deployment.has_witnesses:
            return []
        contacts = [self._start_user(user) for user in ("contact0", "contact1")]
        outage_faults = OutageFaults(injector, process_faults, device_hosts, contacts, self.verdict)
        self._outages = outage_faults.outages
        return outage_faults.faults

    def _is_network_usable(self) -> bool:
        return all(rule.startswith("availability.") for rule in self.verdict.violations)
