"""`cedarline check` on histories in the documented format, and its report in a real browser."""

import json
import os
import subprocess
from pathlib import Path

from driver import run_cedarline


def write_history(directory: Path, name: str, ring_delay_seconds: int) -> Path:
    """Writes a run of two clients with one call, which is expected to succeed."""
    scenario = (f"name = {json.dumps(name)}\nduration = '20s'\npopulation.online = 2\n"
                "expect.call_failure_rate = 0\n"
                "[[event]]\nat = '5s'\nkind = 'rebind'\nfraction = 0.5\n")
    lines: list[dict[str, object]] = [{
        "format": "cedarline-history", "version": 1, "runner": "storm", "host_count": 1,
        "host_index": 0, "clock_offset_ns": 0, "clock_error_bound_ns": 0, "merged_hosts": [],
        "scenario": scenario}]

    def add_record(seconds: int, record_type: str, **fields: object) -> None:
        lines.append({"time_us": seconds * 1_000_000, "type": record_type, **fields})

    for device in range(2):
        add_record(-1, "started", device=device, user=device, cause="initial", nat="cone", host=0)
        add_record(-1, "signed_in", device=device, epoch=1)
    add_record(0, "phase_started", phase="measurement")
    add_record(1, "call_dialed", device=0, call=7, user=1, purpose="traffic")
    add_record(1 + ring_delay_seconds, "ringing", device=1, call=7)
    add_record(1 + ring_delay_seconds, "dial_replied", device=0, call=7)
    add_record(20, "phase_started", phase="finished")
    directory.mkdir()
    subprocess.run(["zstd", "-q", "-o", directory / "history.jsonl.zst"], check=True, text=True,
                   input="\n".join(json.dumps(line) for line in lines))
    return directory


def render_page(page: Path, profile_directory: Path) -> str:
    """Returns the markup of the page's `main` element after its script has run."""
    command = ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
               "--disable-background-networking", "--disable-component-update", "--disable-sync",
               "--host-resolver-rules=MAP * ~NOTFOUND", f"--user-data-dir={profile_directory}"]
    if os.geteuid() == 0:
        command.append("--no-sandbox")  # Chromium refuses to run its sandbox as root.
    document = subprocess.run([*command, "--dump-dom", page.as_uri()], check=True, text=True,
                              capture_output=True, timeout=120).stdout
    return document[document.index("<main"):document.index("</main>")]


def test_exit_status_follows_the_verdict(tmp_path: Path) -> None:
    passed = run_cedarline("check", write_history(tmp_path / "fast", "fast", 1))
    assert passed.returncode == 0
    assert passed.stdout.endswith(f"Verdict: PASS\nReport: {tmp_path}/fast/report.html\n")

    history = write_history(tmp_path / "slow", "slow", 4)
    assert run_cedarline("check", history, "--out", tmp_path / "output").returncode == 1
    report = json.loads((tmp_path / "output/report.json").read_text())
    assert report["metrics"]["call_failure_rate"] == 1
    assert report["samples"]["call_failure_rate"] == 1


def test_clock_error_option_raises_the_bound_in_the_merged_history(tmp_path: Path) -> None:
    history = write_history(tmp_path / "run", "run", 1)
    result = run_cedarline("check", history, "--clock-error", "150ms", "--out", tmp_path / "output")
    assert result.returncode == 0
    text = subprocess.check_output(["zstdcat", tmp_path / "output/history.jsonl.zst"], text=True)
    [host] = json.loads(text.splitlines()[0])["merged_hosts"]
    assert host["clock_error_bound_ns"] == 150_000_000


def test_damaged_history_is_named_and_kept(tmp_path: Path) -> None:
    history = tmp_path / "history.jsonl.zst"
    history.write_text("not a zstd stream")
    result = run_cedarline("check", tmp_path)
    assert result.returncode == 2
    assert f"{history}:1: cannot decompress" in result.stderr
    assert history.read_text() == "not a zstd stream"


def test_browser_shows_two_runs_and_keeps_names_as_text(tmp_path: Path) -> None:
    first = write_history(tmp_path / "first", "</script><img src=x>", 1)
    second = write_history(tmp_path / "second", "tempête", 4)
    run_cedarline("check", second)
    assert run_cedarline("check", first, "--compare", second).returncode == 0

    page = render_page(first / "report.html", tmp_path / "profile")
    assert "&lt;/script&gt;&lt;img src=x&gt;" in page and "<img" not in page
    assert page.index("PASS") < page.index("tempête") < page.index("FAIL")
    assert page.index("no_stale_ring") < page.index("<svg")
    assert page.count("<svg") == page.count('class="event-start"') == 14
    assert "call 7 from device 0" in page
