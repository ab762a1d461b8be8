//! Each test corrupts a good history and expects exactly one violation key.

mod history;
mod late_input;
mod uncertainty;
mod violations;
