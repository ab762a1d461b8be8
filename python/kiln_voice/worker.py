"""One stage's slots, queue, fences and draining (docs/protocols.md)."""

import asyncio
import contextlib
import logging
import random
import time
import traceback
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass, field

from .framing import read_message, write_message
from .proto import worker_pb2
from .proto.node_pb2 import STAGE_ASR, STAGE_TOOL, Stage, WorkerLoad
from .proto.worker_pb2 import (
    AgentDescription,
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
MAX_QUEUED_AUDIO_MESSAGES = 4096
QUEUED_JOBS_PER_SLOT = 8

logger = logging.getLogger("kiln_voice")


@dataclass
class Job:
    """One request and, for `asr`, its stream's audio."""

    request: Request
    audio: asyncio.Queue[StreamAudio] = field(
        default_factory=lambda: asyncio.Queue(MAX_QUEUED_AUDIO_MESSAGES)
    )


# Yields a job's responses without `request_id` and `epoch`. An abort cancels its task.
Handler = Callable[[Job], AsyncGenerator[Response, None]]
# A connection and a request id.
JobKey = tuple[asyncio.StreamWriter, int]


def log_exception(subject: str, error: BaseException) -> None:
    """Logs the type and the stack of `error`. Its text may quote the caller, so it is omitted."""
    stack = "".join(traceback.format_tb(error.__traceback__))
    logger.error("%s raised %s\n%s", subject, type(error).__name__, stack)


def raise_if_cancelled() -> None:
    """Raises if the current task is cancelled. Awaiting another cancelled task is only an error."""
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError


def is_fenced(request: Request, fence: Fence) -> bool:
    if request.call_id != fence.call_id:
        return False
    if request.HasField("asr") or request.HasField("tool"):
        return request.epoch.term < fence.epoch.term
    return (request.epoch.term, request.epoch.attempt) < (fence.epoch.term, fence.epoch.attempt)


class Worker:
    """Serves one stage to any number of controllers."""

    def __init__(
        self,
        stage: Stage,
        slot_count: int,
        handler: Handler,
        agent: AgentDescription | None = None,
        pool: str | None = None,
    ) -> None:
        self.handler = handler
        self.agent = agent
        self.pool = pool
        self.load = WorkerLoad(
            stage=stage, process_id=random.getrandbits(64), slot_count=slot_count
        )
        self.writers: set[asyncio.StreamWriter] = set()
        # The jobs that have been neither finished nor aborted.
        self.jobs: dict[JobKey, Job] = {}
        self.queue: list[JobKey] = []
        # The tasks that occupy a slot. An aborted one does until it has ended.
        self.tasks: dict[JobKey, asyncio.Task[None]] = {}

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.writers.add(writer)
        try:
            write_message(
                writer, FromWorker(load=self.update_load(), agent=self.agent, pool=self.pool)
            )
            self.broadcast_load()
            while True:
                self.handle_message(writer, ToWorker.FromString(await read_message(reader)))
                await writer.drain()
        finally:
            self.writers.remove(writer)
            for key in [key for key in self.jobs if key[0] is writer]:
                self.abort_job(key)

    async def drain_jobs(self) -> None:
        """Refuses new requests, and returns when the accepted ones have ended."""
        self.load.is_draining = True
        self.broadcast_load()
        while self.tasks:
            await asyncio.wait(self.tasks.values())

    def handle_message(self, writer: asyncio.StreamWriter, message: ToWorker) -> None:
        def is_cancelled(request: Request) -> bool:
            is_stale = any(is_fenced(request, fence) for fence in message.fences)
            return is_stale or request.request_id in message.cancelled_request_ids

        has_cancellations = bool(message.fences or message.cancelled_request_ids)
        for key, job in list(self.jobs.items()) if has_cancellations else []:
            if key[0] is writer and is_cancelled(job.request):
                self.abort_job(key)
        for request in message.requests:
            if not is_cancelled(request):
                self.accept_request(writer, request)
        for request_id in message.promoted_request_ids:
            if promoted_job := self.jobs.get((writer, request_id)):
                promoted_job.request.priority = worker_pb2.PRIORITY_COMMITTED
        for audio in message.audio:
            if stream := self.jobs.get((writer, audio.request_id)):
                if stream.audio.full():
                    self.fail_job((writer, audio.request_id), worker_pb2.FAILURE_REASON_QUEUE_FULL)
                else:
                    stream.audio.put_nowait(audio)
        if message.requests_load or has_cancellations:
            write_message(writer, FromWorker(load=self.update_load()))

    def accept_request(self, writer: asyncio.StreamWriter, request: Request) -> None:
        key = (writer, request.request_id)
        self.jobs[key] = Job(request)
        self.queue.append(key)
        if self.load.is_draining:
            return self.fail_job(key, worker_pb2.FAILURE_REASON_DRAINING)
        self.start_queued_jobs()
        # A stream would occupy its slot for the whole call.
        queue_limit = 0 if self.load.stage == STAGE_ASR else QUEUED_JOBS_PER_SLOT
        if len(self.queue) > queue_limit * self.load.slot_count:
            self.fail_job(self.queue[-1], worker_pb2.FAILURE_REASON_QUEUE_FULL)

    def start_queued_jobs(self) -> None:
        self.queue.sort(
            key=lambda key: (self.jobs[key].request.priority, -self.jobs[key].request.confidence)
        )
        while self.queue and len(self.tasks) < self.load.slot_count:
            self.start_job(self.queue.pop(0))

    def start_job(self, key: JobKey) -> None:
        started_ns = time.monotonic_ns()

        def free_slot(_task: object) -> None:
            self.load.total_busy_us += (time.monotonic_ns() - started_ns) // 1000
            del self.tasks[key]
            self.jobs.pop(key, None)
            self.start_queued_jobs()
            write_message(key[0], FromWorker(load=self.update_load()))

        self.tasks[key] = asyncio.create_task(self.run_job(key, self.jobs[key]))
        self.tasks[key].add_done_callback(free_slot)

    async def run_job(self, key: JobKey, job: Job) -> None:
        try:
            async with contextlib.aclosing(self.handler(job)) as responses:
                async for response in responses:
                    self.send_response(key, response)
                    await key[0].drain()
        except (Exception, asyncio.CancelledError) as error:
            raise_if_cancelled()
            log_exception("the handler", error)
            self.send_response(
                key, Response(failure=Failure(reason=worker_pb2.FAILURE_REASON_ERROR))
            )

    def abort_job(self, key: JobKey) -> None:
        del self.jobs[key]
        self.load.total_aborts += 1
        if key not in self.tasks:
            self.queue.remove(key)
        # A tool's request may have been sent, so it runs to its end.
        elif self.load.stage != STAGE_TOOL:
            self.tasks[key].cancel()

    def fail_job(self, key: JobKey, reason: worker_pb2.FailureReason) -> None:
        self.send_response(key, Response(failure=Failure(reason=reason)))
        self.abort_job(key)

    def send_response(self, key: JobKey, response: Response) -> None:
        if job := self.jobs.get(key):
            response.request_id = job.request.request_id
            response.epoch.CopyFrom(job.request.epoch)
            write_message(key[0], FromWorker(load=self.update_load(), responses=[response]))

    def broadcast_load(self) -> None:
        for writer in self.writers:
            write_message(writer, FromWorker(load=self.update_load()))

    def update_load(self) -> WorkerLoad:
        self.load.busy_count = len(self.tasks)
        self.load.queued_count = len(self.queue)
        self.load.controller_count = len(self.writers)
        return self.load
