//! Measures the time that a call takes per caller frame, with enough calls to defeat the caches.

use std::time::Instant;

use kiln_call::{Call, Context, Prompt, PromptKind};
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::{Audio, CallId, Epoch, FRAME_DURATION, Timestamp};

const CALL_COUNT: u64 = 10_000;
/// Below `reprompt_delay_ms`, so that a silent call stays silent.
const FRAME_COUNT: u32 = 140;

fn generate_speech() -> Audio {
    std::array::from_fn(|index| [0x20, 0xA0][index / 4 % 2])
}

fn main() {
    println!("size of a call: {} bytes", size_of::<Call>());
    for (state, audio, is_playing, has_long_fence) in [
        ("silence", SILENCE, false, true),
        ("agent speaks", SILENCE, true, true),
        ("agent speaks, short fence", SILENCE, true, false),
        ("caller speaks", generate_speech(), false, true),
    ] {
        let costs_ns = [(); 5].map(|()| measure_frame_ns(audio, is_playing, has_long_fence));
        println!("{state}: {costs_ns:?} ns per frame");
    }
}

fn measure_frame_ns(audio: Audio, is_playing: bool, has_long_fence: bool) -> u64 {
    let mut context = Context {
        now: Timestamp::from_millis(100_000),
        has_long_fence,
        ..Default::default()
    };
    let open_call = |index| {
        Box::new(Call::open(
            CallId::new(1, 0, index),
            1,
            String::new(),
            &mut context,
        ))
    };
    let mut calls: Vec<_> = (0..CALL_COUNT).map(open_call).collect();
    let mut frame = CallerFrame {
        sequence: 0,
        leg: 0,
        flags: 0,
        keypad: 0,
        client_clock_us: 0,
        played_epoch: Epoch::new(1, 0),
        played_frame_count: 0,
        audio,
    };
    for call in &mut calls {
        // Each call gets its own copy of the greeting, as it would of a reply.
        let audio = vec![
            generate_speech();
            if is_playing {
                FRAME_COUNT as usize + 40
            } else {
                0
            }
        ]
        .into();
        context.prompts.set_prompt(
            PromptKind::Greeting,
            Prompt {
                audio,
                ..Default::default()
            },
        );
        call.handle_frames([&frame], &mut context);
    }
    context.frames.clear();
    let mut sent_count = 0;
    let start = Instant::now();
    for _ in 0..FRAME_COUNT {
        context.now += FRAME_DURATION;
        frame.played_frame_count += u32::from(is_playing);
        for call in &mut calls {
            call.handle_frames([std::hint::black_box(&frame)], &mut context);
            sent_count += context.frames.drain(..).count() as u64;
            context.outputs.clear();
        }
    }
    let elapsed = start.elapsed();
    let expected_count = u64::from(FRAME_COUNT * u32::from(is_playing));
    assert!((sent_count / CALL_COUNT).abs_diff(expected_count) <= 10);
    elapsed.as_nanos() as u64 / (CALL_COUNT * u64::from(FRAME_COUNT))
}
