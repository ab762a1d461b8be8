"""A Pipecat claims agent with simulated models, for `compare_pipecat.py`."""

import os

# Set before any library is imported, so that the server contacts nothing.
os.environ["ORT_DISABLE_TELEMETRY"] = "1"
os.environ["OTEL_SDK_DISABLED"] = "true"
