"""Random overlapping JSON requests of two users of one device, against a sequential model.

The JSON interface submits each request to the library's Client. tests/peer/commands runs many more
seeds and faults in virtual time.
"""

import json
import random
import signal
import time
from pathlib import Path

from driver import Message, Network, Peer, make_password, wait_until

USERS = ("ann", "bob")
TARGETS = ("carl", "dora")
TRANSIENT_ERRORS = ("unavailable", "overloaded", "rate_limited", "storage_failure")
LIST_CHANGES = {"add_contact": ("contacts", True), "remove_contact": ("contacts", False),
                "block_user": ("blocked", True), "unblock_user": ("blocked", False)}

# The keys "user" and "pending" name the signed-in user and the one whose sign-in is being retried.
# The others are "USER name" and "USER LIST TARGET".
State = dict[str, str | bool]


def list_members(state: State, list_name: str) -> list[str]:
    return [target for target in TARGETS if state.get(f"{state['user']} {list_name} {target}")]


def complete_sign_in(state: State, user: str | bool) -> State:
    return {**state, "user": user, "pending": ""}


def apply_request(state: State, request: Message, reply: Message) -> list[State]:
    """Return the states that can follow `state`; none if `reply` is wrong."""
    command, error, user = request["command"], reply.get("error"), state["user"]
    if command == "sign_in":
        if error:
            return [{**state, "pending": request["user"]}] if error in TRANSIENT_ERRORS else []
        return [complete_sign_in(state, request["user"])]
    if error in ("not_signed_in", "superseded"):
        return [] if user else [state]
    if command == "sign_out":
        return [{**state, "user": "", "pending": ""}] if error in (None, "storage_failure") else []
    if error in TRANSIENT_ERRORS or reply.get("cached"):
        return [state]
    if not user or state["pending"] or error not in (None, "outcome_unknown"):
        return []
    if command == "get_profile":
        return [state] if reply["display_name"] == state.get(f"{user} name", "") else []
    if command == "list_contacts":
        lists = [contact["user"] for contact in reply["contacts"]], reply["blocked_users"]
        expected_lists = list_members(state, "contacts"), list_members(state, "blocked")
        return [state] if lists == expected_lists else []
    if command == "update_profile":
        changed = {**state, f"{user} name": request["display_name"]}
    else:
        list_name, is_member = LIST_CHANGES[command]
        changed = {**state, f"{user} {list_name} {request['user']}": is_member}
    return [state, changed] if error else [changed]


def make_sign_in(user: str) -> Message:
    return {"command": "sign_in", "user": user, "password": make_password(user)}


def draw_request(generator: random.Random) -> Message:
    command = generator.choice(["sign_in", "sign_in", "sign_in", "sign_out", "update_profile",
                                "update_profile", "get_profile", "list_contacts", *LIST_CHANGES])
    if command == "sign_in":
        return make_sign_in(generator.choice(USERS))
    if command == "update_profile":
        return {"command": command, "display_name": str(generator.random())}
    if command in LIST_CHANGES:
        return {"command": command, "user": generator.choice(TARGETS)}
    return {"command": command}


class CheckedDevice:
    def __init__(self, peer: Peer) -> None:
        self.peer = peer
        self.states: list[State] = [{"user": "", "pending": ""}]
        self.log: list[str] = []

    def run_together(self, requests: list[Message]) -> bool:
        """Check the replies, and return whether all are successes."""
        request_ids = [self.peer.send_request(**request) for request in requests]
        replies = [self.peer.wait_for_reply(request_id) for request_id in request_ids]
        for request, reply in zip(requests, replies):
            self.log.append(f"{request}: {reply}")
            states = self.states + [complete_sign_in(state, state["pending"])
                                    for state in self.states if state["pending"]]
            # A cancelled sign-in may commit, and so replace the device's own session.
            if self.peer.list_events("superseded") or any(
                    event["error"] == "not_signed_in"
                    for event in self.peer.list_events("sign_in_refused")):
                states += [{**state, "user": ""} for state in states]
            self.states = list({json.dumps(successor, sort_keys=True): successor for state in states
                                for successor in apply_request(state, request, reply)}.values())
            assert self.states, "\n".join(self.log)
        return all(reply["ok"] for reply in replies)

    def read_accounts(self) -> None:
        for user in USERS:
            requests = [make_sign_in(user), {"command": "get_profile"},
                        {"command": "list_contacts"}]
            wait_until(lambda: self.run_together(requests))


def try_create_directory(path: Path) -> bool:
    try:
        path.mkdir()
    except FileExistsError:
        return False
    return True


def test_overlapping_requests_match_a_sequential_model(network: Network) -> None:
    generator = random.Random(1)
    device = CheckedDevice(network.start_peer("device"))
    for user in USERS + TARGETS:
        device.peer.run_command("create_account", user=user, password=make_password(user))
    for fault in ("none", "outage", "none", "disk", "none"):
        temporary_file = network.directory / "device" / "session.tmp"
        if fault == "disk":
            wait_until(lambda: try_create_directory(temporary_file))
        for replica in network.replicas if fault == "outage" else []:
            network.signal_node(replica, signal.SIGSTOP)
        for _ in range(1 if fault == "outage" else 4):
            device.run_together([draw_request(generator) for _ in range(12)])
            time.sleep(generator.random() / 10)
        for replica in network.replicas:
            network.signal_node(replica, signal.SIGCONT)
        if fault == "disk":
            temporary_file.rmdir()
        device.read_accounts()
