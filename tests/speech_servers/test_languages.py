"""A call switches to the pools and the voice of another language, and a reload changes a voice."""

from pathlib import Path
from subprocess import CalledProcessError

import pytest
from local_cluster import run_kiln, start_cluster, wait_until
from speech_mock import start_mock

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples/spanish"
LANGUAGE_FILES = {
    "templates_file": "spanish.toml",
    "grammar_file": "spanish.grammar",
    "consent_grammar_file": "spanish-consent.grammar",
}
SCRIPT = """
[[turn]]
say = "Español por favor."
[[turn]]
say = "Se ha roto una tubería en la cocina."
"""


def test_language_selects_pools_and_voice(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    (tmp_path / "script.toml").write_text(SCRIPT)
    with start_mock() as english, start_mock() as spanish:
        settings = [
            *english.build_settings(tmp_path, "asr.default", "deepgram", "flux-general-en"),
            *english.build_settings(tmp_path, "tts.default", "cartesia", "mock"),
            *spanish.build_settings(tmp_path, "asr.spanish", "deepgram", "nova-3"),
            *spanish.build_settings(tmp_path, "tts.spanish", "elevenlabs", "mock"),
            'agent.default.languages.es={asr="spanish",tts="spanish",voice="lucia",language="es-MX"}',
            *(
                f'claims.language.es.{key}="{EXAMPLE_DIRECTORY / name}"'
                for key, name in LANGUAGE_FILES.items()
            ),
        ]
        with start_cluster(tmp_path, *settings):
            print(run_kiln(tmp_path, "call", "script.toml"))
            requests = spanish.list_requests()
            heard = [request for request in requests if request["stage"] == "asr"]
            assert any("cocina" in request["text"] for request in heard)
            assert all(request["input"]["language"] == "es-MX" for request in heard)
            spoken = [request for request in requests if request["stage"] == "tts"]
            assert {request["input"]["parameters"]["voice"] for request in spoken} == {"lucia"}
            assert not any("cocina" in request["text"] for request in english.list_requests())

            path = tmp_path / ".kiln/cluster.toml"
            text = path.read_text()
            path.write_text(text.replace('"amy"', '"unknown"'))
            with pytest.raises(CalledProcessError):
                run_kiln(tmp_path, "cluster", "reload")
            assert "voice not found" in capfd.readouterr().err
            path.write_text(text.replace('"amy"', '"brian"'))
            run_kiln(tmp_path, "cluster", "reload")
            wait_until(
                lambda: any(
                    "Are you still there" in request["text"] and "brian" in str(request["input"])
                    for request in english.list_requests()
                )
            )
