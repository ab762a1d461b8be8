"""Scripted audio as 16-bit PCM. Per-sample work runs in C, so that it costs Pipecat little."""

import audioop
import operator
import struct
from typing import NamedTuple

FRAME_S = 0.02
PCM_FRAME_BYTES = 320
SYNC = b"\x4b\x1d\xa2"
SPEECH_AMPLITUDE = 1000
HEX_DIGITS = b"0123456789abcdef"
SWAPPED_NIBBLES = bytes((byte << 4 | byte >> 4) & 255 for byte in range(256))
ULAW_TO_HEX = bytes(HEX_DIGITS[(byte >> 4 & 8) | (byte >> 2 & 7)] for byte in range(256))
HEX_TO_ULAW = bytes.maketrans(
    HEX_DIGITS, bytes((nibble & 8) << 4 | 0x21 | (nibble & 7) << 2 for nibble in range(16))
)


class CallerFrame(NamedTuple):
    text: str
    mishearing: str
    position: int
    score: float


def is_speech(pcm: bytes) -> bool:
    return audioop.rms(pcm, 2) > SPEECH_AMPLITUDE


def decode_caller_frame(pcm: bytes) -> CallerFrame | None:
    digits = audioop.lin2ulaw(pcm, 2).translate(ULAW_TO_HEX).decode()
    payload = bytes.fromhex(digits).translate(SWAPPED_NIBBLES)
    if not payload.startswith(SYNC):
        return None
    return CallerFrame(
        text=payload[44 : 44 + payload[43]].decode(),
        mishearing=payload[11 : 11 + payload[10]].decode(),
        position=payload[4],
        score=int.from_bytes(payload[6:8], "little") / 65535,
    )


def encode_agent_frame(words: list[bytes], word_frames: int, frame_index: int, turn: int) -> bytes:
    """Encode one frame of a sentence. Turn 0 is the greeting, a fixed prompt."""
    word_index, position = divmod(frame_index, word_frames)
    word = words[word_index]
    header = struct.pack(
        "<3sBBBHII", SYNC, 2 if turn else 3, position, word_frames, word_index, frame_index, turn
    )
    payload = struct.pack("<43sB32s", header, len(word), word)
    checksum = sum(map(operator.mul, range(19, 0, -1), struct.unpack("<19I", payload))) % 4294967291
    payload += struct.pack("<I", checksum)
    return audioop.ulaw2lin(
        payload.translate(SWAPPED_NIBBLES).hex().encode().translate(HEX_TO_ULAW), 2
    )
