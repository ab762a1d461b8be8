"""Evaluates Kiln's turn policy on the English pauses of livekit/eot-bench (Apache-2.0).

Half of the conversations are for fitting, and half are held out. Needs pandas and pyarrow.
"""

import argparse
import subprocess
import zlib
from pathlib import Path

import pandas as pd

RESULTS_DIRECTORY = "output/livekit__eot-bench-data__validation__min_silence_100ms/en"
SCORES_FILE = "live_kit_turn_detector_adapter__turn_detector_v1.1/predictions.parquet"
TRANSCRIPTS_FILE = "assemblyai_streaming_adapter__universal_streaming_multilingual/events.parquet"
# A shorter pause does not end an utterance, and the detector gets this much silence.
UTTERANCE_SILENCE_S = 0.2
# The recorded recognizer reports no word sooner than this after its start.
MIN_RECOGNITION_DELAY_S = 0.1


def get_conversation_id(turn_id: str) -> str:
    """A turn whose id names no conversation counts as its own."""
    return turn_id.split("__user_turn")[0].split("-p")[0]


def find_transcript(events: pd.DataFrame, end_time_s: float) -> str:
    texts = events[events.timestamp <= end_time_s].groupby("turn_order").transcript.last()
    return " ".join(" ".join(texts).lower().split())


def read_pauses(data_directory: Path) -> pd.DataFrame:
    """Returns each pause with the score and the words that preceded it."""
    directory = data_directory / RESULTS_DIRECTORY
    scores = pd.read_parquet(directory / SCORES_FILE)
    scores = scores[scores.silence_dur <= UTTERANCE_SILENCE_S + 0.01]
    pauses = pd.read_parquet(directory / "span_set.parquet")
    pauses = pauses[pauses.duration >= UTTERANCE_SILENCE_S - 0.01].merge(
        scores.groupby(["id", "span_index"], as_index=False).p_eot.last()
    )
    events = pd.read_parquet(directory / TRANSCRIPTS_FILE).groupby("id")
    end_times = pauses.end + MIN_RECOGNITION_DELAY_S
    pauses["transcript"] = [
        find_transcript(events.get_group(turn_id), end_time)
        for turn_id, end_time in zip(pauses.id, end_times, strict=True)
    ]
    pauses["part"] = [
        ("fitting", "held_out")[zlib.crc32(get_conversation_id(turn_id).encode()) % 2]
        for turn_id in pauses.id
    ]
    return pauses.sort_values(["id", "span_index"])


def decide_waits(pauses: pd.DataFrame, settings: str) -> list[int]:
    """Runs the policy of `kiln-call` and returns its wait for each pause, in milliseconds."""
    rows = pauses[["id", "duration", "p_eot", "transcript"]]
    command = ["cargo", "run", "-q", "-p", "kiln-call", "--example", "decide_waits", "--", settings]
    text = rows.to_csv(sep="\t", header=False, index=False)
    return [int(line) for line in subprocess.check_output(command, input=text, text=True).split()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="a checkout of livekit/eot-bench")
    parser.add_argument("settings", nargs="*", default=[""], help="such as 'preset=\"fast\"'")
    parser.add_argument("--scores-file", type=Path, help="the output of train_turn_score.py")
    parser.add_argument("--score", type=float, help="replaces every recorded score")
    arguments = parser.parse_args()
    pauses = read_pauses(arguments.data_directory)
    if arguments.scores_file:
        pauses["p_eot"] = [float(line) for line in arguments.scores_file.read_text().split()]
    if arguments.score is not None:
        pauses["p_eot"] = arguments.score
    print("part,turns,p50_wait_ms,p90_wait_ms,mean_wait_ms,interrupted_percent,settings")
    for settings in arguments.settings:
        pauses["wait_ms"] = decide_waits(pauses, settings)
        pauses["interrupts"] = (pauses.label == "hold") & (pauses.duration * 1000 > pauses.wait_ms)
        for part, rows in pauses.groupby("part"):
            waits = rows[rows.label == "eot"].wait_ms
            is_interrupted = rows.groupby("id").interrupts.any()
            print(
                f"{part},{len(is_interrupted)},{waits.median():.0f},{waits.quantile(0.9):.0f},"
                f"{waits.mean():.0f},{100 * is_interrupted.mean():.2f},{settings}"
            )


if __name__ == "__main__":
    main()
