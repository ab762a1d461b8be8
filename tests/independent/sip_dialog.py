"""The caller's side of a SIP dialog over UDP (RFC 3261), with no proxy in between."""

import asyncio
import re
import secrets
from collections.abc import Callable
from typing import NamedTuple

from carrier_links import is_partitioned
from history import Address, read_clock_us

T1_S = 0.5
T2_S = 4
TRANSACTION_TIMEOUT_S = 64 * T1_S
RING_TIMEOUT_S = 5
COMPACT_HEADERS = {"v": "via", "f": "from", "t": "to", "i": "call-id", "m": "contact"}
COPIED_HEADERS = ("via", "from", "to", "call-id", "cseq")


class Message(NamedTuple):
    start_line: str
    # The names are in lower case.
    headers: dict[str, str]
    body: str = ""

    def get_status(self) -> int:
        """Return the status code, or 0 for a request."""
        return int(self.start_line.split()[1]) if self.start_line.startswith("SIP/") else 0

    def get_method(self) -> str:
        return self.headers["cseq"].split()[1]

    def get_sequence(self) -> int:
        return int(self.headers["cseq"].split()[0])

    def get_branch(self) -> str:
        return extract_match(r";branch=([^;\s]+)", self.headers["via"])

    def encode_datagram(self) -> bytes:
        headers = {**self.headers, "content-length": str(len(self.body))}
        if self.body:
            headers["content-type"] = "application/sdp"
        lines = [f"{name}: {value}" for name, value in headers.items()]
        return "\r\n".join([self.start_line, *lines, "", self.body]).encode()


def extract_match(pattern: str, text: str) -> str:
    match = re.search(pattern, text)
    if match is None:
        raise ValueError(f"{text!r} does not match {pattern!r}")
    return match[1]


def extract_tag(header: str) -> str:
    return extract_match(r";tag=([^;\s]+)", header)


def parse_message(datagram: bytes) -> Message:
    head, _, body = datagram.decode().partition("\r\n\r\n")
    start_line, *lines = head.split("\r\n")
    headers = {}
    for line in lines:
        name, value = (part.strip() for part in line.split(":", 1))
        headers[COMPACT_HEADERS.get(name.lower(), name.lower())] = value
    return Message(start_line, headers, body)


class SipEndpoint(asyncio.DatagramProtocol):
    """One signalling socket. Ended dialogs stay in `dialogs` to answer late messages."""

    transport: asyncio.DatagramTransport

    def __init__(self, host: str) -> None:
        self.address = (host, 0)
        self.dialogs: dict[str, Dialog] = {}

    async def bind_socket(self) -> None:
        loop = asyncio.get_running_loop()
        self.transport, _ = await loop.create_datagram_endpoint(lambda: self, self.address)
        self.address = self.transport.get_extra_info("sockname")

    def datagram_received(self, data: bytes, source: Address) -> None:
        if is_partitioned(source[0]):
            return
        message = parse_message(data)
        dialog = self.dialogs[message.headers["call-id"]]
        dialog.trace_message(f"from {source[0]}", message)
        if message.get_status():
            dialog.handle_response(message)
        else:
            dialog.handle_request(message, source)


class Dialog:
    """`on_message` gets the 200 response to the INVITE, and each request that is accepted.

    `build_sdp` takes the media direction.
    """

    def __init__(
        self,
        endpoint: SipEndpoint,
        gateway: Address,
        caller_number: str,
        build_sdp: Callable[[str], str],
        trace: list[tuple[int, str]],
        on_message: Callable[[Message], None],
    ) -> None:
        self.endpoint = endpoint
        self.build_sdp = build_sdp
        self.direction = "sendrecv"
        self.has_pending_offer = False
        self.local_sequence = 1
        self.trace = trace
        self.on_message = on_message
        self.local_address = "{}:{}".format(*endpoint.address)
        self.contact = f"<sip:{caller_number}@{self.local_address}>"
        self.remote_target = "sip:claims@{}:{}".format(*gateway)
        self.headers = {
            "from": f"{self.contact};tag={secrets.token_hex(4)}",
            "to": f"<{self.remote_target}>",
            "call-id": secrets.token_hex(12),
            "contact": self.contact,
            "max-forwards": "70",
            "allow": "INVITE, ACK, CANCEL, BYE, OPTIONS, UPDATE",
        }
        self.remote_sequence = -1
        # The Contact of a 302.
        self.redirect_target = ""
        self.is_ringing = False
        self.is_confirmed = False
        self.is_ended = False
        # Both are keyed by the Via branch.
        self.client_transactions: dict[str, asyncio.Future[int]] = {}
        self.sent_responses: dict[str, Message] = {}
        self.bye_task: asyncio.Task[int | None] | None = None
        endpoint.dialogs[self.headers["call-id"]] = self

    def trace_message(self, direction: str, message: Message) -> None:
        text = f"{direction}: {message.start_line} ({message.headers['cseq']})"
        self.trace.append((read_clock_us(), text))

    def send_message(self, message: Message, destination: Address) -> None:
        self.trace_message(f"to {destination[0]}", message)
        if not is_partitioned(destination[0]):
            self.endpoint.transport.sendto(message.encode_datagram(), destination)

    def build_request(self, method: str, sequence: int, body: str = "") -> Message:
        via = f"SIP/2.0/UDP {self.local_address};branch=z9hG4bK{secrets.token_hex(8)}"
        headers = {"via": via, **self.headers, "cseq": f"{sequence} {method}"}
        return Message(f"{method} {self.remote_target} SIP/2.0", headers, body)

    def send_request(self, request: Message) -> None:
        host, port = extract_match(r"[:@]([\d.]+:\d+)", request.start_line).split(":")
        self.send_message(request, (host, int(port)))

    async def run_transaction(self, request: Message, timeout_s: float) -> int | None:
        """Retransmit `request` and return its final status, or None after `timeout_s`."""
        loop = asyncio.get_running_loop()
        status = self.client_transactions.setdefault(request.get_branch(), loop.create_future())
        deadline_s = loop.time() + timeout_s
        interval_s = T1_S
        while not status.done() and (remaining_s := deadline_s - loop.time()) > 0.01:
            self.send_request(request)
            await asyncio.wait([status], timeout=min(interval_s, remaining_s))
            interval_s = min(2 * interval_s, T2_S)
        return status.result() if status.done() else None

    async def send_invite(self, timeout_s: float) -> int | None:
        request = self.build_request("INVITE", 1, self.build_sdp(self.direction))
        status = await self.run_transaction(request, timeout_s)
        if status is None and self.is_ringing:
            status = await self.run_transaction(request, RING_TIMEOUT_S)
        self.is_ended |= status != 200
        return status

    async def send_reinvite(self, direction: str, timeout_s: float) -> int | None:
        self.direction = direction
        self.local_sequence += 1
        request = self.build_request("INVITE", self.local_sequence, self.build_sdp(direction))
        self.has_pending_offer = True
        try:
            return await self.run_transaction(request, timeout_s)
        finally:
            self.has_pending_offer = False

    def send_bye(self) -> None:
        self.is_ended = True
        request = self.build_request("BYE", self.local_sequence + 1)
        self.bye_task = asyncio.create_task(self.run_transaction(request, TRANSACTION_TIMEOUT_S))

    def update_target(self, message: Message) -> None:
        self.remote_target = extract_match(r"(sip:[^>\s]+)", message.headers["contact"])

    def handle_response(self, response: Message) -> None:
        if response.get_status() < 200:
            self.is_ringing = True
            return
        status = self.client_transactions[response.get_branch()]
        if not status.done():
            status.set_result(response.get_status())
        if response.get_method() != "INVITE":
            return
        if response.get_status() == 302:
            self.redirect_target = response.headers["contact"]
        if response.get_status() != 200:
            ack = self.build_request("ACK", response.get_sequence())
            ack.headers.update(via=response.headers["via"], to=response.headers["to"])
            self.send_request(ack)
            return
        if not self.is_confirmed:
            self.headers["to"] = response.headers["to"]
            self.update_target(response)
        self.send_request(self.build_request("ACK", response.get_sequence()))
        if not self.is_confirmed:
            self.is_confirmed = True
            if self.is_ended:
                # The INVITE timed out, and the carrier has tried another gateway.
                self.send_bye()
            else:
                self.on_message(response)

    def handle_request(self, request: Message, source: Address) -> None:
        if request.get_method() == "ACK":
            return
        if request.get_branch() not in self.sent_responses:
            self.sent_responses[request.get_branch()] = self.apply_request(request)
        self.send_message(self.sent_responses[request.get_branch()], source)

    def apply_request(self, request: Message) -> Message:
        """Return the response to a request that is not a retransmission (section 12.2.2)."""
        headers = {name: request.headers[name] for name in COPIED_HEADERS}
        is_in_dialog = self.is_confirmed and all(
            extract_tag(headers[remote]) == extract_tag(self.headers[local])
            for remote, local in (("from", "to"), ("to", "from"))
        )
        if self.is_ended or not is_in_dialog:
            return Message("SIP/2.0 481 Call/Transaction Does Not Exist", headers)
        if request.get_sequence() <= self.remote_sequence:
            return Message("SIP/2.0 500 Server Internal Error", headers)
        self.remote_sequence = request.get_sequence()
        if request.get_method() == "INVITE" and self.has_pending_offer:
            return Message("SIP/2.0 491 Request Pending", headers)
        self.is_ended = request.get_method() == "BYE"
        if request.get_method() in ("INVITE", "UPDATE"):
            self.update_target(request)
            headers["contact"] = self.contact
        self.on_message(request)
        # RFC 3264, section 6.1: an answer cannot receive what the offer does not send.
        direction = "sendonly" if "a=recvonly" in request.body else self.direction
        return Message("SIP/2.0 200 OK", headers, self.build_sdp(direction) if request.body else "")
