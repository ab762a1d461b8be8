//! Each test corrupts a good history and expects exactly one violation key.

mod history;
mod intent;
mod late_input;
mod transit;
mod uncertainty;
mod violations;
