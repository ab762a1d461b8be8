//! Loads and runs ONNX graphs.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rten::{Model, ModelOptions, RunOptions, ThreadPool, Value, ValueOrView};
use serde::de::DeserializeOwned;

/// Reads the model file at `path` and converts it with `parse`.
pub(crate) fn load_file<T>(path: &Path, parse: impl FnOnce(Vec<u8>) -> Result<T>) -> Result<T> {
    let result = std::fs::read(path).map_err(Into::into).and_then(parse);
    result.with_context(|| {
        format!(
            "cannot load {}; delete it to download it again",
            path.display()
        )
    })
}

pub(crate) fn parse_graph(bytes: Vec<u8>) -> Result<Model> {
    Ok(ModelOptions::with_all_ops()
        .prepack_weights(true)
        .load(bytes)?)
}

pub(crate) fn load_graph(path: &Path) -> Result<Model> {
    load_file(path, parse_graph)
}

pub(crate) fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    load_file(path, |bytes| Ok(serde_json::from_slice(&bytes)?))
}

/// Runs graphs on one thread, so that concurrent jobs share no work queue.
pub(crate) struct Runner(pub Arc<ThreadPool>);

impl Runner {
    pub fn new() -> Self {
        Self(Arc::new(ThreadPool::with_num_threads(1)))
    }

    pub fn build_options(&self) -> Option<RunOptions> {
        Some(RunOptions::default().with_thread_pool(Some(self.0.clone())))
    }

    /// Computes the tensors named `outputs`. Any tensor of the graph can be an input or an output.
    pub fn run_graph<const N: usize>(
        &self,
        graph: &Model,
        inputs: Vec<(&str, ValueOrView)>,
        outputs: [&str; N],
    ) -> Result<[Value; N]> {
        let inputs = inputs
            .into_iter()
            .map(|(name, value)| Ok((graph.node_id(name)?, value)));
        let output_ids: Vec<_> = outputs
            .iter()
            .map(|name| graph.node_id(name))
            .collect::<Result<_, _>>()?;
        let output_ids = std::array::from_fn(|index| output_ids[index]);
        Ok(graph.run_n(
            inputs.collect::<Result<_>>()?,
            output_ids,
            self.build_options(),
        )?)
    }
}
