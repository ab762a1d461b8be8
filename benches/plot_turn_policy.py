"""Plots p90 latency against cut-offs from the CSV columns p90_ms, cut_off_percent and settings.

Usage: plot_turn_policy.py MEASUREMENTS.csv PLOT.svg. Requires matplotlib.
"""

import argparse
import csv
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FormatStrFormatter


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    with arguments.measurements.open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["p90_ms"] != "inf"]
    rows.sort(key=lambda row: float(row["cut_off_percent"]))

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kiln"})
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.add_subplot()
    for label, is_timer in [("Silence timer", True), ("Presets", False)]:
        series = [row for row in rows if ("silence_timer" in row["settings"]) == is_timer]
        cut_offs = [float(row["cut_off_percent"]) for row in series]
        latencies = [float(row["p90_ms"]) for row in series]
        axes.plot(cut_offs, latencies, "s--" if is_timer else "o-", label=label)
        for row, cut_off, latency in zip(series, cut_offs, latencies, strict=True):
            name = row["settings"].rsplit("=", 1)[-1] + (" ms" if is_timer else "")
            axes.annotate(name, (cut_off, latency), xytext=(5, 7), textcoords="offset points")
    axes.set(xscale="log", xlim=(0.1, 10), ylim=(0, 3400))
    axes.set(xlabel="Turns cut off (%)", ylabel="p90 voice-to-voice latency (ms)")
    axes.set_xticks([0.1, 0.2, 0.5, 1, 2, 5, 10])
    axes.xaxis.set_major_formatter(FormatStrFormatter("%g"))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.plot, metadata={"Date": None})


if __name__ == "__main__":
    main()
