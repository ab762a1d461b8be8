"""A `tts` worker that runs a Piper voice on the CPU."""

import asyncio
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor

import g711
import soxr
from huggingface_hub import hf_hub_download
from kiln_voice import FRAME_BYTES, SAMPLE_RATE, Job, build_argument_parser, run_worker
from kiln_voice.proto import node_pb2
from kiln_voice.proto.worker_pb2 import AudioChunk, Response
from piper_tts import PiperVoice


def locate_voice(voice: str) -> str:
    """Returns the path of `voice`, which is an .onnx file or the name of a voice to download."""
    if voice.endswith(".onnx"):
        return voice
    locale, speaker, quality = voice.split("-")
    path = f"{locale.split('_')[0]}/{locale}/{speaker}/{quality}/{voice}.onnx"
    hf_hub_download("rhasspy/piper-voices", f"{path}.json")
    return str(hf_hub_download("rhasspy/piper-voices", path))


class Synthesizer:
    def __init__(self, voice: str) -> None:
        self.voice = PiperVoice.load(locate_voice(voice))
        self.executor = ThreadPoolExecutor(max_workers=1)

    def synthesize_frames(self, text: str) -> bytes:
        """Returns whole mu-law frames."""
        audio = b"".join(
            # Piper normalizes to full scale, which resampling would exceed.
            g711.encode_ulaw(
                soxr.resample(chunk.audio_float_array * 0.8, chunk.sample_rate, SAMPLE_RATE)
            )
            for chunk in self.voice.synthesize(text)
        )
        return audio + b"\xff" * (-len(audio) % FRAME_BYTES)

    async def synthesize_clause(self, job: Job) -> AsyncGenerator[Response, None]:
        text = job.request.tts.text
        audio = await asyncio.wrap_future(self.executor.submit(self.synthesize_frames, text))
        yield Response(chunk=AudioChunk(audio=audio, is_last=True))


def main() -> None:
    parser = build_argument_parser(__doc__)
    parser.add_argument("--voice", default="en_US-john-medium", help="voice name or .onnx file")
    arguments = parser.parse_args()
    run_worker(arguments, node_pb2.STAGE_TTS, Synthesizer(arguments.voice).synthesize_clause)


if __name__ == "__main__":
    main()
