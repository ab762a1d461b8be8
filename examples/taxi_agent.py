"""A taxi firm's booking line. See docs/agents.md#python."""

from pathlib import Path

from kiln_voice import Agent, Step, ToolCall

FARES = {"airport": 40, "station": 12}


async def answer_caller(step: Step) -> None:
    destination = next((word for word in step.transcript.split() if word in FARES), None)
    digits = "".join(filter(str.isdigit, step.caller_number))
    if destination and not digits.strip("0"):
        # Callers who withhold their number would share one business key.
        step.say_text("Sorry, I cannot book a taxi from a withheld number.")
    elif destination:
        step.request_consent(
            "book_taxi",
            {"destination": destination, "fare": FARES[destination]},
            business_key=f"taxi-{destination}-{digits}",
            terms="A taxi to the {destination} costs {fare} pounds.",
            announcement="Booking it for {fare} pounds.",
            succeeded="Your taxi is booked.",
        )
    elif step.transcript == "goodbye":
        step.say_text("Goodbye.")
        step.end_call()
    else:
        step.say_text("Do you need a taxi to the airport or the station?")


async def book_taxi(call: ToolCall) -> None:
    """A booking is a file named after its idempotency key, so a retry changes nothing."""
    Path(call.idempotency_key).touch()


if __name__ == "__main__":
    greeting = "Kinross Cars. Where would you like to go?"
    Agent("taxi", answer_caller, greeting=greeting, tools={"book_taxi": book_taxi}).run()
