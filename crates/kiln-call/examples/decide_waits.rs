//! Prints the turn policy's wait for each recorded pause, for `benches/evaluate_turn_policy.py`.
//!
//! A line of standard input has a turn's id, the pause's duration in seconds, its score and the
//! transcript before it, separated by tabs. The argument holds the keys of the `turn` table.

use anyhow::Context as _;
use kiln_call::policy::{Lexicon, Pause, PauseStatistics, TurnSettings};

fn main() -> anyhow::Result<()> {
    let settings: TurnSettings = toml::from_str(
        &std::env::args()
            .nth(1)
            .unwrap_or_default()
            .replace(',', "\n"),
    )?;
    let lexicon = Lexicon::from(&kiln_agent::spoken::build_english_word_lists());
    let (mut previous_turn_id, mut statistics) = (String::new(), PauseStatistics::default());
    let mut previous_word_count = 0;
    for line in std::io::stdin().lines() {
        let line = line?;
        let fields: Vec<&str> = line.split('\t').collect();
        let &[turn_id, duration_s, score, transcript] =
            fields.as_array().context("expected 4 fields")?;
        if turn_id != previous_turn_id {
            (previous_turn_id, statistics) = (turn_id.into(), PauseStatistics::default());
            previous_word_count = 0;
        }
        let word_count = transcript.split_whitespace().count();
        statistics.add_words(word_count.saturating_sub(previous_word_count));
        previous_word_count = word_count;
        let pause = Pause {
            transcript,
            score: Some(score.parse()?),
            statistics,
            ..Default::default()
        };
        println!("{}", settings.decide_wait(&pause, &lexicon).wait_ms);
        statistics.add_pause(
            (duration_s.parse::<f32>()? * 1000.0) as u32,
            lexicon.is_number(transcript),
        );
    }
    Ok(())
}
