"""Runs the workload and the faults together, and then checks convergence and a restart storm."""

import contextlib
import dataclasses
import itertools
import json
import threading
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.checker import check_record
from audit.faults import RECOVERY_TIMEOUT, FaultInjector
from audit.record import Record
from audit.verdict import Verdict
from audit.workload import Account, Device
from driver import PRESENCE_DEADLINE, Peer, connect_call, wait_for_audio, wait_until

DEVICES_PER_USER = 3
STORM_FRACTION = 0.3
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


def run_under_load(devices: list[Device], run_faults: Callable[[], None], verdict: Verdict) -> None:
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(devices)) as executor:
        futures = [executor.submit(device.run_workload, stop_event) for device in devices]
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


def check_restart_storm(devices: list[Device], injector: FaultInjector, verdict: Verdict) -> None:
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
    injector.kill_supernode_share(STORM_FRACTION)
    with check_assertions(verdict, "presence_lag.crash_is_shown"):
        wait_until(lambda: is_presence_correct(survivors), PRESENCE_DEADLINE)
    for victim in victims:
        victim.resume_process()
    for victim in victims:
        with check_assertions(verdict, "storm_recovery.device_resumes"):
            victim.peer.wait_for_event("signed_in", STORM_RECOVERY_DEADLINE)
    with check_assertions(verdict, "presence_lag.return_is_shown"):
        wait_until(lambda: is_presence_correct(devices), PRESENCE_DEADLINE)


def run_audit(output_directory: Path, seed: int, duration: float, user_count: int,
              replica_count: int) -> tuple[Verdict, list[str]]:
    """Write record.json into `output_directory`. Return the verdict and the faults injected."""
    verdict = Verdict()
    users = [f"user{index}" for index in range(user_count)]
    devices = []
    with FaultInjector(output_directory, replica_count, seed) as injector:
        network_file = injector.network.network_file
        call_ends = []
        for user in ("caller", "callee"):
            peer = Peer(network_file, output_directory / user, "--relay-only")
            injector.callback(peer.stop_process)
            peer.run_command("create_account", user=user, password=user)
            peer.run_command("sign_in", user=user, password=user)
            call_ends.append(peer)
        connect_call(*call_ends)
        for account, index in itertools.product(map(Account, users), range(DEVICES_PER_USER)):
            devices.append(Device(output_directory / f"{account.user}-{index}", network_file,
                                  account, users, seed))
            injector.callback(devices[-1].stop_process)
        run_under_load(devices, lambda: injector.run_faults(duration), verdict)
        if not verdict.violations:
            check_convergence(devices, verdict)
        if not verdict.violations:
            check_restart_storm(devices[::DEVICES_PER_USER], injector, verdict)
        for peer in call_ends:
            with check_assertions(verdict, "call_continuity.relayed_call_survives"):
                assert not peer.list_events("call_ended"), peer.list_events("call_ended")
                wait_for_audio(peer)
    record = Record([process for device in devices for process in device.records])
    (output_directory / "record.json").write_text(json.dumps(
        {"faults": injector.log, "processes": list(map(dataclasses.asdict, record.processes))}))
    check_record(record, verdict)
    return verdict, [name for _, name in injector.log]
