"""Places a call through a gateway, speaking with a Piper voice, and prints each reply's latency."""

import argparse
import asyncio
import base64
import contextlib
import json
import statistics
import time
import wave
from pathlib import Path

import g711
import numpy
from kiln_voice import FRAME_BYTES, SAMPLE_RATE
from piper_worker import Synthesizer
from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed

FRAME_DURATION_S = FRAME_BYTES / SAMPLE_RATE
SILENT_FRAME = b"\xff" * FRAME_BYTES
SPEECH_LEVEL = 24
# Longer than the payout hold, and shorter than the agent's "Are you still there?" delay.
END_OF_REPLY_S = 4.0
REPLY_TIMEOUT_S = 60
DEFAULT_TURNS = [
    "My policy number is four one five seven two nine one eight three six.",
    "A pipe burst and my kitchen flooded.",
    "Yes that is right.",
    "I would like to settle the claim.",
    "Yes that is right.",
    "Yes I approve.",
    "Thank you and goodbye.",
]


def is_speech(frame: bytes) -> bool:
    return statistics.fmean(~code & 0x7F for code in frame) >= SPEECH_LEVEL


class Call:
    """The caller's side of a Twilio media stream."""

    def __init__(self, socket: ClientConnection) -> None:
        self.socket = socket
        self.started_at = time.monotonic()
        self.caller_audio = bytearray()
        self.agent_audio = bytearray()
        self.agent_speech_times: list[float] = []

    async def send_event(self, event: str, body: object) -> None:
        await self.socket.send(json.dumps({"event": event, "streamSid": "MZ1", event: body}))

    async def send_frame(self, frame: bytes) -> None:
        timestamp_ms = len(self.caller_audio) * 1000 // SAMPLE_RATE
        self.caller_audio += frame
        await asyncio.sleep(
            self.started_at + len(self.caller_audio) / SAMPLE_RATE - time.monotonic()
        )
        payload = base64.b64encode(frame).decode()
        await self.send_event(
            "media", {"track": "inbound", "timestamp": str(timestamp_ms), "payload": payload}
        )

    async def receive_audio(self) -> None:
        while True:
            message = json.loads(await self.socket.recv())
            if message["event"] == "mark":
                await self.send_event("mark", message["mark"])
            elif message["event"] == "media":
                frame = base64.b64decode(message["media"]["payload"])
                if len(self.caller_audio) - len(self.agent_audio) > 5 * FRAME_BYTES:
                    self.agent_audio = self.agent_audio.ljust(len(self.caller_audio), b"\xff")
                self.agent_audio += frame
                if is_speech(frame):
                    self.agent_speech_times.append(time.monotonic())

    async def speak_turn(self, text: str, audio: bytes) -> None:
        speech_ended_at = time.monotonic()
        for offset in range(0, len(audio), FRAME_BYTES):
            frame = audio[offset : offset + FRAME_BYTES]
            await self.send_frame(frame)
            if is_speech(frame):
                speech_ended_at = time.monotonic()
                self.agent_speech_times.clear()
        await self.wait_for_reply()
        print(f"{(self.agent_speech_times[0] - speech_ended_at) * 1000:6.0f} ms  {text}")

    async def wait_for_reply(self) -> None:
        """Sends silence until the agent has spoken and stopped, or has hung up after speaking."""
        async with asyncio.timeout(REPLY_TIMEOUT_S):
            while not self.agent_speech_times:
                await self.send_frame(SILENT_FRAME)
            with contextlib.suppress(ConnectionClosed):
                while time.monotonic() < self.agent_speech_times[-1] + END_OF_REPLY_S:
                    await self.send_frame(SILENT_FRAME)

    def write_recording(self, path: Path) -> None:
        length = max(len(self.caller_audio), len(self.agent_audio))
        channels = [
            g711.decode_ulaw(bytes(audio.ljust(length, b"\xff")))
            for audio in (self.caller_audio, self.agent_audio)
        ]
        with wave.open(str(path), "wb") as file:
            file.setparams((2, 2, SAMPLE_RATE, length, "NONE", ""))
            file.writeframes((numpy.stack(channels, axis=1) * 32767).astype("<i2").tobytes())


async def place_call(url: str, turns: list[tuple[str, bytes]], recording_path: Path | None) -> None:
    async with connect(url, proxy=None) as socket:
        call = Call(socket)
        await call.send_event(
            "start", {"streamSid": "MZ1", "customParameters": {"from": "+15550100142"}}
        )
        receiver = asyncio.create_task(call.receive_audio())
        await call.wait_for_reply()
        for text, audio in turns:
            await call.speak_turn(text, audio)
        with contextlib.suppress(ConnectionClosed):
            await call.send_event("stop", {})
    with contextlib.suppress(ConnectionClosed):
        await receiver
    if recording_path:
        call.write_recording(recording_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="ws://HOST:PORT/twilio/stream")
    parser.add_argument("turns", nargs="*", default=DEFAULT_TURNS, help="what the caller says")
    parser.add_argument("--voice", default="en_US-ljspeech-medium")
    parser.add_argument("--record", type=Path, metavar="FILE.wav", help="record both sides")
    arguments = parser.parse_args()
    synthesizer = Synthesizer(arguments.voice)
    turns = [(text, synthesizer.synthesize_frames(text)) for text in arguments.turns]
    asyncio.run(place_call(arguments.url, turns, arguments.record))


if __name__ == "__main__":
    main()
