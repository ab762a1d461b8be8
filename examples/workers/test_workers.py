"""Tests the protocol module against a stub controller, without loading a model."""

import asyncio
import struct
from collections.abc import AsyncIterator

import node_pb2
from chat_worker import build_history
from common_pb2 import CallId, Epoch
from dialogue_pb2 import HeardReply, StepInput
from kiln_worker import Job, Worker
from worker_pb2 import (
    FAILURE_REASON_ERROR,
    FAILURE_REASON_QUEUE_FULL,
    AsrRequest,
    Fence,
    FromWorker,
    Request,
    Response,
    ToWorker,
)

CALL_ID = CallId(high=1, low=2)
FENCE = Fence(call_id=CALL_ID, epoch=Epoch(term=1, attempt=2))
FAILING_REQUEST_ID = 13
LAST_REQUEST_ID = 99


def build_request(request_id: int, attempt: int = 1, asr: AsrRequest | None = None) -> Request:
    epoch = Epoch(term=1, attempt=attempt)
    return Request(request_id=request_id, call_id=CALL_ID, epoch=epoch, asr=asr)


async def read_message(reader: asyncio.StreamReader) -> bytes:
    (length,) = struct.unpack("<I", await reader.readexactly(4))
    return await reader.readexactly(length)


async def exchange_messages(slot_count: int, *messages: ToWorker) -> dict[int, Response]:
    """Returns the responses by request id. No job ends before the worker has handled `messages`."""
    may_finish = asyncio.Event()

    async def score_pause(job: Job) -> AsyncIterator[Response]:
        if job.request.request_id == LAST_REQUEST_ID:
            may_finish.set()
        await may_finish.wait()
        if job.request.request_id == FAILING_REQUEST_ID:
            raise ValueError
        yield Response(score=0.5)

    connections: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Queue()
    server = await asyncio.start_server(
        lambda reader, writer: connections.put((reader, writer)), "127.0.0.1", 0
    )
    worker = Worker(node_pb2.STAGE_TURN_DETECTOR, slot_count, score_pause)
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    task = asyncio.create_task(worker.serve_controller(address, 0, None))
    responses: dict[int, Response] = {}
    async with asyncio.timeout(30):
        reader, writer = await connections.get()
        assert node_pb2.Hello.FromString(await read_message(reader)).role == node_pb2.ROLE_WORKER
        for message in messages:
            body = message.SerializePartialToString()
            writer.write(struct.pack("<I", len(body)) + body)
        busy_count = 0
        while LAST_REQUEST_ID not in responses or busy_count:
            reply = FromWorker.FromString(await read_message(reader))
            responses |= {response.request_id: response for response in reply.responses}
            busy_count = reply.load.busy_count
    task.cancel()
    writer.close()
    server.close()
    return responses


def test_fence_aborts_earlier_and_later_requests_except_asr() -> None:
    first = ToWorker(requests=[build_request(1), build_request(2, asr=AsrRequest())])
    cancellation = ToWorker(fences=[FENCE], cancelled_request_ids=[4])
    last = ToWorker(
        requests=[build_request(3), build_request(4, 2), build_request(LAST_REQUEST_ID, 2)]
    )
    assert set(asyncio.run(exchange_messages(2, first, cancellation, last))) == {2, LAST_REQUEST_ID}


def test_model_errors_and_excess_requests_fail() -> None:
    requests = [
        build_request(request_id) for request_id in (FAILING_REQUEST_ID, LAST_REQUEST_ID, 1)
    ]
    responses = asyncio.run(exchange_messages(2, ToWorker(requests=requests)))
    assert responses[FAILING_REQUEST_ID].HasField("failure")
    assert responses[FAILING_REQUEST_ID].failure.reason == FAILURE_REASON_ERROR
    assert responses[1].failure.reason == FAILURE_REASON_QUEUE_FULL
    assert responses[LAST_REQUEST_ID].score == 0.5


def test_chat_history_holds_only_heard_words() -> None:
    step = StepInput(
        transcript="stop", heard=[HeardReply(text="one two three", heard_word_count=2)]
    )
    assert [message["content"] for message in build_history(step)] == ["one two", "stop"]
