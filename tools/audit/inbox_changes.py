"""Leaves missed calls and contact requests during the faults, and afterwards reads them back.

Each trial has a new recipient. It counts only if every step was acknowledged, so no late copy of a
change whose outcome is unknown can contradict it.
"""

import contextlib
import itertools
import signal
import threading
from collections.abc import Callable
from pathlib import Path

from administration import Admin
from audit.deployment import Deployment
from audit.verdict import Verdict
from driver import Message, Peer, make_password, read_clock

TRIAL_INTERVAL = 1.0
SENDER = "inbox-sender"
# A queued report backs off for at most 16 s, and an overloaded directory adds up to 10 s.
REPORT_TIMEOUT = 60.0
EMPTY_INBOX: Message = {"missed_calls": [], "contact_requests": [], "call_policy": "anyone"}


class InboxChanges(contextlib.ExitStack):
    def __init__(self, directory: Path, deployment: Deployment) -> None:
        super().__init__()
        self._directory = directory
        self._network_file = deployment.network_file
        self._prefix = deployment.router.add_host().get_command_prefix()
        self._admin = Admin(deployment.network_file.parent, command_prefix=self._prefix)
        self._sender = self._start_peer("sender")
        self._recipient = self._start_peer("recipient")
        self._sender.run_command("create_account", user=SENDER, password=make_password(SENDER))
        self._sender.sign_in(SENDER)
        # For each recipient: its trial, and the fields that differ from EMPTY_INBOX.
        self._expectations: dict[str, tuple[str, Message]] = {}

    def run_workload(self, stop_event: threading.Event) -> None:
        trials: dict[str, Callable[[str], Message | None]] = {
            "contact_request": self._send_request, "rejected_request": self._reject_request,
            "missed_call": self._place_call, "cleared_calls": self._clear_calls,
            "call_policy": self._set_policy}
        for index, name in enumerate(itertools.cycle(trials)):
            if stop_event.wait(TRIAL_INTERVAL):
                return
            user = f"inbox{index}"
            if (self._recipient.try_command("create_account", user=user,
                                            password=make_password(user))["ok"]
                    and (expected := trials[name](user)) is not None):
                self._expectations[user] = (name, expected)

    def check_changes(self, verdict: Verdict) -> None:
        deadline = read_clock() + REPORT_TIMEOUT
        for user, (name, expected) in self._expectations.items():
            actual = self._read_inbox(user)
            while name == "missed_call" and not actual["missed_calls"] and read_clock() < deadline:
                actual = self._read_inbox(user)
            verdict.check_rule(f"durability.{name}", actual == EMPTY_INBOX | expected, user, actual)

    def _start_peer(self, name: str) -> Peer:
        peer = Peer(self._network_file, self._directory / name, "--supernode", "never",
                    command_prefix=self._prefix)
        self.callback(peer.stop_process, signal.SIGKILL)
        return peer

    def _read_inbox(self, user: str) -> Message:
        account = self._admin.run_command("export-account", user)
        return {"call_policy": account["call_policy"]} | {
            key: [entry["user"] for entry in account[key]]
            for key in ("missed_calls", "contact_requests")}

    def _run_as(self, user: str, command: str, /, **arguments: str) -> Message:
        reply = self._recipient.try_command("sign_in", user=user, password=make_password(user))
        return self._recipient.try_command(command, **arguments) if reply["ok"] else reply

    def _send_request(self, user: str) -> Message | None:
        reply = self._sender.try_command("add_contact", user=user)
        is_sent = reply["ok"] and not reply.get("request_limited")
        return {"contact_requests": [SENDER]} if is_sent else None

    def _reject_request(self, user: str) -> Message | None:
        is_rejected = (self._send_request(user)
                       and self._run_as(user, "reject_contact_request", user=SENDER)["ok"])
        return {} if is_rejected else None

    def _place_call(self, user: str) -> Message | None:
        """The report is due whether or not the directory was reachable."""
        reply = self._sender.try_command("call", user=user)
        return {"missed_calls": [SENDER]} if reply.get("error") == "unreachable" else None

    def _clear_calls(self, user: str) -> Message | None:
        is_cleared = (self._place_call(user)
                      and self._run_as(user, "list_missed_calls").get("missed_calls")
                      and self._recipient.try_command("clear_missed_calls")["ok"])
        return {} if is_cleared else None

    def _set_policy(self, user: str) -> Message | None:
        if not self._run_as(user, "set_call_policy", policy="contacts")["ok"]:
            return None
        self._sender.try_command("call", user=user)
        return {"call_policy": "contacts"}
