//! Tests of the rules of consent. `kiln-call` tests them against audio and time.

mod grammar;
mod script;
mod sequence;
