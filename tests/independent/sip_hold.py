"""Puts a SIP call on hold from time to time, with music (RFC 3264, section 8.4)."""

import asyncio
import random

from caller import Caller
from history import CarrierHold
from scripted_audio import encode_noise, encode_silence
from sip_dialog import Dialog

HOLD_INTERVAL_RANGE_S = (1, 25)
HOLD_DURATIONS_S = (0.1, 1, 3, 8)
REINVITE_TIMEOUT_S = 2
IN_FLIGHT_FRAME_COUNT = 2
# RFC 3261, section 14.1, for the owner of the Call-ID.
RETRY_DELAY_RANGE_S = (2.1, 4)


async def negotiate_direction(dialog: Dialog, direction: str, rng: random.Random) -> None:
    while await dialog.send_reinvite(direction, REINVITE_TIMEOUT_S) != 200:
        await asyncio.sleep(rng.uniform(*RETRY_DELAY_RANGE_S))


async def run_holds(caller: Caller, dialog: Dialog, rng: random.Random) -> None:
    """Hold the call between the caller's turns, until this task is cancelled."""
    call = caller.call
    while True:
        await asyncio.sleep(rng.uniform(*HOLD_INTERVAL_RANGE_S))
        while caller.is_in_turn():
            await asyncio.sleep(rng.uniform(0, 1))
        first_frame = len(call.sent)
        music_first_frame = music_end_frame = None
        try:
            caller.encode_hold_frame = encode_silence
            # The request must not overtake a frame that precedes the hold.
            while len(call.sent) < first_frame + IN_FLIGHT_FRAME_COUNT:
                await asyncio.sleep(0.02)
            await negotiate_direction(dialog, "sendonly", rng)
            caller.encode_hold_frame, music_first_frame = encode_noise, len(call.sent)
            await asyncio.sleep(rng.choice(HOLD_DURATIONS_S))
            caller.encode_hold_frame, music_end_frame = encode_silence, len(call.sent)
            # RTP and SIP use different sockets, so the request could overtake the last music.
            await asyncio.sleep(0.3)
            await negotiate_direction(dialog, "sendrecv", rng)
        finally:
            caller.encode_hold_frame = None
            frames = range(len(call.sent))
            music = frames[music_first_frame or len(frames) : music_end_frame]
            call.holds.append(CarrierHold(frames[first_frame:], music))
