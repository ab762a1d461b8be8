"""Pipecat claims agents, with simulated models and with real ones."""

import os

# Set before any library is imported, so that the server contacts nothing.
os.environ["ORT_DISABLE_TELEMETRY"] = "1"
os.environ["OTEL_SDK_DISABLED"] = "true"
# NumPy's BLAS otherwise keeps a spinning thread on every core.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
