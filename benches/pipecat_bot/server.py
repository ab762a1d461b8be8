"""Serves Twilio's webhook and media streams on a free loopback port, and prints its address."""

import secrets
import socket
import sys
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import uvicorn
from loguru import logger
from pipecat.pipeline.worker import PipelineWorker
from pipecat.serializers.twilio import TwilioFrameSerializer
from pipecat.transports.websocket.fastapi import FastAPIWebsocketParams, FastAPIWebsocketTransport
from pipecat.workers.runner import WorkerRunner
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route, WebSocketRoute
from starlette.websockets import WebSocket


@dataclass
class Call:
    call_id: str
    transport: FastAPIWebsocketTransport


async def answer_call(request: Request) -> Response:
    return Response(
        f'<Response><Connect><Stream url="ws://{request.url.netloc}/stream">'
        f'<Parameter name="call_id" value="{secrets.token_hex(16)}"/></Stream></Connect>'
        "<Redirect>/end</Redirect></Response>"
    )


async def end_call(request: Request) -> Response:
    return Response("<Response><Hangup/></Response>")


def serve_calls(build_worker: Callable[[Call], Awaitable[PipelineWorker]]) -> None:
    async def run_call(websocket: WebSocket) -> None:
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
        worker = await build_worker(Call(start["start"]["customParameters"]["call_id"], transport))

        async def cancel_worker(*_: object) -> None:
            await worker.cancel()

        transport.add_event_handler("on_client_disconnected", cancel_worker)
        runner = WorkerRunner(handle_sigint=False)
        await runner.add_workers(worker)
        await runner.run()

    logger.remove()
    logger.add(sys.stderr, level="ERROR")
    application = Starlette(
        routes=[
            Route("/twilio/voice", answer_call, methods=["POST"]),
            Route("/end", end_call, methods=["POST"]),
            WebSocketRoute("/stream", run_call),
        ]
    )
    listener = socket.create_server(("127.0.0.1", 0))
    print(f"127.0.0.1:{listener.getsockname()[1]}", flush=True)
    uvicorn.Server(uvicorn.Config(application, log_level="warning")).run([listener])
