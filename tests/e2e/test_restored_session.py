"""A state directory holds a certificate, which only that directory can use without the replicas."""

import shutil
import signal

from driver import DEFAULT_TIMEOUT, Network, make_epoch, make_password, wait_until


def test_only_the_original_state_directory_attaches_without_the_directory(network: Network) -> None:
    ann = network.start_user("ann")
    wait_until(lambda: (network.directory / "ann" / "supernode-cache").exists())
    assert ann.stop_process() == 0
    shutil.copytree(network.directory / "ann", network.directory / "copy")
    for replica in network.replicas:
        network.signal_node(replica)

    copy = network.start_peer("copy")
    copy.wait_for_event("sign_in_refused", error="unavailable")
    assert not copy.get_status()["supernodes"]
    copy.stop_process(signal.SIGKILL)

    ann = network.start_peer("ann")
    wait_until(lambda: ann.get_status()["supernodes"])
    assert not ann.get_status()["signed_in"]
    assert ann.try_command("add_contact", user="bob")["error"] == "unavailable"
    for replica in network.replicas:
        network.restart_node(replica)
    ann.wait_for_event("signed_in", 3 * DEFAULT_TIMEOUT, epoch=make_epoch(1, 1))


def test_shutdown_after_a_password_change_waits_for_the_new_certificate(network: Network) -> None:
    ann = network.start_user("ann")
    request_id = ann.send_request("change_password", old_password=make_password("ann"),
                                  new_password="new")
    assert ann.process.stdin
    ann.process.stdin.close()
    assert ann.process.wait(DEFAULT_TIMEOUT) == 0
    assert ann.wait_for_reply(request_id)["ok"]
    ann.wait_for_event("signed_in", epoch=make_epoch(2, 1))
    # A certificate that was not stored would need another replacement.
    assert network.start_peer("ann").wait_for_event("signed_in")["epoch"] == make_epoch(2, 2)
