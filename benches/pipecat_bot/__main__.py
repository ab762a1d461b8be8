"""The agent with simulated models, for `compare_pipecat.py`."""

import argparse
import functools

from pipecat.frames.frames import TTSSpeakFrame
from pipecat.pipeline.pipeline import Pipeline
from pipecat.pipeline.worker import PipelineParams, PipelineWorker
from pipecat.processors.aggregators.llm_context import LLMContext
from pipecat.processors.aggregators.llm_response_universal import LLMContextAggregatorPair

from .server import Call, serve_calls
from .services import (
    GREETING,
    SAMPLE_RATE,
    CallState,
    SimulatedLanguageModel,
    SimulatedRecognizer,
    SimulatedSynthesizer,
)
from .turn_taking import build_user_parameters


async def build_worker(call: Call, *, is_tuned: bool) -> PipelineWorker:
    state = CallState()
    aggregators = LLMContextAggregatorPair(
        LLMContext(), user_params=build_user_parameters(state, is_tuned=is_tuned)
    )
    pipeline = Pipeline(
        [
            call.transport.input(),
            SimulatedRecognizer(state),
            aggregators.user(),
            SimulatedLanguageModel(state),
            SimulatedSynthesizer(state),
            call.transport.output(),
            aggregators.assistant(),
        ]
    )
    # Resampling to the default rates would destroy scripted audio, and cost more CPU.
    parameters = PipelineParams(audio_in_sample_rate=SAMPLE_RATE, audio_out_sample_rate=SAMPLE_RATE)
    if is_tuned:
        worker = PipelineWorker(
            pipeline,
            params=parameters,
            enable_rtvi=False,
            enable_turn_tracking=False,
            idle_timeout_secs=None,
        )
    else:
        worker = PipelineWorker(pipeline, params=parameters)
    await worker.queue_frame(TTSSpeakFrame(GREETING))
    return worker


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("configuration", choices=["default", "tuned"])
    arguments = parser.parse_args()
    serve_calls(functools.partial(build_worker, is_tuned=arguments.configuration == "tuned"))


main()
