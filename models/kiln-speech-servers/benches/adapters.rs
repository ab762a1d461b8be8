//! Measures each adapter's added latency and CPU with many streams in real time, against the mock.
//!
//! `cargo bench -p kiln-speech-servers --bench adapters -- [STREAM_COUNT [SECONDS]]`. The mock is a child process that
//! answers at once, so the latency is an upper bound: it includes the mock and loopback.

use std::collections::{BTreeSet, HashMap};
use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use kiln_models::script::{CallerWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Request, StreamAudio, TtsRequest, request, response};
use kiln_protocol::{FRAME_BYTES, FRAME_DURATION, Timestamp};
use kiln_speech_servers::{ServerModel, ServerPool};
use kiln_worker::{JobEvent, JobId, Model};
use rustix::time::{ClockId, clock_gettime};

const TEXT: &str = "a pipe burst and flooded my kitchen";
const WORD_FRAMES: u8 = 18;
/// A controller's shortest messages.
const RUN_FRAMES: u32 = 8;
/// The words, and the silence after them.
const RUN_COUNT: u32 = 17;
const STREAMS_PER_WORKER: usize = 200;

fn serve_mock() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    println!("http://{}", listener.local_addr()?);
    let settings = kiln_speech_mock::Settings {
        chunk_interval: Duration::from_millis(60),
        repeats_samples: true,
        ..Default::default()
    };
    runtime.spawn(kiln_speech_mock::Mock::new(settings).serve_requests(listener));
    // The parent's exit closes the pipe.
    Ok(std::io::stdin().read(&mut [0]).map(drop)?)
}

fn encode_utterance() -> Vec<u8> {
    let words = TEXT.split(' ').flat_map(|word| {
        let text = WordText::new(word);
        (0..WORD_FRAMES).map(move |position| {
            ScriptFrame::Caller(CallerWordFrame {
                text,
                position,
                frame_count: WORD_FRAMES,
                ..Default::default()
            })
        })
    });
    let frames = words.chain(std::iter::repeat(ScriptFrame::Silence));
    let mut encoder = ScriptEncoder::new(0);
    (frames.take((RUN_FRAMES * RUN_COUNT) as usize))
        .flat_map(|frame| encoder.encode_frame(&frame))
        .collect()
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .expect("CPU time is positive")
}

/// Each stream speaks without a pause. Returns the sorted latencies, and the cores that this process used.
fn run_streams(
    mut models: Vec<ServerModel>,
    stream_count: usize,
    duration: Duration,
) -> Result<(Vec<Duration>, f64)> {
    let (audio, stage, run_interval) = (
        encode_utterance(),
        models[0].stage(),
        FRAME_DURATION * RUN_FRAMES,
    );
    let (period, start) = (run_interval * RUN_COUNT, Instant::now());
    let mut timers = BTreeSet::from_iter((0..stream_count).map(|index| {
        (
            start + period * index as u32 / stream_count as u32,
            index,
            0,
        )
    }));
    let (mut awaited_jobs, mut latencies, mut first_cpu_time) = (HashMap::new(), Vec::new(), None);
    // The first period opens the connections.
    while start.elapsed() < period + duration {
        if start.elapsed() > period {
            first_cpu_time.get_or_insert_with(read_cpu_time);
        }
        while let Some(&(time, index, step)) =
            timers.first().filter(|timer| timer.0 <= Instant::now())
        {
            timers.pop_first();
            timers.insert((time + run_interval, index, step + 1));
            let (job_id, run_index) = (
                JobId((index as u64) << 32 | u64::from(step / RUN_COUNT)),
                step % RUN_COUNT,
            );
            let model = &mut models[index / STREAMS_PER_WORKER];
            let finalize = run_index + 1 == RUN_COUNT;
            if (stage == Stage::Asr && finalize) || (stage == Stage::Tts && run_index == 0) {
                awaited_jobs.insert(job_id, Instant::now());
            }
            if run_index == 0 {
                let tts = TtsRequest {
                    text: TEXT.into(),
                    ..Default::default()
                };
                let kind = (stage == Stage::Tts).then_some(request::Kind::Tts(tts));
                model.start_job(
                    Timestamp::ZERO,
                    job_id,
                    Request {
                        kind,
                        ..Default::default()
                    },
                );
            }
            if stage == Stage::Asr {
                let first_frame = run_index * RUN_FRAMES;
                let run = &audio[first_frame as usize * FRAME_BYTES..]
                    [..RUN_FRAMES as usize * FRAME_BYTES];
                let audio = StreamAudio {
                    first_frame,
                    audio: run.to_vec().into(),
                    finalize,
                    ..Default::default()
                };
                model.push_audio(Timestamp::ZERO, job_id, audio);
            }
        }
        for model in &mut models {
            while let Some(event) = model.poll_event(Timestamp::ZERO) {
                let JobEvent::Output(job_id, response) = event else {
                    continue;
                };
                match response {
                    response::Kind::Failure(failure) => bail!("a request failed: {failure:?}"),
                    response::Kind::Transcript(partial) if !partial.is_final => continue,
                    response::Kind::Transcript(last) => ensure!(
                        last.words.iter().map(|word| &word.text).eq(TEXT.split(' ')),
                        "wrong transcript"
                    ),
                    _ => {}
                }
                let since = awaited_jobs
                    .remove(&job_id)
                    .filter(|_| first_cpu_time.is_some());
                latencies.extend(since.map(|time| time.elapsed()));
            }
        }
        let next_time = timers.first().map_or(start, |timer| timer.0);
        std::thread::park_timeout(next_time.saturating_duration_since(Instant::now()));
    }
    latencies.sort();
    Ok((
        latencies,
        (read_cpu_time() - first_cpu_time.unwrap_or_default()).div_duration_f64(duration),
    ))
}

fn main() -> Result<()> {
    if std::env::args().any(|argument| argument == "--mock") {
        return serve_mock();
    }
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (stream_count, duration_s) = (numbers.next().unwrap_or(500), numbers.next().unwrap_or(10));
    let mut command = Command::new(std::env::current_exe()?);
    let mut mock = command
        .arg("--mock")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut url = String::new();
    BufReader::new(mock.stdout.take().expect("stdout is piped")).read_line(&mut url)?;
    // The adapters' threads and the worker's loop share one core.
    let mut cpus = rustix::thread::CpuSet::new();
    cpus.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &cpus)?;
    println!("{stream_count} streams          p50 ms  p90 ms  p99 ms  cores");
    for (stage, protocol, model) in [
        (Stage::Asr, "deepgram", "nova"),
        (Stage::Asr, "deepgram", "flux"),
        (Stage::Asr, "openai", "asr"),
        (Stage::Tts, "cartesia", "tts"),
        (Stage::Tts, "elevenlabs", "tts"),
        (Stage::Tts, "openai", "tts"),
    ] {
        let voice = (stage == Stage::Tts).then_some("amy");
        let table = serde_json::json!({"protocol": protocol, "url": url.trim(), "model": model, "voice": voice});
        let (settings, thread) = (serde_json::from_value(table)?, std::thread::current());
        let models = (0..stream_count.div_ceil(STREAMS_PER_WORKER)).map(|_| {
            let thread = thread.clone();
            ServerModel::new(ServerPool::new(stage, &settings)?, move || thread.unpark())
        });
        let (latencies, cores) = run_streams(
            models.collect::<Result<_>>()?,
            stream_count,
            Duration::from_secs(duration_s as u64),
        )?;
        let [p50, p90, p99] = [50, 90, 99]
            .map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
        println!("{protocol:10} {model:7} {p50:8.2} {p90:7.2} {p99:7.2} {cores:6.3}");
    }
    drop(mock.stdin.take());
    Ok(mock.wait().map(drop)?)
}
