//! Plays a workload's callers against any Twilio Media Streams server, without the history check,
//! and prints their figures as JSON. `benches/compare_pipecat.py` runs it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use kiln_bench::report::describe_callers;
use kiln_bench::transport::{Endpoints, GatewayAddress};
use kiln_bench::{Generator, GeneratorSettings, Schedule, Shard, Workload};
use kiln_net::read_clock;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "peak")]
    workload: PathBuf,
    #[arg(long)]
    calls: u32,
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 1.0)]
    duration_scale: f64,
    /// Servers that answer POST /twilio/voice
    #[arg(required = true)]
    servers: Vec<SocketAddr>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let workload = Workload {
        seed: arguments.seed,
        ..Workload::load(&arguments.workload)?
    };
    let schedule = Schedule::new(&workload, arguments.calls, arguments.duration_scale);
    let measured_time = schedule.get_end() - schedule.get_warm_up_end();
    let servers = arguments.servers.iter().map(|&address| GatewayAddress {
        name: address.to_string(),
        zone: 0,
        address,
        link: Default::default(),
    });
    let mut transport = Endpoints::Twilio(servers.collect(), Default::default()).connect()?;
    let mut generator = Generator::new(&GeneratorSettings {
        workload,
        schedule,
        scores: kiln_models::Profile::reference().end_of_turn_score,
        start: read_clock(),
        shard: Shard::ALL,
        number_prefix: 0,
    });
    while !generator.is_finished() {
        transport.exchange_io(
            generator
                .get_deadline()
                .min(read_clock() + Duration::from_millis(100)),
        )?;
        generator.advance(transport.as_mut());
        while generator.poll_output().is_some() {}
    }
    println!(
        "{}",
        describe_callers(generator.get_metrics(), measured_time.as_secs_f64())
    );
    Ok(())
}
