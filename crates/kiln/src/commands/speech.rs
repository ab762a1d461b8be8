//! `kiln speech`: the speech models without a cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use kiln_audio::wav::{read_wav, write_wav};
use kiln_protocol::FRAME_DURATION;
use kiln_speech::{ModelStore, Recognizer, Synthesizer, Voice};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Where the models are kept [default: $KILN_MODEL_DIRECTORY or ~/.cache/kiln/models]
    #[arg(long, value_name = "DIRECTORY", global = true)]
    model_directory: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Download the models that a cluster needs
    Download,
    /// Synthesize text to a WAV file
    Say {
        text: String,
        output_file: PathBuf,
        /// Use a caller's voice instead of the agent's
        #[arg(long)]
        caller: bool,
    },
    /// Transcribe each channel of an 8 kHz WAV file, such as an exported call
    Transcribe { file: PathBuf },
}

pub(crate) fn run(arguments: Arguments, application: &crate::Application) -> Result<ExitCode> {
    let store = ModelStore::new(arguments.model_directory)?;
    match arguments.command {
        Command::Download => {
            store.fetch_cluster_models()?;
            println!("The models are in {}.", store.directory.display());
        }
        Command::Say {
            text,
            output_file,
            caller,
        } => {
            let (voice, templates) = match caller {
                true => (Voice::CALLER, &[][..]),
                false => (Voice::AGENT, &application.agent.get_prompts().templates[..]),
            };
            let synthesizer = Synthesizer::load(&store, voice, templates)?;
            write_wav(&output_file, &[&synthesizer.synthesize_text(&text)?])?;
        }
        Command::Transcribe { file } => {
            let channels = read_wav(&file)?;
            let recognizer = Recognizer::load(&store)?;
            let mut lines = Vec::new();
            for (audio, channel) in channels.iter().zip(1..) {
                let utterances = recognizer.transcribe_recording(audio)?;
                lines.extend(
                    utterances
                        .into_iter()
                        .map(|(frame, text)| (frame as u32, channel, text)),
                );
            }
            lines.sort();
            for (frame, channel, text) in lines {
                println!(
                    "{:6.2} s  channel {channel}  {text}",
                    (FRAME_DURATION * frame).as_secs_f64()
                );
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
