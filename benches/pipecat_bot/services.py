"""Pipecat services that wait for the reference profile's delays.

They have no slot limits, slow spells, missing finals or claims requests, which favours Pipecat.
"""

import asyncio
import math
import random
import tomllib
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from pathlib import Path

from pipecat.frames.frames import (
    Frame,
    InterimTranscriptionFrame,
    LLMContextFrame,
    LLMFullResponseEndFrame,
    LLMFullResponseStartFrame,
    LLMTextFrame,
    TranscriptionFrame,
    TTSAudioRawFrame,
)
from pipecat.processors.frame_processor import FrameDirection, FrameProcessor
from pipecat.services.settings import STTSettings, TTSSettings
from pipecat.services.stt_service import STTService
from pipecat.services.tts_service import TTSService

from .scripted_audio import FRAME_S, decode_caller_frame, encode_agent_frame, is_speech

SAMPLE_RATE = 8000
PROFILE = tomllib.loads((Path(__file__).parents[2] / "profiles/reference.toml").read_text())
Z_P99 = 2.3263
DIGITS = set("zero one two three four five six seven eight nine".split())
GREETING = "Hello, this is Kinross Mutual claims. What is your policy number?"
# The first reply with a keyword in the caller's turn is used.
REPLIES = [
    ({"goodbye", "bye"}, "Thank you for calling Kinross Mutual, and take good care. Goodbye."),
    ({"wait"}, "The offer has not been paid on this call. Is there anything else?"),
    ({"yes"}, "Your 4300 pounds has been paid, and the reference is 1. Is there anything else?"),
    (
        {"payout", "settle", "offer"},
        "I have checked your claim. Our offer is 4300 pounds. Do you approve?",
    ),
]


@dataclass
class CallState:
    turn: int = 0
    has_policy: bool = False
    last_word_score: float = 0.0


def draw_delay_s(stage: str, key: str, *, can_stall: bool = True) -> float:
    p50, p99 = PROFILE[stage][key]
    delay_s: float = (
        min(random.lognormvariate(math.log(p50), math.log(p99 / p50) / Z_P99), 2 * p99) / 1000
    )
    if can_stall and random.random() < PROFILE[stage]["stall_probability"]:
        delay_s += draw_delay_s("common", "stall_ms", can_stall=False)
    return delay_s


def choose_reply(state: CallState, transcript: str) -> str:
    words = transcript.split()
    if not state.has_policy and DIGITS.intersection(words):
        state.has_policy = True
        return "Thank you, I have found that policy for you. Please tell me what happened?"
    replies = (reply for keywords, reply in REPLIES if keywords.intersection(words))
    return next(replies, "Thank you, I have made a note of those details. Is there anything else?")


class SimulatedRecognizer(STTService):
    def __init__(self, state: CallState) -> None:
        profile = PROFILE["asr"]
        final_p99_s = (profile["final_context_ms"] + profile["final_delay_ms"][1]) / 1000
        super().__init__(
            ttfs_p99_latency=final_p99_s, settings=STTSettings(model=None, language=None)
        )
        self.state = state
        self.partial_interval_frames = round(profile["partial_interval_ms"] / 1000 / FRAME_S)
        self.context_frames = round(profile["final_context_ms"] / 1000 / FRAME_S)
        self.words: list[str] = []
        self.partial = ""
        self.last_position = 0
        self.frame_count = 0
        self.silent_frames = 0

    async def run_stt(self, audio: bytes) -> AsyncGenerator[Frame | None, None]:
        self.frame_count += 1
        self.silent_frames += 1
        if is_speech(audio) and (word := decode_caller_frame(audio)):
            if self.words[-1:] != [word.text] or word.position <= self.last_position:
                self.partial = " ".join([*self.words, word.mishearing or word.text])
                self.words.append(word.text)
            self.last_position, self.silent_frames = word.position, 0
            self.state.last_word_score = word.score
        if self.partial and self.frame_count % self.partial_interval_frames == 0:
            delay_s = draw_delay_s("asr", "partial_delay_ms", can_stall=False)
            self.create_task(
                self.push_later(InterimTranscriptionFrame(self.partial, "", ""), delay_s)
            )
            self.partial = ""
        if self.words and self.silent_frames == self.context_frames:
            final = TranscriptionFrame(" ".join(self.words), "", "", finalized=True)
            self.create_task(self.push_later(final, draw_delay_s("asr", "final_delay_ms")))
            self.words = []
        yield None

    async def push_later(self, frame: Frame, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await self.push_frame(frame)


class SimulatedLanguageModel(FrameProcessor):
    def __init__(self, state: CallState) -> None:
        super().__init__()
        self.state = state

    async def process_frame(self, frame: Frame, direction: FrameDirection) -> None:
        await super().process_frame(frame, direction)
        if not isinstance(frame, LLMContextFrame):
            await self.push_frame(frame, direction)
            return
        message = frame.context.get_messages()[-1]
        reply = choose_reply(
            self.state, str(message.get("content")) if isinstance(message, dict) else ""
        )
        self.state.turn += 1
        await self.push_frame(LLMFullResponseStartFrame())
        await asyncio.sleep(draw_delay_s("reasoning", "first_token_ms"))
        for word in reply.split():
            await self.push_frame(LLMTextFrame(word + " "))
            await asyncio.sleep(1 / PROFILE["reasoning"]["words_per_s"])
        await self.push_frame(LLMFullResponseEndFrame())


class SimulatedSynthesizer(TTSService):
    def __init__(self, state: CallState) -> None:
        super().__init__(
            push_start_frame=True,
            push_stop_frames=True,
            stop_frame_timeout_s=20,
            settings=TTSSettings(model=None, voice=None, language=None),
        )
        self.state = state

    async def run_tts(self, text: str, context_id: str) -> AsyncGenerator[Frame | None, None]:
        profile = PROFILE["tts"]
        words, turn = text.encode().split(), self.state.turn
        word_frames = round(60 / profile["speech_rate_wpm"] / FRAME_S)
        chunk_frames = round(profile["chunk_ms"] / 1000 / FRAME_S)
        indexes = range(len(words) * word_frames)
        await asyncio.sleep(draw_delay_s("tts", "first_audio_ms"))
        for start in indexes[::chunk_frames]:
            frames = (
                encode_agent_frame(words, word_frames, index, turn)
                for index in indexes[start : start + chunk_frames]
            )
            yield TTSAudioRawFrame(b"".join(frames), SAMPLE_RATE, 1, context_id=context_id)
            await asyncio.sleep(profile["chunk_ms"] / 1000 * profile["real_time_factor"])
