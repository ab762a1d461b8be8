"""Make a claim over Twilio Media Streams, playing both Twilio and the caller.

Usage: python examples/twilio_caller.py http://HOST:PORT   (a gateway's Twilio address)

Needs `pip install websockets`. See docs/protocols.md.
"""

import asyncio
import base64
import json
import os
import random
import struct
import sys
from collections import deque
from itertools import count
from urllib.parse import urlencode
from urllib.request import urlopen
from xml.etree import ElementTree

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed

CALLER_NUMBER = "+15550100142"
# The caller's answers to the agent's questions.
TURNS = [
    "it's four eight two one nine three zero seven seven five",
    "a pipe burst and flooded my kitchen",
    "yes that's right",
    "can i get a payout today",
    "yes",
    "yes i approve",
    "thank you goodbye",
]
SYNC = b"\x4b\x1d\xa2"
SILENCE = b"\xff" * 160
FRAME_SECONDS = 0.02
FRAMES_PER_WORD = 14
ANSWER_DELAY_SECONDS = 0.5


def encode_turn(text: str) -> list[bytes]:
    """Return the μ-law frames of a turn. Only its last word has a high end-of-turn score."""
    words = text.encode().split()
    frames = []
    for index, word in enumerate(words):
        score = 64500 if index == len(words) - 1 else 100
        for position in range(FRAMES_PER_WORD):
            payload = bytearray(os.urandom(76))
            struct.pack_into("<3sBBBH", payload, 0, SYNC, 1, position, FRAMES_PER_WORD, score)
            payload[10] = 0  # The word has no mishearing.
            payload[43 : 44 + len(word)] = bytes([len(word)]) + word
            values = struct.unpack("<19I", payload)
            checksum = sum((19 - offset) * value for offset, value in enumerate(values))
            payload += struct.pack("<I", checksum % 4294967291)
            nibbles = (nibble for byte in payload for nibble in (byte & 15, byte >> 4))
            frames.append(
                bytes((n & 8) << 4 | 0x20 | (n & 7) << 2 | random.choice((1, 2)) for n in nibbles)
            )
    return frames


def decode_word_start(frame: bytes) -> str | None:
    """Return the word that begins in `frame`, if one does."""
    nibbles = [(byte >> 4 & 8) | (byte >> 2 & 7) for byte in frame]
    payload = bytes(low | high << 4 for low, high in zip(nibbles[::2], nibbles[1::2], strict=True))
    if payload[:3] != SYNC or payload[4] != 0:
        return None
    return payload[44 : 44 + payload[43]].decode()


class Call:
    """One media stream."""

    def __init__(self, websocket: ClientConnection) -> None:
        self.websocket = websocket
        self.read_clock = asyncio.get_running_loop().time
        self.heard_words: list[str] = []
        self.last_heard_at = self.read_clock()

    async def send_event(self, event: str, fields: object) -> None:
        await self.websocket.send(json.dumps({"event": event, "streamSid": "MZ1", event: fields}))

    async def receive_audio(self) -> None:
        """Collect the agent's words until it hangs up."""
        async for text in self.websocket:
            message = json.loads(text)
            if message["event"] == "mark":
                await self.send_event("mark", message["mark"])
            elif message["event"] == "media":
                self.last_heard_at = self.read_clock()
                if word := decode_word_start(base64.b64decode(message["media"]["payload"])):
                    self.heard_words.append(word)

    async def send_audio(self) -> None:
        """Send a frame every 20 ms: the next turn once the agent has finished, else silence."""
        turns = deque(TURNS)
        frames: deque[bytes] = deque()
        started_at = self.read_clock()
        for index in count():
            if turns and not frames and self.has_agent_finished():
                text = turns.popleft()
                self.print_heard_words()
                print("Caller:", text)
                frames.extend(encode_turn(text))
            payload = base64.b64encode(frames.popleft() if frames else SILENCE).decode()
            await self.send_event("media", {"timestamp": str(index * 20), "payload": payload})
            await asyncio.sleep(started_at + (index + 1) * FRAME_SECONDS - self.read_clock())

    def has_agent_finished(self) -> bool:
        has_asked = bool(self.heard_words) and self.heard_words[-1].endswith("?")
        silence_seconds = self.read_clock() - self.last_heard_at
        return has_asked and silence_seconds > ANSWER_DELAY_SECONDS

    def print_heard_words(self) -> None:
        print("Agent: ", " ".join(self.heard_words))
        self.heard_words.clear()


async def place_call(gateway_url: str) -> None:
    form = urlencode({"CallSid": "CA1", "From": CALLER_NUMBER}).encode()
    with urlopen(f"{gateway_url}/twilio/voice", form, timeout=15) as response:
        stream = ElementTree.parse(response).find("Connect/Stream")
    if stream is None:
        sys.exit("The gateway refused the call.")
    parameters = {element.get("name"): element.get("value") for element in stream}

    async with connect(stream.attrib["url"]) as websocket:
        call = Call(websocket)
        await call.send_event("start", {"streamSid": "MZ1", "customParameters": parameters})
        try:
            await asyncio.gather(call.receive_audio(), call.send_audio())
        except ConnectionClosed:
            call.print_heard_words()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    asyncio.run(place_call(sys.argv[1]))
