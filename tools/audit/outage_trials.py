"""Changes that must hold while the directory is away. Each trial has a new user."""

import contextlib
import itertools
import time
from pathlib import Path

from administration import Admin
from audit.deployment import Deployment
from audit.inbox_changes import REPORT_TIMEOUT
from audit.record import Exclusion, Process
from audit.recorder import RecordedPeer
from audit.topology import Host, add_reverse_routes, list_routes
from audit.trials import Trials, send_login, wait_for_login
from audit.verdict import Verdict
from driver import make_password, read_clock

SESSION_ENDS = ("login", "sign-out", "suspend-account", "delete-account", "reset_password")
CALLER_REFUSALS = ("block_user", "set_call_policy")
# The last has no change: the callee is off, and must find the call in its inbox.
CHANGES = (*SESSION_ENDS, *CALLER_REFUSALS, "missed_call")
DIAL_COUNT = 3
# Before and after the device has stored its supernodes.
SESSION_AGES = (0.0, 3.0, 3.0)
POLL_INTERVAL = 0.1


class OutageTrials(Trials):
    """Makes `change`, keeps the device away until the next outage, and then lets it be called."""

    def __init__(self, directory: Path, deployment: Deployment, seed: int, change: str) -> None:
        super().__init__(directory, deployment, 3, seed)
        self._change = change
        self._admin = Admin(deployment.network_file.parent)
        self._party = self._start_device(self, self.hosts[2], f"{self._user}-party")
        self._party.create_account()
        # For each user, whether its inbox must list a call of the party.
        self._has_missed_call: dict[str, bool] = {}
        self._user_indexes = itertools.count()

    def check_changes(self, verdict: Verdict) -> None:
        deadline = read_clock() + REPORT_TIMEOUT
        for user, is_expected in self._has_missed_call.items():
            while (not (calls := self._admin.run_command("export-account", user)["missed_calls"])
                   and is_expected and read_clock() < deadline):
                time.sleep(POLL_INTERVAL)
            verdict.check_rule("durability.missed_call_in_outage" if is_expected
                               else "durability.refused_caller_leaves_no_missed_call",
                               len(calls) == is_expected, user, calls)

    def _run_trial(self, cleanup: contextlib.ExitStack) -> None:
        user = f"{self._user}-{next(self._user_indexes)}"
        device = self._start_process(cleanup, Process(f"{user}-a.0", user, 0), self.hosts[0])
        if not device.try_command("create_account", user=user, password=make_password(user))["ok"]:
            return
        send_login(device)
        if not wait_for_login(device):
            return
        time.sleep(self._random.choice(SESSION_AGES))
        if self._change in SESSION_ENDS:
            self._try_ended_session(cleanup, device)
        elif self._change in CALLER_REFUSALS:
            self._try_refused_caller(cleanup, device)
        else:
            device.finish_record()
            if self._wait_for_outage() and self._dial(self._party, user) == "unreachable":
                self._has_missed_call[user] = True

    def _try_ended_session(self, cleanup: contextlib.ExitStack, device: RecordedPeer) -> None:
        user, party = device.record.user, self._party.record.user
        device.try_command("update_profile", display_name=f"name of {user}")
        if self._random.random() < 0.5:
            device.try_command("add_contact", user=party)
            self._party.try_command("add_contact", user=user)
        # The stored lists let it ring without the directory. A ring makes the party get a notice.
        device.try_command("list_contacts")
        if self._random.random() < 0.3:
            self._dial(device, party)
        with contextlib.ExitStack() as absence:
            fault = self._random.choice(["killed", "frozen", "isolated"])
            if fault == "killed":
                device.finish_record()
            else:
                absence.enter_context(device.keep_paused() if fault == "frozen" else
                                      self._router.drop_packets(add_reverse_routes(
                                          list_routes([device.host], self._router.hosts))))
            if not self._end_session(cleanup, user):
                return
            exclusion = Exclusion(self._change, user, party, read_clock(), True)
            if not self._wait_for_outage():
                return
        self.exclusions.append(exclusion)
        if fault == "killed":
            device = self._restart_process(cleanup, device)
        for _ in range(DIAL_COUNT):
            for caller, callee in self._random.sample([(device, party), (self._party, user)], 2):
                self._dial(caller, callee)

    def _end_session(self, cleanup: contextlib.ExitStack, user: str) -> bool:
        """Return whether the change was acknowledged. No other device of `user` is left running."""
        if self._change not in ("login", "reset_password"):
            return bool(self._admin.try_command(self._change, user)["ok"])
        device = self._start_process(cleanup, Process(f"{user}-b.0", user, 0), self.hosts[1])
        if self._change == "login":
            send_login(device)
            is_acknowledged = wait_for_login(device)
        else:
            issue = self._admin.try_command("issue-token", user)
            is_acknowledged = issue["ok"] and device.try_command(
                "reset_password", user=user, token=issue["token"], new_password="reset")["ok"]
        device.finish_record()
        return is_acknowledged

    def _try_refused_caller(self, cleanup: contextlib.ExitStack, device: RecordedPeer) -> None:
        user, party = device.record.user, self._party.record.user
        arguments = {"user": party} if self._change == "block_user" else {"policy": "contacts"}
        if not device.try_command(self._change, **arguments)["ok"]:
            return
        exclusion = Exclusion(self._change, user, party, read_clock(), False)
        if self._random.random() < 0.5:
            device = self._start_process(cleanup, Process(f"{user}-b.0", user, 0), self.hosts[1])
            send_login(device)
            wait_for_login(device)
        is_killed = self._random.random() < 0.5
        if is_killed:
            device.finish_record()
        if not self._wait_for_outage():
            return
        self.exclusions.append(exclusion)
        self._has_missed_call[user] = False
        if is_killed:
            self._restart_process(cleanup, device)
        for _ in range(DIAL_COUNT):
            self._dial(self._party, user)

    def _wait_for_outage(self) -> bool:
        """Return False if the workload ends first."""
        while not self._deployment.outage_event.is_set():
            if self._stop_event.wait(POLL_INTERVAL):
                return False
        return True

    def _dial(self, caller: RecordedPeer, callee: str) -> str:
        """Return `ok` or the error code."""
        reply = caller.try_command("call", user=callee)
        if reply["ok"]:
            caller.try_command("hang_up", call_id=reply["call_id"])
        return str(reply.get("error", "ok"))

    def _start_process(self, cleanup: contextlib.ExitStack, record: Process,
                       host: Host) -> RecordedPeer:
        host.reset_clocks(self._random)
        record.start_time = read_clock()
        peer = RecordedPeer(record, host, self._deployment.network_file,
                            self._directory / record.name.rpartition(".")[0])
        cleanup.callback(lambda: self.records.append(peer.finish_record()))
        peer.get_status()
        return peer

    def _restart_process(self, cleanup: contextlib.ExitStack, peer: RecordedPeer) -> RecordedPeer:
        name = peer.record.name.rpartition(".")[0] + ".1"
        return self._start_process(
            cleanup, Process(name, peer.record.user, 0, peer.record.list_logins()), peer.host)
