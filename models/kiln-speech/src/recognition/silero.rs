//! The Silero voice detector, version 6.3. `assets/` has its MIT licence.

use anyhow::Result;
use rten::{Model, Value};
use rten_tensor::Tensor;

use crate::runtime::Runner;

/// The samples that one probability describes.
pub(super) const WINDOW_SAMPLES: usize = 256;
/// The earlier samples that precede each window in the model's input.
const CONTEXT_SAMPLES: usize = 32;
const STATE_SHAPE: [usize; 3] = [2, 1, 128];

pub(super) fn load_detector() -> Result<Model> {
    Ok(Model::load_static_slice(include_bytes!(
        "../../assets/silero_vad.onnx"
    ))?)
}

/// The detector's progress through one utterance.
#[derive(Default)]
pub(super) struct Detection {
    state: Option<Value>,
    /// The probability of speech in each window so far.
    pub probabilities: Vec<f32>,
}

impl Detection {
    /// Adds the probabilities of the new whole windows in `samples`.
    pub fn scan_samples(
        &mut self,
        detector: &Model,
        runner: &Runner,
        samples: &[f32],
    ) -> Result<()> {
        for index in self.probabilities.len()..samples.len() / WINDOW_SAMPLES {
            let start = index * WINDOW_SAMPLES;
            let mut input = vec![0.0; CONTEXT_SAMPLES.saturating_sub(start)];
            input.extend(&samples[start.saturating_sub(CONTEXT_SAMPLES)..start + WINDOW_SAMPLES]);
            let state = self
                .state
                .take()
                .unwrap_or_else(|| Tensor::<f32>::zeros(&STATE_SHAPE).into());
            let inputs = vec![
                ("input", Tensor::from_data(&[1, input.len()], input).into()),
                ("state", state.into()),
                ("sr", Value::from(kiln_audio::SAMPLE_RATE_HZ as i32).into()),
            ];
            let [probability, state] = runner.run_graph(detector, inputs, ["output", "stateN"])?;
            self.probabilities
                .extend(probability.into_shape_vec::<f32, 2>()?.1);
            self.state = Some(state);
        }
        Ok(())
    }
}
