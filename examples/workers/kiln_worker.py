"""The worker protocol (docs/worker-protocol.md): connections, slots, fences and cancellation."""

import argparse
import asyncio
import contextlib
import logging
import random
import ssl
import struct
from collections import deque
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from pathlib import Path

import node_pb2
from google.protobuf.message import DecodeError, Message
from worker_pb2 import (
    FAILURE_REASON_ERROR,
    FAILURE_REASON_QUEUE_FULL,
    Failure,
    Fence,
    FromWorker,
    Request,
    Response,
    StreamAudio,
    ToWorker,
)

FRAME_BYTES = 160
SAMPLE_RATE = 8000
MAX_MESSAGE_BYTES = 16 << 20
MAX_QUEUED_AUDIO_MESSAGES = 4096
CANCELLATION_HISTORY_LENGTH = 1024
CONNECT_TIMEOUT_S = 2.0
RECONNECT_DELAY_S = 0.5

logger = logging.getLogger(__name__)


@dataclass
class Job:
    """One request and, for `asr`, its stream's audio."""

    request: Request
    audio: asyncio.Queue[StreamAudio] = field(
        default_factory=lambda: asyncio.Queue(MAX_QUEUED_AUDIO_MESSAGES)
    )


# Yields a job's responses without `request_id` and `epoch`. An abort cancels its task.
Handler = Callable[[Job], AsyncIterator[Response]]


def is_fenced(request: Request, fence: Fence) -> bool:
    if request.call_id != fence.call_id:
        return False
    if request.HasField("asr") or request.HasField("tool"):
        return request.epoch.term < fence.epoch.term
    return (request.epoch.term, request.epoch.attempt) < (fence.epoch.term, fence.epoch.attempt)


class Worker:
    """Serves one stage. A request that finds no free slot is refused, not queued."""

    def __init__(self, stage: node_pb2.Stage, slot_count: int, handler: Handler) -> None:
        self.stage = stage
        self.slot_count = slot_count
        self.handler = handler
        self.process_id = random.getrandbits(64)
        self.connections: set[Connection] = set()

    def count_jobs(self) -> int:
        return sum(len(connection.jobs) for connection in self.connections)

    def build_load(self) -> node_pb2.WorkerLoad:
        return node_pb2.WorkerLoad(
            stage=self.stage,
            process_id=self.process_id,
            slot_count=self.slot_count,
            busy_count=self.count_jobs(),
            queued_count=0,
            controller_count=len(self.connections),
            is_draining=False,
            # This worker collects no statistics.
            total_busy_us=0,
            total_dead_us=0,
            total_aborts=0,
        )

    async def serve_controller(self, address: str, zone: int, tls: ssl.SSLContext | None) -> None:
        """Serves the controller at `address` forever, reconnecting as needed."""
        host, port = address.rsplit(":", 1)
        hello = node_pb2.Hello(
            protocol_version=1,
            service=node_pb2.SERVICE_WORKER,
            name=f"python-{self.process_id:016x}",
            role=node_pb2.ROLE_WORKER,
            zone=zone,
        )
        while True:
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    reader, writer = await asyncio.open_connection(
                        host, int(port), ssl=tls, server_hostname="kiln-node" if tls else None
                    )
                logger.info("connected to %s", address)
                with contextlib.closing(writer):
                    await Connection(self, writer).serve_messages(hello, reader)
            except (OSError, EOFError, DecodeError) as error:
                logger.warning("connection to %s failed: %r", address, error)
            await asyncio.sleep(RECONNECT_DELAY_S)


class Connection:
    """One controller's requests."""

    def __init__(self, worker: Worker, writer: asyncio.StreamWriter) -> None:
        self.worker = worker
        self.writer = writer
        self.jobs: dict[int, tuple[Job, asyncio.Task[None]]] = {}
        # A cancellation may overtake its request.
        self.fences: deque[Fence] = deque(maxlen=CANCELLATION_HISTORY_LENGTH)
        self.cancelled_ids: deque[int] = deque(maxlen=CANCELLATION_HISTORY_LENGTH)

    async def serve_messages(self, hello: node_pb2.Hello, reader: asyncio.StreamReader) -> None:
        self.worker.connections.add(self)
        try:
            self.send_message(hello)
            self.send_message(FromWorker(load=self.worker.build_load()))
            while True:
                (length,) = struct.unpack("<I", await reader.readexactly(4))
                if length > MAX_MESSAGE_BYTES:
                    raise DecodeError(f"message length {length} exceeds {MAX_MESSAGE_BYTES}")
                self.handle_message(ToWorker.FromString(await reader.readexactly(length)))
                await self.writer.drain()
        finally:
            self.worker.connections.remove(self)
            for request_id in list(self.jobs):
                self.abort_job(request_id)

    def handle_message(self, message: ToWorker) -> None:
        self.fences.extend(message.fences)
        self.cancelled_ids.extend(message.cancelled_request_ids)
        for request_id, (job, _) in list(self.jobs.items()):
            is_stale = any(is_fenced(job.request, fence) for fence in message.fences)
            if is_stale or request_id in message.cancelled_request_ids:
                self.abort_job(request_id)
        for request in message.requests:
            self.start_job(request)
        for audio in message.audio:
            if audio.request_id not in self.jobs:
                continue
            job, _ = self.jobs[audio.request_id]
            if job.audio.full():
                self.abort_job(audio.request_id)
                self.refuse_request(job.request)
            else:
                job.audio.put_nowait(audio)
        if message.requests_load or message.fences or message.cancelled_request_ids:
            self.send_message(FromWorker(load=self.worker.build_load()))

    def start_job(self, request: Request) -> None:
        is_stale = any(is_fenced(request, fence) for fence in self.fences)
        if is_stale or request.request_id in self.cancelled_ids:
            return
        if self.worker.count_jobs() >= self.worker.slot_count:
            self.refuse_request(request)
            return
        job = Job(request)
        self.jobs[request.request_id] = (job, asyncio.create_task(self.run_job(job)))

    def abort_job(self, request_id: int) -> None:
        _, task = self.jobs.pop(request_id)
        task.cancel()

    async def run_job(self, job: Job) -> None:
        try:
            async for response in self.worker.handler(job):
                self.send_response(job.request, response)
                await self.writer.drain()
        except Exception as error:
            # An exception's text may quote the transcript, which must stay out of process logs.
            logger.error("request %d failed: %s", job.request.request_id, type(error).__name__)
            self.send_response(job.request, Response(failure=Failure(reason=FAILURE_REASON_ERROR)))
        self.jobs.pop(job.request.request_id, None)
        self.send_message(FromWorker(load=self.worker.build_load()))

    def refuse_request(self, request: Request) -> None:
        self.send_response(request, Response(failure=Failure(reason=FAILURE_REASON_QUEUE_FULL)))

    def send_response(self, request: Request, response: Response) -> None:
        response.request_id = request.request_id
        response.epoch.CopyFrom(request.epoch)
        self.send_message(FromWorker(load=self.worker.build_load(), responses=[response]))

    def send_message(self, message: Message) -> None:
        body = message.SerializeToString()
        self.writer.write(struct.pack("<I", len(body)) + body)


def build_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("controllers", nargs="+", metavar="HOST:PORT", help="controllers to serve")
    parser.add_argument("--slots", type=int, default=16, help="concurrent requests")
    parser.add_argument("--zone", type=int, default=0, choices=range(3))
    parser.add_argument("--tls-directory", type=Path, help="the cluster's certificates")
    return parser


def run_worker(arguments: argparse.Namespace, stage: node_pb2.Stage, handler: Handler) -> None:
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logger.setLevel(logging.INFO)
    tls = None
    if directory := arguments.tls_directory:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(directory / "ca.pem")
        tls.load_cert_chain(directory / "node.pem", directory / "node.key")
    worker = Worker(stage, arguments.slots, handler)

    async def serve_controllers() -> None:
        async with asyncio.TaskGroup() as tasks:
            for address in arguments.controllers:
                tasks.create_task(worker.serve_controller(address, arguments.zone, tls))

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve_controllers())
