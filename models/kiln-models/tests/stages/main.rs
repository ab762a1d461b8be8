//! The simulated stages behind the production scheduler, in virtual time.

mod asr;
mod distributions;
mod harness;
mod replies;
mod scheduling;
mod wake_ups;
