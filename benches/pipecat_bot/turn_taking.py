"""Pipecat's default and tuned turn detection on scripted audio.

Scripted audio is not speech. So the default models run in full, for their CPU time and delay, and
their verdicts are replaced by the frame's energy and the script's end-of-turn score.
"""

from typing import Any

from pipecat.audio.turn.smart_turn.local_smart_turn_v3 import LocalSmartTurnAnalyzerV3
from pipecat.audio.vad.silero import SileroVADAnalyzer
from pipecat.audio.vad.vad_analyzer import VADAnalyzer, VADState
from pipecat.processors.aggregators.llm_response_universal import LLMUserAggregatorParams
from pipecat.turns.user_stop import (
    SpeechTimeoutUserTurnStopStrategy,
    TurnAnalyzerUserTurnStopStrategy,
)
from pipecat.turns.user_turn_strategies import UserTurnStrategies

from .scripted_audio import PCM_FRAME_BYTES, is_speech
from .services import CallState

# With the VAD's 200 ms, a turn ends after 600 ms of silence.
SPEECH_TIMEOUT_S = 0.4


class ScriptedSilero(SileroVADAnalyzer):
    def voice_confidence(self, buffer: bytes) -> float:
        super().voice_confidence(buffer)
        return float(is_speech(buffer))


class ScriptedSmartTurn(LocalSmartTurnAnalyzerV3):
    def __init__(self, state: CallState) -> None:
        super().__init__()
        self.state = state

    def _predict_endpoint(self, audio_array: Any) -> dict[str, Any]:
        super()._predict_endpoint(audio_array)
        score = self.state.last_word_score
        return {"prediction": int(score > 0.5), "probability": score}


class InlineEnergyVad(VADAnalyzer):
    def num_frames_required(self) -> int:
        return PCM_FRAME_BYTES // 2

    def voice_confidence(self, buffer: bytes) -> float:
        return float(is_speech(buffer))

    def _get_smoothed_volume(self, audio: bytes) -> float:
        return 1.0

    async def analyze_audio(self, buffer: bytes) -> VADState:
        return self._run_analyzer(buffer)


def build_user_parameters(state: CallState, *, is_tuned: bool) -> LLMUserAggregatorParams:
    strategy = (
        SpeechTimeoutUserTurnStopStrategy(user_speech_timeout=SPEECH_TIMEOUT_S)
        if is_tuned
        else TurnAnalyzerUserTurnStopStrategy(turn_analyzer=ScriptedSmartTurn(state))
    )
    return LLMUserAggregatorParams(
        vad_analyzer=InlineEnergyVad() if is_tuned else ScriptedSilero(),
        user_turn_strategies=UserTurnStrategies(stop=[strategy]),
    )
