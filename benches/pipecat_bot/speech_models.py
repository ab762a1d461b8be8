"""Pipecat services on Kiln's model files. All calls of a process share one copy of the weights."""

import asyncio
import json
import os
from collections.abc import AsyncGenerator, Callable
from pathlib import Path

import numpy as np
import onnxruntime  # type: ignore[import-untyped]
from pipecat.frames.frames import Frame, TranscriptionFrame, TTSAudioRawFrame
from pipecat.services.settings import STTSettings, TTSSettings
from pipecat.services.stt_service import SegmentedSTTService
from pipecat.services.tts_service import TTSService
from piper_tts import PiperConfig, PiperVoice

DIRECTORY = Path(os.environ.get("KILN_MODEL_DIRECTORY", Path.home() / ".cache/kiln/models"))
RECOGNIZER_RATE_HZ = 16_000
START_TOKEN, END_TOKEN = 1, 2
# Lower ids are control tokens and single bytes.
FIRST_TEXT_TOKEN = 259
MAX_TOKENS_PER_SECOND = 13
PEAK_AMPLITUDE = 0.5


def load_graph(name: str) -> onnxruntime.InferenceSession:
    # Each core has a process, so more threads would only compete.
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(DIRECTORY / name, options)


ENCODER = load_graph("encoder_model_quantized.onnx")
DECODER = load_graph("decoder_model_merged_quantized.onnx")
VOCABULARY = json.loads((DIRECTORY / "tokenizer.json").read_text())["model"]["vocab"]
TOKENS = [token.replace("▁", " ") for token in sorted(VOCABULARY, key=VOCABULARY.get)]
VOICE = PiperVoice(
    load_graph("en_US-john-medium.onnx"),
    PiperConfig.from_dict(json.loads((DIRECTORY / "en_US-john-medium.onnx.json").read_text())),
)


def transcribe_audio(audio: bytes) -> str:
    """Decodes greedily. As in Kiln, the level is normalized and the text cannot be empty."""
    samples = np.frombuffer(audio, np.int16).astype(np.float32)
    samples *= PEAK_AMPLITUDE / np.abs(samples).max(initial=1)
    inputs = {"encoder_hidden_states": ENCODER.run(None, {"input_values": samples[None]})[0]}
    names = [item.name.replace("present", "past_key_values") for item in DECODER.get_outputs()[1:]]
    inputs |= {name: np.zeros((1, 8, 0, 52), np.float32) for name in names}
    ids = [START_TOKEN]
    while len(ids) <= MAX_TOKENS_PER_SECOND * len(samples) / RECOGNIZER_RATE_HZ:
        has_cache = len(ids) > 1
        inputs |= {"input_ids": np.array([ids[-1:]]), "use_cache_branch": np.array([has_cache])}
        outputs, *cache = DECODER.run(None, inputs)
        for name, tensor in zip(names, cache, strict=True):
            if "decoder" in name or not has_cache:
                inputs[name] = tensor
        logits = outputs[0, -1, : len(TOKENS)]
        token_id = FIRST_TEXT_TOKEN + int(logits[FIRST_TEXT_TOKEN:].argmax())
        if has_cache and logits[END_TOKEN] > logits[token_id]:
            break
        ids.append(token_id)
    return "".join(TOKENS[token_id] for token_id in ids[1:]).strip()


class MoonshineRecognizer(SegmentedSTTService):
    def __init__(self) -> None:
        super().__init__(
            sample_rate=RECOGNIZER_RATE_HZ, settings=STTSettings(model=None, language=None)
        )

    @property
    def wants_wav_segments(self) -> bool:
        return False

    async def run_stt(self, audio: bytes) -> AsyncGenerator[Frame | None, None]:
        yield TranscriptionFrame(await asyncio.to_thread(transcribe_audio, audio), "", "")


class PiperSynthesizer(TTSService):
    def __init__(self, write_line: Callable[[str], None]) -> None:
        super().__init__(
            push_start_frame=True,
            push_stop_frames=True,
            stop_frame_timeout_s=20,
            settings=TTSSettings(model=None, voice=None, language=None),
        )
        self.write_line = write_line

    async def run_tts(self, text: str, context_id: str) -> AsyncGenerator[Frame | None, None]:
        chunks = await asyncio.to_thread(lambda: list(VOICE.synthesize(text)))
        audio = b"".join(chunk.audio_int16_bytes for chunk in chunks)
        rate_hz = VOICE.config.sample_rate
        self.write_line(f"clause {len(audio) * 500 // rate_hz} {text.strip()}")
        yield TTSAudioRawFrame(audio, rate_hz, 1, context_id=context_id)
