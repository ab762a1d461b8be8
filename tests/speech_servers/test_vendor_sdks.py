"""Each vendor's own SDK works with the mock, and its types accept the adapters' messages.

Every client is pointed at loopback.
"""

import io
import json
import os
import random
import struct
import subprocess
import wave
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import cartesia
import deepgram
import elevenlabs
import openai
import pytest
from cartesia.types import GenerationRequest
from deepgram.listen.v1.types import ListenV1Results
from deepgram.listen.v2.types import ListenV2TurnInfo
from pydantic import BaseModel
from speech_mock import KEY, Mock, start_mock
from websockets.exceptions import InvalidStatus
from websockets.sync.client import connect

WORD_FRAMES = 18
WORD_BYTES = WORD_FRAMES * 160
TEXT = "my kitchen flooded"


@pytest.fixture
def mock() -> Iterator[Mock]:
    with start_mock() as mock:
        yield mock


def encode_speech(text: str) -> bytes:
    """Return mu-law samples as docs/protocols.md describes them, and 200 ms of silence."""
    audio = bytearray()
    for word in map(str.encode, text.split()):
        for position in range(WORD_FRAMES):
            payload = bytearray(random.Random(position).randbytes(80))
            struct.pack_into("<3sBBBH", payload, 0, b"\x4b\x1d\xa2", 1, position, WORD_FRAMES, 0)
            payload[10], payload[43 : 44 + len(word)] = 0, bytes([len(word)]) + word
            values = enumerate(struct.unpack_from("<19I", payload))
            checksum = sum((19 - index) * value for index, value in values) % 4294967291
            struct.pack_into("<I", payload, 76, checksum)
            nibbles = (nibble for byte in payload for nibble in (byte & 15, byte >> 4))
            audio.extend((nibble & 8) << 4 | 0x21 | (nibble & 7) << 2 for nibble in nibbles)
    return bytes(audio) + b"\xff" * 1600


def decode_sample(code: int) -> int:
    magnitude = ((~code & 15) * 8 + 132 << (~code >> 4 & 7)) - 132
    return magnitude if code & 128 else -magnitude


def validate_strictly(model: type[BaseModel], message: Any) -> None:
    """The SDKs parse without validation, and keep the fields that they do not know."""
    if isinstance(message, BaseModel):
        message = message.model_dump(by_alias=True, exclude_unset=True)
    assert not model.model_validate(message).model_extra


def build_deepgram(mock: Mock, key: str = KEY) -> deepgram.DeepgramClient:
    urls = {"base": mock.url, "agent_rest": mock.url}
    urls |= {"production": mock.websocket_url, "agent": mock.websocket_url}
    environment = deepgram.DeepgramClientEnvironment(**urls)
    return deepgram.DeepgramClient(api_key=key, environment=environment)


def run_check(mock: Mock, directory: Path, protocol: str) -> list[dict[str, Any]]:
    """Return what the `tts` adapter sends in `kiln stage check`."""
    path = directory / "cluster.toml"
    settings = mock.build_settings(directory, "tts.default", protocol, "sonic-3")
    path.write_text("\n".join(settings))
    command = [os.environ["KILN_BIN"], "stage", "check", "default", f"--config={path}"]
    assert "passed  word times" in subprocess.check_output(command, text=True, timeout=120)
    return [request["input"] for request in mock.list_requests()]


def test_deepgram(mock: Mock) -> None:
    options: dict[str, Any] = {"model": "nova-3", "encoding": "mulaw", "sample_rate": 8000}
    with build_deepgram(mock).listen.v1.connect(**options, interim_results="true") as socket:
        for text in [TEXT, "yes"]:
            socket.send_keep_alive()
            socket.send_media(encode_speech(text))
            socket.send_finalize()
            for result in socket:
                assert isinstance(result, ListenV1Results)
                validate_strictly(ListenV1Results, result)
                if result.from_finalize:
                    assert result.channel.alternatives[0].transcript == text
                    break
            else:
                pytest.fail("the connection closed before a final result")
    with pytest.raises(InvalidStatus), build_deepgram(mock, "wrong").listen.v1.connect(**options):
        pass


def test_deepgram_flux(mock: Mock) -> None:
    options: dict[str, Any] = {"encoding": "mulaw", "sample_rate": 8000, "eot_threshold": 1}
    with build_deepgram(mock).listen.v2.connect(model="flux-general-en", **options) as socket:
        socket.send_media(encode_speech(TEXT))
        socket.send_force_end_turn()
        socket.send_close_stream()
        connected, *turns = socket
    assert isinstance(connected, deepgram.listen.v2.types.ListenV2Connected)
    for turn in turns:
        validate_strictly(ListenV2TurnInfo, turn)
    last = turns[-1]
    assert isinstance(last, ListenV2TurnInfo)
    assert (last.event, last.trigger, last.transcript) == ("EndOfTurn", "manual", TEXT)


def test_openai(mock: Mock) -> None:
    client = openai.OpenAI(api_key=KEY, base_url=f"{mock.url}/v1", max_retries=0)
    file, samples = io.BytesIO(), [decode_sample(code) for code in encode_speech(TEXT)]
    with wave.open(file, "wb") as writer:
        writer.setparams((1, 2, 8000, 0, "NONE", ""))
        writer.writeframes(struct.pack(f"<{len(samples)}h", *samples))
    upload = ("utterance.wav", file.getvalue())
    assert client.audio.transcriptions.create(model="whisper-1", file=upload).text == TEXT
    speech = client.audio.speech.create(model="tts", voice="amy", input=TEXT, response_format="wav")
    with wave.open(io.BytesIO(speech.content)) as reader:
        assert len(reader.readframes(1 << 20)) == 2 * 3 * WORD_BYTES
    mock.add_fault("asr", "rate_limit")
    with pytest.raises(openai.RateLimitError):
        client.audio.transcriptions.create(model="whisper-1", file=upload)


def test_cartesia(mock: Mock, tmp_path: Path) -> None:
    request, *_ = run_check(mock, tmp_path, "cartesia")
    validate_strictly(GenerationRequest, request)
    client = cartesia.Cartesia(
        api_key=KEY, base_url=mock.url, websocket_base_url=mock.websocket_url
    )
    with client.tts.websocket_connect() as connection:
        connection.send(GenerationRequest.model_validate(request | {"transcript": TEXT}))
        audio, words = b"", []
        while (response := connection.recv()).type != "done":
            validate_strictly(type(response), response)
            if response.type == "chunk":
                audio += response.audio or b""
            elif response.type == "timestamps" and response.word_timestamps:
                words += response.word_timestamps.words
        assert (len(audio), words) == (3 * WORD_BYTES, TEXT.split())
        mock.add_fault("tts", "rate_limit")
        connection.send(GenerationRequest.model_validate(request))
        response = connection.recv()
        assert response.type == "error" and response.status_code == 429


def test_elevenlabs(mock: Mock, tmp_path: Path) -> None:
    """The SDK has a client only for the single-context endpoint, and types for the other."""
    messages = run_check(mock, tmp_path, "elevenlabs")[0]["messages"]
    models: list[Any] = [
        elevenlabs.InitialiseContext,
        elevenlabs.SendTextMulti,
        elevenlabs.CloseContext,
    ]
    path = "v1/text-to-speech/amy/multi-stream-input?output_format=ulaw_8000"
    with connect(f"{mock.websocket_url}/{path}", additional_headers={"xi-api-key": KEY}) as socket:
        for model, message in zip(models, messages, strict=True):
            validate_strictly(model, message)
            socket.send(json.dumps(message))
        while '"isFinal":true' not in (text := str(socket.recv(60))):
            output = elevenlabs.AudioOutputMulti.model_validate_json(text)
            assert output.alignment and output.alignment.char_start_times_ms
        assert elevenlabs.FinalOutputMulti.model_validate_json(text).context_id

    speech: Any = elevenlabs.ElevenLabs(api_key=KEY, base_url=mock.url).text_to_speech
    # The SDK would use TLS whatever the scheme of `base_url`.
    speech._ws_base_url = mock.websocket_url
    chunks = speech.convert_realtime("amy", text=iter([TEXT]), output_format="ulaw_8000")
    assert len(b"".join(chunks)) == 3 * WORD_BYTES
