"""Forms of SIP that phones and trunks may use, beyond those of an ordinary call."""

import re
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import DEFAULT_TIMEOUT, Network, wait_until
from sip import (SIP_PASSWORD, Gateway, SipMessage, UserAgent, compute_md5, create_accounts,
                 format_line, format_phone, receive_datagrams)
from test_sip_gateway import answer_dial, register_phone, start_callee


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with Network(tmp_path, "--replicas", 1, "--supernodes", 2) as started_network:
        create_accounts(started_network, "ann")
        yield started_network


def check_digest(invite: SipMessage, header: str, nonce: str) -> None:
    fields = {name: value.strip('"') for name, value
              in re.findall(r'(\w+)=("[^"]*"|[^, ]+)', invite.headers[header])}
    body_hash = [compute_md5(invite.body)] if fields["qop"] == "auth-int" else []
    assert fields["response"] == compute_md5(
        compute_md5("pbx", fields["realm"], SIP_PASSWORD), nonce, fields["nc"], fields["cnonce"],
        fields["qop"], compute_md5("INVITE", fields["uri"], *body_hash))


def test_trunk_may_challenge_repeatedly_and_dial_numbers_with_parameters(network: Network) -> None:
    trunk = UserAgent(network, "pbx")
    Gateway(network, f'[numbers]\n"+1555" = "bob"\n[[trunk]]\naddress = "{trunk.host}"\n'
                     f'sip_user = "pbx"\nsip_password = "{SIP_PASSWORD}"\n'
            + format_line("ann", "1001")).wait_for_log("signed in")
    bob = start_callee(network, "bob")

    def send_challenge(invite: SipMessage, status: int, text: str) -> None:
        header = "Proxy-Authenticate" if status == 407 else "WWW-Authenticate"
        trunk.respond(invite, status, "", **{header: f"Digest {text}"})

    call_id = bob.run_command("call", user="ann")["call_id"]
    send_challenge(trunk.wait_for_message("INVITE"), 407,
                   'realm="proxy", nonce="a", qop="auth,auth-int"')
    send_challenge(trunk.wait_for_message("INVITE"), 401,
                   'realm="pbx", nonce="b", qop="auth", algorithm=SHA-256\r\n'
                   'WWW-Authenticate: Digest realm="pbx", nonce="c", qop="auth", algorithm=MD5')
    send_challenge(trunk.wait_for_message("INVITE"), 401,
                   'realm="pbx", nonce="d", qop="auth", stale=true')
    invite = trunk.wait_for_message("INVITE")
    check_digest(invite, "Proxy-Authorization", "a")
    check_digest(invite, "Authorization", "d")
    # This one means that the password is wrong.
    send_challenge(invite, 401, 'realm="pbx", nonce="e", qop="auth"')
    assert bob.wait_for_event("call_ended", call_id=call_id)["reason"] == "no_answer"

    trunk.dial("+1555;npdi", caller="1001;cpc=ordinary")
    assert trunk.wait_for_message("INVITE", 180).status == 180


def test_refused_resume_is_repeated(network: Network) -> None:
    Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    bob.run_command("set_hold", call_id=call_id, held=True)
    phone.accept_request("INVITE", phone.format_sdp("recvonly"))
    bob.run_command("set_hold", call_id=call_id, held=False)
    phone.respond(phone.wait_for_message("INVITE"), 500)
    assert "a=sendrecv" in phone.wait_for_message("INVITE").body


def test_reinvites_follow_rfc_3261(network: Network) -> None:
    trunk = UserAgent(network, "pbx")
    Gateway(network, f'[[trunk]]\naddress = "{trunk.host}"\nsip_user = "pbx"\n'
                     f'sip_password = "{SIP_PASSWORD}"\n'
            + format_line("ann", "1001")).wait_for_log("signed in")
    bob = start_callee(network, "bob")
    call_id = bob.run_command("call", user="ann")["call_id"]
    trunk.respond(trunk.wait_for_message("INVITE"), 407, "",
                  **{"Proxy-Authenticate": 'Digest realm="pbx", nonce="a"'})
    trunk.wait_for_message("ACK")
    invite = trunk.wait_for_message("INVITE")
    trunk.respond(invite, 200, trunk.format_sdp())
    assert (trunk.wait_for_message("ACK").headers.get("Proxy-Authorization")
            == invite.headers["Proxy-Authorization"])
    bob.wait_for_event("call_connected", call_id=call_id)

    assert trunk.run_request("INVITE", trunk.format_sdp(), Require="timer").status == 420
    # As in a transfer to a phone with another codec.
    trunk.send_request("INVITE")
    response = trunk.wait_for_final_response("INVITE", trunk.format_sdp(payload_type=8))
    assert "RTP/AVP 0 111 8" in response.body
    wait_until(lambda: trunk.rtp_socket.recv(1500)[1] & 0x7f == 8)

    bob.run_command("set_hold", call_id=call_id, held=True)
    invite = trunk.wait_for_message("INVITE")
    bob.run_command("hang_up", call_id=call_id)
    trunk.respond(invite, 100)
    trunk.accept_request("BYE")


def test_answer_to_a_hold_gets_its_ack_after_a_hang_up(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = UserAgent(network, "ann")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    bob.run_command("set_hold", call_id=call_id, held=True)
    invite = phone.wait_for_message("INVITE")
    bob.run_command("hang_up", call_id=call_id)
    gateway.wait_for_log("has ended")
    phone.respond(invite, 200, phone.format_sdp("recvonly"))
    assert phone.wait_for_message("ACK").headers["CSeq"] == invite.headers["CSeq"].replace(
        "INVITE", "ACK")
    phone.accept_request("BYE")


def test_registration_follows_a_phone_that_dials_from_a_new_port(network: Network) -> None:
    Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    phone.socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    phone.socket.bind((phone.ip, 0))
    phone.socket.settimeout(DEFAULT_TIMEOUT)
    assert phone.get_dial_status("nobody") == 404
    bob.run_command("call", user="ann")
    phone.wait_for_message("INVITE")


def test_open_request_follows_a_phone_to_its_new_port(network: Network) -> None:
    Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    for method in ("INVITE", "BYE"):
        if method == "INVITE":
            bob.run_command("set_hold", call_id=call_id, held=True)
        else:
            bob.run_command("hang_up", call_id=call_id)
        phone.wait_for_message(method)
        phone.socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        phone.socket.bind((phone.ip, 0))
        phone.socket.settimeout(DEFAULT_TIMEOUT)
        assert phone.register().status == 200
        phone.accept_request(method, phone.format_sdp("recvonly") if method == "INVITE" else "")


def test_restarted_phone_is_asked_again_while_a_probe_is_open(network: Network) -> None:
    Gateway(network, 'media_timeout = "1 s"\n' + format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    phone.dial("bob")
    call_id, _ = answer_dial(phone, bob)
    phone.wait_for_message("INFO")
    phone.wait_for_message("OPTIONS")
    assert phone.register().status == 200
    phone.respond(phone.wait_for_message("INFO"), 481)
    bob.wait_for_event("call_ended", call_id=call_id)


def test_registration_outlasts_a_restart_of_the_gateway(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    gateway.stop_process()
    gateway.start_process()
    wait_until(lambda: bob.try_command("call", user="ann")["ok"])
    phone.respond(phone.wait_for_message("INVITE"), 603)
    # A restored registration gets a keepalive at once.
    for lifetime, password in ((0, SIP_PASSWORD), (60, "a new password")):
        assert phone.register(Expires=str(lifetime)).status == 200
        gateway.stop_process()
        list(receive_datagrams(phone.socket, 0.1))
        gateway.config_file.write_text(
            gateway.config_file.read_text().replace(SIP_PASSWORD, password))
        gateway.start_process()
        assert not list(receive_datagrams(phone.socket, 0.5))


def test_call_to_a_dead_phone_is_missed_as_offline(network: Network) -> None:
    gateway = Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    for count, status in enumerate((None, 100, 180), 1):
        call_id = bob.run_command("call", user="ann")["call_id"]
        invite = phone.wait_for_message("INVITE")
        if status:
            phone.respond(invite, status)
        # The gateway reads its datagrams in order.
        phone.open_dialog("bob")
        phone.run_request("OPTIONS")
        bob.run_command("hang_up", call_id=call_id)
        gateway.wait_for_log("has ended", count)
    bob.run_command("call", user="ann")
    phone.wait_for_message("INVITE")
    gateway.stop_process()

    laptop = network.start_peer("laptop")
    laptop.sign_in("ann")
    wait_until(lambda: sorted(call["reason"] for call in laptop.run_command(
        "list_missed_calls")["missed_calls"]) == ["no_answer", *3 * ["offline"]])


def test_phone_is_reached_after_a_change_of_its_contact_or_port(network: Network) -> None:
    Gateway(network, format_phone("ann"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    contact = f"<sip:new@{phone.host}>"
    assert contact in phone.register(
        Contact=f"<sip:ann@{phone.host}>;expires=0, {contact};expires=60").headers["Contact"]
    for method, contacts in (("REGISTER", contact), ("OPTIONS", ""),
                             ("REGISTER", f"<sip:last@{phone.host}>, {contact};expires=0")):
        call_id = bob.run_command("call", user="ann")["call_id"]
        phone.accept_request("INVITE", phone.format_sdp())
        bob.wait_for_event("call_connected", call_id=call_id)
        phone.socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        phone.socket.bind((phone.ip, 0))
        phone.socket.settimeout(DEFAULT_TIMEOUT)
        response = (phone.register(Contact=contacts) if method == "REGISTER"
                    else phone.run_request(method))
        assert response.status == 200
        bob.run_command("hang_up", call_id=call_id)
        phone.accept_request("BYE")
        assert phone.register(Contact=contact).status == 200


@pytest.mark.parametrize(("name", "system_calls"),
                         [("amy.superseded", "%%stat"), ("@rtp-port", "pwrite64")])
def test_hung_state_file_stops_no_call(network: Network, name: str, system_calls: str) -> None:
    state_directory = network.directory / "gateway1"
    state_directory.mkdir(mode=0o700)
    (state_directory / "amy.superseded").touch()
    gateway = Gateway(network, format_phone("ann") + format_phone("amy"))
    bob = start_callee(network, "bob")
    phone = register_phone(network, "ann")
    trace_file = network.directory / "trace"
    trace_file.touch()
    tracer = network.enter_context(subprocess.Popen(
        ["strace", "--quiet=all", "--follow-forks", f"--attach={gateway.process.pid}",
         f"--output={trace_file}", f"--trace-path={state_directory / name}",
         f"--trace={system_calls}", f"--inject={system_calls}:delay_enter=120s"]))
    network.callback(tracer.kill)
    threads = Path(f"/proc/{gateway.process.pid}/task")
    wait_until(lambda: all("TracerPid:\t0\n" not in status.read_text()
                           for status in threads.glob("*/status")))
    phone.dial("bob")
    answer_dial(phone, bob)
    wait_until(lambda: trace_file.stat().st_size > 0)
    assert phone.run_request("BYE").status == 200
