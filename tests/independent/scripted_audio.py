"""Encodes and decodes frames as docs/protocols.md specifies."""

import os
import struct
from typing import NamedTuple

FRAME_US = 20_000
SYNC = b"\x4b\x1d\xa2"
CALLER, REPLY, PROMPT = 1, 2, 3

SILENCE_TABLE = bytes(byte | 0x78 for byte in range(256))
LOW_NIBBLE_TABLE = bytes((byte & 8) << 4 | 0x21 | (byte & 7) << 2 for byte in range(256))
HIGH_NIBBLE_TABLE = bytes(LOW_NIBBLE_TABLE[byte >> 4] for byte in range(256))
DECODE_TABLE = bytes((byte >> 4 & 8) | (byte >> 2 & 7) for byte in range(256))

Epoch = tuple[int, int]


class WordFrame(NamedTuple):
    """A decoded frame. The fields after `text` apply only to agent audio."""

    kind: int
    position: int
    length: int
    text: str
    word_index: int
    frame_index: int
    turn: int
    step: int
    epoch: Epoch
    transcript_hash: int


def compute_checksum(payload: bytes | bytearray) -> int:
    values: tuple[int, ...] = struct.unpack_from("<19I", payload)
    return sum((19 - index) * value for index, value in enumerate(values)) % 4294967291


def modulate_payload(payload: bytes | bytearray) -> bytes:
    frame = bytearray(160)
    frame[0::2] = payload.translate(LOW_NIBBLE_TABLE)
    frame[1::2] = payload.translate(HIGH_NIBBLE_TABLE)
    return bytes(frame)


def encode_silence() -> bytes:
    return os.urandom(160).translate(SILENCE_TABLE)


def is_silence(frame: bytes) -> bool:
    return frame.translate(SILENCE_TABLE) == frame


def encode_noise() -> bytes:
    return modulate_payload(b"\0" + os.urandom(79))


def encode_word(text: str, mishearing: str, position: int, length: int, score: float) -> bytes:
    payload = bytearray(os.urandom(80))
    struct.pack_into("<3sBBBH", payload, 0, SYNC, CALLER, position, length, round(score * 65535))
    for offset, value in ((10, mishearing.encode()), (43, text.encode())):
        payload[offset : offset + 1 + len(value)] = bytes([len(value)]) + value
    struct.pack_into("<I", payload, 76, compute_checksum(payload))
    return modulate_payload(payload)


def decode_word(frame: bytes) -> WordFrame | None:
    nibbles = frame.translate(DECODE_TABLE)
    payload = (int.from_bytes(nibbles[0::2]) | int.from_bytes(nibbles[1::2]) << 4).to_bytes(80)
    if payload[:3] != SYNC or payload[76:] != struct.pack("<I", compute_checksum(payload)):
        return None
    kind, position, length, word_index, frame_index, turn, step, term, attempt, digest = (
        struct.unpack_from("<BBBHIIIIIQ", payload, 3)
    )
    text = payload[44 : 44 + payload[43]].decode()
    return WordFrame(
        kind, position, length, text, word_index, frame_index, turn, step, (term, attempt), digest
    )
