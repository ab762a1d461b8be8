//! Runs one server of the stand-in for S3.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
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
    /// The latency to add to each request.
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments {
        listen,
        servers,
        index,
        delay_ms,
    } = Arguments::parse();
    ensure!(
        index < servers.len(),
        "--index {index}: --servers has {} URLs",
        servers.len()
    );
    let mut router = kiln_memory_store::build_router(servers, index);
    if delay_ms > 0 {
        router = router.layer(from_fn(move |request: Request, next: Next| async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            next.run(request).await
        }));
    }
    Ok(kiln_memory_store::serve_objects(TcpListener::bind(listen).await?, router).await?)
}
