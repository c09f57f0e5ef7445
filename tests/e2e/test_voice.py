"""The built-in voice: what the other end of a call records, and faults of the sound device."""

import array
import cmath
import itertools
import math
import os
import signal
import wave
from collections.abc import Sequence
from pathlib import Path

import psutil

from driver import REPOSITORY, JsonProcess, Network, connect_call, wait_for_audio, wait_until

# Each tone has a whole number of periods in a frame, so the tones are orthogonal there.
FREQUENCIES = range(300, 1300, 100)
FRAME_SECONDS = 0.02
FRAMES_PER_TONE = 25
AMPLITUDE = 10_000
AUDIO_GAP_MAX = 0.5


def write_tones(path: Path, frequencies: Sequence[int] = FREQUENCIES) -> None:
    sample_rate = 16_000
    samples = array.array("h", (
        round(AMPLITUDE * math.sin(2 * math.pi * frequency * index / sample_rate))
        for frequency in frequencies
        for index in range(round(FRAMES_PER_TONE * FRAME_SECONDS * sample_rate))))
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, sample_rate, 0, "NONE", ""))
        output.writeframes(samples.tobytes())


def detect_tones(path: Path) -> list[int | None]:
    """Return the frequency in each frame, or None where no tone has half of AMPLITUDE."""
    tones = []
    with wave.open(str(path)) as recording:
        sample_rate = recording.getframerate()
        while data := recording.readframes(round(FRAME_SECONDS * sample_rate)):
            frame = array.array("h", data)[::recording.getnchannels()]
            magnitude, frequency = max(
                (abs(sum(cmath.rect(sample, 2 * math.pi * frequency * index / sample_rate)
                         for index, sample in enumerate(frame))), frequency)
                for frequency in FREQUENCIES)
            tones.append(frequency if 2 * magnitude / len(frame) > AMPLITUDE / 2 else None)
    return tones


def test_speech_survives_the_death_of_its_relay(network: Network, tmp_path: Path) -> None:
    write_tones(tmp_path / "spoken.wav")
    options = ("--relay-only", "--supernode", "never")
    ann = network.start_user("ann", *options, "--audio-input", tmp_path / "spoken.wav")
    bob = network.start_user("bob", *options, "--audio-output", tmp_path / "received.wav")
    connect_call(ann, bob)
    wait_for_audio(bob, 3 * FRAMES_PER_TONE)

    status = ann.get_status()
    assert not status["call_is_direct"]
    relay = next(node for node in network.supernodes if node["address"] == status["relays"][0])
    network.signal_node(relay)
    wait_for_audio(bob, (len(FREQUENCIES) - 2) * FRAMES_PER_TONE)
    assert ann.get_status()["relays"][0] != relay["address"]
    assert not ann.list_events("call_ended") and not bob.list_events("call_ended")
    assert bob.stop_process() == 0

    tones = detect_tones(tmp_path / "received.wav")
    assert [tone for tone, _ in itertools.groupby(filter(None, tones))] == list(FREQUENCIES)
    audible_indices = [index for index, tone in enumerate(tones) if tone]
    gap = FRAME_SECONDS * max(end - start - 1 for start, end in itertools.pairwise(audible_indices))
    lost_duration = FRAME_SECONDS * (len(FREQUENCIES) * FRAMES_PER_TONE - len(audible_indices))
    print(f"longest gap {gap:.2f} s, lost audio {lost_duration:.2f} s")
    assert gap <= AUDIO_GAP_MAX and lost_duration <= AUDIO_GAP_MAX


def test_application_exchanges_pcm_frames(network: Network, tmp_path: Path) -> None:
    write_tones(tmp_path / "spoken.wav", FREQUENCIES[:4])
    program = JsonProcess([REPOSITORY / "build/release/test-bin/pcm_client", network.network_file,
                           tmp_path / "echo", "echo"])
    network.callback(program.stop_process, signal.SIGKILL)
    program.wait_for_event("signed_in")
    ann = network.start_user("ann", "--audio-input", tmp_path / "spoken.wav",
                             "--audio-output", tmp_path / "received.wav")
    ann.run_command("call", user="echo")
    wait_for_audio(ann, 6 * FRAMES_PER_TONE)
    assert ann.stop_process() == 0

    tones = detect_tones(tmp_path / "received.wav")
    assert [tone for tone, _ in itertools.groupby(filter(None, tones))] == list(FREQUENCIES[:4])


def test_call_survives_the_file_size_limit_of_its_recording(network: Network,
                                                            tmp_path: Path) -> None:
    size_limit = 100_000
    recording = tmp_path / "received.wav"
    write_tones(tmp_path / "spoken.wav")
    ann = network.start_user("ann", "--audio-input", tmp_path / "spoken.wav")
    bob = network.start_user("bob", "--audio-output", recording)
    psutil.Process(bob.process.pid).rlimit(psutil.RLIMIT_FSIZE, (size_limit, size_limit))
    connect_call(ann, bob)
    wait_for_audio(bob, 4 * FRAMES_PER_TONE)

    assert recording.stat().st_size == size_limit
    assert not bob.list_events("call_ended")
    assert bob.stop_process() == 0
    assert FREQUENCIES[0] in detect_tones(recording)


def test_speech_passes_a_relay_that_another_call_has_filled(tmp_path: Path) -> None:
    # At the low rate, Opus keeps only a tone that a voice could have as its pitch.
    write_tones(tmp_path / "spoken.wav", [400] * 16)
    with Network(tmp_path, "--replicas", 1, "--supernodes", 0) as network:
        network.start_user("sam", "--supernode", "always", "--supernode-uplink-kbps", 256)
        options = ("--relay-only", "--supernode", "never")
        ann = network.start_user("ann", *options, "--audio-input", tmp_path / "spoken.wav")
        bob = network.start_user("bob", "--supernode", "never",
                                 "--audio-output", tmp_path / "received.wav")
        cat = network.start_user("cat", *options)
        dan = network.start_user("dan", "--supernode", "never")
        wait_until(lambda: all(peer.get_status()["callable"] for peer in (ann, bob, cat, dan)), 60)
        connect_call(cat, dan)
        wait_for_audio(dan)
        connect_call(ann, bob)
        wait_until(lambda: ann.get_status()["audio_frames_sent"] > 18 * FRAMES_PER_TONE)
        assert bob.stop_process() == 0

    assert detect_tones(tmp_path / "received.wav").count(400) > 10 * FRAMES_PER_TONE


def test_sound_device_is_opened_again_after_a_failure(network: Network, tmp_path: Path) -> None:
    played_file = tmp_path / "device/played.raw"
    write_tones(tmp_path / "spoken.wav")
    ann = network.start_user("ann")
    bob = network.start_user("bob", "--audio-input", tmp_path / "spoken.wav",
                             "--sound-device", f"file:'{played_file}',raw")
    connect_call(ann, bob)
    wait_for_audio(bob, 2 * FRAMES_PER_TONE)
    played_file.parent.mkdir()
    wait_until(lambda: played_file.exists() and played_file.stat().st_size > 0)


def test_hung_sound_device_blocks_neither_the_call_nor_the_exit(network: Network,
                                                                tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "unread")
    write_tones(tmp_path / "spoken.wav")
    ann = network.start_user("ann")
    bob = network.start_user("bob", "--audio-input", tmp_path / "spoken.wav",
                             "--sound-device", f"file:'{tmp_path / 'unread'}',raw")
    connect_call(ann, bob)
    wait_for_audio(ann, 4 * FRAMES_PER_TONE)
    assert bob.stop_process() == 0
