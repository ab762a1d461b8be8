"""Plots p90 latency against the `reasoning` stage's requests and slot time for a turn.

Each CSV row holds `voice_to_voice_ms.p90` and `stage_usage_per_turn.reasoning` of one `kiln bench`
report. Usage: plot_model_requests.py MEASUREMENTS.csv PLOT.svg. Requires matplotlib.
"""

import argparse
import csv
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

COST_LABELS = {"requests": "Requests a turn", "slot_ms": "Slot time a turn (ms)"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    with arguments.measurements.open(newline="") as file:
        rows = list(csv.DictReader(file))

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kiln"})
    figure = Figure(figsize=(9, 4), layout="constrained")
    for index, (column, label) in enumerate(COST_LABELS.items(), start=1):
        axes = figure.add_subplot(1, len(COST_LABELS), index)
        points = [(float(row[column]), float(row["p90_ms"])) for row in rows]
        axes.plot(*zip(*points, strict=True), "o-")
        for row, point in zip(rows, points, strict=True):
            axes.annotate(row["setting"], point, xytext=(5, 7), textcoords="offset points")
        axes.set(xlabel=label, ylabel="p90 voice-to-voice latency (ms)")
        axes.margins(0.15)
        axes.grid(alpha=0.3)
    figure.savefig(arguments.plot, metadata={"Date": None})


if __name__ == "__main__":
    main()
