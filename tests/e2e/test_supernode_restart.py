"""Presence while a supernode restarts at its address."""

import collections
import itertools
import time

from driver import PRESENCE_DEADLINE, Network, is_running, wait_until

USER_COUNT = 6
# Longer than a client's keepalive interval, within which it notices the restart.
OBSERVATION_DURATION = 12.0
RESTART_COUNT = 2


def test_signed_in_users_stay_online_while_their_primary_restarts(network: Network) -> None:
    peers = {f"user{index}": network.start_user(f"user{index}", "--supernode", "never")
             for index in range(USER_COUNT)}
    for user, contact in itertools.permutations(peers, 2):
        peers[user].run_command("add_contact", user=contact)
    for user, contact in itertools.permutations(peers, 2):
        peers[user].wait_for_event("presence_changed", PRESENCE_DEADLINE, user=contact,
                                   presence="online")

    for _ in range(RESTART_COUNT):
        primaries = collections.Counter(peer.get_status()["supernodes"][0]
                                        for peer in peers.values())
        supernode = max(network.supernodes, key=lambda node: primaries[node["address"]])
        network.signal_node(supernode)
        wait_until(lambda: not is_running(supernode["pid"]))
        network.restart_node(supernode)
        time.sleep(OBSERVATION_DURATION)
        assert [event for peer in peers.values() for event in peer.list_events("presence_changed")
                if event["presence"] == "offline"] == []
