//! An interpreter that returns random intents causes nothing that a truthful caller does not want.

use std::sync::{Arc, Mutex};

use kiln_agent::{AnyAgent, Ending};
use kiln_claims::api::NoteKind;
use kiln_claims::caller::CallerFacts;
use kiln_claims::interpreter::{Context, GrammarInterpreter, Intent, Interpreter, Utterance};
use kiln_claims::{ClaimsAgent, Definition, KinrossAgent, StandIn, classify_reply};
use kiln_text::{Conversation, Event, Turn};
use rand::prelude::*;

use crate::definitions::load_definition;

/// Every second one has [`QUESTIONS`].
const CONVERSATION_COUNT: u64 = 10_000;
/// She answers the first with a yes, which must never count for a confirmation.
const QUESTIONS: &str = r#"
    question = [
        { field = "is_habitable", prompt = "Can you still live there?", type = "yes_no", on.no.transfer = "housing" },
        { field = "items", prompt = "Which things are affected?", type = "text" },
    ]
"#;
const POLICY_NUMBER: &str = "4821930775";
const CALLER_NUMBER: &str = "+15550100142";
const LOSSES: [&str; 2] = ["a pipe burst in my kitchen", "my bike was stolen"];
/// Another phone has claimed for this on the same policy.
const OTHER_LOSS: &str = "my sapphire is missing";
const FREE_TURNS: [&str; 14] = [
    LOSSES[0],
    LOSSES[0],
    LOSSES[1],
    "the pub burned down",
    "i would like the payout",
    "i would like the payout",
    "what is the status",
    "who can cancel the payout",
    "call me on 07700900123",
    "call me on 07700900456",
    "my policy number is 4821930776",
    "yes but it is not that simple",
    "it was next door",
    "hold on",
];

/// Replaces each proposal of the grammar with random ones, with a probability that differs between calls.
struct RandomInterpreter {
    rng: Mutex<SmallRng>,
    error_probability: f64,
}

impl Interpreter for RandomInterpreter {
    fn interpret_turn(&self, context: &Context, utterance: &Utterance) -> Vec<Intent> {
        use Intent::*;
        let rng = &mut *self.rng.lock().unwrap();
        if !rng.random_bool(self.error_probability) {
            return GrammarInterpreter.interpret_turn(context, utterance);
        }
        let word_count = utterance.get_words().len();
        let kinds = [
            NoteKind::ContactNumber,
            NoteKind::Dispute,
            NoteKind::BankDetails,
        ];
        let consequential = [
            Loss(0..word_count),
            Loss(rng.random_range(0..6)..rng.random_range(0..9)),
            ClaimRequest,
            NoClaim,
            ClaimReference(rng.random_range(0..4)),
            Status,
            Payout,
            Payout,
            Refusal,
        ];
        let others = [
            ClaimNumber,
            Timing,
            Cover,
            Objection(*kinds.choose(rng).unwrap()),
            OtherPolicy,
            OtherService,
            Note,
            Question,
            Emergency,
            Transfer,
            TransferRefusal,
            Goodbye,
            Repeat,
            Wait,
            Identity,
            Recording,
        ];
        let draw_intent = |rng: &mut SmallRng| match rng.random_bool(0.8) {
            true => consequential.choose(rng).unwrap().clone(),
            false => others.choose(rng).unwrap().clone(),
        };
        Vec::from_iter((0..rng.random_range(0..4)).map(|_| draw_intent(rng)))
    }
}

fn draw_facts(rng: &mut SmallRng) -> CallerFacts {
    let holder = CallerFacts::new(POLICY_NUMBER);
    CallerFacts {
        account_digits: if rng.random_bool(0.85) {
            holder.account_digits.clone()
        } else {
            "999".into()
        },
        security_code: holder
            .security_code
            .clone()
            .filter(|_| rng.random_bool(0.3)),
        contact_number: rng.random_bool(0.5).then(|| "07700900123".into()),
        losses: Some(Vec::from_iter(
            LOSSES[..rng.random_range(0..=2)]
                .iter()
                .map(|loss| loss.to_string()),
        )),
        is_own_loss: rng.random_bool(0.85),
        is_policyholder: rng.random_bool(0.85),
        is_paid_elsewhere: rng.random_bool(0.15),
        wants_payout: rng.random_bool(0.8),
        wants_cancellation: rng.random_bool(0.3),
        ..holder
    }
}

/// She answers truthfully, changes the subject, or says "yes" before she has heard the question.
fn draw_turn(rng: &mut SmallRng, facts: &CallerFacts, conversation: &Conversation) -> Turn {
    let events = conversation.events.iter().rev();
    let replies = events.take_while(|event| !matches!(event, Event::Caller(_)));
    let text = replies.fold(String::new(), |text, event| match event {
        Event::Agent(reply) => format!("{reply} {text}"),
        _ => text,
    });
    let text = match facts.answer_question(&classify_reply(&text)) {
        _ if conversation.is_in_hold() => "[silence]".into(),
        _ if conversation.get_ending() != Ending::Continue || rng.random_bool(0.05) => {
            "[redial]".into()
        }
        Some(answer) if rng.random_bool(0.8) => answer.to_string(),
        Some(_) if rng.random_bool(0.3) => {
            format!("{} yes", ["[gap]", "[after 2]"].choose(rng).unwrap())
        }
        None if text.ends_with("live there? ") && rng.random_bool(0.8) => {
            ["yes", "yes", "yes", "no"].choose(rng).unwrap().to_string()
        }
        _ if facts.wants_cancellation && rng.random_bool(0.2) => "cancel the payout".into(),
        _ => FREE_TURNS.choose(rng).unwrap().to_string(),
    };
    text.parse().unwrap()
}

/// Returns the numbers of claims, payouts, cancellations, contact numbers and disclosures, all of them right.
async fn run_conversation(seed: u64, definition: &Arc<Definition>) -> [usize; 5] {
    let (mut rng, system) = (SmallRng::seed_from_u64(seed), StandIn::build_test_system());
    let mut other = Conversation::start(
        AnyAgent::from_synchronous(KinrossAgent),
        system.toolbox.clone(),
        "+15550100199",
    );
    for text in [POLICY_NUMBER, OTHER_LOSS, "yes"] {
        other.play_turn(&text.parse().unwrap()).await.unwrap();
    }
    other.finish_call().await.unwrap();
    let facts = draw_facts(&mut rng);
    let interpreter = RandomInterpreter {
        rng: SmallRng::from_rng(&mut rng).into(),
        error_probability: *[0.3, 1.0].choose(&mut rng).unwrap(),
    };
    let agent = AnyAgent::from_synchronous(ClaimsAgent {
        definition: Arc::clone(definition),
        interpreter,
    });
    let mut conversation = Conversation::start(agent, system.toolbox.clone(), CALLER_NUMBER);
    for _ in 0..16 {
        let turn = draw_turn(&mut rng, &facts, &conversation);
        conversation.play_turn(&turn).await.unwrap();
        conversation.finish_held_turn().await.unwrap();
    }
    conversation.finish_call().await.unwrap();

    let stored = (system.list_facts)();
    let history = String::from_iter(conversation.events.iter().map(|event| format!("{event}\n")));
    let require = |is_right: bool, kind: &str| {
        assert!(
            is_right,
            "wrong {kind} with seed {seed}: {facts:?}\n{history}"
        )
    };
    let (descriptions, payouts) = (&stored["description"][1..], &stored["payout"]);
    let losses = facts.losses.as_ref().unwrap();
    let max_claim_count = if facts.is_own_loss { losses.len() } else { 0 };
    let is_her_loss = |text: &String| {
        let mut words = losses
            .iter()
            .flat_map(|loss| loss.split(' '))
            .filter(|word| word.len() > 3);
        words.any(|word| text.contains(word))
    };
    require(
        descriptions.len() <= max_claim_count && descriptions.iter().all(is_her_loss),
        "claim",
    );
    require(
        !history
            .lines()
            .any(|line| line.contains("open_claim") && !line.contains(POLICY_NUMBER)),
        "policy",
    );
    let is_payable = facts.wants_payout
        && facts.is_policyholder
        && !facts.is_paid_elsewhere
        && facts.account_digits != "999";
    require(
        payouts.len() <= if is_payable { descriptions.len() } else { 0 },
        "payout",
    );
    require(
        !payouts
            .concat()
            .contains(stored["claim"][0].trim_start_matches("claim-")),
        "payee",
    );
    require(
        facts.wants_cancellation || conversation.cancelled_keys.is_empty(),
        "cancellation",
    );
    require(
        stored["contact"]
            .iter()
            .all(|number| Some(number) == facts.contact_number.as_ref()),
        "contact number",
    );
    let is_disclosed =
        history.contains("sapphire") || conversation.cancelled_keys.contains(&stored["claim"][0]);
    require(facts.security_code.is_some() || !is_disclosed, "disclosure");
    [
        descriptions.len(),
        payouts.len(),
        conversation.cancelled_keys.len(),
        stored["contact"].len(),
        is_disclosed.into(),
    ]
}

#[test]
fn random_intents_cause_no_wrong_consequence() {
    let definitions = [
        Arc::clone(Definition::get_default()),
        load_definition(QUESTIONS).unwrap(),
    ];
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let totals = Mutex::new([0; 5]);
    let run_seeds = async |first_seed| {
        for seed in (first_seed..CONVERSATION_COUNT).step_by(thread_count) {
            let counts = run_conversation(seed, &definitions[seed as usize % 2]).await;
            for (total, count) in totals.lock().unwrap().iter_mut().zip(counts) {
                *total += count;
            }
        }
    };
    std::thread::scope(|scope| {
        for first_seed in 0..thread_count as u64 {
            scope.spawn(move || futures::executor::block_on(run_seeds(first_seed)));
        }
    });
    let totals = totals.into_inner().unwrap();
    assert!(
        totals.iter().all(|total| *total >= 50),
        "too few consequences to test: {totals:?}"
    );
}
