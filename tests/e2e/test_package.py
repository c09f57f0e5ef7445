"""The Debian packages, and docs/operations.md followed with them outside the checkout."""

import contextlib
import json
import os
import re
import secrets
import shlex
import signal
import subprocess
from pathlib import Path

import pytest

import driver
from driver import (REPOSITORY, START_TIMEOUT, JsonProcess, Peer, connect_call, get_subnet,
                    is_running, make_password, run_cedarline, run_successfully, wait_for_audio,
                    wait_until)

pytestmark = pytest.mark.usefixtures("packaged_program")


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("package")
    subprocess.check_call(["cpack", "--config", REPOSITORY / "build/release/CPackConfig.cmake",
                           "-B", directory])
    return directory


@pytest.fixture(scope="module")
def unpacked_root(package_directory: Path) -> Path:
    for package in package_directory.glob("*.deb"):
        subprocess.check_call(["dpkg-deb", "--extract", package, package_directory / "root"])
    return package_directory / "root"


@pytest.fixture
def packaged_program(unpacked_root: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(driver, "CEDARLINE", unpacked_root / "usr/bin/cedarline")


class OperatorShell(contextlib.ExitStack):
    """One shell that runs the sections of docs/operations.md. Closing it stops every service."""

    def __init__(self, home: Path, package_directory: Path) -> None:
        super().__init__()
        self.home = home
        self.network_file = home / "cedarline-network/network.toml"
        self.remaining_sections = {
            section.partition("\n")[0]: "".join(blocks)
            for section in (REPOSITORY / "docs/operations.md").read_text().split("\n## ")
            if (blocks := re.findall(r"```sh\n(.*?)```", section, re.DOTALL))}
        self._shell = JsonProcess([
            "setsid", "env", "--ignore-environment", f"--chdir={home}", f"HOME={home}",
            f"PATH={driver.CEDARLINE.parent}:/usr/bin", f"HOSTS_DIRECTORY={home}",
            f"PACKAGE_DIRECTORY={package_directory}",
            f"BASH_ENV={Path(__file__).with_name('mock_host.sh')}", "bash", "-e"])
        self.callback(self._shell.stop_process)
        self.callback(self._kill_services)

    def _kill_services(self) -> None:
        """Wait for them too, because the next test uses the same addresses."""
        pids = subprocess.run(["pgrep", "--pgroup", str(self._shell.process.pid)],
                              capture_output=True, check=False).stdout.split()
        os.killpg(self._shell.process.pid, signal.SIGKILL)
        wait_until(lambda: not any(is_running(int(pid)) for pid in pids))

    def run_section(self, title: str) -> None:
        commands = self.remaining_sections.pop(title).replace("192.0.2.", f"{get_subnet()}.")
        event = shlex.quote(json.dumps({"event": title}))
        self._shell.write_line(f"{{\n{commands}}} >&2 < /dev/null; echo {event}".encode())
        self._shell.wait_for_event(title, START_TIMEOUT)

    def start_peer(self) -> Peer:
        peer = Peer(self.network_file, self.home / secrets.token_hex(4))
        self.callback(peer.stop_process, signal.SIGKILL)
        return peer

    def check_call(self) -> Peer:
        """Sign ann and bob in on new devices, connect them, and return ann's peer."""
        peers = {user: self.start_peer() for user in ("ann", "bob")}
        for user, peer in peers.items():
            peer.sign_in(user)
            wait_until(lambda: peer.get_status()["supernodes"])
        connect_call(peers["ann"], peers["bob"])
        wait_for_audio(peers["bob"])
        return peers["ann"]


def test_operations_page_works_as_written(package_directory: Path, tmp_path: Path) -> None:
    with OperatorShell(tmp_path, package_directory) as shell:
        for title in ("Install", "Start the directory", "Add supernodes"):
            shell.run_section(title)
        assert "6 of 6 serving" in run_cedarline("status", "--network", shell.network_file).stdout
        peer = shell.start_peer()
        for user in ("ann", "bob"):
            peer.run_command("create_account", user=user, password=make_password(user))
        shell.check_call().run_command("update_profile", display_name="before the backup")

        shell.run_section("Rolling restart and upgrade")
        shell.run_section("Patch the replicas' hosts")
        assert len(list(tmp_path.glob("*/rebooted"))) == 6
        old_keys = re.findall("[0-9a-f]{64}", shell.network_file.read_text())
        shell.run_section("Rotate keys")
        assert [key in shell.network_file.read_text() for key in old_keys] == [False, False, True]
        shell.run_section("Back up")
        shell.check_call().run_command("update_profile", display_name="after the backup")

        shell.run_section("Restore")
        assert shell.check_call().run_command("get_profile")["display_name"] == "before the backup"
        assert not shell.remaining_sections


def test_packaged_scenario_runs_as_a_storm(unpacked_root: Path, tmp_path: Path,
                                           monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    run_successfully("storm", unpacked_root / "usr/share/cedarline/scenarios/demo.toml",
                     "--out", "storm")


def test_dependencies_can_be_installed(package_directory: Path) -> None:
    output = subprocess.check_output(
        ["apt-get", "install", "--simulate", "--reinstall", *package_directory.glob("*.deb")],
        text=True)
    assert {"cedarline", "cedarline-client", "cedarline-directory", "cedarline-harness",
            "cedarline-sip-gateway", "libcedarline0.3", "libcedarline-c1",
            "libcedarline-dev"} <= set(
        re.findall(r"^Inst (\S+)", output, re.MULTILINE))


def test_client_has_no_code_of_the_directory_or_the_harness(package_directory: Path) -> None:
    package, = package_directory.glob("cedarline-client_*.deb")
    dependencies = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    assert "libsodium" in dependencies and not re.search("etcd|grpc|rocksdb|sofia", dependencies)
    # They are loaded on demand, so dpkg-shlibdeps cannot find them.
    assert "libasound2" in dependencies and "libsndfile1" in dependencies
    assert not re.search("asound|sndfile", subprocess.check_output(
        ["ldd", REPOSITORY / "build/release/bin/cedarline"], text=True))
    for program in ("cedarline", "cedarline-directory"):
        symbols = subprocess.check_output(
            ["nm", "--demangle", REPOSITORY / "build/release/bin" / program], text=True)
        assert "cedarline::cli::" in symbols and "cedarline::harness::" not in symbols


@pytest.mark.parametrize(("command", "package"),
                         [("init", "cedarline-directory"), ("simulate", "cedarline-harness"),
                          ("sip-gateway", "cedarline-sip-gateway")])
def test_client_alone_names_the_missing_package(package_directory: Path, tmp_path: Path,
                                                command: str, package: str) -> None:
    subprocess.check_call(
        ["dpkg-deb", "--extract", *package_directory.glob("cedarline-client_*.deb"), tmp_path])
    result = subprocess.run([tmp_path / "usr/bin/cedarline", command, "--help"], text=True,
                            capture_output=True, check=False)
    assert result.returncode == 2 and f"install the package {package}" in result.stderr


@pytest.mark.parametrize("program",
                         ["cedarline-directory", "cedarline-harness", "cedarline-sip-gateway"])
def test_client_forwards_every_command_of_the_other_programs(program: str) -> None:
    def run_help(*command: str | Path) -> str:
        return subprocess.check_output([*command, "--help"], text=True)

    path = driver.CEDARLINE.with_name(program)
    commands = re.findall(r"^  (\S+)", run_help(path).partition("Subcommands:")[2], re.MULTILINE)
    assert commands
    for command in commands:
        assert run_help(driver.CEDARLINE, command) == run_help(path, command)


def test_systemd_accepts_the_units(unpacked_root: Path, tmp_path: Path) -> None:
    for name in ("cedarline-directory.service", "cedarline-supernode.service",
                 "cedarline-sip-gateway.service"):
        text = (unpacked_root / "usr/lib/systemd/system" / name).read_text()
        (tmp_path / name).write_text(text.replace("=/usr/bin/", f"={unpacked_root}/usr/bin/"))
        subprocess.check_call(["systemd-analyze", "verify", "--recursive-errors=no",
                               tmp_path / name])


def test_supernode_has_its_own_user_who_takes_over_its_files(
        package_directory: Path, unpacked_root: Path, tmp_path: Path) -> None:
    def read_setting(service: str, key: str) -> str:
        text = (unpacked_root / f"usr/lib/systemd/system/cedarline-{service}.service").read_text()
        return str(*re.findall(rf"^{key}=(.*)", text, re.MULTILINE))

    replica_user, user = (read_setting(service, "User") for service in ("directory", "supernode"))
    assert user != replica_user
    # systemd gives all of it to that user.
    assert read_setting("supernode", "StateDirectory") == "cedarline/supernode"
    assert f"-o {user} " in (REPOSITORY / "docs/operations.md").read_text()

    script = "".join(
        subprocess.check_output(
            ["dpkg-deb", "--info", *package_directory.glob(f"cedarline-{name}_*.deb"), "postinst"],
            text=True) for name in ("directory", "client"))
    account_file = tmp_path / "account.toml"
    account_file.touch()
    mocks = 'adduser() { echo adduser "${@: -1}"; }; chown() { echo chown "$@"; }\n'
    mocks += "getent() { :; }; systemctl() { :; }\n"
    commands = subprocess.check_output(
        ["bash", "-c", mocks + re.sub("/etc/cedarline|/run/systemd", str(tmp_path), script),
         "postinst", "configure"], text=True).splitlines()
    assert commands[:3] == [f"adduser {replica_user}", f"adduser {user}",
                            f"chown --from={replica_user} {user} {account_file}"]


def test_promtool_accepts_the_alert_rules(unpacked_root: Path) -> None:
    subprocess.check_call(["promtool", "check", "rules",
                           unpacked_root / "usr/share/cedarline/prometheus-alerts.yml"])
