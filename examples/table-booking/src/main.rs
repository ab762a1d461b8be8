//! A restaurant's booking line. This binary is the whole `kiln` command with another agent.

use std::process::ExitCode;
use std::{fs, io, path::Path};

use kiln_agent::{Action, ActionStatus, Agent, AnswerKind, Ending, HeardHistory, Prompts, Reply};
use kiln_agent::{StepInput, ToolCall, ToolOutcome, Toolbox};

struct BookingAgent;

impl Agent for BookingAgent {
    /// The day that awaits confirmation.
    type State = Option<String>;

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello. Would you like a table on Friday or Saturday?")
    }

    fn build_reply(&self, offered_day: &mut Option<String>, input: &StepInput) -> Reply {
        let mut words = input.transcript.split(' ');
        let named_day = words.rfind(|word| ["friday", "saturday"].contains(word));
        let status = input.results.last().map(|result| result.status());
        let is_approval = input.transcript == "yes" && !input.has_gap;
        match (status, named_day, offered_day.take()) {
            (Some(ActionStatus::Succeeded), ..) => Reply::new("Your table is booked. All set?"),
            (Some(_), ..) => Reply::new("I cannot confirm your booking yet."),
            (None, Some(day), _) => {
                *offered_day = Some(day.into());
                Reply::new(format!("Shall I book {day}?")).expect_answer(AnswerKind::YesNo)
            }
            (None, None, Some(day)) if is_approval && input.has_heard_before_turn(&day) => {
                // The key makes a second "yes" or a redial refer to the same booking.
                let digits: String = input.caller_number.matches(char::is_numeric).collect();
                let action = Action::new("book_table", serde_json::json!({ "day": day }));
                Reply::new("Thank you, I am booking it now.")
                    .with_action(action.with_business_key(format!("{day}-{digits}")))
            }
            _ if input.transcript == "goodbye" => {
                Reply::new("Goodbye.").with_ending(Ending::HangUp)
            }
            _ => Reply::new("Which day would you like, Friday or Saturday?"),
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
    kiln::run_with_agent(BookingAgent, |_| {
        Ok(Toolbox::default().with_tool("book_table", book_table))
    })
}
