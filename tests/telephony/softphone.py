"""baresip as a caller who listens to the agent and answers each question."""

import os
import re
import time
import wave
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import run_kiln, start_process, wait_until

BARESIP_CONFIG = """
sip_listen 127.0.0.1:0
net_interface 127.0.0.1
rtp_ports 40000-60000
audio_source aufile,{first_audio}
audio_player aubridge,unused
snd_path {directory}
module_path /usr/lib/baresip/modules
module stdio.so
module g711.so
module aufile.so
module aubridge.so
module sndfile.so
module srtp.so
module_app account.so
module_app menu.so
"""

# Kiara's turns, by the end of the question that they answer.
ANSWERS = {
    "policy number?": "It's 482 [pause 700ms] 1930 [pause 900ms] 775.",
    "What happened?": "A pipe burst and [pause 800ms] flooded [heard floated] my kitchen.",
    "seven seven five. Is that right?": "Yes, that's right.",
    "account ending two eight four. Is that right?": "That is correct.",
    "Anything else?": "Can I get a payout [heard layout] today [heard toady]?",
    "approve?": "Yes, I approve [heard improve].",
    "key the amount.": "Four thousand three hundred pounds.",
}
GOODBYE = "Thank you, goodbye."
CALL_TIMEOUT_SECONDS = 180
# Loopback loses no packet, but a stall of the phone is a gap, after which the agent asks again.
MAX_REPEAT_COUNT = 1
SAMPLE_RATE_HZ = 8000
WAV_HEADER_BYTES = 44


def write_wav(path: Path, samples: bytes) -> None:
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, SAMPLE_RATE_HZ, 0, "NONE", ""))
        output.writeframes(samples)


def append_silence(samples: bytes) -> bytes:
    """baresip hangs up at the end of a file."""
    return samples + bytes(2 * SAMPLE_RATE_HZ * CALL_TIMEOUT_SECONDS)


class Phone:
    def __init__(self, directory: Path, terminal: int) -> None:
        self.directory = directory
        self.terminal = terminal
        self.turns: list[str] = []
        self.answered_text = ""
        # Appended to what is decoded, because `wav decode` refuses audio without speech.
        self.caller_samples = self.encode_turn(GOODBYE)

    def has_ended(self) -> bool:
        return b"terminated" in (self.directory / "baresip.log").read_bytes()

    def read_heard_text(self) -> str:
        """Return the agent's words in the audio that the phone has received so far."""
        paths = sorted(self.directory.glob("dump-*-dec.wav"))
        samples = b"".join(path.read_bytes()[WAV_HEADER_BYTES:] for path in paths)
        write_wav(self.directory / "heard.wav", samples + self.caller_samples)
        lines = run_kiln(self.directory, "wav", "decode", "heard.wav")
        return " ".join(re.findall(r" s +Agent +(.*)", lines))

    def encode_turn(self, text: str) -> bytes:
        script = f'speech_rate_wpm = 200\n[[turn]]\nwav_silence_ms = 400\nsay = "{text}"\n'
        (self.directory / "turn.toml").write_text(script)
        run_kiln(self.directory, "wav", "encode", "turn.toml", "turn.wav")
        with wave.open(str(self.directory / "turn.wav")) as turn:
            return bytes(turn.readframes(turn.getnframes()))

    def say_turn(self, text: str) -> None:
        self.turns.append(text)
        assert len(self.turns) - len(set(self.turns)) <= MAX_REPEAT_COUNT, self.turns
        path = self.directory / f"turn-{len(self.turns)}.wav"
        write_wav(path, append_silence(self.encode_turn(text)))
        os.write(self.terminal, f"/ausrc aufile,{path}\n".encode())

    def choose_answer(self, heard_text: str) -> str:
        """A request to repeat, or any other question, gets the answer to the last known one."""
        if "has been paid" in heard_text:
            return GOODBYE
        return ANSWERS[max(ANSWERS, key=heard_text.rfind)]

    def converse_until(self, is_satisfied: Callable[[], bool]) -> None:
        deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
        while not is_satisfied():
            heard_text = self.read_heard_text()
            assert time.monotonic() < deadline, (heard_text, self.turns)
            if self.has_ended():
                assert is_satisfied(), (heard_text, self.turns)
            elif heard_text.endswith(("?", *ANSWERS)) and heard_text != self.answered_text:
                self.answered_text = heard_text
                self.say_turn(self.choose_answer(heard_text))
            time.sleep(0.3)


@contextmanager
def place_call(
    directory: Path,
    address: str,
    transport: str,
    account_parameters: str,
    first_audio: Path | None = None,
) -> Iterator[Phone]:
    """Dial `address`, and play `first_audio` or silence until the caller's first turn."""
    if first_audio is None:
        first_audio = directory / "silence.wav"
        write_wav(first_audio, append_silence(b""))
    config = BARESIP_CONFIG.format(directory=directory, first_audio=first_audio)
    (directory / "config").write_text(config)
    account = f"<sip:+15550100142@127.0.0.1;transport={transport}>;regint=0;{account_parameters}\n"
    (directory / "accounts").write_text(account)
    dial = f"/dial sip:claims@{address};transport={transport}"
    command = ["baresip", "-4", "-f", str(directory), "-e", dial]
    output_path = directory / "baresip.log"
    terminal, baresip_input = os.openpty()
    try:
        with start_process(command, output_path, baresip_input):
            wait_until(lambda: b"Call established" in output_path.read_bytes())
            yield Phone(directory, terminal)
    finally:
        os.close(terminal)
        os.close(baresip_input)
