//! Each test corrupts a good history and expects exactly one violation key.

mod history;
mod uncertainty;
mod violations;
