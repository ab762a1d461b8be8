"""The SIP carrier's side of waits, redirects and callbacks, as docs/overflow.md describes them."""

import asyncio
import secrets
from collections.abc import Callable

from carrier_links import is_partitioned
from history import Address, read_clock_us
from line_faults import FrameFilter
from overflow_caller import Participant
from sip_client import CALL_ID_HEADER, SipLine
from sip_dialog import COPIED_HEADERS, T1_S, Message, SipEndpoint, extract_match, parse_message

TRUNK_PORT = 7401
ANSWER_RETRANSMISSION_COUNT = 8


def extract_user(header: str) -> str:
    return extract_match(r"sip:([^@]+)@", header)


class IncomingInvite:
    """The server transaction of a callback's INVITE."""

    def __init__(self, endpoint: SipEndpoint, request: Message, source: Address) -> None:
        self.endpoint = endpoint
        self.request = request
        self.source = source
        self.headers = {name: request.headers[name] for name in COPIED_HEADERS}
        self.headers["to"] += f";tag={secrets.token_hex(4)}"
        self.cancellation = asyncio.Event()
        self.acknowledgement = asyncio.Event()
        self.send_response("180 Ringing")

    def send_datagram(self, message: Message) -> None:
        if not is_partitioned(self.source[0]):
            self.endpoint.transport.sendto(message.encode_datagram(), self.source)

    def send_response(self, status: str, body: str = "") -> None:
        self.response = Message(f"SIP/2.0 {status}", self.headers, body)
        self.send_datagram(self.response)

    async def repeat_answer(self) -> None:
        for _ in range(ANSWER_RETRANSMISSION_COUNT):
            await asyncio.sleep(2 * T1_S)
            if not self.acknowledgement.is_set():
                self.send_datagram(self.response)

    def handle_request(self, request: Message) -> None:
        match request.get_method():
            case "INVITE":
                self.send_datagram(self.response)
            case "ACK":
                self.acknowledgement.set()
            case "CANCEL":
                headers = {name: request.headers[name] for name in COPIED_HEADERS}
                self.send_datagram(Message("SIP/2.0 200 OK", headers))
                self.cancellation.set()


class TrunkEndpoint(SipEndpoint):
    """Also receives the INVITEs of callbacks, and passes each new one to `on_invite`."""

    def __init__(self, host: str, on_invite: Callable[[IncomingInvite], None]) -> None:
        super().__init__(host)
        self.address = (host, TRUNK_PORT)
        self.on_invite = on_invite
        self.invites: dict[str, IncomingInvite] = {}

    def datagram_received(self, data: bytes, source: Address) -> None:
        if is_partitioned(source[0]):
            return
        message = parse_message(data)
        dialog_id = message.headers["call-id"]
        if (invite := self.invites.get(dialog_id)) and (
            not message.get_status() and message.get_sequence() == invite.request.get_sequence()
        ):
            invite.handle_request(message)
        elif dialog_id in self.dialogs:
            super().datagram_received(data, source)
        elif message.get_method() == "INVITE" and not invite:
            self.invites[dialog_id] = IncomingInvite(self, message, source)
            self.on_invite(self.invites[dialog_id])


class OverflowSipLine(SipLine):
    """Starts a segment whenever an INVITE or its answer changes the id of the call."""

    participant: Participant

    def handle_message(self, message: Message) -> None:
        phone_call = self.participant.phone_call
        call_id = message.headers.get(CALL_ID_HEADER, "")
        if message.get_method() == "INVITE":
            phone_call.answered_us = phone_call.answered_us or read_clock_us()
            if call_id != self.call.call_id and not self.call.outcome:
                self.caller = self.participant.start_segment(call_id)
                self.call = self.caller.call
                self.frame_filter = FrameFilter(self.call, self.faults, self.fault_rng)
                self.event_packets.clear()
        elif message.get_method() == "REFER":
            # The carrier completes the transfer with its BYE.
            phone_call.redirect_target = message.headers["refer-to"]
            self.call.outcome = self.call.outcome or "ended"
        super().handle_message(message)

    async def open_call(self) -> None:
        await super().open_call()
        self.participant.phone_call.redirect_target = self.dialog.redirect_target

    def answer_invite(self, invite: IncomingInvite) -> None:
        self.create_dialog(invite.source)
        dialog, request = self.dialog, invite.request
        del self.endpoint.dialogs[dialog.headers["call-id"]]
        dialog.headers["call-id"] = request.headers["call-id"]
        dialog.headers.update({"from": invite.headers["to"], "to": request.headers["from"]})
        self.endpoint.dialogs[request.headers["call-id"]] = dialog
        dialog.remote_sequence, dialog.is_confirmed = request.get_sequence(), True
        dialog.update_target(request)
        invite.headers.update(contact=dialog.contact, allow=dialog.headers["allow"])
        invite.send_response("200 OK", self.build_sdp("sendrecv"))
        self.answer_task = asyncio.create_task(invite.repeat_answer())
        self.handle_message(request)
