//! Checks the model exhaustively: `kiln-log-model MAX_TERM MAX_RESTART_COUNT`.

use kiln_log_model::LogModel;
use stateright::{Checker, Model};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bounds: Vec<u8> = std::env::args()
        .skip(1)
        .map(|argument| argument.parse())
        .collect::<Result<_, _>>()?;
    let [max_term @ 1..=3, max_restart_count @ 0..=7] = bounds[..] else {
        return Err("expected MAX_TERM (1 to 3) and MAX_RESTART_COUNT (0 to 7)".into());
    };
    let model = LogModel {
        max_term,
        max_restart_count,
        defect: None,
    };
    let checker = model
        .checker()
        .threads(std::thread::available_parallelism()?.get())
        // The queue of a breadth-first search exceeds 32 GB with two restarts.
        .spawn_dfs()
        .report(&mut stateright::report::WriteReporter::new(
            &mut std::io::stderr(),
        ))
        .join();
    checker.assert_properties();
    println!("{} states, no violation", checker.unique_state_count());
    Ok(())
}
