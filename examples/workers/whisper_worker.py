"""An `asr` worker that runs Whisper on the CPU."""

import asyncio
import re
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import g711
import soxr
import torch
from kiln_voice import FRAME_BYTES, SAMPLE_RATE, Job, build_argument_parser, run_worker
from kiln_voice.proto import node_pb2
from kiln_voice.proto.worker_pb2 import Response, Transcript, Word
from transformers import pipeline

WHISPER_SAMPLE_RATE = 16_000
ULAW_SILENCE = b"\xff"
WORD_PATTERN = re.compile(r"\d|[a-z]+(?:['-][a-z]+)*")


def build_transcript(text: str, first_frame: int, end_frame: int) -> Transcript:
    """Splits `text` into lower-case words and single digits, spread evenly over the frames."""
    texts = WORD_PATTERN.findall(text.lower())
    frame_count = end_frame - first_frame
    words = [
        Word(
            text=word,
            first_frame=first_frame + frame_count * index // len(texts),
            end_frame=first_frame + frame_count * (index + 1) // len(texts),
        )
        for index, word in enumerate(texts)
    ]
    return Transcript(first_frame=first_frame, end_frame=end_frame, words=words, is_final=True)


class Recognizer:
    """Whisper is not a streaming model, so each utterance gets a final and no partials."""

    def __init__(self, model: str) -> None:
        self.pipeline = pipeline("automatic-speech-recognition", model, device="cpu")
        self.executor = ThreadPoolExecutor(max_workers=1)

    def recognize_audio(self, audio: bytes) -> str:
        samples = soxr.resample(g711.decode_ulaw(audio), SAMPLE_RATE, WHISPER_SAMPLE_RATE)
        # Whisper needs timestamps to continue past its 30 s window.
        result: Any = self.pipeline(
            samples,
            return_timestamps=len(audio) > 30 * SAMPLE_RATE,
            generate_kwargs={"language": "en", "num_beams": 1},
        )
        return str(result["text"])

    async def transcribe_stream(self, job: Job) -> AsyncGenerator[Response, None]:
        while True:
            message = await job.audio.get()
            first_frame, audio = message.first_frame, message.audio
            while not message.finalize:
                message = await job.audio.get()
                offset = (message.first_frame - first_frame) * FRAME_BYTES
                audio = audio.ljust(offset, ULAW_SILENCE) + message.audio
            text = await asyncio.wrap_future(self.executor.submit(self.recognize_audio, audio))
            end_frame = first_frame + len(audio) // FRAME_BYTES
            yield Response(transcript=build_transcript(text, first_frame, end_frame))
            if job.request.asr.is_single_utterance:
                return


def main() -> None:
    parser = build_argument_parser(__doc__)
    parser.add_argument("--model", default="openai/whisper-base", help="hub name or directory")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    recognizer = Recognizer(arguments.model)
    # The first inference is several times slower than the rest.
    recognizer.recognize_audio(ULAW_SILENCE * SAMPLE_RATE)
    run_worker(arguments, node_pb2.STAGE_ASR, recognizer.transcribe_stream)


if __name__ == "__main__":
    main()
