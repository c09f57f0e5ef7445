"""Each machine publishes when it has completed each phase, and the others poll that record."""

import json
import socket
import socketserver
import threading
import time

POLL_INTERVAL = 0.5
CONNECTION_TIMEOUT = 5.0


def get_listen_ip(host: str) -> str:
    """Machines on loopback addresses share one network stack."""
    return host if host.startswith("127.") else "0.0.0.0"


class Barrier(socketserver.TCPServer):
    allow_reuse_address = True
    request_queue_size = 64

    def __init__(self, host: str, port: int) -> None:
        super().__init__((get_listen_ip(host), port), socketserver.BaseRequestHandler)
        self.port = port
        self.completion_times: dict[str, float] = {}
        self.seen_hosts: set[str] = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: socket.socket | tuple[bytes, socket.socket],
                       client_address: object) -> None:
        assert isinstance(request, socket.socket)
        request.sendall(json.dumps(dict(self.completion_times)).encode())

    def publish_completion(self, phase: str) -> None:
        self.completion_times[phase] = time.time()

    def wait_for_phase(self, phase: str, hosts: list[str]) -> float:
        """Return the last completion time. Raise ConnectionRefusedError if a host has exited."""
        return max(self.wait_for_host(phase, host) for host in hosts)

    def wait_for_host(self, phase: str, host: str) -> float:
        while True:
            try:
                with socket.create_connection((host, self.port), CONNECTION_TIMEOUT) as connection:
                    completion_times = json.load(connection.makefile())
                self.seen_hosts.add(host)
                if phase in completion_times:
                    return float(completion_times[phase])
            except (OSError, ValueError) as error:
                if isinstance(error, ConnectionRefusedError) and host in self.seen_hosts:
                    raise ConnectionRefusedError(f"{host} exited before phase {phase}") from error
            time.sleep(POLL_INTERVAL)
