"""Drives `cedarline admin`, and signs JSON Web Tokens with the `openssl` program."""

import base64
import json
import subprocess
import time
import uuid
from collections.abc import Sequence
from pathlib import Path

from driver import CEDARLINE, START_TIMEOUT, Argument, Message


class Admin:
    """Uses the files that `init` or `up` wrote into `directory`."""

    def __init__(self, directory: Path, key_file: Path | None = None,
                 command_prefix: Sequence[Argument] = ()) -> None:
        self.command = [*command_prefix, CEDARLINE, "admin", "--network",
                        directory / "network.toml", "--key",
                        key_file or directory / "admin-key.toml"]

    def run_program(self, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        return subprocess.run(list(map(str, [*self.command, *arguments])), text=True,
                              capture_output=True, timeout=START_TIMEOUT, check=False)

    def try_command(self, *arguments: Argument) -> Message:
        """Return the reply, which may be a refusal."""
        result = self.run_program("--json", *arguments)
        assert result.stdout, result.stderr
        reply: Message = json.loads(result.stdout)
        assert result.returncode == (0 if reply["ok"] else 1), result
        return reply

    def run_command(self, *arguments: Argument) -> Message:
        """Return the reply, which must be a success."""
        reply = self.try_command(*arguments)
        assert reply["ok"], f"{arguments} failed: {reply}"
        return reply


def encode_part(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class IdentityService:
    """Has an RSA key, whose tokens the network of `admin` accepts."""

    def __init__(self, directory: Path, admin: Admin) -> None:
        self._key_file = directory / "identity.pem"
        public_key_file = directory / "identity-public.pem"
        subprocess.run(["openssl", "genpkey", "-quiet", "-algorithm", "RSA", "-out", self._key_file,
                        "-pkeyopt", "rsa_keygen_bits:4096"], check=True)
        subprocess.run(["openssl", "pkey", "-in", self._key_file, "-pubout", "-out",
                        public_key_file], check=True)
        self.key_id: str = admin.run_command(
            "add-identity-key", public_key_file, "--issuer", "https://id.example", "--audience",
            "cedarline")["key_id"]

    def sign_token(self, user: str, **changes: object) -> str:
        claims = {"iss": "https://id.example", "aud": "cedarline", "sub": user,
                  "iat": int(time.time()), "exp": int(time.time()) + 600, "jti": uuid.uuid4().hex,
                  **changes}
        text = ".".join(encode_part(json.dumps(part).encode())
                        for part in ({"alg": "RS256", "typ": "JWT"}, claims))
        return text + "." + encode_part(subprocess.check_output(
            ["openssl", "dgst", "-sha256", "-sign", self._key_file], input=text.encode()))
