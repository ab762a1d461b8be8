"""The agent with real models and Pipecat's default turn taking, for `spoken_calls`.

Its dialogue is Kiln's claims agent, through `kiln chat`. The arguments are that program, and a
directory that receives each call's clauses and payments.
"""

import asyncio
import contextlib
import json
import sys
from pathlib import Path

from loguru import logger
from pipecat.audio.turn.smart_turn.local_smart_turn_v3 import LocalSmartTurnAnalyzerV3
from pipecat.audio.vad.silero import SileroVADAnalyzer
from pipecat.frames.frames import Frame, LLMContextFrame, StartFrame, TTSSpeakFrame
from pipecat.pipeline.pipeline import Pipeline
from pipecat.pipeline.worker import PipelineParams, PipelineWorker
from pipecat.processors.aggregators.dtmf_aggregator import DTMFAggregator
from pipecat.processors.aggregators.llm_context import LLMContext
from pipecat.processors.aggregators.llm_response_universal import (
    LLMContextAggregatorPair,
    LLMUserAggregatorParams,
)
from pipecat.processors.frame_processor import FrameDirection, FrameProcessor
from pipecat.utils.string import match_endofsentence

from .server import Call, serve_calls
from .speech_models import RECOGNIZER_RATE_HZ, VOICE, MoonshineRecognizer, PiperSynthesizer

KEYPAD_PREFIX = "[key "
# As long as Kiln waits after the last expected key.
KEYPAD_TIMEOUT_S = 0.9
IDLE_TIMEOUT_S = 5
# `kiln chat` acts after these once the caller is silent, and then adds its own reprompt.
ANNOUNCEMENTS, REPROMPT = ("Opening that claim", "Paying "), "Are you still there?"


class ClaimsAgent(FrameProcessor):
    def __init__(self, path: Path, process: asyncio.subprocess.Process) -> None:
        super().__init__()
        assert process.stdin and process.stdout
        self.path, self.input, self.output = path, process.stdin, process.stdout
        self.last_reply = ""

    def write_line(self, line: str) -> None:
        with self.path.open("a") as file:
            print(line, file=file)

    async def speak_reply(self, *_: object) -> None:
        text = self.last_reply
        while text:
            end = match_endofsentence(text) or len(text)
            await self.push_frame(TTSSpeakFrame(text[:end]))
            text = text[end:].strip()

    async def read_replies(self) -> None:
        policy_number = ""
        async for data in self.output:
            speaker, _, text = data.decode().partition(":")
            text = text.strip()
            self.write_line(f"{speaker}: {text}")
            if speaker == "agent" and text != REPROMPT:
                self.last_reply = text
                await self.speak_reply()
                if any(announcement in text for announcement in ANNOUNCEMENTS):
                    self.input.write(b"\n")
            elif text.startswith("open_claim "):
                policy_number = json.loads(text[text.find("{") : text.rfind("}") + 1])[
                    "policy_number"
                ]
            elif text.startswith("pay_offer ") and text.endswith("Succeeded"):
                self.write_line(f"paid {policy_number}")

    async def process_frame(self, frame: Frame, direction: FrameDirection) -> None:
        await super().process_frame(frame, direction)
        if isinstance(frame, LLMContextFrame):
            message = frame.context.get_messages()[-1]
            text = str(message.get("content")) if isinstance(message, dict) else ""
            if KEYPAD_PREFIX in text:
                text = f"{KEYPAD_PREFIX}{text.rpartition(KEYPAD_PREFIX)[2].split()[0]}]"
            with contextlib.suppress(RuntimeError):  # The agent has ended the call.
                self.input.write(f"{text}\n".encode())
            return
        await self.push_frame(frame, direction)
        if isinstance(frame, StartFrame):
            self.reader = self.create_task(self.read_replies())

    async def cleanup(self) -> None:
        await super().cleanup()  # type: ignore[no-untyped-call]
        await self.cancel_task(self.reader)
        self.input.close()


async def build_worker(call: Call) -> PipelineWorker:
    program, directory = sys.argv[1:]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(program, "chat", stdin=pipe, stdout=pipe)
    agent = ClaimsAgent(Path(directory) / call.call_id, process)
    user_parameters = LLMUserAggregatorParams(
        vad_analyzer=SileroVADAnalyzer(), user_idle_timeout=IDLE_TIMEOUT_S
    )
    aggregators = LLMContextAggregatorPair(LLMContext(), user_params=user_parameters)
    # An interruption without words discards the question.
    aggregators.user().add_event_handler("on_user_turn_idle", agent.speak_reply)
    pipeline = Pipeline(
        [
            call.transport.input(),
            DTMFAggregator(timeout=KEYPAD_TIMEOUT_S, prefix=KEYPAD_PREFIX),
            MoonshineRecognizer(),
            aggregators.user(),
            agent,
            PiperSynthesizer(agent.write_line),
            call.transport.output(),
            aggregators.assistant(),
        ]
    )
    parameters = PipelineParams(audio_in_sample_rate=RECOGNIZER_RATE_HZ, audio_out_sample_rate=8000)
    return PipelineWorker(pipeline, params=parameters)


logger.remove()
# The first use of each imports modules, which would block the first call.
LocalSmartTurnAnalyzerV3()
list(VOICE.synthesize("Hello."))
match_endofsentence("Hello. Goodbye.")
serve_calls(build_worker)
