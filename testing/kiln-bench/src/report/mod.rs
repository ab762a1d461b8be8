//! The benchmark report: merged measurements, as JSON and as a readable summary.

mod hosts;
mod json;
mod measurements;
mod merged;
mod phases;
mod run;
mod summary;
mod tables;
#[cfg(test)]
mod tests;

pub use self::json::describe_callers;
pub(crate) use self::measurements::{
    ClusterMetrics, Examples, RoleSample, RunDescription, UsageSample,
};
pub use self::measurements::{Measurements, Verdict};
pub use self::merged::Report;
