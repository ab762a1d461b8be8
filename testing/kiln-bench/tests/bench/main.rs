//! Tests of the load generator against a mock platform in virtual time.

mod input_files;
mod load;
mod measurements;
mod platform;
