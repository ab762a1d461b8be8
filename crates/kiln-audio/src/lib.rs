//! Telephone audio: G.711 frames, voice activity detection and WAV files.
//!
//! Inside Kiln every frame is 20 ms of 8 kHz μ-law. Gateways convert at the edge.

pub mod detector;
pub mod g711;
pub mod pitch;
pub mod resampler;
pub mod vad;
pub mod wav;

/// Samples per second.
pub const SAMPLE_RATE_HZ: u32 = 8000;
/// Duration of one frame in milliseconds.
pub const FRAME_MS: u32 = 20;
/// Samples, and therefore bytes, in one frame.
pub const FRAME_BYTES: usize = 160;

/// 20 ms of 8 kHz μ-law audio.
pub type Frame = [u8; FRAME_BYTES];

/// A frame whose samples are all zero.
pub const SILENT_FRAME: Frame = [g711::ULAW_SILENCE; FRAME_BYTES];
