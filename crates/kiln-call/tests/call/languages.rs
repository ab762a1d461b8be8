//! A plan that switches the call's language.

use kiln_agent::{Agent, Prompts, Reply, StepInput};
use kiln_call::PromptKind;
use kiln_protocol::node::Stage;

use crate::session::Session;

const SPANISH_REPLY: &str = "Muy bien seguimos en español desde ahora y hasta el final.";

struct BilingualAgent;

impl Agent for BilingualAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
        match input.transcript.as_str() {
            "spanish please" => Reply::new(SPANISH_REPLY).switch_language("es"),
            _ => Reply::new("Noted."),
        }
    }
}

fn start_switch() -> Session {
    let mut session = Session::start_after_greeting();
    session.host.stages.set_agent(BilingualAgent);
    let prompts = &mut session.host.context.prompts;
    let mut translation = prompts.clone();
    let prompt = prompts.get_prompt(PromptKind::Filler).clone();
    translation.set_prompt(PromptKind::StillThere, prompt);
    prompts.translations.insert("es".into(), translation);
    session.say_sentence("spanish please");
    session
}

fn get_last_language(session: &Session, stage: Stage) -> Option<&str> {
    let mut languages = session.host.languages.iter();
    let (_, language) = languages.rfind(|entry| entry.0 == stage).unwrap();
    language.as_deref()
}

#[test]
fn switch_applies_to_its_reply_to_recognition_and_to_prompts_after_a_takeover() {
    let mut session = start_switch();
    session.wait_for_agent();
    assert_eq!(get_last_language(&session, Stage::Tts), Some("es"));
    assert_eq!(get_last_language(&session, Stage::Asr), None);
    session.listen_to_reply();
    session.host.take_over(true, false);
    assert_eq!(session.take_turn("gracias"), "Noted.");
    for stage in [Stage::Asr, Stage::Tts] {
        assert_eq!(get_last_language(&session, stage), Some("es"));
    }
    assert_eq!(session.listen_to_reply(), "One moment please.");
    session.finish_call();
}

#[test]
fn continuation_of_the_turn_undoes_the_switch() {
    let mut session = start_switch();
    session.wait_for_agent();
    session.say_sentence("is not what i want");
    session.wait_for_words("Noted.");
    assert_eq!(get_last_language(&session, Stage::Tts), None);
    session.finish_call();
}
