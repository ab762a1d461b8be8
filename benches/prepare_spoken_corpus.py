"""Builds the callers of `spoken_calls`: a corpus for tuning, and a held-out one.

The two share no speaker, noise or free sentence. A speaker's digits are human recordings. The other
turns are in the Piper voice with the nearest pitch, resampled to that speaker's pitch.
Needs huggingface_hub, numpy, piper-tts, scipy and soundfile.
"""

import argparse
import csv
import functools
import json
import random
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
import soundfile
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from piper_tts import PiperConfig, PiperVoice, SynthesisConfig
from scipy.ndimage import maximum_filter1d
from scipy.signal import correlate, resample_poly

Samples = NDArray[np.float32]

SAMPLE_RATE_HZ = 8000
RECORDINGS_PER_DIGIT = 6
VOICE_PATHS = [
    "en/en_US/john/medium/en_US-john-medium.onnx",
    "en/en_US/ljspeech/medium/en_US-ljspeech-medium.onnx",
    "en/en_GB/cori/high/en_GB-cori-high.onnx",
]
# Resampling also moves the formants, so a larger ratio is no longer a human voice.
MAX_PITCH_RATIO = 1.2
# The pauses of a typical caller in `workloads/peak.toml`: per word gap, with this p50 and p99.
PAUSE_PROBABILITY, PAUSE_P50_S, PAUSE_P99_S = 0.08, 0.42, 2.3
# Of eot-bench's 305 short answers that start with yes or no, 8 then pause for 200 ms or more.
CLOSED_PAUSE_PROBABILITY = 8 / 305
# The voices learned from audiobooks, and pause for up to 780 ms after "Yes,".
MAX_COMMA_PAUSE_S = 0.18
EDGE_SAMPLES = 160
NOISE_CATEGORIES = ["engine", "pouring_water", "rain", "vacuum_cleaner", "washing_machine"]
HELD_OUT_NOISE_CATEGORIES = [*NOISE_CATEGORIES, "sea_waves", "train", "wind"]
CLOSED_TURNS = {
    "confirmation": ["Yes, that's right.", "That is correct.", "Yes.", "Yes, it is."],
    "denial": ["No, that's not right.", "No, it isn't."],
    "approval": ["Yes, I approve.", "Yes, please.", "Yes, go ahead."],
    "refusal": ["No, I do not approve.", "No, thank you.", "No.", "I don't approve."],
    "goodbye": ["Thank you, goodbye.", "No, that's all, thanks."],
    "correction": ["Sorry, my policy number is"],
}
FREE_TURNS = {
    "tuning": {
        "loss": [
            "A pipe burst and flooded my kitchen.",
            "Someone broke into my house and stole my laptop.",
            "A tree fell on the roof during the storm last night.",
            "There was a fire in the garage, and the door is badly damaged.",
            "The washing machine leaked all over the floor.",
            "My bike was stolen from the shed on Tuesday.",
        ],
        "request": [
            "Can I get a payout today?",
            "I would like to settle the claim.",
            "Please pay the claim now.",
        ],
    },
    "held_out": {
        "loss": [
            "The boiler leaked and ruined the carpet in the hall.",
            "Burglars smashed the back window and took our television.",
            "The wind blew several tiles off the roof yesterday.",
            "A candle set fire to the curtains in the bedroom.",
            "Water came through the ceiling from the flat upstairs.",
            "A van reversed into my garden wall this morning.",
            "The river flooded our cellar over the weekend.",
            "My handbag was stolen while I was out shopping.",
        ],
        "request": [
            "I'd like the payout, please.",
            "Could you pay the claim today?",
            "I want to get the claim paid.",
            "Can you send me the money now?",
        ],
    },
}


def read_audio(path: Path) -> Samples:
    samples, rate_hz = soundfile.read(path, dtype="float32")
    return np.asarray(resample_poly(samples, SAMPLE_RATE_HZ, rate_hz), np.float32)


def write_audio(path: Path, samples: Samples) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    soundfile.write(path, samples * (0.5 / np.abs(samples).max()), SAMPLE_RATE_HZ, "PCM_16")


def measure_pitch_hz(samples: Samples) -> float:
    """Returns the median pitch of the loud, periodic 40 ms windows."""
    windows = samples[: len(samples) // 320 * 320].reshape(-1, 320)
    pitches_hz = []
    for window in windows[windows.std(axis=1) > samples.std()]:
        correlation = correlate(window, window)[319:]
        lag = 24 + correlation[24:115].argmax()
        if correlation[lag] > 0.5 * correlation[0]:
            pitches_hz.append(SAMPLE_RATE_HZ / lag)
    return float(np.median(pitches_hz))


@functools.cache
def load_voice(path: str) -> PiperVoice:
    model, config = (hf_hub_download("rhasspy/piper-voices", path + end) for end in ("", ".json"))
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return PiperVoice(
        config=PiperConfig.from_dict(json.loads(Path(config).read_text())),
        session=onnxruntime.InferenceSession(model, options),
    )


def synthesize_text(path: str, text: str, pitch_ratio: float, length_scale: float) -> Samples:
    """Returns `text` without the silence at its ends, and without long pauses."""
    voice = load_voice(path)
    config = SynthesisConfig(length_scale=length_scale * pitch_ratio, noise_w_scale=0)
    chunks = voice.synthesize(text, config)
    samples = np.concatenate([chunk.audio_float_array for chunk in chunks])
    rate_hz = round(voice.config.sample_rate * pitch_ratio, -2)
    samples = resample_poly(samples, SAMPLE_RATE_HZ, int(rate_hz))
    is_loud = np.abs(samples) > 0.02 * np.abs(samples).max()
    loud_indexes = np.flatnonzero(is_loud)
    is_kept = maximum_filter1d(is_loud, round(MAX_COMMA_PAUSE_S * SAMPLE_RATE_HZ))
    span = slice(max(loud_indexes[0] - EDGE_SAMPLES, 0), loud_indexes[-1] + EDGE_SAMPLES)
    return np.asarray(samples[span][is_kept[span]], np.float32)


@functools.cache
def measure_voice_pitch_hz(path: str) -> float:
    return measure_pitch_hz(synthesize_text(path, "Zero one two three four five nine.", 1, 1))


def split_at_pauses(text: str, probability: float, rng: random.Random) -> list[str]:
    parts = [""]
    for word in text.split():
        if parts[-1] and rng.random() < probability:
            parts[-1:] = [parts[-1].rstrip(",") + ",", ""]
        parts[-1] += f" {word}"
    return parts


def build_speaker(directory: Path, pattern: Path) -> list[list[str]]:
    """Writes the recordings of the speaker whose files match `pattern`, and returns their rows."""
    speaker, digits = pattern.name.split("_")[1], []
    rows: list[list[str]] = []
    rng = random.Random(speaker)

    def add_recording(kind: str, text: str, samples: Samples) -> None:
        path = f"{speaker}/{len(rows)}.wav"
        write_audio(directory / path, samples)
        rows.append([speaker, kind, text, path])

    for digit in range(10):
        for index in range(RECORDINGS_PER_DIGIT):
            digits.append(read_audio(pattern.with_name(pattern.name.format(digit, index))))
            add_recording("digit", str(digit), digits[-1])
    pitch_hz = measure_pitch_hz(np.concatenate([digit / digit.std() for digit in digits]))
    ratios = {path: pitch_hz / measure_voice_pitch_hz(path) for path in VOICE_PATHS}
    path = min(ratios, key=lambda path: abs(np.log(ratios[path])))
    ratio = min(max(ratios[path], 1 / MAX_PITCH_RATIO), MAX_PITCH_RATIO)
    length_scale = rng.uniform(0.9, 1.15)
    sigma = np.log(PAUSE_P99_S / PAUSE_P50_S) / 2.326
    for kind, texts in (CLOSED_TURNS | FREE_TURNS[directory.name]).items():
        for text in rng.sample(texts, min(len(texts), 3)):
            pieces = []
            probability = CLOSED_PAUSE_PROBABILITY if kind in CLOSED_TURNS else PAUSE_PROBABILITY
            for part in split_at_pauses(text, probability, rng):
                pause_s = rng.lognormvariate(np.log(PAUSE_P50_S), sigma)
                pieces.append(np.zeros(int(pause_s * SAMPLE_RATE_HZ), np.float32))
                pieces.append(synthesize_text(path, part, ratio, length_scale))
            add_recording(kind, text, np.concatenate(pieces[1:]))
    return rows


def write_noises(esc_directory: Path, directory: Path, folds: str, categories: list[str]) -> None:
    with (esc_directory / "meta/esc50.csv").open() as file:
        for row in csv.DictReader(file):
            if row["fold"] in folds and row["category"] in categories:
                samples = read_audio(esc_directory / "audio" / row["filename"])
                # A short clip is padded with zeros.
                if samples[-SAMPLE_RATE_HZ // 10 :].any():
                    write_audio(directory / f"noises/{row['category']}-{row['filename']}", samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fsdd", type=Path, help="a clone of Jakobovski/free-spoken-digit-dataset")
    parser.add_argument("audio_mnist", type=Path, help="a clone of soerenab/AudioMNIST")
    parser.add_argument("esc", type=Path, help="a clone of karolpiczak/ESC-50")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    first_files = sorted(arguments.fsdd.glob("recordings/0_*_0.wav"))
    first_files += sorted(arguments.audio_mnist.glob("data/*/0_*_0.wav"))
    patterns = [path.with_name(f"{{}}{path.name[1:-5]}{{}}.wav") for path in first_files]
    # Tuning has the six speakers of the first data set and the first twelve of the second.
    for name, speaker_patterns, folds, categories in [
        ("tuning", patterns[:18], "12", NOISE_CATEGORIES),
        ("held_out", patterns[18:], "345", HELD_OUT_NOISE_CATEGORIES),
    ]:
        directory = arguments.output_directory / name
        write_noises(arguments.esc, directory, folds, categories)
        with ProcessPoolExecutor(6) as executor:
            speakers = executor.map(functools.partial(build_speaker, directory), speaker_patterns)
            lines = ["\t".join(row) + "\n" for rows in speakers for row in rows]
        (directory / "recordings.tsv").write_text("".join(lines))


if __name__ == "__main__":
    main()
