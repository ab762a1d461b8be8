"""A TCP proxy in front of cluster ports. It names peers by their Hello, and impairs links."""

import asyncio
import contextlib
import functools
import struct
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import node_pb2
import uvloop
from history import Address
from tls import create_context

TLS_SHUTDOWN_TIMEOUT_S = 0.01

# Traffic from the first set of nodes to the second. None is every other node.
Rule = tuple[frozenset[str] | None, frozenset[str] | None]
# The seconds that are added to the matching traffic.
Delay = tuple[Rule, float]


def matches_rule(rule: Rule, source: str, destination: str) -> bool:
    sources, destinations = rule
    has_source = source in sources if sources else source not in (destinations or ())
    has_destination = (
        destination in destinations if destinations else destination not in (sources or ())
    )
    return has_source and has_destination


async def write_delayed(
    previous: asyncio.Task[None] | None, due_s: float, writer: asyncio.StreamWriter, data: bytes
) -> None:
    """Write `data` at the event loop's time `due_s`, but not before the write `previous`."""
    await asyncio.sleep(due_s - asyncio.get_running_loop().time())
    if previous:
        await previous
    if not writer.is_closing():
        writer.write(data)


class Route(NamedTuple):
    node_name: str
    listen_address: Address
    node_address: Address
    # The only client of a plain HTTP route, which has neither a Hello nor TLS.
    client_name: str = ""


class Proxy:
    """Relays `routes`.

    Each message on `pipe` has the blocking rules, the delays, the bytes per second that each
    throttled node may receive, and the nodes to disconnect.
    With `tls_directory`, the proxy terminates TLS on both sides to read the Hello.
    """

    def __init__(self, routes: list[Route], pipe: Connection, tls_directory: Path | None) -> None:
        self.routes = routes
        self.pipe = pipe
        self.server_tls = create_context(tls_directory, is_server=True)
        self.client_tls = create_context(tls_directory)
        self.rules: list[Rule] = []
        self.delays: list[Delay] = []
        self.byte_rates: dict[str, float] = {}
        # When each throttled node's link has sent its queue, in the event loop's time.
        self.idle_times_s: dict[str, float] = {}
        self.rules_changed = asyncio.Event()
        self.writers: dict[asyncio.StreamWriter, set[str]] = {}

    async def serve_routes(self) -> None:
        servers = [
            await asyncio.start_server(
                functools.partial(self.relay_connection, route),
                *route.listen_address,
                ssl=None if route.client_name else self.server_tls,
            )
            for route in self.routes
        ]
        asyncio.get_running_loop().add_reader(self.pipe.fileno(), self.update_rules)
        self.pipe.send("ready")
        await servers[0].serve_forever()

    def update_rules(self) -> None:
        self.rules, self.delays, self.byte_rates, reset_nodes = self.pipe.recv()
        for writer, nodes in self.writers.items():
            if nodes & reset_nodes:
                writer.transport.abort()
        self.rules_changed.set()
        self.rules_changed.clear()

    def get_delay_s(self, source: str, destination: str) -> float:
        matches = (delay for rule, delay in self.delays if matches_rule(rule, source, destination))
        return max(matches, default=0)

    def reserve_bandwidth(self, destination: str, byte_count: int) -> float:
        """Return the seconds until a throttled `destination` has received `byte_count` bytes."""
        if destination not in self.byte_rates:
            return 0
        now_s = asyncio.get_running_loop().time()
        start_s = max(now_s, self.idle_times_s.get(destination, 0))
        self.idle_times_s[destination] = start_s + byte_count / self.byte_rates[destination]
        return self.idle_times_s[destination] - now_s

    async def relay_connection(
        self, route: Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            name, peer, prefix, hello = route.node_name, route.client_name, b"", b""
            if not peer:
                prefix = await reader.readexactly(4)
                hello = await reader.readexactly(struct.unpack("<I", prefix)[0])
                peer = node_pb2.Hello.FromString(hello).name
            node_reader, node_writer = await asyncio.open_connection(
                *route.node_address, ssl=None if route.client_name else self.client_tls
            )
            self.writers[writer] = self.writers[node_writer] = {peer, name}
            await asyncio.gather(
                self.copy_stream(peer, name, reader, node_writer, prefix + hello),
                self.copy_stream(name, peer, node_reader, writer, b""),
            )
            del self.writers[writer], self.writers[node_writer]
        self.close_writer(writer)

    async def copy_stream(
        self,
        source: str,
        destination: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        data: bytes,
    ) -> None:
        """Copy `data` and then `reader`. A blocked link delays both the bytes and their end."""
        last_write: asyncio.Task[None] | None = None
        while True:
            with contextlib.suppress(OSError):
                data = data or await reader.read(1 << 18)
            while any(matches_rule(rule, source, destination) for rule in self.rules):
                await self.rules_changed.wait()
            if not data or writer.is_closing():
                break
            delay_s = self.get_delay_s(source, destination)
            delay_s += self.reserve_bandwidth(destination, len(data))
            if delay_s or (last_write and not last_write.done()):
                due_s = asyncio.get_running_loop().time() + delay_s
                last_write = asyncio.create_task(write_delayed(last_write, due_s, writer, data))
            else:
                writer.write(data)
            data = b""
            with contextlib.suppress(OSError):
                await writer.drain()
        if last_write:
            await last_write
        self.close_writer(writer)

    def close_writer(self, writer: asyncio.StreamWriter) -> None:
        writer.close()
        if self.client_tls:
            # Otherwise the TCP connection stays open for 30 s, awaiting the peer's close_notify.
            asyncio.get_running_loop().call_later(TLS_SHUTDOWN_TIMEOUT_S, writer.transport.abort)


def run_proxy(routes: list[Route], pipe: Connection, tls_directory: Path | None) -> None:
    uvloop.run(Proxy(routes, pipe, tls_directory).serve_routes())
