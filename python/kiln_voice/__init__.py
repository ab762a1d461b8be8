"""Agents, tools and stages for Kiln. See docs/agents.md#python."""

from .agent import Agent, NeedsOperator, Rejected, ToolCall
from .cluster import build_argument_parser, run_worker
from .step import Result, Step
from .worker import FRAME_BYTES, SAMPLE_RATE, Handler, Job

__all__ = [
    "FRAME_BYTES",
    "SAMPLE_RATE",
    "Agent",
    "Handler",
    "Job",
    "NeedsOperator",
    "Rejected",
    "Result",
    "Step",
    "ToolCall",
    "build_argument_parser",
    "run_worker",
]
