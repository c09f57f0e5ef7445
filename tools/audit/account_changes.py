"""Administers accounts during the faults, and afterwards reads each acknowledged change back.

Each account gets one change, which no other undoes. So a late copy of a change whose outcome is
unknown cannot contradict one that was acknowledged.
"""

import contextlib
import itertools
import signal
import threading
from dataclasses import dataclass
from pathlib import Path

from administration import Admin
from audit.deployment import Deployment
from audit.verdict import Verdict
from driver import Message, Peer, make_password

CHANGE_INTERVAL = 1.0
# What a sign-in with the first password yields after each command.
SIGN_IN_RESULTS = {"suspend-account": "account_suspended", "delete-account": "unknown_user",
                   "issue-token": "wrong_password", "ban-supernode": "ok"}
RETRIED_ERRORS = ("unavailable", "overloaded", "outcome_unknown")
ATTEMPT_COUNT = 10


@dataclass
class Change:
    command: str
    user: str
    reply: Message
    # Of issue-token: whether reset_password has acknowledged the token's use.
    is_token_used: bool = False


class AccountChanges(contextlib.ExitStack):
    def __init__(self, state_directory: Path, deployment: Deployment) -> None:
        super().__init__()
        self.host = deployment.router.add_host()
        prefix = self.host.get_command_prefix()
        self._admin = Admin(deployment.network_file.parent, command_prefix=prefix)
        self._peer = Peer(deployment.network_file, state_directory, "--supernode", "never",
                          command_prefix=prefix)
        self.callback(self._peer.stop_process, signal.SIGKILL)
        self._changes: list[Change] = []

    def run_workload(self, stop_event: threading.Event) -> None:
        for index, command in enumerate(itertools.cycle(SIGN_IN_RESULTS)):
            if stop_event.wait(CHANGE_INTERVAL):
                return
            user = f"administered{index}"
            self._peer.try_command("create_account", user=user, password=make_password(user))
            reply = self._admin.try_command("--timeout", "5s", command, user)
            if reply["ok"]:
                is_token_used = "token" in reply and self._reset_password(user, reply)["ok"]
                self._changes.append(Change(command, user, reply, is_token_used))

    def check_changes(self, verdict: Verdict) -> None:
        records = {record["number"]: record for record
                   in self._admin.run_command("read-audit-log", "--count", 10_000)["records"]}
        bans = self._admin.run_command("get-settings")["bans"]
        for change in self._changes:
            record = records.get(change.reply["audit_record"], {})
            verdict.check_rule(
                "durability.audit_record",
                (record.get("command"), record.get("user", record.get("target")),
                 record.get("result")) == (change.command, change.user, "ok"), change, record)
            if change.command == "ban-supernode":
                verdict.check_rule("durability.ban", change.user in bans, change)
            elif change.command != "issue-token" or change.is_token_used:
                result = self._get_result("sign_in", user=change.user,
                                          password=make_password(change.user))
                verdict.check_rule("durability.account_state",
                                   result == SIGN_IN_RESULTS[change.command], change, result)
            if change.is_token_used:
                result = self._get_result("sign_in", user=change.user, token=change.reply["token"])
                verdict.check_rule("durability.used_token", result == "invalid_token", change,
                                   result)

    def _reset_password(self, user: str, issue: Message) -> Message:
        return self._peer.try_command("reset_password", user=user, token=issue["token"],
                                      new_password="reset")

    def _get_result(self, command: str, **arguments: str) -> str:
        for _ in range(ATTEMPT_COUNT):
            result = str(self._peer.try_command(command, **arguments).get("error", "ok"))
            if result not in RETRIED_ERRORS:
                break
        return result
