//! A stand-in for S3 in benchmarks on many machines. It is neither durable nor authenticated.
//!
//! Each server holds some objects in memory and an index of all of them, and redirects a read to
//! the server that holds the object. So bandwidth grows with the number of servers.

mod index;
mod server;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::net::TcpListener;

/// A stand-in for S3 in benchmarks. It is neither durable nor authenticated.
#[derive(Parser)]
struct Arguments {
    /// The address to bind.
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// The base URLs of all servers, in the same order on each.
    #[arg(long, value_delimiter = ',', default_value = "http://127.0.0.1:9000")]
    servers: Vec<String>,
    /// This server's index in --servers.
    #[arg(long, default_value_t = 0)]
    index: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments {
        listen,
        servers,
        index,
    } = Arguments::parse();
    ensure!(
        index < servers.len(),
        "--index {index}: --servers has {} URLs",
        servers.len()
    );
    Ok(server::serve_objects(TcpListener::bind(listen).await?, servers, index).await?)
}
