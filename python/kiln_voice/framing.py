"""Length-prefixed protobuf messages."""

import asyncio

from google.protobuf.message import DecodeError, Message

MAX_MESSAGE_BYTES = 16 << 20


async def read_message(reader: asyncio.StreamReader) -> bytes:
    length = int.from_bytes(await reader.readexactly(4), "little")
    if length > MAX_MESSAGE_BYTES:
        raise DecodeError(f"message length {length} exceeds {MAX_MESSAGE_BYTES}")
    return await reader.readexactly(length)


def write_message(writer: asyncio.StreamWriter, message: Message) -> None:
    body = message.SerializePartialToString()
    if not writer.is_closing():
        writer.write(len(body).to_bytes(4, "little") + body)
