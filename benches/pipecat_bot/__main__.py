"""Serve Twilio's webhook and media streams on a free loopback port, and print its address."""

import argparse
import secrets
import socket
import sys

import uvicorn
from loguru import logger
from pipecat.frames.frames import TTSSpeakFrame
from pipecat.pipeline.pipeline import Pipeline
from pipecat.pipeline.worker import PipelineParams, PipelineWorker
from pipecat.processors.aggregators.llm_context import LLMContext
from pipecat.processors.aggregators.llm_response_universal import LLMContextAggregatorPair
from pipecat.serializers.twilio import TwilioFrameSerializer
from pipecat.transports.websocket.fastapi import FastAPIWebsocketParams, FastAPIWebsocketTransport
from pipecat.workers.runner import WorkerRunner
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route, WebSocketRoute
from starlette.websockets import WebSocket

from .services import (
    GREETING,
    SAMPLE_RATE,
    CallState,
    SimulatedLanguageModel,
    SimulatedRecognizer,
    SimulatedSynthesizer,
)
from .turn_taking import build_user_parameters


async def answer_call(request: Request) -> Response:
    return Response(
        f'<Response><Connect><Stream url="ws://{request.url.netloc}/stream">'
        f'<Parameter name="call_id" value="{secrets.token_hex(16)}"/></Stream></Connect>'
        "<Redirect>/end</Redirect></Response>"
    )


async def end_call(request: Request) -> Response:
    return Response("<Response><Hangup/></Response>")


async def run_call(websocket: WebSocket) -> None:
    is_tuned: bool = websocket.app.state.is_tuned
    await websocket.accept()
    await websocket.receive_json()  # The `connected` message.
    start = await websocket.receive_json()
    serializer = TwilioFrameSerializer(
        start["streamSid"], params=TwilioFrameSerializer.InputParams(auto_hang_up=False)
    )
    transport = FastAPIWebsocketTransport(
        websocket,
        FastAPIWebsocketParams(
            audio_in_enabled=True, audio_out_enabled=True, serializer=serializer
        ),
    )

    state = CallState()
    aggregators = LLMContextAggregatorPair(
        LLMContext(), user_params=build_user_parameters(state, is_tuned=is_tuned)
    )
    pipeline = Pipeline(
        [
            transport.input(),
            SimulatedRecognizer(state),
            aggregators.user(),
            SimulatedLanguageModel(state),
            SimulatedSynthesizer(state),
            transport.output(),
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

    async def cancel_worker(*_: object) -> None:
        await worker.cancel()

    transport.add_event_handler("on_client_disconnected", cancel_worker)
    await worker.queue_frame(TTSSpeakFrame(GREETING))
    runner = WorkerRunner(handle_sigint=False)
    await runner.add_workers(worker)
    await runner.run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("configuration", choices=["default", "tuned"])
    arguments = parser.parse_args()
    logger.remove()
    logger.add(sys.stderr, level="ERROR")

    application = Starlette(
        routes=[
            Route("/twilio/voice", answer_call, methods=["POST"]),
            Route("/end", end_call, methods=["POST"]),
            WebSocketRoute("/stream", run_call),
        ]
    )
    application.state.is_tuned = arguments.configuration == "tuned"
    listener = socket.create_server(("127.0.0.1", 0))
    print(f"127.0.0.1:{listener.getsockname()[1]}", flush=True)
    uvicorn.Server(uvicorn.Config(application, log_level="warning")).run([listener])


main()
