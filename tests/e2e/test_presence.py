"""The stored presence, through `cedarline peer --json`."""

from driver import Network


def test_rapid_presence_commands_all_succeed(network: Network) -> None:
    ann = network.start_user("ann")
    request_ids = [ann.send_request("set_presence", presence=("away", "busy")[index % 2])
                   for index in range(10_000)]
    assert ann.wait_for_reply(request_ids[-1])["ok"]
    assert [message for message in ann.messages if message.get("ok") is False] == []
    assert ann.get_status()["presence"] == "busy"
