"""An agent and its tools, served as a `reasoning` and a `tool` worker."""

import asyncio
import json
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from .cluster import build_argument_parser, run_workers
from .proto import worker_pb2
from .proto.dialogue_pb2 import AgentId
from .proto.node_pb2 import STAGE_REASONING, STAGE_TOOL
from .proto.worker_pb2 import (
    AgentDescription,
    ReplyWords,
    Response,
    ToolResponse,
    Translation,
    WordLists,
)
from .step import Step
from .worker import Job, Worker, log_exception, raise_if_cancelled

# The controller's limit for an attempt is 35 s.
TOOL_TIMEOUT_S = 30.0
# Well below the controller's `progress_timeout_ms`.
KEEPALIVE_INTERVAL_S = 0.5
# After a word, these let a step wait for 10 s.
MAX_KEEPALIVE_COUNT = 20


@dataclass(frozen=True)
class ToolCall:
    """One attempt at an action. The external system must deduplicate by `idempotency_key`."""

    arguments: dict[str, Any]
    idempotency_key: str


class Rejected(Exception):
    """The action definitely had no effect. After any other exception, it is retried."""


class NeedsOperator(Exception):
    """No retry can determine the outcome, so the action is parked."""


StepFunction = Callable[[Step], Awaitable[None]]
Tool = Callable[[ToolCall], Awaitable[Any]]


async def add_keepalives(texts: asyncio.Queue[str | None]) -> AsyncGenerator[str, None]:
    """Yields `texts` up to `None`, and "" at intervals while the step waits after a word."""
    remaining_count = 0
    while True:
        try:
            async with asyncio.timeout(KEEPALIVE_INTERVAL_S if remaining_count else None):
                text = await texts.get()
            remaining_count = MAX_KEEPALIVE_COUNT
        except TimeoutError:
            text, remaining_count = "", remaining_count - 1
        if text is None:
            return
        yield text


class Agent:
    """The agent of the cluster file's `[agent.NAME]` table.

    `run_step` is an async function of a `Step`, and `tools` has async functions of a `ToolCall` by
    name. With `can_continue`, `run_step` continues from `step.text`, so its first clause may play
    early. `migrate_state(version, state)` converts the state that an earlier `version` wrote.
    `word_lists` and `translations` serve languages other than English.
    """

    def __init__(
        self,
        name: str,
        run_step: StepFunction,
        *,
        greeting: str,
        tools: dict[str, Tool] | None = None,
        version: int = 0,
        migrate_state: Callable[[int, Any], dict[str, Any]] = lambda _version, state: state,
        can_continue: bool = False,
        word_lists: WordLists | None = None,
        prompts: dict[str, str] | None = None,
        language: str | None = None,
        translations: dict[str, Translation] | None = None,
    ) -> None:
        self.run_step = run_step
        self.tools = tools or {}
        self.migrate_state = migrate_state
        self.can_continue = can_continue
        self.description = AgentDescription(
            id=AgentId(name=name, version=version),
            prompts={"greeting": greeting, **(prompts or {})},
            word_lists=word_lists,
            language=language,
            translations=translations,
        )

    def run(self) -> None:
        """Parses the command line, serves the agent until SIGTERM or SIGINT, and then drains."""
        arguments = build_argument_parser(
            f"Serves the agent {self.description.id.name}.", slot_count=256
        ).parse_args()
        stages = [(STAGE_REASONING, self.stream_reply), (STAGE_TOOL, self.invoke_tool)]
        run_workers(
            arguments,
            [
                Worker(stage, arguments.slots, handler, self.description)
                for stage, handler in stages
            ],
        )

    async def stream_reply(self, job: Job) -> AsyncGenerator[Response, None]:
        step_input, version = job.request.reasoning, self.description.id.version
        if job.request.reply_prefix and not self.can_continue:
            raise ValueError("reply_prefix is set, but can_continue is not")
        state = json.loads(step_input.state or "{}")
        if step_input.state and step_input.state_version < version:
            state = self.migrate_state(step_input.state_version, state)
        texts: asyncio.Queue[str | None] = asyncio.Queue()
        step = Step(step_input, state, job.request.reply_prefix, texts.put_nowait)
        task = asyncio.ensure_future(self.run_step(step))
        task.add_done_callback(lambda _task: texts.put_nowait(None))
        try:
            async for text in add_keepalives(texts):
                yield Response(words=ReplyWords(text=text, can_continue=self.can_continue))
            await task
        finally:
            task.cancel()
        step.plan.next_state, step.plan.agent_version = json.dumps(step.state), version
        yield Response(words=ReplyWords(text=step.unsent_text, plan=step.plan))

    async def invoke_tool(self, job: Job) -> AsyncGenerator[Response, None]:
        request = job.request.tool
        status, body = worker_pb2.TOOL_STATUS_RETRY, ""
        try:
            # Not a rejection: another version may have applied an earlier attempt.
            if request.tool not in self.tools:
                raise NeedsOperator
            call = ToolCall(json.loads(request.arguments), request.idempotency_key)
            result = await asyncio.wait_for(self.tools[request.tool](call), TOOL_TIMEOUT_S)
            status, body = (
                worker_pb2.TOOL_STATUS_SUCCEEDED,
                json.dumps({} if result is None else result),
            )
        except Rejected as error:
            status, body = worker_pb2.TOOL_STATUS_REJECTED, json.dumps({"error": str(error)})
        except NeedsOperator:
            status = worker_pb2.TOOL_STATUS_NEEDS_OPERATOR
        except (Exception, asyncio.CancelledError) as error:
            raise_if_cancelled()
            log_exception(f"the tool {request.tool}", error)
        yield Response(tool=ToolResponse(status=status, body=body))
