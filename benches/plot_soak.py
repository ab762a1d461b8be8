"""Plots latency, memory and log disk over time from a `kiln bench` report.

Usage: plot_soak.py REPORT.json PLOT.svg. Requires matplotlib.
"""

import argparse
import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

MIB = 1 << 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    run = json.loads(arguments.report.read_text())["runs"][0]

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kiln"})
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    latency_axes, usage_axes = figure.add_subplot(1, 2, 1), figure.add_subplot(1, 2, 2)
    windows, samples = run["voice_to_voice_series"], run["usage_series"]
    for quantile in ["p90", "p50"]:
        latencies = [window[quantile] for window in windows]
        latency_axes.plot([window["start_s"] / 60 for window in windows], latencies, label=quantile)
    for role, resource in [("log", "disk"), ("log", "memory"), ("controller", "memory")]:
        sizes = [sample["roles"][role][f"{resource}_bytes"] / MIB for sample in samples]
        minutes = [sample["time_s"] / 60 for sample in samples]
        usage_axes.plot(minutes, sizes, label=f"{role} {resource}")
    for axes, label in [(latency_axes, "Voice-to-voice, ms"), (usage_axes, "MiB, all nodes")]:
        axes.set(xlabel="Minutes", ylabel=label)
        axes.legend()
    figure.savefig(arguments.plot, metadata={"Date": None})


if __name__ == "__main__":
    main()
