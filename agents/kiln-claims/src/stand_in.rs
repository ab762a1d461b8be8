//! The stand-in claims system in this process, for text conversations.

use std::sync::{Arc, Mutex};

use kiln_text::{Facts, TestSystem};

use crate::api::{
    Claim, FieldUpdate, LedgerEntry, LedgerEvent, Note, NoteKind, Operation, Request, Response,
};
use crate::system::{Admission, Behavior, ClaimsSystem};
use crate::tools::{build_toolbox_with, lock_mutex, parse_response};

/// A [`ClaimsSystem`] without latency or faults, and its ledger.
#[derive(Debug)]
pub struct StandIn {
    /// The system.
    pub system: ClaimsSystem,
    /// The requests that it has applied.
    pub ledger: Vec<LedgerEntry>,
}

impl Default for StandIn {
    fn default() -> Self {
        let system = ClaimsSystem::new(Behavior::default()).expect("the default behavior is valid");
        Self {
            system,
            ledger: Vec::new(),
        }
    }
}

impl StandIn {
    /// Creates an empty system behind the agent's tools. Its facts are `claim`, `contact`, `description`, `field`, `note`,
    /// `payout` and `report`.
    pub fn build_test_system() -> TestSystem {
        let stand_in = Arc::new(Mutex::new(Self::default()));
        let shared_stand_in = Arc::clone(&stand_in);
        TestSystem {
            toolbox: build_toolbox_with(move |request| {
                let response = lock_mutex(&shared_stand_in).execute_request(&request);
                std::future::ready(parse_response(&request, &response))
            }),
            list_facts: Box::new(move || lock_mutex(&stand_in).list_facts()),
        }
    }

    /// Runs `request` to its end.
    pub fn execute_request(&mut self, request: &Request) -> Response {
        if let (_, Admission::Answered(response)) = self.system.start_request(request) {
            return response;
        }
        let (entry, response) = self.system.finish_request(request.clone());
        self.ledger.push(entry);
        response.expect("the default behavior loses no response")
    }

    /// Returns the ids and descriptions of the claims, the contact numbers, each field as `NAME=VALUE`, and the bodies of the notes, payments and reports.
    pub fn list_facts(&self) -> Facts {
        let mut facts = Facts::from(
            [
                "claim",
                "contact",
                "description",
                "field",
                "note",
                "payout",
                "report",
            ]
            .map(|kind| (kind.into(), Vec::new())),
        );
        let mut add_fact =
            |kind: &str, text: &str| facts.entry(kind.into()).or_default().push(text.into());
        for LedgerEntry { request, event, .. } in &self.ledger {
            let LedgerEvent::Applied(Response { status: 200, body }) = event else {
                continue;
            };
            match (request.operation, serde_json::from_str::<Claim>(body)) {
                (Operation::OpenClaim, Ok(claim)) if !claim.is_existing => {
                    add_fact("claim", &claim.claim_id);
                    add_fact("description", &claim.description);
                }
                (Operation::AddNote, _) => {
                    add_fact("note", &request.body);
                    if let Ok(Note {
                        kind: NoteKind::ContactNumber,
                        text,
                        ..
                    }) = serde_json::from_str(&request.body)
                    {
                        add_fact("contact", &text);
                    }
                }
                (Operation::SetFields, _) => {
                    let update = serde_json::from_str::<FieldUpdate>(&request.body);
                    for (name, value) in update.iter().flat_map(|update| &update.fields) {
                        let text = value
                            .as_str()
                            .map_or_else(|| value.to_string(), String::from);
                        add_fact("field", &format!("{name}={text}"));
                    }
                }
                (Operation::PayOffer, _) => add_fact("payout", body),
                (Operation::FileReport, _) => add_fact("report", &request.body),
                _ => {}
            }
        }
        facts
    }
}
