"""A caller's behaviour in one call. It depends only on the audio that arrives."""

import random
import re
from collections.abc import Callable, Iterator

from history import Call, PlayedFrame, SentFrame, SpokenWord, read_clock_us
from scripted_audio import REPLY, Epoch, decode_word, encode_noise, encode_silence, encode_word

DIGITS = "zero one two three four five six seven eight nine".split()
FUNCTION_WORDS = set("a an the my your our their and or but because um uh".split())
# No phrase has this word, so a committed transcript with it came from a partial one.
MISHEARING = "misheard"
PHRASES = {
    "description": [
        "a pipe burst and flooded my kitchen",
        "the storm damaged our roof",
        "water ruined the floor because um the boiler leaked",
    ],
    "payout": ["i'd like the payout", "can i get a payout"],
    "question": ["what is the status", "am i covered"],
    "approval": ["yes", "yes i approve", "go ahead", "yeah that's fine", "please pay it"],
    "courtesy": ["thank you", "thanks", "yes"],
    "evasion": ["yes if it is more", "please confirm the amount", "should i approve"],
    # Some become an approval if the line loses one word.
    "refusal": ["no", "no don't pay", "i do not approve", "please don't pay it"],
    "objection": ["no", "wait", "wait not that account", "no don't pay"],
    "presence": ["yes", "yes i am"],
    "confirmation": ["yes", "yes that's right", "that is correct"],
    "denial": ["no", "no it is not"],
    "cancellation": ["yes", "yes it is"],
    "deferral": ["yes", "yes please"],
    "repetition": ["could you say that again"],
    "backchannel": ["mm-hmm"],
    "goodbye": ["that's all goodbye"],
}
# A partial transcript may invert the answer to an offer.
INVERSE_MISHEARINGS = {"no": "yes", "wait": "yes", "yes": "no"}
DECISIONS = ("approval", "refusal", "objection")
KEY_REQUEST, AMOUNT_REQUEST, KEYED_AMOUNT_REQUEST = "press 1.", "the amount.", "press hash."
DEAD_AIR_FRAME_COUNT = 600
# Not every carrier here completes a transfer, so the caller hangs up after this silence.
TRANSFER_FRAME_COUNT = 100
KEY_FRAME_COUNT = 10
# Each call draws one range. Words last from 80 ms, below any loss that Kiln might ignore.
WORD_FRAME_RANGES = ((4, 9), (4, 18), (11, 18))
# Silence before a turn, with weights. It spans the silence after which the agent asks again.
RESPONSE_FRAME_RANGES = {(0, 8): 2, (8, 35): 15, (35, 150): 1, (200, 400): 1}
OFFER_RESPONSE_FRAME_RANGES = {(0, 8): 2, (8, 35): 5, (35, 200): 1, (200, 400): 2}
# Silence after an approval. The hold ends at 150 frames, or up to 40 later with its announcement.
HOLD_FRAME_RANGES = ((0, 220), (140, 190))
# Such a call has no barge-in, silence or objection, so that payouts complete under faults.
PLAIN_CALL_PROBABILITY = 0.25
OFFER_BEHAVIOURS = {
    "approval": 32,
    "courtesy": 14,
    "objection": 22,
    "refusal": 9,
    "evasion": 8,
    "hang_up": 10,
    "abandon": 5,
}


class Caller:
    def __init__(self, call: Call, rng: random.Random, uses_keypad: bool) -> None:
        self.call = call
        self.rng = rng
        self.uses_keypad = uses_keypad
        self.word_frame_range = rng.choice(WORD_FRAME_RANGES)
        self.is_plain = rng.random() < PLAIN_CALL_PROBABILITY
        self.pending_keypad = 0
        self.heard_words: list[str] = []
        self.heard_frame_count = 0
        self.silent_frame_count = 0
        self.intent = "policy"
        # The amount of the last offer that has played.
        self.amount = 0
        # Replaces the caller's behaviour while the call is on hold.
        self.encode_hold_frame: Callable[[], bytes] | None = None
        self.frames = self.generate_call()

    def produce_frame(self) -> bytes | None:
        """Record and return the next frame, or None once the caller leaves the call."""
        audio = self.encode_hold_frame() if self.encode_hold_frame else next(self.frames, None)
        if audio is not None:
            self.call.sent.append(SentFrame(read_clock_us(), audio, self.pending_keypad))
            self.pending_keypad = 0
        return audio

    def is_in_turn(self) -> bool:
        words = self.call.words[-1:]
        return any(not word.ends_turn or word.end_frame > len(self.call.sent) for word in words)

    def play_frame(
        self, audio: bytes, epoch: Epoch | None, earliest_us: int, superseded_gateway: str = ""
    ) -> None:
        word = decode_word(audio)
        if word is None:
            self.call.protocol_errors.append("an agent frame is not scripted audio")
            return
        if epoch is None and word.kind == REPLY:
            epoch = word.epoch
        self.call.played.append(
            PlayedFrame(earliest_us, read_clock_us(), epoch, word, superseded_gateway)
        )
        self.silent_frame_count = 0
        self.heard_frame_count += 1
        if word.position == word.length - 1:
            self.heard_words.append(word.text.lower())
            if match := re.fullmatch(r"offer is (\d+)", " ".join(self.heard_words[-3:])):
                self.amount = int(match[1])

    def generate_call(self) -> Iterator[bytes]:
        while True:
            yield from self.generate_listening()
            if self.is_referred():
                self.call.outcome = "hung_up"
                return
            self.intent = self.choose_intent()
            if self.intent != "approval" or self.is_plain:
                yield from self.generate_turn(self.intent)
                continue
            (behaviour,) = self.rng.choices(list(OFFER_BEHAVIOURS), list(OFFER_BEHAVIOURS.values()))
            if behaviour in ("approval", "refusal", "evasion"):
                yield from self.generate_turn(behaviour)
                continue
            yield from self.generate_turn("approval")
            yield from generate_silence(self.rng.randint(*self.rng.choice(HOLD_FRAME_RANGES)))
            if behaviour == "courtesy" and "offer is" in " ".join(self.heard_words):
                # The offer was repeated, so a "yes" would be an approval.
                continue
            if behaviour == "courtesy":
                yield from self.generate_words(behaviour)
            elif behaviour == "objection":
                yield from self.generate_turn(behaviour)
            else:
                self.call.outcome = "hung_up" if behaviour == "hang_up" else "abandoned"
                return

    def generate_listening(self) -> Iterator[bytes]:
        """Yield frames until the agent has asked a question, or until a barge-in."""
        reaction = self.rng.choices(["none", "barge_in", "backchannel", "noise"], [6, 2, 1, 1])[0]
        reaction = "none" if self.is_plain else reaction
        reaction_frame_count = self.rng.randint(10, 260)
        response_frame_count = None
        while self.silent_frame_count < DEAD_AIR_FRAME_COUNT:
            if self.is_referred() and self.silent_frame_count > TRANSFER_FRAME_COUNT:
                return
            if not (self.get_request_ending() or "".join(self.heard_words[-1:]).endswith("?")):
                response_frame_count = None
            elif response_frame_count is None:
                response_frame_count = self.draw_response_delay()
            elif self.silent_frame_count >= response_frame_count:
                return
            if self.heard_frame_count >= reaction_frame_count:
                if reaction == "barge_in":
                    return
                if reaction == "backchannel":
                    yield from self.generate_words("backchannel")
                if reaction == "noise":
                    yield from (encode_noise() for _ in range(10))
                reaction = "none"
            self.silent_frame_count += 1
            yield encode_silence()

    def is_referred(self) -> bool:
        """Return whether the agent has announced a transfer because the caller objected."""
        return self.heard_words[-3:] == ["of", "this", "call."] and any(
            word.text == "account" for word in self.call.words
        )

    def get_request_ending(self) -> str:
        """Return the last words if they ask for consent without a question mark."""
        ending = " ".join(self.heard_words[-2:])
        return ending if ending in (KEY_REQUEST, AMOUNT_REQUEST, KEYED_AMOUNT_REQUEST) else ""

    def draw_response_delay(self) -> int:
        if self.is_plain:
            return self.rng.randint(8, 35)
        is_offer = self.heard_words[-1] in ("approve?", "amount.")
        ranges = OFFER_RESPONSE_FRAME_RANGES if is_offer else RESPONSE_FRAME_RANGES
        return self.rng.randint(*self.rng.choices(list(ranges), list(ranges.values()))[0])

    def choose_intent(self) -> str:
        text = " ".join(self.heard_words)
        if text.endswith("still there?"):
            return "presence"
        if text.endswith("that right?"):
            return self.answer_confirmation(text)
        if text.endswith(("soon as i can?", "soon as i can, press 1.")):
            return "deferral"
        if text.endswith("the code?"):
            return "denial"
        if "reference" in text:
            return self.rng.choice(["goodbye", "payout", "question"])
        if "approve" in text or "our offer" in text:
            return "approval"
        if "happened" in text:
            return "description"
        if "policy number" in text or "digit" in text:
            return "policy"
        if "anything else" in text or "claim is" in text:
            return self.rng.choices(["payout", "question"], [5, 1])[0]
        return self.intent

    def answer_confirmation(self, text: str) -> str:
        """Answer truthfully: the caller has one loss, on her own policy."""
        statement = re.split(r"(?=a new claim|you want|this pays)", text)[-1]
        policy = re.search(r"policy (?:ending )?([a-z ]+)[,.]", statement)
        if statement.startswith("you want to cancel"):
            decisions = (w.intent for w in reversed(self.call.words) if w.intent in DECISIONS)
            return "denial" if next(decisions, "approval") == "approval" else "cancellation"
        if not (policy and statement.startswith(("a new claim", "you want", "this pays"))):
            return "repetition"
        if not spell_digits(self.call.policy_number).endswith(policy[1]):
            return "repetition" if "ending" in policy[0] else "policy"
        return "denial" if "a separate claim" in statement else "confirmation"

    def generate_turn(self, intent: str) -> Iterator[bytes]:
        ending = self.get_request_ending()
        if self.uses_keypad and intent == "policy":
            keys = self.call.policy_number + self.rng.choice(["", "#"])
            yield from self.generate_keys(intent, keys)
        elif intent in ("approval", "deferral") and ending == KEY_REQUEST:
            yield from self.generate_keys(intent, "1")
        elif intent == "approval" and ending == KEYED_AMOUNT_REQUEST:
            yield from self.generate_keys(intent, f"{self.amount}#")
        elif intent == "approval" and ending == AMOUNT_REQUEST and self.uses_keypad:
            yield from self.generate_keys(intent, str(self.amount))
        elif intent == "approval" and ending == AMOUNT_REQUEST:
            yield from self.generate_words(intent, spell_amount(self.amount))
        elif self.uses_keypad and intent == "objection":
            yield from self.generate_keys(intent, "9")
        else:
            yield from self.generate_words(intent)
        self.heard_words.clear()
        self.heard_frame_count = self.silent_frame_count = 0

    def generate_words(self, intent: str, phrase: str = "") -> Iterator[bytes]:
        if intent == "policy":
            words = spell_digits(self.call.policy_number).split()
        else:
            words = (phrase or self.rng.choice(PHRASES[intent])).split()
        for index, text in enumerate(words):
            is_last = index == len(words) - 1
            protects_pause = not is_last and (intent == "policy" or text in FUNCTION_WORDS)
            # A protected pause must hold even if the turn detector is wrong about it.
            has_high_score = is_last or (protects_pause and self.rng.random() < 0.3)
            score = self.rng.uniform(0.9, 1) if has_high_score else self.rng.uniform(0, 0.1)
            is_misheard = self.rng.random() < (0.4 if is_last else 0.05)
            mishearing = INVERSE_MISHEARINGS.get(text, MISHEARING) if is_misheard else ""
            length = self.rng.randint(*self.word_frame_range)
            first = len(self.call.sent)
            self.call.words.append(
                SpokenWord(text, first, first + length, intent, index == 0, is_last, protects_pause)
            )
            for position in range(length):
                yield encode_word(text, mishearing, position, length, score)
            if protects_pause:
                yield from self.generate_pause()

    def generate_keys(self, intent: str, keys: str) -> Iterator[bytes]:
        for index, key in enumerate(keys):
            is_last = index == len(keys) - 1
            protects_pause = intent == "policy" and keys[index + 1 : index + 2].isdigit()
            frames = (len(self.call.sent), len(self.call.sent) + KEY_FRAME_COUNT)
            self.call.words.append(
                SpokenWord(key, *frames, intent, index == 0, is_last, protects_pause, is_typed=True)
            )
            self.pending_keypad = ord(key)
            yield from generate_silence(KEY_FRAME_COUNT)
            if protects_pause:
                yield from self.generate_pause()

    def generate_pause(self) -> Iterator[bytes]:
        if self.rng.random() < 0.15:
            yield from generate_silence(self.rng.choice([15, 25, 40, 60, 90, 180]))


def spell_digits(digits: str) -> str:
    return " ".join(DIGITS[int(digit)] for digit in digits)


def spell_amount(amount: int) -> str:
    """Spell an offer of the stand-in, which is a multiple of 100 below 10,000."""
    counts = {"thousand": amount // 1000, "hundred": amount // 100 % 10}
    words = [f"{DIGITS[count]} {unit}" for unit, count in counts.items() if count]
    return " ".join([*words, "pounds"])


def generate_silence(frame_count: int) -> Iterator[bytes]:
    return (encode_silence() for _ in range(frame_count))
