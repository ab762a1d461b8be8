//! A stand-in for S3 in tests and benchmarks. It is neither durable nor authenticated.
//!
//! Each server holds some objects in memory and an index of all of them, and redirects a read to
//! the server that holds the object. So bandwidth grows with the number of servers.

mod index;
mod server;
#[cfg(test)]
mod tests;

pub use server::{build_router, serve_objects};
