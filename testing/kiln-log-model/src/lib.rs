//! A Stateright model of one call in `kiln-log`: two writers, three replicas and the archive.
//!
//! A request stays deliverable for as long as its writer keeps the term, which covers delay, loss,
//! repetition and reordering. A reply may be lost, and a writer learns of a restart at any later
//! time or never. A replica syncs before it replies, so a crash that drops an unsynced write equals
//! a lost request. `docs/guarantees.md` gives the bounds that were checked.
//!
//! [`GroupModel`] covers the forming and retiring of the call's group.

mod groups;
mod model;
mod replica;
mod writer;

pub use groups::{GroupDefect, GroupModel};
pub use model::{Defect, LogModel};
