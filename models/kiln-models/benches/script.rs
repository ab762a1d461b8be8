//! Prints the cost per frame of scripted audio and the VAD: `cargo bench -p kiln-models`.

use std::hint::black_box;
use std::time::Instant;

use kiln_models::script::{
    AgentWordFrame, CallerWordFrame, ScriptEncoder, ScriptFrame, decode_frame,
};

const ITERATION_COUNT: u32 = 2000;
const ROUND_COUNT: u32 = 300;

fn main() {
    let (text, frame_count) = ("kitchen".into(), 18);
    let caller = CallerWordFrame {
        text,
        frame_count,
        ..Default::default()
    };
    let agent = AgentWordFrame {
        text,
        frame_count,
        ..Default::default()
    };
    let mut encoder = ScriptEncoder::new(1);
    for (name, content) in [
        ("silence", ScriptFrame::Silence),
        ("noise", ScriptFrame::Noise),
        ("caller", ScriptFrame::Caller(caller)),
        ("agent", ScriptFrame::Agent(agent)),
    ] {
        let frame = encoder.encode_frame(&content);
        let encode_ns = measure_ns(|| encoder.encode_frame(black_box(&content)));
        let decode_ns = measure_ns(|| decode_frame(black_box(&frame)));
        let vad_ns = measure_ns(|| kiln_audio::vad::is_speech(black_box(&frame)));
        println!(
            "{name:8} encode {encode_ns:5.1} ns  decode {decode_ns:5.1} ns  vad {vad_ns:5.1} ns"
        );
    }
}

/// Returns the fastest round's time per call, which other processes disturb least.
fn measure_ns<T>(mut operation: impl FnMut() -> T) -> f64 {
    let mut measure_round = |_| {
        let start = Instant::now();
        for _ in 0..ITERATION_COUNT {
            black_box(&operation());
        }
        start.elapsed().as_secs_f64() * 1e9 / f64::from(ITERATION_COUNT)
    };
    (0..ROUND_COUNT)
        .map(&mut measure_round)
        .fold(f64::INFINITY, f64::min)
}
