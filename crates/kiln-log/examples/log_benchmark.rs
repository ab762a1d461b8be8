//! Measures the call log alone: real sockets, disks and archive, with each node on its own thread.
//!
//! `cargo run --release -p kiln-log --example log_benchmark -- --calls 40000 --kill-zone-at-s 25`

use std::collections::{BTreeMap, VecDeque};
use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use kiln_archive::Archive;
use kiln_log::{
    CallHandle, Claim, Flush, LogReader, ReplicaId, ReplicaSettings, Writer, WriterEvent,
    WriterSettings,
};
use kiln_net::{ClusterAccess, Event, Node, NodeHandle, NodeOptions, read_clock};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::node::{Member, Role, Service};
use kiln_protocol::{CallId, Timestamp};
use zerocopy::{FromZeros, IntoBytes};

const RAMP_MS: u64 = 10_000;
const REPORT_INTERVAL_S: u64 = 5;
/// Each call appends a record of `RECORD_BYTES` after this many frames.
const FRAMES_PER_RECORD: u32 = 200;
const RECORD_BYTES: usize = 400;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4000)]
    calls: u64,
    #[arg(long, default_value_t = 2)]
    groups: u32,
    #[arg(long, default_value_t = 12)]
    writers: u64,
    #[arg(long, default_value_t = 40)]
    duration_s: u64,
    #[arg(long, default_value_t = WriterSettings::default().linger_ms)]
    linger_ms: u64,
    #[arg(long, default_value_t = WriterSettings::default().flush_interval_ms)]
    flush_interval_ms: u64,
    #[arg(long, default_value_t = ReplicaSettings::default().part_interval_ms)]
    part_interval_ms: u64,
    #[arg(long, default_value_t = ReplicaSettings::default().checkpoint_interval_ms)]
    checkpoint_interval_ms: u64,
    /// Records that each call appends in its first seconds; a call of 45 minutes has about 2000
    #[arg(long, default_value_t = 0)]
    initial_records: u32,
    /// Stop the writers and replicas of zone 0 at this multiple of 5 s; its replicas restart 5 s later
    #[arg(long)]
    kill_zone_at_s: Option<u64>,
    /// Threads that read random calls from this time on; with a long part interval, from the disks
    #[arg(long, default_value_t = 0)]
    readers: u32,
    #[arg(long, default_value_t = 30)]
    read_at_s: u64,
}

struct Shared {
    arguments: Arguments,
    cluster: ClusterAccess,
    start: Timestamp,
    /// Latencies in microseconds since the last report.
    histograms: Mutex<BTreeMap<&'static str, Histogram<u64>>>,
    /// The calls of the stopped writers, each with its resume token and durable frame count.
    abandoned_calls: Mutex<Vec<(CallId, Bytes, u32)>>,
}

impl Shared {
    fn record_latency(&self, name: &'static str, latency: Duration) {
        let mut histograms = self.histograms.lock().unwrap();
        *histograms
            .entry(name)
            .or_insert_with(|| Histogram::new(2).unwrap()) += latency.as_micros() as u64;
    }
}

struct Call {
    handle: CallHandle,
    call_id: CallId,
    resume_token: Bytes,
    durable_frame_count: u32,
    /// Sampled appends: the entry count, the time and the histogram.
    samples: VecDeque<(u32, Timestamp, &'static str)>,
}

impl Call {
    /// Two callers in five are 3 s into a turn. The call's next writer must agree on which.
    fn is_in_turn(&self) -> bool {
        self.call_id.to_u128() as u32 % 5 < 2
    }
}

struct LoadGenerator {
    shared: Arc<Shared>,
    writer: Writer,
    calls: Vec<Call>,
    frame: CallerFrame,
    takeover_start: Option<Timestamp>,
}

impl LoadGenerator {
    fn open_due_calls(&mut self, elapsed_ms: u64, now: Timestamp) {
        let Arguments { calls, writers, .. } = self.shared.arguments;
        while (self.calls.len() as u64) < calls * elapsed_ms.min(RAMP_MS) / RAMP_MS / writers
            && let Ok(call) = self.writer.open_call(elapsed_ms, now)
        {
            self.add_call(call.handle, (call.call_id, call.resume_token, 0));
        }
    }

    fn add_call(
        &mut self,
        handle: CallHandle,
        (call_id, resume_token, durable_frame_count): (CallId, Bytes, u32),
    ) {
        self.calls.push(Call {
            handle,
            call_id,
            resume_token,
            durable_frame_count,
            samples: VecDeque::new(),
        });
    }

    /// Appends a frame to one twentieth of the calls.
    fn append_frames(&mut self, tick_ms: u64) {
        let scheduled_at = self.shared.start + Duration::from_millis(tick_ms);
        for call in self
            .calls
            .iter_mut()
            .skip(tick_ms as usize % 20)
            .step_by(20)
        {
            let Ok(length) = self
                .writer
                .append_frames(call.handle, std::slice::from_ref(&self.frame))
            else {
                continue;
            };
            if call.is_in_turn() {
                let replay_start = length.frame_count.saturating_sub(150);
                self.writer.set_replay_start(call.handle, replay_start);
            } else {
                self.writer
                    .set_replay_start(call.handle, length.frame_count);
            }
            let record_count = (length.frame_count * 3).min(self.shared.arguments.initial_records);
            for _ in length.record_count..record_count {
                let body = vec![0; RECORD_BYTES].into();
                let _ = (self.writer).append_record(call.handle, body, Flush::Deferred);
            }
            if length.frame_count % 97 == 0 {
                call.samples
                    .push_back((length.entry_count(), scheduled_at, "frame"));
            }
            if length.frame_count % FRAMES_PER_RECORD == 0
                && let Ok(length) = self.writer.append_record(
                    call.handle,
                    vec![0; RECORD_BYTES].into(),
                    Flush::Immediate,
                )
            {
                call.samples
                    .push_back((length.entry_count(), scheduled_at, "record"));
            }
        }
    }

    fn take_over_calls(&mut self, now: Timestamp) {
        self.takeover_start = Some(now);
        for _ in 0..self.calls.len().div_ceil(2) {
            let Some(call) = self.shared.abandoned_calls.lock().unwrap().pop() else {
                return;
            };
            let handle = self.writer.take_over(
                call.0,
                Claim::Resume {
                    token: call.1.clone(),
                    leg: 0,
                    resume_counter: 1,
                },
                now,
            );
            self.add_call(handle, call);
        }
    }

    fn handle_events(&mut self, now: Timestamp) -> Result<()> {
        let takeover_duration = now - self.takeover_start.unwrap_or(now);
        while let Some(event) = self.writer.poll_event() {
            match event {
                WriterEvent::Durable { handle, length } => {
                    let call = &mut self.calls[handle.index()];
                    call.durable_frame_count = length.frame_count;
                    while let Some((_, time, name)) = call
                        .samples
                        .pop_front_if(|sample| sample.0 <= length.entry_count())
                    {
                        self.shared.record_latency(name, now - time);
                    }
                }
                WriterEvent::TakenOver { handle, length, .. }
                    if length.frame_count >= self.calls[handle.index()].durable_frame_count =>
                {
                    self.shared.record_latency("takeover", takeover_duration);
                    if self.calls[handle.index()].is_in_turn() {
                        self.writer.read_frames(
                            handle,
                            length.frame_count.saturating_sub(150),
                            now,
                        );
                    }
                }
                WriterEvent::FramesRead { .. } => {
                    self.shared.record_latency("turn audio", takeover_duration)
                }
                // The report of a stopped writer's call can precede `take_over_calls`.
                WriterEvent::Orphan { .. } if self.shared.arguments.kill_zone_at_s.is_some() => {}
                event => bail!("unexpected event {event:?}"),
            }
        }
        Ok(())
    }
}

fn run_writer(index: u64, shared: Arc<Shared>) -> Result<()> {
    let mut node = Node::start(NodeOptions::for_client("writer", 0, shared.cluster.clone()))?;
    let settings = WriterSettings {
        linger_ms: shared.arguments.linger_ms,
        flush_interval_ms: shared.arguments.flush_interval_ms,
        ..Default::default()
    };
    let mut generator = LoadGenerator {
        shared: shared.clone(),
        writer: Writer::new(settings, index as u32 % 3, rand::random()),
        calls: Vec::new(),
        frame: CallerFrame::new_zeroed(),
        takeover_start: None,
    };
    rand::fill(generator.frame.as_mut_bytes());
    let mut connections = vec![None; shared.cluster.seeds.len()];
    let kill_at_ms = shared
        .arguments
        .kill_zone_at_s
        .map_or(u64::MAX, |seconds| seconds * 1000);
    let mut tick_ms = 0;
    loop {
        node.poll(shared.start + Duration::from_millis(tick_ms + 1))?;
        let now = read_clock();
        while let Some(event) = node.next_event() {
            match event {
                Event::Message {
                    connection,
                    payload,
                    ..
                } => generator.writer.handle_message(connection, payload, now)?,
                Event::Disconnected { connection, .. } => {
                    generator.writer.handle_disconnected(connection, now);
                    connections
                        .iter_mut()
                        .filter(|current| **current == Some(connection))
                        .for_each(|current| *current = None);
                }
                Event::Connected { connection, .. } => {
                    let index = connections
                        .iter()
                        .position(|current| *current == Some(connection));
                    if let Some(replica) =
                        index.and_then(|index| ReplicaId::from_member(&shared.cluster.seeds[index]))
                    {
                        generator.writer.handle_connected(connection, replica, now);
                    }
                }
                _ => {}
            }
        }
        while shared.start + Duration::from_millis(tick_ms) <= now {
            for (connection, member) in connections
                .iter_mut()
                .zip(&shared.cluster.seeds)
                .filter(|_| tick_ms % 100 == 0)
            {
                connection.get_or_insert_with(|| node.connect(&member.address, Service::Log));
            }
            generator.open_due_calls(tick_ms, now);
            generator.append_frames(tick_ms);
            match tick_ms.checked_sub(kill_at_ms) {
                Some(0) if index.is_multiple_of(3) => {
                    let calls = generator
                        .calls
                        .into_iter()
                        .map(|call| (call.call_id, call.resume_token, call.durable_frame_count));
                    shared.abandoned_calls.lock().unwrap().extend(calls);
                    return Ok(());
                }
                // A client's failover timeout.
                Some(250) => generator.take_over_calls(now),
                _ => {}
            }
            tick_ms += 1;
        }
        generator.handle_events(now)?;
        generator.writer.handle_timeout(now);
        while let Some((connection, message)) = generator.writer.poll_transmit() {
            node.send_parts(connection, &[message]);
        }
    }
}

fn spawn_thread(
    name: &str,
    run: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<JoinHandle<()>> {
    Ok(std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(|| run().unwrap())?)
}

fn start_replica(
    member: &Member,
    cluster: &ClusterAccess,
    directory: &Path,
    replica: &ReplicaSettings,
) -> Result<(NodeHandle, JoinHandle<()>)> {
    let node = Node::start(NodeOptions {
        member: member.clone(),
        listen: Some(member.address.parse()?),
        cluster: cluster.clone(),
    })?;
    let handle = node.handle();
    let mut settings = kiln_log::Settings {
        drain_timeout_ms: 0,
        replica: replica.clone(),
        ..Default::default()
    };
    settings.store.directory = directory.join(&member.name);
    let archive = build_archive_settings(directory);
    let thread = spawn_thread("replica", move || {
        Ok(kiln_log::run(settings, &archive, node)?)
    })?;
    Ok((handle, thread))
}

/// Reads each pack back and frees it, as the check of `kiln bench` does.
fn recycle_packs(archive: &Archive) -> Result<()> {
    // The listing fails once the directory is removed.
    while let Ok(pack_ids) = archive.list_packs(0..=u64::MAX) {
        for pack_id in pack_ids {
            archive.scan_pack(pack_id, |_, _, _| {})?;
            archive.recycle_pack(pack_id)?;
        }
        std::thread::sleep(Duration::from_millis(250));
    }
    Ok(())
}

fn read_random_calls(reader: &LogReader, call_ids: &[CallId], shared: &Shared) -> Result<()> {
    loop {
        let start = read_clock();
        let result = reader.read_call(call_ids[rand::random_range(..call_ids.len())]);
        let name = if result.is_ok() {
            "read"
        } else {
            "failed read"
        };
        shared.record_latency(name, read_clock() - start);
    }
}

fn build_archive_settings(directory: &Path) -> kiln_archive::Settings {
    kiln_archive::Settings {
        directory: directory.join("archive"),
        ..Default::default()
    }
}

/// Returns the name and the CPU nanoseconds of each thread.
fn read_thread_times() -> Result<BTreeMap<std::path::PathBuf, (String, u64)>> {
    let read_thread = |path: std::path::PathBuf| {
        let name = std::fs::read_to_string(path.join("comm"))
            .ok()?
            .trim()
            .to_owned();
        let nanoseconds = std::fs::read_to_string(path.join("schedstat"))
            .ok()?
            .split(' ')
            .next()?
            .parse()
            .ok()?;
        Some((path, (name, nanoseconds)))
    };
    Ok(std::fs::read_dir("/proc/self/task")?
        .filter_map(|entry| read_thread(entry.ok()?.path()))
        .collect())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let mut seeds = Vec::new();
    for (log_group, zone) in (0..arguments.groups * 3).map(|index| (index / 3, index % 3)) {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        seeds.push(Member {
            name: format!("log-{log_group}-{zone}"),
            role: Role::Log.into(),
            zone,
            address,
            log_group,
            ..Default::default()
        });
    }
    let cluster = ClusterAccess {
        seeds,
        ..Default::default()
    };
    let settings = ReplicaSettings {
        part_interval_ms: arguments.part_interval_ms,
        checkpoint_interval_ms: arguments.checkpoint_interval_ms,
        ..Default::default()
    };
    let mut replicas = cluster
        .seeds
        .iter()
        .map(|member| start_replica(member, &cluster, directory.path(), &settings))
        .collect::<Result<Vec<_>>>()?;
    let shared = Arc::new(Shared {
        arguments,
        cluster,
        start: read_clock(),
        histograms: Mutex::default(),
        abandoned_calls: Mutex::default(),
    });
    for index in 0..shared.arguments.writers {
        let shared = shared.clone();
        spawn_thread("writer", move || run_writer(index, shared))?;
    }
    let archive = Archive::open(&build_archive_settings(directory.path()))?;
    let reader = Arc::new(LogReader::new(&shared.cluster, archive.clone()));
    spawn_thread("check", move || recycle_packs(&archive))?;
    let mut previous_times = BTreeMap::new();
    let mut previous_counters = BTreeMap::new();
    for elapsed_s in
        (REPORT_INTERVAL_S..=shared.arguments.duration_s).step_by(REPORT_INTERVAL_S as usize)
    {
        std::thread::sleep(shared.start + Duration::from_secs(elapsed_s) - read_clock());
        let times = read_thread_times()?;
        let mut cores: BTreeMap<&str, f64> = BTreeMap::new();
        for (path, (name, nanoseconds)) in &times {
            let previous = previous_times
                .insert(path.clone(), *nanoseconds)
                .unwrap_or(0);
            *cores.entry(name).or_default() +=
                (nanoseconds - previous) as f64 / 1e9 / REPORT_INTERVAL_S as f64;
        }
        cores.retain(|_, cores| *cores >= 0.005);
        let statuses: Vec<_> = replicas
            .iter()
            .map(|replica| replica.0.get_status())
            .collect();
        let mut compute_rate = |name: &'static str| {
            let increases = statuses.iter().filter_map(|status| {
                let total = *status.counters.get(name)?;
                Some(
                    total
                        - previous_counters
                            .insert((status.process_id, name), total)
                            .unwrap_or(0),
                )
            });
            increases.sum::<u64>() as f64 / 1e6 / REPORT_INTERVAL_S as f64
        };
        let sum_gauges = |name: &str| {
            statuses
                .iter()
                .filter_map(|status| status.gauges.get(name))
                .sum::<f64>()
        };
        println!(
            "{elapsed_s:3} s: {:.2} M replica frames/s, {:.2} M archived/s, journal {:.0} MB/s {:.1} GB, {} unrecovered; cores {cores:.2?}",
            compute_rate("log_appended_frames"),
            compute_rate("log_archived_frames"),
            compute_rate("log_journal_bytes"),
            sum_gauges("log_disk_used_bytes") / 1e9,
            sum_gauges("log_unrecovered_calls"),
        );
        for (name, histogram) in std::mem::take(&mut *shared.histograms.lock().unwrap()) {
            let [p50, p99, p999] = [0.5, 0.99, 0.999]
                .map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
            let count = histogram.len();
            print!("       {count} {name} p50/p99/p99.9 {p50:.1}/{p99:.0}/{p999:.0} ms");
        }
        println!();
        if elapsed_s == shared.arguments.read_at_s && shared.arguments.readers > 0 {
            let calls = reader.list_live_calls()?.calls;
            let call_ids: Arc<[CallId]> = calls.iter().map(|call| call.call_id).collect();
            for _ in 0..shared.arguments.readers {
                let (reader, call_ids, shared) = (reader.clone(), call_ids.clone(), shared.clone());
                spawn_thread("reader", move || {
                    read_random_calls(&reader, &call_ids, &shared)
                })?;
            }
        }
        for (replica, member) in replicas
            .iter_mut()
            .zip(&shared.cluster.seeds)
            .filter(|(_, member)| member.zone == 0)
        {
            match shared
                .arguments
                .kill_zone_at_s
                .and_then(|seconds| elapsed_s.checked_sub(seconds))
            {
                Some(0) => replica.0.request_drain(),
                Some(REPORT_INTERVAL_S) => {
                    *replica = start_replica(member, &shared.cluster, directory.path(), &settings)?
                }
                _ => {}
            }
        }
    }
    replicas
        .iter()
        .for_each(|replica| replica.0.request_drain());
    replicas
        .into_iter()
        .for_each(|replica| replica.1.join().expect("a replica failed"));
    Ok(())
}
