"""Plots latency, load and the callers' outcomes over time from a `kiln bench` report.

The faults of WORKLOAD are shaded. Requires matplotlib.
"""

import argparse
import json
import math
import tomllib
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

WINDOW_S = 10
OUTCOMES = ["admitted", "refused", "promised", "shed", "abandoned", "dropped"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["report", "workload", "plot"]:
        parser.add_argument(name, type=Path, metavar=name.upper())
    arguments = parser.parse_args()
    run = json.loads(arguments.report.read_text())["runs"][0]

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kiln"})
    figure = Figure(figsize=(9, 6), layout="constrained")
    latency_axes, load_axes, outcome_axes = figure.subplots(3, sharex=True, height_ratios=[2, 1, 2])
    windows = run["voice_to_voice_series"]
    for quantile in ["p99", "p90", "p50"]:
        # An unanswered turn has no latency, which leaves a gap.
        latencies = [window[quantile] or math.nan for window in windows]
        latency_axes.plot([window["start_s"] / 60 for window in windows], latencies, label=quantile)
    latency_axes.set(ylabel="Voice-to-voice, ms", yscale="log")
    latency_axes.set_yticks(ticks := [500, 700, 1000, 2300, 5000], map(str, ticks))
    latency_axes.minorticks_off()
    samples = run["usage_series"]
    call_counts = [sample["concurrent_calls"] for sample in samples]
    load_axes.plot([sample["time_s"] / 60 for sample in samples], call_counts)
    load_axes.set(ylabel="Admitted calls")
    windows = run["outcome_series"]
    for outcome in OUTCOMES:
        rates = [window.get(outcome, 0) / WINDOW_S for window in windows]
        outcome_axes.plot([window["start_s"] / 60 for window in windows], rates, label=outcome)
    outcome_axes.set(xlabel="Minutes", ylabel="Outcomes a second")

    for fault in tomllib.loads(arguments.workload.read_text()).get("fault", []):
        start, end = fault["at_s"] / 60, (fault["at_s"] + fault["duration_s"]) / 60
        for axes in figure.axes:
            axes.axvspan(start, end, color="0.9")
        label = f"{fault['action']} {'zone' if fault['role'] == 'all' else fault['role']}"
        load_axes.text((start + end) / 2, 0, label, rotation=90, ha="center", va="bottom", size=8)
    for axes in [latency_axes, outcome_axes]:
        axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=len(OUTCOMES), frameon=False)
    figure.savefig(arguments.plot, metadata={"Date": None})


if __name__ == "__main__":
    main()
