"""Finds a cluster's controllers and keeps the workers connected to them."""

import argparse
import asyncio
import contextlib
import logging
import random
import signal
import socket
import ssl
from collections.abc import Awaitable, Callable
from pathlib import Path

from google.protobuf.message import DecodeError

from .framing import read_message, write_message
from .proto import node_pb2
from .worker import Handler, Worker, logger

CONNECT_TIMEOUT_S = 2.0
RECONNECT_DELAY_S = 0.5
DRAIN_TIMEOUT_S = 35.0
# A node sends its member list only after a change, so a silent one may be frozen.
DIRECTORY_LIFETIME_S = 10.0
# A peer that loses power closes no connection. These end it 9 s after its last packet at most.
TCP_OPTIONS = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 4, "TCP_USER_TIMEOUT": 4000}

ConnectionHandler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]


def enable_keepalive(writer: asyncio.StreamWriter) -> None:
    connection = writer.get_extra_info("socket")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in TCP_OPTIONS.items():
        # Only Linux has them all.
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


class ClusterClient:
    def __init__(self, arguments: argparse.Namespace, workers: list[Worker]) -> None:
        self.seed_addresses: list[str] = arguments.controllers
        self.zone: int = arguments.zone
        self.workers = workers
        self.controller_addresses: set[str] = set()
        self.tasks: dict[tuple[str, Worker], asyncio.Task[None]] = {}
        self.tls: ssl.SSLContext | None = None
        if directory := arguments.tls_directory:
            self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self.tls.load_verify_locations(directory / "ca.pem")
            self.tls.load_cert_chain(directory / "node.pem", directory / "node.key")

    async def serve_until_drained(self) -> None:
        is_stopping = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
        directory_task = asyncio.create_task(self.watch_members())
        await is_stopping.wait()
        directory_task.cancel()
        drains = [asyncio.create_task(worker.drain_jobs()) for worker in self.workers]
        await asyncio.wait(drains, timeout=DRAIN_TIMEOUT_S)

    async def watch_members(self) -> None:
        while True:
            address = random.choice([*self.seed_addresses, *self.controller_addresses])
            await self.run_connection(
                address, node_pb2.SERVICE_DIRECTORY, "python", self.read_members
            )

    async def read_members(self, reader: asyncio.StreamReader, _writer: object) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DIRECTORY_LIFETIME_S):
                while True:
                    members = node_pb2.MemberList.FromString(await read_message(reader)).members
                    self.set_controllers(
                        {
                            member.address
                            for member in members
                            if member.role == node_pb2.ROLE_CONTROLLER
                        }
                    )

    def set_controllers(self, addresses: set[str]) -> None:
        # A node that has just started knows few members, so no open connection is closed.
        self.controller_addresses = addresses
        for address in addresses:
            for worker in self.workers:
                task = self.tasks.get((address, worker))
                if task is None or task.done():
                    self.tasks[address, worker] = asyncio.create_task(
                        self.serve_controller(address, worker)
                    )

    async def serve_controller(self, address: str, worker: Worker) -> None:
        name = f"python-{worker.load.process_id:016x}" + (
            f".{worker.agent.id.name}" if worker.agent else ""
        )
        logger.info("%s serves %s", name, address)
        while address in self.controller_addresses:
            await self.run_connection(
                address, node_pb2.SERVICE_WORKER, name, worker.serve_connection
            )

    async def run_connection(
        self, address: str, service: node_pb2.Service, name: str, handler: ConnectionHandler
    ) -> None:
        host, _, port = address.rpartition(":")
        hello = node_pb2.Hello(
            protocol_version=1,
            service=service,
            name=name,
            role=node_pb2.ROLE_WORKER,
            zone=self.zone,
        )
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    host.strip("[]"),
                    port,
                    ssl=self.tls,
                    server_hostname="kiln-node" if self.tls else None,
                )
            with contextlib.closing(writer):
                enable_keepalive(writer)
                write_message(writer, hello)
                await handler(reader, writer)
        except (OSError, EOFError, DecodeError) as error:
            logger.warning("connection to %s failed: %s %s", address, type(error).__name__, error)
        await asyncio.sleep(RECONNECT_DELAY_S)


def build_argument_parser(description: str | None, slot_count: int = 16) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument(
        "controllers", nargs="+", metavar="HOST:PORT", help="any of the cluster's controllers"
    )
    parser.add_argument("--slots", type=int, default=slot_count, help="concurrent requests")
    parser.add_argument("--zone", type=int, default=0, choices=range(3))
    parser.add_argument("--tls-directory", type=Path, help="the cluster's certificates")
    return parser


def run_workers(arguments: argparse.Namespace, workers: list[Worker]) -> None:
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logger.setLevel(logging.INFO)
    asyncio.run(ClusterClient(arguments, workers).serve_until_drained())


def run_worker(
    arguments: argparse.Namespace,
    stage: node_pb2.Stage,
    handler: Handler,
    *,
    pool: str | None = None,
) -> None:
    """Serves `stage` with `handler` until SIGTERM or SIGINT, and then drains.

    `pool` is the NAME of an `[asr.NAME]` or `[tts.NAME]` table with `protocol = "worker"`.
    """
    run_workers(arguments, [Worker(stage, arguments.slots, handler, pool=pool)])
