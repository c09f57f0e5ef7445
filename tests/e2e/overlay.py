"""Supernodes and clients around a Cluster, and the operator's steps that they must follow."""

import shutil
import signal
import tomllib

from cluster import Cluster
from driver import Argument, Peer, run_successfully, wait_until

# The wait between two steps that docs/keys.md prescribes.
STEP_INTERVAL = 60.0
SUPERNODE_USERS = ("user38", "user39")


class Overlay:
    """Every peer starts with the network's first network.toml."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.peers: dict[str, Peer] = {}
        for index, user in enumerate(SUPERNODE_USERS):
            peer = self.start_device(user, "--supernode", "always",
                                     "--listen", f"{cluster.subnet}.{21 + index}:7500")
            peer.sign_in(user)
            peer.wait_for_event("role_changed", role="supernode")

    def start_device(self, device: str, *options: Argument) -> Peer:
        directory = self.cluster.directory
        peer = self.peers[device] = Peer(directory / "network.toml", directory / device, *options)
        self.cluster.callback(peer.stop_process, signal.SIGKILL)
        return peer

    def start_user(self, user: str) -> Peer:
        peer = self.start_device(user)
        peer.sign_in(user)
        wait_until(lambda: peer.get_status()["supernodes"])
        return peer

    def stop_device(self, device: str) -> None:
        self.peers.pop(device).stop_process()

    def _read_stored_config(self, device: str) -> bytes:
        path = self.cluster.directory / device / "network"
        return path.read_bytes() if path.exists() else b""

    def publish(self, *command: Argument) -> None:
        """Run a signing command, reload the replicas and wait until every peer has its result."""
        old_configs = {device: self._read_stored_config(device) for device in self.peers}
        first, *others = self.cluster.replicas
        run_successfully(*command, "--config", first.config_file)
        for replica in others:
            for name in ("keys/directory.toml", "network.toml"):
                shutil.copy(first.directory / name, replica.directory / name)
        for replica in self.cluster.replicas:
            assert replica.process
            replica.process.send_signal(signal.SIGHUP)
        wait_until(lambda: all(self._read_stored_config(device) != config
                               for device, config in old_configs.items()), STEP_INTERVAL)

    def rotate_keys(self) -> None:
        self.publish("rotate-keys", "begin")
        self.publish("rotate-keys", "activate")
        # A session record ends with the first 4 bytes of the key that issued its secret.
        text = (self.cluster.replicas[0].directory / "network.toml").read_text()
        key_id = bytes.fromhex(tomllib.loads(text)["directory_key"])[:4]
        wait_until(lambda: all(key_id in (self.cluster.directory / device / "session").read_bytes()
                               for device in self.peers), STEP_INTERVAL)
        self.publish("rotate-keys", "finish")
