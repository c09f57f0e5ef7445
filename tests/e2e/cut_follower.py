"""Writes while every packet of a follower is dropped, until the others have removed it.

test_absent_replicas.py runs this program in private namespaces. It fails if a write does.
"""

import signal
import sys
from pathlib import Path

from audit.deployment import Deployment
from audit.topology import add_reverse_routes, list_routes
from cluster import RECOVERY_TIMEOUT
from driver import Peer, make_password, wait_until


def main() -> None:
    directory = Path(sys.argv[1])
    with Deployment(directory / "network", replica_count=3) as deployment:
        deployment.start_replicas()
        router = deployment.router
        writer = Peer(deployment.network_file, directory / "writer",
                      command_prefix=router.add_host().get_command_prefix())
        deployment.callback(writer.stop_process, signal.SIGKILL)
        writer.run_command("create_account", user="ann", password=make_password("ann"))
        writer.sign_in("ann")
        leader = deployment.find_leader()
        follower = next(replica for replica in deployment.replicas if replica is not leader)
        remaining = ",".join(str(index) for index, replica in enumerate(deployment.replicas)
                             if replica is not follower)

        def write_and_check_removal() -> bool:
            writer.run_command("update_profile", display_name="Ann")
            return f'"participants":[{remaining}]' in leader.log_file.read_text()

        with router.drop_packets(add_reverse_routes(list_routes([follower.host], router.hosts))):
            wait_until(write_and_check_removal, RECOVERY_TIMEOUT)


if __name__ == "__main__":
    main()
