"""A `reasoning` worker for an OpenAI-compatible chat endpoint. It plans no actions."""

import json
import os
from collections.abc import AsyncIterator

import node_pb2
from dialogue_pb2 import ANSWER_KIND_OPEN, ENDING_CONTINUE, Expectation, Plan, StepInput
from kiln_worker import Job, build_argument_parser, run_worker
from openai import AsyncOpenAI
from openai.types.chat import ChatCompletionMessageParam
from worker_pb2 import ReplyWords, Response

INSTRUCTIONS = (
    "You answer the phone for Kinross Mutual, an insurer. Reply in one or two short spoken "
    "sentences. You cannot look up, change or pay a claim, and must never say that you have."
)
MAX_HISTORY_MESSAGES = 20
MAX_REPLY_TOKENS = 60
REQUEST_TIMEOUT_S = 20


def build_history(step: StepInput) -> list[ChatCompletionMessageParam]:
    """Adds the previous replies as far as the caller heard them, and then her turn."""
    history: list[ChatCompletionMessageParam] = json.loads(step.state or "[]")
    heard_words = [
        word for reply in step.heard for word in reply.text.split()[: reply.heard_word_count]
    ]
    if heard_words:
        history.append({"role": "assistant", "content": " ".join(heard_words)})
    history.append({"role": "user", "content": step.transcript})
    return history[-MAX_HISTORY_MESSAGES:]


class ChatModel:
    def __init__(self, base_url: str, model: str) -> None:
        self.model = model
        self.client = AsyncOpenAI(
            base_url=base_url,
            api_key=os.environ.get("CHAT_API_KEY", "unused"),
            timeout=REQUEST_TIMEOUT_S,
            max_retries=0,
        )

    async def stream_reply(self, job: Job) -> AsyncIterator[Response]:
        history = build_history(job.request.reasoning)
        stream = await self.client.chat.completions.create(
            model=self.model,
            messages=[{"role": "system", "content": INSTRUCTIONS}, *history],
            max_tokens=MAX_REPLY_TOKENS,
            stream=True,
        )
        partial_word = ""
        # An abort closes the HTTP response, which tells the server to stop generating.
        async with stream:
            async for chunk in stream:
                text = "".join(choice.delta.content or "" for choice in chunk.choices)
                complete_text, _, partial_word = (partial_word + text).rpartition(" ")
                if words := complete_text.split():
                    yield Response(words=ReplyWords(text=" ".join(words)))
        plan = Plan(
            next_state=json.dumps(history),
            expectation=Expectation(kind=ANSWER_KIND_OPEN, digit_count=0),
            ending=ENDING_CONTINUE,
        )
        yield Response(words=ReplyWords(text=" ".join(partial_word.split()), plan=plan))


def main() -> None:
    parser = build_argument_parser(__doc__)
    parser.add_argument("--base-url", required=True, help="the endpoint's URL, ending in /v1")
    parser.add_argument("--model", required=True)
    arguments = parser.parse_args()
    model = ChatModel(arguments.base_url, arguments.model)
    run_worker(arguments, node_pb2.STAGE_REASONING, model.stream_reply)


if __name__ == "__main__":
    main()
