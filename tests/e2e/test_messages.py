"""A mistake or a failure names its cause."""

from driver import Network, connect_call, run_cedarline


def test_unknown_command_is_named() -> None:
    result = run_cedarline("bogus", "--config", "replica.toml")
    assert result.returncode == 2 and 'unknown command "bogus"' in result.stderr


def test_failure_of_a_sound_device_is_an_event(network: Network) -> None:
    caller = network.start_user("ann", "--sound-device", "missing-device")
    connect_call(caller, network.start_user("bob"))
    assert "missing-device" in caller.wait_for_event("warning")["message"]
