"""The adapters verify a server's certificate."""

import asyncio
import os
import ssl
import subprocess
from contextlib import closing, suppress
from pathlib import Path

import pytest
from speech_mock import Mock, start_mock


async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)


def create_certificate(directory: Path, name: str) -> Path:
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name}.pem"
    command += " -subj /CN=mock -addext subjectAltName=IP:127.0.0.1"
    command += " -addext basicConstraints=critical,CA:FALSE"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.pem"


async def check_through_proxy(mock: Mock, directory: Path, protocol: str) -> list[int]:
    """Return the exit codes of `kiln stage check` with the right certificate, and with another."""

    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        upstream = await asyncio.open_connection("127.0.0.1", int(mock.url.split(":")[-1]))
        await asyncio.gather(copy_bytes(reader, upstream[1]), copy_bytes(upstream[0], writer))

    certificates = [create_certificate(directory, name) for name in ["server", "other"]]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificates[0], directory / "server.key")
    server = await asyncio.start_server(forward_connection, "127.0.0.1", ssl=context)
    proxy = Mock(f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    path = directory / "cluster.toml"
    path.write_text("\n".join(proxy.build_settings(directory, "tts.secure", protocol, "mock")))
    exit_codes = []
    for certificate in certificates:
        process = await asyncio.create_subprocess_exec(
            *[os.environ["KILN_BIN"], "stage", "check", "secure", f"--config={path}"],
            env=os.environ | {"SSL_CERT_FILE": str(certificate)},
        )
        exit_codes.append(await process.wait())
    server.close()
    return exit_codes


@pytest.mark.parametrize("protocol", ["cartesia", "openai"])
def test_only_a_trusted_server_is_used(tmp_path: Path, protocol: str) -> None:
    with start_mock() as mock:
        assert asyncio.run(check_through_proxy(mock, tmp_path, protocol)) == [0, 1]
