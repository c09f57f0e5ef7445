"""Speaks a WAV file through a relayed call and checks what the other end records."""

import array
import cmath
import itertools
import math
import wave
from pathlib import Path

import psutil

from driver import Network, connect_call, wait_for_audio

# Each tone has a whole number of periods in a frame, so the tones are orthogonal there.
FREQUENCIES = range(300, 1300, 100)
FRAME_SECONDS = 0.02
FRAMES_PER_TONE = 25
AMPLITUDE = 10_000
AUDIO_GAP_MAX = 0.5


def write_tones(path: Path) -> None:
    sample_rate = 16_000
    samples = array.array("h", (
        round(AMPLITUDE * math.sin(2 * math.pi * frequency * index / sample_rate))
        for frequency in FREQUENCIES
        for index in range(round(FRAMES_PER_TONE * FRAME_SECONDS * sample_rate))))
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, sample_rate, 0, "NONE", ""))
        output.writeframes(samples.tobytes())


def detect_tones(path: Path) -> list[int | None]:
    """Return the frequency in each frame, or None where no tone has half of AMPLITUDE."""
    tones = []
    with wave.open(str(path)) as recording:
        sample_rate = recording.getframerate()
        while frame := array.array("h", recording.readframes(round(FRAME_SECONDS * sample_rate))):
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
