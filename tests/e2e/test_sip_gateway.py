"""Calls between SIP user agents and Cedarline users, and the gateway's refusals."""

import array
import itertools
import math
import random
import signal
import socket
import time
import wave
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from driver import Network, Peer, connect_call, run_cedarline, wait_for_audio, wait_until
from sip import (SIP_PASSWORD, Baresip, Gateway, SipMessage, UserAgent, compute_md5,
                 create_accounts, encode_pcmu_tone, format_line, format_phone, receive_datagrams,
                 send_rtp)
from test_voice import AMPLITUDE, FRAMES_PER_TONE, detect_tones, write_tones

PHONE_TONES = [400, 600, 800]
PEER_TONES = [900, 700, 500]


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    """Has the accounts ann and amy, for the gateway."""
    with Network(tmp_path, "--replicas", 1, "--supernodes", 2) as started_network:
        create_accounts(started_network, "ann", "amy")
        yield started_network


def start_callee(network: Network, user: str, *options: str | Path) -> Peer:
    peer = network.start_user(user, "--supernode", "never", *options)
    wait_until(lambda: peer.get_status()["callable"])
    return peer


def register_phone(network: Network, user: str) -> UserAgent:
    phone = UserAgent(network, user)
    assert phone.register().status == 200
    return phone


def answer_dial(phone: UserAgent, callee: Peer, ack_body: str = "") -> tuple[int, SipMessage]:
    """Return the call's id and the 200 response."""
    call_id = callee.wait_for_event("ringing")["call_id"]
    assert phone.wait_for_message("INVITE", 180).status == 180
    callee.run_command("answer", call_id=call_id)
    response = phone.wait_for_final_response("INVITE", ack_body)
    assert response.status == 200
    return call_id, response


def write_phone_input(path: Path, sample_rate: int, channel_count: int) -> None:
    """baresip hangs up at the end of its input, so silence follows the tones."""
    samples = array.array("h", (
        round(AMPLITUDE * math.sin(2 * math.pi * frequency * index / sample_rate))
        for frequency in PHONE_TONES for index in range(sample_rate // 2)
        for _ in range(channel_count)))
    with wave.open(str(path), "wb") as output:
        output.setparams((channel_count, 2, sample_rate, 0, "NONE", ""))
        output.writeframes(samples.tobytes() + bytes(60 * sample_rate * channel_count))


def list_tones(path: Path) -> Sequence[int]:
    """Return the tones that last for at least half of their spoken duration."""
    runs = itertools.groupby(filter(None, detect_tones(path)))
    return [tone for tone, frames in runs if len(list(frames)) > FRAMES_PER_TONE / 2]


@pytest.mark.parametrize("codec", ["opus/48000/2", "PCMU/8000/1", "PCMA/8000/1"])
def test_baresip_calls_and_is_called(network: Network, tmp_path: Path, codec: str) -> None:
    write_phone_input(tmp_path / "phone.wav", *map(int, codec.split("/")[1:]))
    write_tones(tmp_path / "peer.wav", PEER_TONES)
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob", "--audio-input", tmp_path / "peer.wav",
                       "--audio-output", tmp_path / "heard by bob.wav")
    phone = Baresip(gateway, "ann", codec, tmp_path / "phone.wav")
    phone.wait_for_event("REGISTER_OK")

    phone.run_command("dial", "bob")
    call_id = bob.wait_for_event("ringing", user="ann")["call_id"]
    phone.wait_for_event("CALL_RINGING")
    bob.run_command("answer", call_id=call_id)
    wait_for_audio(bob, 4 * FRAMES_PER_TONE)
    phone.run_command("hangup")
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")
    assert list_tones(phone.take_recording(tmp_path / "first.wav")) == PEER_TONES

    call_id = bob.run_command("call", user="ann")["call_id"]
    assert phone.wait_for_event("CALL_INCOMING")["peeruri"].startswith("sip:bob@")
    phone.run_command("accept")
    bob.wait_for_event("call_connected", call_id=call_id)
    wait_for_audio(bob, 4 * FRAMES_PER_TONE)
    bob.run_command("hang_up", call_id=call_id)
    phone.wait_for_event("CALL_CLOSED")
    assert list_tones(phone.take_recording(tmp_path / "second.wav")) == PEER_TONES
    assert bob.stop_process() == 0
    assert list_tones(tmp_path / "heard by bob.wav") == 2 * PHONE_TONES


def test_outcomes_of_a_call_from_sip(network: Network) -> None:
    Gateway(network, '[numbers]\n"+1555" = "Bob"\n' + format_phone("ann"))
    bob, cat = start_callee(network, "bob"), start_callee(network, "cat")
    # A phone may call without a registration.
    phone = UserAgent(network, "ann")
    phone.dial("%2B1555")
    bob.run_command("reject", call_id=bob.wait_for_event("ringing", user="ann")["call_id"])
    assert phone.wait_for_final_response("INVITE").status == 603

    phone.dial("bob")
    call_id = bob.wait_for_event("ringing")["call_id"]
    assert bob.try_command("reject", call_id=call_id, cause="away")["error"] == "invalid_argument"
    bob.run_command("reject", call_id=call_id, cause="busy")
    assert phone.wait_for_final_response("INVITE").status == 486

    phone.dial("BOB")
    call_id = bob.wait_for_event("ringing")["call_id"]
    phone.send_follow_up("CANCEL")
    assert phone.wait_for_final_response("INVITE").status == 487
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")

    phone.dial("bob", body="")
    call_id, _ = answer_dial(phone, bob, ack_body=phone.format_sdp(payload_type=8))
    assert phone.rtp_socket.recv(1500)[1] & 0x7f == 8
    assert UserAgent(network, "ann").get_dial_status("cat") == 486
    assert cat.try_command("call", user="ann")["error"] == "busy"
    bob.run_command("hang_up", call_id=call_id)
    phone.accept_request("BYE")

    assert phone.get_dial_status("nobody") == 404
    assert phone.get_dial_status("no%20name") == 404
    assert phone.get_dial_status("bob", body=phone.format_sdp(payload_type=18)) == 488
    assert phone.get_dial_status("bob", Require="100rel") == 420
    connect_call(cat, bob)
    assert phone.get_dial_status("bob") == 486
    assert phone.get_dial_status("amy") == 480


def test_outcomes_of_a_call_to_sip(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    # As from behind a NAT, the Contact is not the address that the phone is reached at.
    assert phone.register(Contact=f"<sip:ann@{phone.ip}:9>").status == 200
    for status, cause in ((603, None), (486, "busy"), (600, "busy")):
        call_id = bob.run_command("call", user="ann")["call_id"]
        phone.respond(phone.wait_for_message("INVITE"), status)
        phone.wait_for_message("ACK")
        event = bob.wait_for_event("call_ended", call_id=call_id, reason="rejected")
        assert event.get("cause") == cause

    bob.run_command("update_profile", display_name='Böb" <sip:x>\\')
    call_id = bob.run_command("call", user="ann")["call_id"]
    invite = phone.wait_for_message("INVITE")
    assert invite.headers["From"].startswith('"Böb <sip:x>" <sip:bob@')
    phone.respond(invite, 180)
    bob.run_command("hang_up", call_id=call_id)
    phone.accept_request("CANCEL")
    # The phone's answer crosses the CANCEL.
    phone.respond(invite, 200, phone.format_sdp())
    phone.wait_for_message("ACK")
    phone.accept_request("BYE")

    call_id = bob.run_command("call", user="ann")["call_id"]
    phone.accept_request("INVITE", phone.format_sdp())
    bob.wait_for_event("call_connected", call_id=call_id)
    assert phone.run_request("BYE").status == 200
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")

    call_id = bob.run_command("call", user="ann")["call_id"]
    phone.accept_request("INVITE", phone.format_sdp())
    bob.wait_for_event("call_connected", call_id=call_id)
    gateway.process.terminate()
    phone.accept_request("BYE")
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")
    assert gateway.process.wait(30) == 0


def test_every_call_that_the_phones_user_has_not_declined_is_missed(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    for statuses, reason in (([180, 603], "rejected"), ([180, 480], "no_answer"),
                             ([100, 503], "no_answer")):
        call_id = bob.run_command("call", user="ann")["call_id"]
        invite = phone.wait_for_message("INVITE")
        for status in statuses:
            phone.respond(invite, status)
        bob.wait_for_event("call_ended", call_id=call_id, reason=reason)

    call_id = bob.run_command("call", user="ann")["call_id"]
    phone.respond(phone.wait_for_message("INVITE"), 180)
    gateway.stop_process()
    bob.wait_for_event("call_ended", call_id=call_id, reason="remote_hung_up")
    gateway.start_process()
    assert phone.register().status == 200
    assert phone.register(Expires="0").status == 200
    # It rings if it precedes the end of the session.
    if call_id := (reply := bob.try_command("call", user="ann"))["ok"] and reply["call_id"]:
        assert bob.wait_for_event("call_ended", call_id=call_id)["reason"] != "rejected"

    laptop = network.start_peer("laptop")
    laptop.sign_in("ann")

    def list_reasons() -> list[str]:
        return [call["reason"] for call in laptop.run_command("list_missed_calls")["missed_calls"]]

    wait_until(lambda: len(list_reasons()) >= 4)
    assert len(list_reasons()) == 4 and "offline" in list_reasons()


@pytest.mark.parametrize("header", ["Contact", "Record-Route"])
def test_forked_answer_is_ended_through_the_phone(network: Network, header: str) -> None:
    Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone, other_host = register_phone(network, "ann"), UserAgent(network, "ann", host_index=4)
    call_id = bob.run_command("call", user="ann")["call_id"]
    invite = phone.accept_request("INVITE", phone.format_sdp())
    bob.wait_for_event("call_connected", call_id=call_id)
    # A repeated response gets the ACK again, and ends nothing.
    phone.respond(invite, 200, phone.format_sdp())
    assert phone.socket.recv(65_536).startswith(b"ACK")
    for tag in ("second", "third"):
        phone.respond(invite, 200, phone.format_sdp(), To=f"{invite.headers['To']};tag={tag}",
                      **{header: f"<sip:{other_host.host};lr>"})
        for method in ("ACK", "BYE"):
            assert phone.wait_for_message(method).headers["To"].endswith(f";tag={tag}")
    assert not list(receive_datagrams(other_host.socket, 0.2))
    assert not bob.list_events("call_ended")
    assert phone.run_request("BYE").status == 200


def test_hold_is_forwarded_both_ways(network: Network, tmp_path: Path) -> None:
    write_phone_input(tmp_path / "phone.wav", 8000, 1)
    gateway = Gateway(network, format_phone("ann") + format_phone("amy"))
    bob = start_callee(network, "bob")
    baresip = Baresip(gateway, "ann", "PCMU/8000/1", tmp_path / "phone.wav")
    baresip.wait_for_event("REGISTER_OK")
    call_id = bob.run_command("call", user="ann")["call_id"]
    baresip.wait_for_event("CALL_INCOMING")
    baresip.run_command("accept")
    baresip.wait_for_event("CALL_ESTABLISHED")
    for command, is_held in (("hold", True), ("resume", False)):
        baresip.run_command(command)
        bob.wait_for_event("call_held", call_id=call_id, held=is_held)
    wait_for_audio(bob)
    bob.run_command("hang_up", call_id=call_id)

    phone = UserAgent(network, "amy")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    bob.run_command("set_hold", call_id=call_id, held=True)
    # The two ends' re-INVITEs cross, so the gateway repeats its own.
    crossed_invite = phone.wait_for_message("INVITE")
    assert phone.run_request("INVITE", phone.format_sdp()).status == 491
    phone.respond(crossed_invite, 491)
    phone.wait_for_message("ACK")
    assert "a=sendonly" in phone.accept_request("INVITE", phone.format_sdp("inactive")).body
    # The gateway has applied the answer before it reads another request.
    assert phone.run_request("OPTIONS").status == 200
    list(receive_datagrams(phone.rtp_socket, 0.2))
    assert not list(receive_datagrams(phone.rtp_socket, 0.2))
    bob.run_command("set_hold", call_id=call_id, held=False)
    assert "a=sendrecv" in phone.accept_request("INVITE", phone.format_sdp()).body
    assert phone.rtp_socket.recv(1500)
    assert len(bob.list_events("call_held")) == 2


def test_presence_follows_the_registration(network: Network) -> None:
    bob = start_callee(network, "bob")
    bob.run_command("add_contact", user="ann")
    laptop = network.start_peer("laptop")
    laptop.sign_in("ann")
    laptop.run_command("add_contact", user="bob")
    bob.wait_for_event("presence_changed", user="ann", presence="online")
    laptop.stop_process()
    Gateway(network, format_phone("ann"))
    wait_until(lambda: bob.run_command("list_contacts")["contacts"][0]["presence"] == "offline")

    phone = UserAgent(network, "ann")
    assert phone.register(Expires="3600").headers["Contact"].endswith(";expires=120")
    bob.wait_for_event("presence_changed", user="ann", presence="online")
    assert "Contact" not in phone.register(Expires="0").headers
    wait_until(lambda: bob.run_command("list_contacts")["contacts"][0]["presence"] == "offline")


def test_takeover_ends_the_call_and_is_not_undone(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    laptop = network.start_peer("laptop")
    laptop.sign_in("ann")
    phone.accept_request("BYE")
    bob.wait_for_event("call_ended", call_id=call_id)

    for _ in range(2):
        assert phone.register().status == 403
        assert phone.get_dial_status("bob") == 403
        gateway.stop_process()
        gateway.start_process()
    assert laptop.get_status()["signed_in"] and not laptop.list_events("superseded")

    assert phone.get_dial_status("ann") == 480
    wait_until(lambda: phone.register().status == 200)
    laptop.wait_for_event("superseded")


def test_requests_without_the_right_credentials_are_refused(network: Network) -> None:
    Gateway(network, format_phone("ann") + format_phone("amy") + format_phone("missing"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    assert phone.register(password="wrong password").status == 403
    assert phone.get_dial_status("bob", password="wrong password") == 403
    assert UserAgent(network, "stranger").register().status == 403
    assert phone.register(user="amy").status == 403
    assert phone.get_dial_status("bob", caller="amy") == 403
    assert "Sign-In Refused" in UserAgent(network, "missing").register().start_line
    assert phone.run_request("MESSAGE").status == 405
    assert phone.run_request("OPTIONS").status == 200
    assert phone.run_request("INVITE", To="<sip:bob@example>;tag=1").status == 481

    assert phone.register().status == 200
    used_authorization = phone.sent_headers["Authorization"]
    assert phone.run_request("REGISTER", Authorization=used_authorization).status == 401
    other_host = UserAgent(network, "ann", host_index=4)
    other_host.open_dialog("ann")
    stolen_authorization = phone.fetch_authorization("REGISTER")
    assert other_host.run_request("REGISTER", Authorization=stolen_authorization).status == 401

    guesses = [other_host.register(password=f"guess {index}").status for index in range(25)]
    assert guesses[:20] == 20 * [403] and 503 in guesses
    assert 503 in [phone.register().status for _ in range(100)]
    assert not bob.list_events("ringing")


def test_trunks_use_their_lines_within_the_limits(network: Network) -> None:
    create_accounts(network, "pool")
    trunk, carrier = UserAgent(network, "PBX"), UserAgent(network, "carrier", host_index=4)
    gateway = Gateway(
        network,
        f'calls_max = 2\n[[trunk]]\naddress = "{trunk.host}"\nsip_user = "PBX"\n'
        f'sip_password = "{SIP_PASSWORD}"\n{format_line("ann", "Desk1")}'
        f'[[trunk]]\naddress = "{carrier.host}"\nauthentication = "address"\n'
        f'{format_line("pool")}{format_phone("amy")}')
    bob, cat = start_callee(network, "bob"), start_callee(network, "cat")
    gateway.wait_for_log("signed in", 2)
    assert trunk.get_dial_status("bob", caller="1002") == 403
    assert trunk.register().status == 403
    assert UserAgent(network, "pbx", host_index=5).get_dial_status("bob", caller="Desk1") == 403
    trunk.dial("bob", caller="desk1")
    bob.run_command("reject", call_id=bob.wait_for_event("ringing", user="ann")["call_id"])
    assert trunk.wait_for_final_response("INVITE").status == 603
    call_id = bob.run_command("call", user="pool")["call_id"]
    bob.wait_for_event("call_ended", call_id=call_id, reason="rejected")

    call_id = bob.run_command("call", user="ann")["call_id"]
    challenge = {"Proxy-Authenticate": 'Digest realm="pbx", nonce="123"'}
    trunk.respond(trunk.wait_for_message("INVITE"), 407, **challenge)
    trunk.wait_for_message("ACK")
    invite = trunk.accept_request("INVITE", trunk.format_sdp())
    assert invite.start_line == f"INVITE sip:Desk1@{trunk.host} SIP/2.0"
    assert compute_md5(compute_md5("PBX", "pbx", SIP_PASSWORD), "123", compute_md5(
        "INVITE", f"sip:Desk1@{trunk.host}")) in invite.headers["Proxy-Authorization"]
    bob.wait_for_event("call_connected", call_id=call_id)

    carrier.open_dialog("cat", caller="+1555")
    carrier.send_request("INVITE", carrier.format_sdp())
    answer_dial(carrier, cat)
    assert cat.list_events("ringing")[0]["user"] == "pool"
    carrier.open_dialog("bob", caller="+1556")
    assert carrier.run_request("INVITE", carrier.format_sdp()).status == 503
    phone = UserAgent(network, "amy")
    phone.dial("bob")
    assert "503 Gateway Call Limit" in phone.wait_for_final_response("INVITE").start_line
    assert phone.register().status == 200
    dan = start_callee(network, "dan")
    call_id = dan.run_command("call", user="amy")["call_id"]
    dan.wait_for_event("call_ended", call_id=call_id, reason="rejected", cause="busy")


def test_media_is_exchanged_only_with_the_phone(network: Network, tmp_path: Path) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob", "--audio-output", tmp_path / "heard.wav")
    phone, other_host = UserAgent(network, "ann"), UserAgent(network, "ann", host_index=4)
    phone.dial("bob", body=phone.format_sdp(ip=other_host.ip))
    _, response = answer_dial(phone, bob)
    media_address = (gateway.address[0], response.media_port)
    assert len(phone.rtp_socket.recv(1500)) == 12 + 160

    accepted_tone, refused_tone = (encode_pcmu_tone(tone, AMPLITUDE) for tone in (400, 800))
    send_rtp(other_host.rtp_socket, media_address, range(20), refused_tone)
    for datagram in (b"", b"\x80", b"\xbf" * 20, b"\x80\x00" + bytes(2000)):
        phone.rtp_socket.sendto(datagram, media_address)
    send_rtp(phone.rtp_socket, media_address, range(100, 110), accepted_tone)
    send_rtp(phone.rtp_socket, media_address, [*6 * [109], *range(100, 106)], refused_tone)
    send_rtp(phone.rtp_socket, media_address, range(110, 116), accepted_tone)
    assert not list(receive_datagrams(other_host.rtp_socket, 0.5))
    # bob's jitter buffer has played the tones once a second of silence has followed them.
    frame_count = bob.get_status()["audio_frames_received"]
    wait_until(lambda: bob.get_status()["audio_frames_received"] >= frame_count + 50)

    other_host.open_dialog("bob")
    other_host.dialog = phone.dialog
    assert other_host.run_request("BYE", CSeq="3 BYE").status == 403
    assert not bob.list_events("call_ended")
    assert 503 in itertools.takewhile(lambda status: status != 481, (
        phone.run_request("OPTIONS").status for _ in range(1000)))
    bob.wait_for_event("call_ended")
    assert bob.stop_process() == 0
    tones = detect_tones(tmp_path / "heard.wav")
    assert 400 in tones and 800 not in tones


def connect_phone(network: Network, user: str, callee: Peer,
                  callee_name: str) -> tuple[UserAgent, int]:
    """Return a new phone that is in a call with `callee`, and the gateway's RTP port for it."""
    phone = UserAgent(network, user)
    phone.dial(callee_name)
    return phone, answer_dial(phone, callee)[1].media_port


def test_restarted_gateway_avoids_the_ports_of_its_earlier_calls(network: Network) -> None:
    gateway = Gateway(network, "calls_max = 2\nrtp_ports = [20000, 20002]\n"
                      + format_phone("ann") + format_phone("amy"))
    bob, cat = start_callee(network, "bob"), start_callee(network, "cat")
    _, first_port = connect_phone(network, "ann", bob, "bob")
    # That phone is silent, as if muted, and may send again at any time.
    gateway.kill_process()
    gateway.start_process()
    _, second_port = connect_phone(network, "amy", cat, "cat")
    assert second_port != first_port


def test_port_to_which_the_phones_host_still_sends_is_not_used(network: Network) -> None:
    gateway = Gateway(network, "calls_max = 1\nrtp_ports = [20000, 20000]\n"
                      + format_phone("ann") + format_phone("amy"))
    old_phone, port = connect_phone(network, "ann", start_callee(network, "bob"), "bob")
    gateway.kill_process()
    gateway.start_process()

    def dial_beside_old_stream(caller: UserAgent) -> int:
        """Return 404 if the call gets a port."""
        caller.open_dialog("nobody")
        authorization = caller.fetch_authorization("INVITE")
        gateway.process.send_signal(signal.SIGSTOP)
        send_rtp(old_phone.rtp_socket, (gateway.address[0], port), [1])
        caller.send_request("INVITE", caller.format_sdp(), Authorization=authorization)
        gateway.process.send_signal(signal.SIGCONT)
        return caller.wait_for_final_response("INVITE").status

    phone = register_phone(network, "amy")
    assert dial_beside_old_stream(phone) == 503
    # No host can deny a port to the calls of another.
    assert dial_beside_old_stream(UserAgent(network, "amy", host_index=4)) == 404

    def is_port_free() -> bool:
        time.sleep(0.25)  # Within the phone's rate of requests.
        return phone.get_dial_status("nobody") == 404

    wait_until(is_port_free)


def test_call_of_a_restarted_phone_ends(network: Network) -> None:
    Gateway(network, 'media_timeout = "1 s"\n' + format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    phone.accept_request("INFO")
    probe = phone.wait_for_message("INFO")
    assert not bob.list_events("call_ended")
    phone.respond(probe, 481)
    bob.wait_for_event("call_ended", call_id=call_id)


def test_malformed_requests_and_a_second_gateway_are_refused(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    phone = UserAgent(network, "ann")
    phone.open_dialog("bob")
    # A response at this socket would show that the gateway has resolved a name from the request.
    named_host = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    named_host.bind(("127.0.0.1", 0))
    port = named_host.getsockname()[1]
    for name, version, host in itertools.product(("Via", "v"), ("2.0", "3.0"), (
            f"localhost:{port}", f"{phone.ip}:{port};maddr=localhost",
            f"{phone.ip}:{port};received=localhost")):
        phone.send_message(f"OPTIONS sip:bob@example SIP/{version}",
                           {name: f"SIP/2.0/UDP {host}", **phone.dialog, "CSeq": "0 OPTIONS"})
    assert not list(receive_datagrams(named_host, 0.5))
    assert phone.run_request("OPTIONS", Subject="x" * 20_000,
                             Via=f"SIP/2.0/UDP {phone.host};branch=z9hG4bK1").status == 413
    # Sofia's SDP parser never returns from this.
    assert phone.get_dial_status("bob", body=phone.format_sdp().replace(
        "RTP/AVP 0", 'X a "b')) == 488
    generator = random.Random(1)
    for size in range(200):
        phone.rtp_socket.sendto(bytes([size % 3]) + generator.randbytes(size), gateway.address)
    assert phone.run_request("OPTIONS", Via="SIP/2.0/UDP localhost;branch=z9hG4bK2").status == 200
    assert phone.register().status == 200

    text = gateway.config_file.read_text()
    gateway.config_file.write_text(text.replace('"gateway1"', '"other"'))
    result = run_cedarline("sip-gateway", "--config", gateway.config_file)
    assert result.returncode == 2 and "Address already in use" in result.stderr
    gateway.stop_process()
