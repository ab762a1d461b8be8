//! Times the agent's steps, with their state's decoding and encoding, on calls like the benchmark's.
//!
//! `cargo run --release -p kiln-claims --example measure_step`

use std::sync::{Arc, Mutex};
use std::time::Instant;

use kiln_agent::{AnyAgent, Dialogue, Prompts, StepError, StepInput, StepOutput};
use kiln_claims::caller::CallerFacts;
use kiln_claims::{KinrossAgent, StandIn, classify_reply};
use kiln_text::{Conversation, Event};
use rand::prelude::*;

const CALL_COUNT: u64 = 200;
const FREE_TURN_COUNT: usize = 25;
/// Exceeds a core's L2 cache, as a worker's other work between two steps does.
const EVICTION_BYTES: usize = 8 << 20;
const SENTENCES: [&str; 10] = [
    "the floorboards have started lifting",
    "i turned the water off",
    "the smoke damaged every room",
    "we are staying with my sister",
    "i don't know where it came from",
    "the electrician says the wiring is unsafe",
    "the tank in the loft split and soaked the bedroom below",
    "i called an emergency plumber because i could not find the valve",
    "we only had the new flooring put down in the spring",
    "it happened while we were at work",
];
const REQUESTS: [&str; 4] = [
    "what is the status of my claim",
    "is that covered",
    "can i get a payout",
    "my mobile is seven seven zero zero nine zero zero one two three",
];

/// Runs the agent and keeps each step's input.
struct Recorder(Arc<Mutex<Vec<StepInput>>>);

impl Dialogue for Recorder {
    fn prompts(&self) -> Prompts {
        KinrossAgent.prompts()
    }

    fn run_step(&self, input: &StepInput) -> Result<StepOutput, StepError> {
        self.0.lock().expect("no holder panics").push(input.clone());
        KinrossAgent.run_step(input)
    }
}

async fn record_inputs() -> anyhow::Result<Vec<StepInput>> {
    let (inputs, facts) = (Arc::default(), CallerFacts::new("4821930775"));
    for seed in 0..CALL_COUNT {
        let mut rng = SmallRng::seed_from_u64(seed);
        let agent = AnyAgent::from_synchronous(Recorder(Arc::clone(&inputs)));
        let mut call =
            Conversation::start(agent, StandIn::build_test_system().toolbox, "+15550100142");
        for _ in 0..FREE_TURN_COUNT {
            while let Some(Event::Agent(reply)) = call
                .events
                .iter()
                .rfind(|event| matches!(event, Event::Agent(_)))
                && let Some(answer) = facts.answer_question(&classify_reply(reply))
            {
                call.play_turn(&answer.to_string().parse()?).await?;
                call.finish_held_turn().await?;
            }
            let sentence_count = rng.random_range(1..=3);
            let mut sentences =
                Vec::from_iter(SENTENCES.choose_multiple(&mut rng, sentence_count).copied());
            sentences.extend(REQUESTS.get(rng.random_range(0..4 * REQUESTS.len())));
            call.play_turn(&sentences.join(" ").parse()?).await?;
        }
    }
    Ok(std::mem::take(
        &mut inputs.lock().expect("no holder panics"),
    ))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let inputs = record_inputs().await?;
    let state_bytes = inputs.iter().map(|input| input.state.len()).sum::<usize>() / inputs.len();
    println!(
        "{} steps, with a mean state of {state_bytes} bytes",
        inputs.len()
    );
    for (name, byte_count) in [("warm", 0), ("cold", EVICTION_BYTES)] {
        let (mut buffer, mut times_us) = (vec![0_u8; byte_count], Vec::new());
        for input in &inputs {
            buffer
                .iter_mut()
                .step_by(64)
                .for_each(|byte| *byte = byte.wrapping_add(1));
            std::hint::black_box(&buffer);
            let start = Instant::now();
            std::hint::black_box(KinrossAgent.run_step(input)?);
            times_us.push(start.elapsed().as_secs_f64() * 1e6);
        }
        times_us.sort_by(f64::total_cmp);
        let [p50, p90, p99] = [50, 90, 99].map(|percent| times_us[times_us.len() * percent / 100]);
        let mean = times_us.iter().sum::<f64>() / times_us.len() as f64;
        println!("{name} caches: mean {mean:.0} us, p50 {p50:.0}, p90 {p90:.0}, p99 {p99:.0}");
    }
    Ok(())
}
