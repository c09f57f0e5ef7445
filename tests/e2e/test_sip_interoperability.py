"""NATs, restarted phones and proxies."""

import re
import select
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import DEFAULT_TIMEOUT, Network, read_clock
from sip import (SIP_PASSWORD, Gateway, UserAgent, create_accounts, format_line, format_phone,
                 parse_message, receive_datagrams)
from test_sip_gateway import answer_dial, start_callee

# Linux's default nf_conntrack_udp_timeout, in seconds.
NAT_MAPPING_LIFETIME = 30


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 2) as started_network:
        create_accounts(started_network, "ann")
        yield started_network


def start_trunk(network: Network) -> UserAgent:
    trunk = UserAgent(network, "pbx")
    Gateway(network, f'[[trunk]]\naddress = "{trunk.host}"\nsip_user = "pbx"\n'
                     f'sip_password = "{SIP_PASSWORD}"\n'
            + format_line("ann", "1001")).wait_for_log("signed in")
    trunk.open_dialog("bob", "1001")
    return trunk


def test_registered_phone_keeps_its_nat_mapping(network: Network) -> None:
    Gateway(network, format_phone("ann"))
    phone = UserAgent(network, "ann")
    response = phone.register()
    assert response.status == 200
    lifetime = int(re.findall(r"expires=(\d+)", response.headers["Contact"])[0])
    assert lifetime >= NAT_MAPPING_LIFETIME
    keepalive = parse_message(next(receive_datagrams(phone.socket, NAT_MAPPING_LIFETIME)))
    assert keepalive.start_line.startswith("OPTIONS sip:ann@")
    assert {"Via", "From", "To", "Call-ID", "CSeq"} <= set(keepalive.headers)
    phone.respond(keepalive, 200)
    assert phone.register().status == 200


def test_call_ends_if_a_restarted_phone_accepts_every_options(network: Network) -> None:
    Gateway(network, 'media_timeout = "1 s"\n' + format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob")
    answer_dial(phone, bob)
    probe_count = 0
    deadline = read_clock() + DEFAULT_TIMEOUT
    while not bob.list_events("call_ended"):
        assert read_clock() < deadline
        if probe_count >= 4:
            pytest.fail(f"the call outlasts {probe_count} probes")
        for request in map(parse_message, receive_datagrams(phone.socket, 0.2)):
            if not request.status and not request.start_line.startswith("ACK"):
                phone.respond(request, 200 if request.start_line.startswith("OPTIONS") else 481)
                probe_count += 1


def test_response_to_a_trunk_goes_to_the_port_in_via(network: Network) -> None:
    trunk = start_trunk(network)
    listening_socket = trunk.socket
    trunk.socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    trunk.socket.bind((trunk.ip, 0))
    trunk.send_request("INVITE", trunk.format_sdp())
    readable, _, _ = select.select([listening_socket, trunk.socket], [], [], DEFAULT_TIMEOUT)
    assert readable
    if listening_socket not in readable:
        pytest.fail("the response went to the source port")


def test_trunk_that_sends_from_another_port_gets_the_requests_of_its_call(network: Network) -> None:
    trunk = start_trunk(network)
    bob = start_callee(network, "bob")
    trunk.sending_socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    trunk.sending_socket.bind((trunk.ip, 0))
    trunk.dial("bob", caller="1001")
    call_id, _ = answer_dial(trunk, bob)
    assert trunk.run_request("OPTIONS").status == 200
    bob.run_command("hang_up", call_id=call_id)
    trunk.accept_request("BYE")


def test_response_goes_to_the_source_port_of_a_phone_or_of_a_nat(network: Network) -> None:
    trunk, phone = start_trunk(network), UserAgent(network, "ann", host_index=4)
    phone.open_dialog("bob")
    for sender, sent_by in ((trunk, "192.0.2.1:9"), (trunk, f"{trunk.ip}:9;rport"),
                            (phone, f"{phone.ip}:9")):
        assert sender.run_request(
            "OPTIONS", Via=f"SIP/2.0/UDP {sent_by};branch=z9hG4bK1").status == 200


def test_call_of_a_phone_that_ignores_info_continues(network: Network) -> None:
    Gateway(network, 'media_timeout = "1 s"\n' + format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob")
    answer_dial(phone, bob)
    phone.wait_for_message("INFO")
    phone.accept_request("OPTIONS")
    phone.wait_for_message("INFO")
    assert not bob.list_events("call_ended")


def test_response_repeats_a_lower_via_unchanged(network: Network) -> None:
    trunk = start_trunk(network)
    lower_via = "SIP/2.0/UDP [::1]:5060;branch=z9hG4bK2"
    response = trunk.run_request(
        "OPTIONS", Via=f"SIP/2.0/UDP {trunk.host};branch=z9hG4bK1\r\nVia: {lower_via}")
    # parse_message keeps the last header of each name.
    assert lower_via in response.headers["Via"]
    if not response.headers["Via"].endswith(lower_via):
        pytest.fail(f"the lower Via is {response.headers['Via']}")
