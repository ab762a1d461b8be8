//! `kiln wav`: converts scripts to WAV files and recordings to text.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use kiln_audio::SAMPLE_RATE_HZ;
use kiln_audio::wav::{read_wav, write_wav};
use kiln_bench::script::{Script, transcribe_recording};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Render the caller's side of a script, for a softphone to play
    Encode {
        /// A script file, or `kiara` for the built-in script
        script: PathBuf,
        /// The WAV file to write: 8 kHz, 16-bit, mono
        output: PathBuf,
    },
    /// Print the scripted speech in a recording
    Decode {
        /// An 8 kHz, 16-bit WAV file
        recording: PathBuf,
    },
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments.command {
        Command::Encode { script, output } => {
            let samples = Script::load(&script)?.render_audio();
            write_wav(&output, &[&samples])?;
            println!(
                "Wrote {} s of audio to {}",
                samples.len() / SAMPLE_RATE_HZ as usize,
                output.display()
            );
        }
        Command::Decode { recording } => {
            let lines = transcribe_recording(&read_wav(&recording)?);
            ensure!(
                !lines.is_empty(),
                "{} has no scripted speech; resampling and lossy codecs destroy it",
                recording.display()
            );
            for line in lines {
                println!(
                    "{:7.2} s  {:<7} {}",
                    line.start.as_secs_f64(),
                    if line.is_agent { "Agent" } else { "Caller" },
                    line.text
                );
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
