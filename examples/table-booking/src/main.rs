//! A restaurant's booking line. This binary is the whole `kiln` command with another agent.

use std::process::ExitCode;
use std::{fs, io, path::Path};

use kiln_agent::{Action, Agent, Consent, Ending, Prompts, Reply, StepInput, Template};
use kiln_agent::{ToolCall, ToolOutcome, Toolbox};

struct BookingAgent;

impl Agent for BookingAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello. Would you like a table on Friday or Saturday?")
    }

    fn build_reply(&self, _state: &mut (), input: &StepInput) -> Reply {
        let mut words = input.transcript.split(' ');
        match words.rfind(|word| ["friday", "saturday"].contains(word)) {
            Some(day) => {
                // The key makes a second approval or a redial refer to the same booking.
                let digits: String = input.caller_number.matches(char::is_numeric).collect();
                let action = Action::new("book_table", serde_json::json!({ "day": day }))
                    .with_business_key(format!("{day}-{digits}"));
                let consent = Consent::new("I can book a table on {day}.", "Booking {day} now.")
                    .with_template(Template::Succeeded, "Your table is booked.")
                    .with_template(
                        Template::Duplicate,
                        "You have already asked for that table.",
                    );
                Reply::new("").request_consent(action, consent)
            }
            None if input.transcript == "goodbye" => {
                Reply::new("Goodbye.").with_ending(Ending::HangUp)
            }
            None => Reply::new("Can I book you a table on Friday or Saturday?"),
        }
    }
}

/// A booking is a file named after its idempotency key, so a retry changes nothing.
fn write_booking(call: &ToolCall) -> io::Result<ToolOutcome> {
    fs::create_dir_all("bookings")?;
    fs::File::create(Path::new("bookings").join(&call.idempotency_key))?.sync_all()?;
    fs::File::open("bookings")?.sync_all()?;
    Ok(ToolOutcome::Succeeded("{}".into()))
}

fn main() -> ExitCode {
    let book_table = async |call: ToolCall| write_booking(&call).unwrap_or(ToolOutcome::Retry);
    kiln::Application::new(BookingAgent)
        .with_tools(|_settings: serde_json::Value| {
            Ok(Toolbox::default().with_tool("book_table", book_table))
        })
        .run()
}
