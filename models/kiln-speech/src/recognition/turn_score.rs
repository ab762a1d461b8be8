//! Estimates from a turn's last words whether it has ended. `benches/train_turn_score.py` trains it.

use std::collections::HashMap;

use anyhow::{Context, Result};
use rten_tensor::Tensor;
use serde::Deserialize;

use crate::ModelStore;
use crate::runtime::{Runner, load_file, load_graph};
use crate::store::{MINILM_GRAPH, MINILM_VOCABULARY};

const MAX_WORD_COUNT: usize = 16;
/// Bounds the time of a score. Only a text of very long words exceeds it.
const MAX_TOKEN_COUNT: usize = 64;
const UNKNOWN_TOKEN: i32 = 100;
const START_TOKEN: i32 = 101;
const END_TOKEN: i32 = 102;

/// A logistic regression on the last token's hidden state and the mean of all.
#[derive(Deserialize)]
struct Head {
    bias: f32,
    weights: Vec<f32>,
}

pub(super) struct TurnScorer {
    graph: rten::Model,
    vocabulary: HashMap<String, i32>,
    head: Head,
}

/// Splits the last words of `text` into the longest pieces in `vocabulary`, as WordPiece does.
fn encode_text(vocabulary: &HashMap<String, i32>, text: &str) -> Vec<i32> {
    let text = text.to_lowercase();
    let is_separator = |symbol: char| !symbol.is_ascii_alphanumeric() && symbol != '\'';
    let words = Vec::from_iter(text.split(is_separator).filter(|word| !word.is_empty()));
    let text = words[words.len().saturating_sub(MAX_WORD_COUNT)..].join(" ");
    let mut ids = Vec::new();
    for word in text.replace('\'', " ' ").split_whitespace() {
        let mut start = 0;
        while start < word.len() {
            let prefix = if start > 0 { "##" } else { "" };
            let find_piece =
                |end| Some((end, *vocabulary.get(&[prefix, &word[start..end]].concat())?));
            let piece = (start + 1..=word.len()).rev().find_map(find_piece);
            let (end, id) = piece.unwrap_or((word.len(), UNKNOWN_TOKEN));
            ids.push(id);
            start = end;
        }
    }
    let ids = &ids[ids.len().saturating_sub(MAX_TOKEN_COUNT)..];
    [&[START_TOKEN], ids, &[END_TOKEN]].concat()
}

impl TurnScorer {
    pub fn load(store: &ModelStore) -> Result<Self> {
        let tokens = load_file(&store.fetch_file(MINILM_VOCABULARY)?, |bytes| {
            Ok(String::from_utf8(bytes)?)
        })?;
        Ok(Self {
            graph: load_graph(&store.fetch_file(MINILM_GRAPH)?)?,
            vocabulary: tokens.lines().map(String::from).zip(0..).collect(),
            head: serde_json::from_str(include_str!("../../assets/turn_score.json"))
                .context("the built-in weights are invalid")?,
        })
    }

    /// Returns the probability that a pause after `text` ends the turn.
    pub fn score_text(&self, runner: &Runner, text: &str) -> Result<f32> {
        let ids = encode_text(&self.vocabulary, text);
        let count = ids.len();
        let build_input = |values: Vec<i32>| Tensor::from_data(&[1, count], values).into();
        let inputs = vec![
            ("input_ids", build_input(ids)),
            ("attention_mask", build_input(vec![1; count])),
            ("token_type_ids", build_input(vec![0; count])),
        ];
        let [states] = runner.run_graph(&self.graph, inputs, ["last_hidden_state"])?;
        let ([.., width], states) = states.into_shape_vec::<f32, 3>()?;
        let means = (0..width)
            .map(|index| states[index..].iter().step_by(width).sum::<f32>() / count as f32);
        let features = states[(count - 2) * width..][..width]
            .iter()
            .copied()
            .chain(means);
        let products = features
            .zip(&self.head.weights)
            .map(|(value, weight)| value * weight);
        Ok(1.0 / (1.0 + (-self.head.bias - products.sum::<f32>()).exp()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_become_their_longest_pieces() {
        let pieces = ["it", "'", "s", "pay", "payout", "##s", "##out"].map(String::from);
        let vocabulary = pieces.into_iter().zip(0..).collect();
        assert_eq!(
            encode_text(&vocabulary, "It's payouts, é xyz."),
            [START_TOKEN, 0, 1, 2, 4, 5, UNKNOWN_TOKEN, END_TOKEN]
        );
        assert_eq!(
            encode_text(&vocabulary, &"it ".repeat(40)).len(),
            MAX_WORD_COUNT + 2
        );
    }
}
