"""Key rotation and the move of every replica, as docs/keys.md describes them."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import CLIENT_PORT, HEALTH_PORT, PEER_PORT, Cluster, start_replicas
from driver import connect_call, run_successfully, wait_for_audio, wait_until
from overlay import Overlay
from test_directory_operations import check_refusal, restart_in_turn


def test_rotation_under_load_fails_no_call_and_loses_no_write(cluster: Cluster) -> None:
    overlay = Overlay(cluster)
    writer, caller, callee, talker, listener, _ = (
        overlay.start_user(f"user{index}") for index in range(6))
    overlay.stop_device("user5")
    connect_call(talker, listener)

    with ThreadPoolExecutor() as executor:
        rotation = executor.submit(overlay.rotate_keys)
        while not rotation.done():
            assert cluster.try_write(writer), writer.messages[-1]
            call_id = connect_call(caller, callee)
            wait_for_audio(callee, 5)
            caller.run_command("hang_up", call_id=call_id)
            callee.wait_for_event("call_ended", call_id=call_id)
            caller, callee = callee, caller
        rotation.result()

    wait_for_audio(listener)
    assert not talker.list_events("call_ended")
    assert all(len(peer.list_events("signed_in")) == 1 for peer in overlay.peers.values())
    connect_call(writer, callee)
    returned = overlay.start_device("user5")
    wait_until(lambda: returned.get_status()["supernodes"])
    connect_call(caller, returned)
    cluster.check_durability()


def test_replica_that_got_only_the_key_file_announces_the_new_keys(cluster: Cluster) -> None:
    first, second, _ = cluster.replicas
    for step in ("begin", "activate", "finish"):
        run_successfully("rotate-keys", "--config", first.config_file, step)
    for replica in cluster.replicas[1:]:
        shutil.copy(first.directory / "keys/directory.toml", replica.directory / "keys")
    restart_in_turn(cluster.replicas[1:])
    first.stop_process(signal.SIGTERM)
    cluster.write_contacts(second)


def test_clients_follow_when_every_replica_moves(cluster: Cluster) -> None:
    overlay = Overlay(cluster)
    running, _ = (overlay.start_user(user) for user in ("user1", "user2"))
    wait_until((cluster.directory / "user2/supernode-cache").exists)
    overlay.stop_device("user2")
    old_hosts = [replica.host for replica in cluster.replicas]
    new_hosts = [f"{cluster.subnet}.{index}" for index in (11, 12, 13)]

    overlay.publish("sign-network", "--replica",
                    *(f"{host}:{CLIENT_PORT}" for host in old_hosts + new_hosts))
    for replica, host in zip(cluster.replicas, new_hosts):
        replica.stop_process(signal.SIGTERM)
        replica.host = host
        for key, port in (("clients", CLIENT_PORT), ("peers", PEER_PORT), ("health", HEALTH_PORT)):
            replica.set_config_value(key, f"{host}:{port}")
        cluster.isolate_replicas([])
        start_replicas([replica])
    overlay.publish("sign-network", "--replica", *(f"{host}:{CLIENT_PORT}" for host in new_hosts))

    returned = overlay.start_device("user2")
    wait_until(lambda: returned.get_status()["supernodes"])
    connect_call(running, returned)


def test_signing_refuses_wrong_steps_keys_and_outdated_files(cluster: Cluster) -> None:
    first, second, _ = cluster.replicas
    rotate = ("rotate-keys", "--config", first.config_file)
    sign = ("sign-network", "--config", first.config_file)
    check_refusal("no rotation has begun", *rotate, "activate")
    run_successfully(*rotate, "begin")
    check_refusal("has not been activated", *rotate, "finish")
    check_refusal("serial 1 has been signed", "sign-network", "--config", second.config_file)
    check_refusal("duplicate address", *sign, "--replica", "127.0.0.1:1", "localhost:1")
    run_successfully(*rotate, "activate")
    check_refusal("has not been finished", *rotate, "begin")

    old_key = shutil.copy(cluster.directory / "signing-key.toml", cluster.directory / "old.toml")
    run_successfully(*sign, "--replace-signing-key", "--replica", "localhost:7400",
                     f"{first.host}:{CLIENT_PORT}")
    assert '"localhost:7400"' in (first.directory / "network.toml").read_text()
    check_refusal("is not this network's signing key", *sign, "--signing-key", old_key)
    check_refusal("does not exist", *sign, "--signing-key", cluster.directory / "absent.toml")

    shutil.copy(first.directory / "network.toml", second.directory)
    assert second.process
    second.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "copy both files" in str(second.list_events("config_rejected")))
    cluster.write_contacts(second)
