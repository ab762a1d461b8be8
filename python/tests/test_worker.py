"""The worker and the agent, with the test in the controller's role."""

import asyncio
import json
import socket

from kiln_voice import Agent, Job, Rejected, Step
from kiln_voice.cluster import ClusterClient, build_argument_parser
from kiln_voice.proto import node_pb2, worker_pb2
from kiln_voice.proto.common_pb2 import CallId, Epoch
from kiln_voice.proto.dialogue_pb2 import StepInput
from kiln_voice.proto.worker_pb2 import Fence, FromWorker, Request, Response, ToWorker
from kiln_voice.worker import Worker

CALL_ID = CallId(high=1, low=2)


class Controller:
    """Stands in for a connection's writer. No job ends before `finish_jobs`."""

    def __init__(self, stage=node_pb2.STAGE_TURN_DETECTOR):
        self.worker = Worker(stage, 1, self.run_job)
        self.may_finish = asyncio.Event()
        self.finished_ids, self.responses = [], []

    async def run_job(self, job):
        await self.may_finish.wait()
        self.finished_ids.append(job.request.request_id)
        yield Response(score=1 / job.request.request_id)

    async def send_message(self, **fields):
        self.worker.handle_message(self, ToWorker(**fields))
        await asyncio.sleep(0)

    async def finish_jobs(self):
        self.may_finish.set()
        await self.worker.drain_jobs()
        failures = [response for response in self.responses if response.HasField("failure")]
        return {response.request_id: response.failure.reason for response in failures}

    def is_closing(self):
        return False

    def write(self, data):
        self.responses += FromWorker.FromString(data[4:]).responses

    async def drain(self):
        pass


def build_request(request_id, attempt=1, **fields):
    epoch = Epoch(term=1, attempt=attempt)
    return Request(request_id=request_id, call_id=CALL_ID, epoch=epoch, **fields)


def test_fence_aborts_running_queued_and_accompanying_requests():
    async def run_test():
        controller = Controller()
        await controller.send_message(requests=[build_request(1), build_request(2)])
        await controller.send_message(
            fences=[Fence(call_id=CALL_ID, epoch=Epoch(term=1, attempt=2))],
            cancelled_request_ids=[4],
            requests=[build_request(3), build_request(4, 2), build_request(5, 2)],
        )
        assert (await controller.finish_jobs(), controller.finished_ids) == ({}, [5])

    asyncio.run(run_test())


def test_queue_is_ordered_and_bounded():
    async def run_test():
        controller = Controller()
        guesses = [build_request(index, priority="PRIORITY_SPECULATIVE") for index in range(9)]
        await controller.send_message(
            requests=[*guesses, build_request(9)], promoted_request_ids=[5]
        )
        assert await controller.finish_jobs() == {
            0: worker_pb2.FAILURE_REASON_ERROR,
            8: worker_pb2.FAILURE_REASON_QUEUE_FULL,
        }
        assert controller.finished_ids == [0, 9, 5, 1, 2, 3, 4, 6, 7]
        await controller.send_message(requests=[build_request(10)])
        assert controller.responses[-1].failure.reason == worker_pb2.FAILURE_REASON_DRAINING

    asyncio.run(run_test())


def test_started_tool_is_not_interrupted():
    async def run_test():
        controller = Controller(node_pb2.STAGE_TOOL)
        await controller.send_message(requests=[build_request(1)])
        await controller.send_message(cancelled_request_ids=[1])
        await controller.finish_jobs()
        assert (controller.finished_ids, controller.responses) == ([1], [])

    asyncio.run(run_test())


def collect_responses(handler, **fields):
    async def run_handler():
        return [response async for response in handler(Job(Request(**fields)))]

    return asyncio.run(run_handler())


def test_agent_streams_whole_words_and_migrates_state():
    async def run_step(step):
        for fragment in ["He", "llo the", "re."]:
            step.say_fragment(fragment)

    agent = Agent(
        "test", run_step, greeting="", version=2, migrate_state=lambda _, state: {"count": state}
    )
    *streamed, last = collect_responses(agent.stream_reply, reasoning={"state": "4"})
    assert [response.words.text for response in [*streamed, last]] == ["Hello", "there."]
    assert (json.loads(last.words.plan.next_state), last.words.plan.agent_version) == (
        {"count": 4},
        2,
    )


def test_only_a_rejection_is_a_definite_failure():
    async def run_tool(call):
        raise Rejected if call.arguments else OSError

    agent = Agent("test", None, greeting="", tools={"pay": run_tool})
    for tool, arguments, expected in [
        ("pay", "1", "REJECTED"),
        ("pay", "0", "RETRY"),
        ("other", "1", "NEEDS_OPERATOR"),
    ]:
        [response] = collect_responses(
            agent.invoke_tool, tool={"tool": tool, "arguments": arguments}
        )
        assert worker_pb2.ToolStatus.Name(response.tool.status) == f"TOOL_STATUS_{expected}"


async def await_cancelled_future(_argument):
    future = asyncio.get_running_loop().create_future()
    future.cancel()
    await future


def test_cancelled_error_of_user_code_gets_a_response():
    agent = Agent("test", await_cancelled_future, greeting="", tools={"a": await_cancelled_future})

    async def run_request(handler, **fields):
        controller = Controller()
        controller.worker.handler = handler
        await controller.send_message(requests=[build_request(1, **fields)])
        await controller.finish_jobs()
        [response] = controller.responses
        return response.WhichOneof("kind")

    assert asyncio.run(run_request(agent.stream_reply)) == "failure"
    tool = {"tool": "a", "arguments": "{}"}
    assert asyncio.run(run_request(agent.invoke_tool, tool=tool)) == "tool"


def test_step_that_waits_after_a_word_sends_keepalives(monkeypatch):
    monkeypatch.setattr("kiln_voice.agent.KEEPALIVE_INTERVAL_S", 0.001, raising=False)

    async def run_test():
        may_finish, texts = asyncio.Event(), []

        async def run_step(step):
            step.say_text("Wait.")
            await may_finish.wait()
            step.say_fragment("Done.")

        async for response in Agent("test", run_step, greeting="").stream_reply(Job(Request())):
            texts.append(response.words.text)
            if texts.count("") == 20:
                may_finish.set()
        return texts

    assert asyncio.run(asyncio.wait_for(run_test(), 30)) == ["Wait.", *[""] * 20, "Done."]


def test_has_heard_matches_only_whole_words():
    heard = [{"text": "It is 2,400 pounds, or 7.50 more.", "heard_word_count": 7}]
    step = Step(StepInput(heard=heard), {}, "", print)
    assert step.has_heard("2,400 Pounds")
    assert not any(step.has_heard(phrase) for phrase in ["400 pounds", "50 more", "is 2", ""])


def test_connection_detects_a_peer_that_lost_power():
    options = []

    async def read_options(_reader, writer):
        connection = writer.get_extra_info("socket")
        options.append(connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
        for option in [socket.TCP_KEEPIDLE, socket.TCP_USER_TIMEOUT]:
            options.append(connection.getsockopt(socket.IPPROTO_TCP, option))

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
        client = ClusterClient(build_argument_parser(None).parse_args([address]), [])
        asyncio.run(client.run_connection(address, node_pb2.SERVICE_WORKER, "test", read_options))
    assert options == [1, 5, 4000]


def test_step_holds_the_turn_defers_an_action_and_switches_the_language():
    async def run_step(step: Step):
        step.hold_turn()
        step.add_action("file_report", {}, allow_deferral=True)
        step.switch_language("es")

    async def run_test():
        translations = {"es": worker_pb2.Translation(prompts={"greeting": "Hola."})}
        agent = Agent("claims", run_step, greeting="Hello.", translations=translations)
        assert agent.description.translations["es"].prompts["greeting"] == "Hola."
        job = Job(Request(reasoning=StepInput()))
        return [response async for response in agent.stream_reply(job)][-1].words.plan

    plan = asyncio.run(run_test())
    assert plan.is_provisional and plan.needs_closing_step and plan.accepts_last_words
    assert (plan.actions[0].is_deferrable, plan.language) == (True, "es")
