"""Each scenario key changes what clients do or see. All runners share the code that reads them."""

import subprocess
from pathlib import Path

from driver import run_cedarline

EVERY_EVENT = Path(__file__).with_name("every-event.toml")
CHANGES = """
population.accounts=900 population.eligible_fraction=0.1 population.contacts_mean=5
population.contacts_max=60 population.popularity_zipf=0.1 population.mean_session=2m
population.flaky_eligible_fraction=0.5 population.silent_drop_fraction=0.5 population.regions=2
nat.mapping_timeout=5s link.rtt=30ms link.jitter=20ms link.loss=0.03 link.loss_burst_mean=8
supernode.capacity=30 supernode.uplink_kbps=1000
directory.replicas=5 directory.threads=3 directory.sign_in_capacity=2
traffic.calls_per_user_hour=60 traffic.call_duration_mean=2s traffic.activity_zipf=0.1
traffic.presence_changes_per_user_hour=90 traffic.contact_changes_per_user_hour=5
traffic.account_changes_per_user_hour=5 traffic.second_device_logins_per_user_hour=50
event.0.at=2s event.0.fraction=0.4 event.0.supernode_fraction=0.1 event.0.window=4s
event.0.downtime=5s event.0.lose_state_fraction=0.8 event.0.graceful=true
event.1.fraction=0.1 event.1.duration=5s event.1.supernode_fraction=1.0
event.2.fraction=0.3 event.2.duration=5s event.2.one_way=true event.2.from=directory
event.3.fraction=0.5 event.3.duration=9s event.3.loss=0.5 event.3.extra_delay=200ms
event.2.supernode_fraction=1.0 event.4.fraction=0.8 event.6.multiplier=9.0 event.6.duration=20s
event.8.fault=kill event.8.target=all event.8.duration=4s
event.13.region=1 event.13.repeat=1 event.13.lose_state=false
supernode.capacity=[30,60] supernode.uplink_kbps=[1000,5000] event.0.window=[3s,5s]
link.duplicate=0.2 link.reorder=0.2 link.slow_fraction=0.5 link.slow_extra_delay=90ms
supernode.slow_fraction=0.9 supernode.slow_uplink_kbps=900 supernode.queue_delay_max=5ms
directory.rtt=80ms event.0.network_delay=3s event.0.busy_period=9s event.0.busy_delay=150ms
event.15.fraction=0.9 event.15.supernode_fraction=1.0 event.15.duration=9s event.15.share=0.5
""".split()


def simulate_records(output_directory: Path, *changes: str) -> bytes:
    """Return the history without its header, which repeats the scenario."""
    result = run_cedarline("simulate", EVERY_EVENT, "--out", output_directory,
                           *(f"--set={change}" for change in ["population.online=100", *changes]))
    assert result.returncode == 0, f"{changes}: {result.stdout}{result.stderr}"
    history = subprocess.check_output(["zstd", "-dc", output_directory / "history.jsonl.zst"])
    return history.partition(b"\n")[2]


def test_each_key_changes_the_history(tmp_path: Path) -> None:
    records = simulate_records(tmp_path)
    assert simulate_records(tmp_path, "name=other") == records
    assert not [change for change in CHANGES if simulate_records(tmp_path, change) == records]
