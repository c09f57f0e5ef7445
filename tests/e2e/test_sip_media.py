"""Which of a host's RTP streams the gateway takes for a call's other end."""

import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import Network, wait_for_audio, wait_until
from sip import (Gateway, UserAgent, create_accounts, encode_pcmu_tone, format_line, format_phone,
                 receive_datagrams, send_rtp)
from test_sip_gateway import answer_dial, register_phone, start_callee
from test_voice import AMPLITUDE, detect_tones

# As behind a NAT. The gateway sends nothing to it.
PRIVATE_IP = "192.0.2.1"


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 2) as started_network:
        create_accounts(started_network, "ann", "amy")
        yield started_network


def open_socket(network: Network, phone: UserAgent) -> socket.socket:
    rtp_socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    rtp_socket.bind((phone.ip, 0))
    return rtp_socket


def discard_datagrams(receiver: socket.socket) -> None:
    list(receive_datagrams(receiver, 0.1))


def wait_for_rtp(receiver: socket.socket) -> None:
    wait_until(lambda: any(receive_datagrams(receiver, 0.1)))


@pytest.mark.parametrize("has_sent_before, new_user",
                         [(True, "amy"), (False, "amy"), (True, "ann")])
def test_phone_that_missed_its_bye_gets_no_later_call(network: Network, has_sent_before: bool,
                                                      new_user: str) -> None:
    gateway = Gateway(network, "calls_max = 1\nrtp_ports = [20000, 20000]\n"
                      + format_phone("ann") + format_phone("amy"))
    bob = start_callee(network, "bob")
    old_phone, new_phone = UserAgent(network, "ann"), UserAgent(network, new_user)
    old_socket, new_socket = open_socket(network, old_phone), open_socket(network, new_phone)
    media_address = (gateway.address[0], 20000)
    old_phone.dial("bob", body=old_phone.format_sdp(ip=PRIVATE_IP))
    call_id, _ = answer_dial(old_phone, bob)
    if has_sent_before:
        send_rtp(old_socket, media_address, [100])
        wait_for_rtp(old_socket)
    bob.run_command("hang_up", call_id=call_id)
    old_phone.wait_for_message("BYE")

    def try_dial() -> bool:
        time.sleep(0.25)  # Within the phone's rate of requests.
        new_phone.dial("bob", body=new_phone.format_sdp(ip=PRIVATE_IP))
        return new_phone.wait_for_message("INVITE", 180).status == 180

    wait_until(try_dial)
    discard_datagrams(old_socket)
    if not has_sent_before:
        send_rtp(old_socket, media_address, [100])
    bob.run_command("answer", call_id=bob.wait_for_event("ringing", user=new_user)["call_id"])
    assert new_phone.wait_for_final_response("INVITE").status == 200
    send_rtp(old_socket, media_address, [101])
    assert not any(receive_datagrams(old_socket, 0.3))
    send_rtp(new_socket, media_address, [1])
    wait_for_rtp(new_socket)


def test_only_a_port_whose_call_has_ended_at_the_phone_is_reused(network: Network) -> None:
    Gateway(network, "calls_max = 1\nrtp_ports = [20000, 20002]\n" + format_phone("ann"))
    bob = start_callee(network, "bob")
    ports = []
    for is_bye_accepted in (False, True, True):
        phone = UserAgent(network, "ann")
        phone.dial("bob")
        call_id, response = answer_dial(phone, bob)
        ports.append(response.media_port)
        bob.run_command("hang_up", call_id=call_id)
        bye = phone.wait_for_message("BYE")
        if is_bye_accepted:
            phone.respond(bye, 200)
        # Each reply proves a tick of the gateway, which binds the port and then observes it.
        for _ in range(8):
            time.sleep(0.15)
            phone.open_dialog("bob")
            phone.run_request("OPTIONS")
    assert ports[0] != ports[1] == ports[2]


def test_audio_follows_a_phone_behind_a_nat(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob", body=phone.format_sdp(ip=PRIVATE_IP))
    media_address = (gateway.address[0], answer_dial(phone, bob)[1].media_port)

    def send_from_new_port(sequence: int) -> socket.socket:
        public_socket = open_socket(network, phone)
        send_rtp(public_socket, media_address, [sequence])
        wait_for_rtp(public_socket)
        return public_socket

    send_from_new_port(100)
    # The NAT loses its mapping, during the call and then during a hold.
    send_from_new_port(101)
    for direction in ("inactive", "sendrecv"):
        assert phone.run_request("INVITE", phone.format_sdp(direction, ip=PRIVATE_IP)).status == 200
    old_socket = send_from_new_port(20_000)

    phone.rtp_socket = open_socket(network, phone)
    assert phone.run_request("INVITE", phone.format_sdp(ip=PRIVATE_IP)).status == 200
    send_rtp(old_socket, media_address, [20_001])
    wait_for_rtp(phone.rtp_socket)
    discard_datagrams(old_socket)
    assert not any(receive_datagrams(old_socket, 0.3))
    send_from_new_port(1)


def test_trunk_receives_on_the_port_of_its_sdp(network: Network) -> None:
    trunk = UserAgent(network, "pbx")
    gateway = Gateway(network, f'[[trunk]]\naddress = "{trunk.host}"\nauthentication = "address"\n'
                      + format_line("ann", "pbx"))
    bob = start_callee(network, "bob")
    trunk.open_dialog("bob")
    trunk.send_request("INVITE", trunk.format_sdp())
    media_address = (gateway.address[0], answer_dial(trunk, bob)[1].media_port)
    sending_socket = open_socket(network, trunk)
    send_rtp(sending_socket, media_address, [1])
    assert not any(receive_datagrams(sending_socket, 0.3))
    discard_datagrams(trunk.rtp_socket)
    wait_for_rtp(trunk.rtp_socket)


def test_frames_continue_while_the_phone_suppresses_silence(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob")
    send_rtp(phone.rtp_socket, (gateway.address[0], answer_dial(phone, bob)[1].media_port), [1])
    wait_until(lambda: bob.get_status()["audio_frames_received"] >= 50)


def test_phone_is_heard_in_any_offered_codec_and_from_a_new_nat_port(network: Network,
                                                                     tmp_path: Path) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob", "--audio-output", tmp_path / "heard.wav")
    phone = register_phone(network, "ann")
    call_id = bob.run_command("call", user="ann")["call_id"]
    invite = phone.accept_request("INVITE",
                                  phone.format_sdp(ip=PRIVATE_IP).replace("AVP 0", "AVP 8 0"))
    bob.wait_for_event("call_connected", call_id=call_id)
    for tone, sequences in ((400, range(15)), (800, range(15, 30))):
        send_rtp(open_socket(network, phone), (gateway.address[0], invite.media_port), sequences,
                 encode_pcmu_tone(tone, AMPLITUDE))
        wait_for_audio(bob, 40)
    assert bob.stop_process() == 0
    assert {400, 800} <= set(detect_tones(tmp_path / "heard.wav"))
