"""Trains the end-of-turn score of `kiln-speech`: a logistic regression on MiniLM's hidden states.

The examples are the fitting half of livekit/eot-bench's English pauses (Apache-2.0), with its
labels, and queries of clinc/oos-eval (CC BY 3.0). A whole query counts as finished, and a random
prefix as unfinished.
Needs huggingface_hub, onnxruntime, pandas, pyarrow, scikit-learn and tokenizers.
"""

import argparse
import json
import random
import re
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import onnxruntime
from evaluate_turn_policy import read_pauses
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from tokenizers import Tokenizer

HEAD_PATH = Path(__file__).parents[1] / "models/kiln-speech/assets/turn_score.json"
REPOSITORY, REVISION = "Xenova/all-MiniLM-L6-v2", "751bff37182d3f1213fa05d7196b954e230abad9"
MAX_WORD_COUNT = 16
QUERY_COUNT = 8000
QUERY_WEIGHT = 0.3
INVERSE_REGULARIZATION = 0.05
# The examples are balanced, but on a claims line most pauses end a turn.
PRIOR_ODDS = 2.0


def split_words(text: str) -> list[str]:
    return re.findall(r"[a-z0-9']+", text.lower())


def compute_features(texts: Iterable[str]) -> NDArray[np.float32]:
    """Returns the last token's state and the mean state for each text, as `turn_score.rs` does."""
    model_path, tokenizer_path = (
        hf_hub_download(REPOSITORY, name, revision=REVISION)
        for name in ("onnx/model_quantized.onnx", "tokenizer.json")
    )
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model_path, options)
    tokenizer = Tokenizer.from_file(tokenizer_path)
    tokenizer.no_padding()
    rows = []
    for text in texts:
        ids = np.array([tokenizer.encode(" ".join(split_words(text)[-MAX_WORD_COUNT:])).ids])
        inputs = {"input_ids": ids, "attention_mask": ids * 0 + 1, "token_type_ids": ids * 0}
        states = session.run(None, inputs)[0][0]
        rows.append(np.concatenate([states[-2], states.mean(axis=0)]))
    return np.array(rows)


def read_queries(directory: Path) -> list[tuple[str, bool]]:
    """Returns whole queries and prefixes, and whether each is whole."""
    parts = json.loads((directory / "data/data_full.json").read_text())
    queries = [split_words(text) for part in parts.values() for text, _ in part]
    rng = random.Random(0)
    return [
        (" ".join(words[:length]), length == len(words))
        for words in rng.sample([words for words in queries if len(words) > 2], QUERY_COUNT)
        for length in (len(words), rng.randrange(1, len(words)))
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pause_directory", type=Path, help="a checkout of livekit/eot-bench")
    parser.add_argument("query_directory", type=Path, help="a checkout of clinc/oos-eval")
    parser.add_argument("scores_file", type=Path, help="receives the score of each pause")
    arguments = parser.parse_args()
    pauses, queries = (
        read_pauses(arguments.pause_directory),
        read_queries(arguments.query_directory),
    )
    features, labels = compute_features(pauses.transcript), (pauses.label == "eot").to_numpy()
    has_words = (pauses.transcript != "").to_numpy()
    is_fitting = has_words & (pauses.part == "fitting").to_numpy()
    model = LogisticRegression(C=INVERSE_REGULARIZATION, max_iter=1000).fit(
        np.concatenate([features[is_fitting], compute_features(text for text, _ in queries)]),
        [*labels[is_fitting], *(is_whole for _, is_whole in queries)],
        sample_weight=[1.0] * is_fitting.sum() + [QUERY_WEIGHT] * len(queries),
    )
    model.intercept_ += np.log(PRIOR_ODDS)
    head = {"bias": round(float(model.intercept_[0]), 4)}
    weights = [round(float(weight), 4) for weight in model.coef_[0]]
    HEAD_PATH.write_text(json.dumps(head | {"weights": weights}) + "\n")
    scores = model.predict_proba(features)[:, 1]
    np.savetxt(arguments.scores_file, scores, "%.4f")
    is_held_out = has_words & ~is_fitting
    print(f"held-out AUC: {roc_auc_score(labels[is_held_out], scores[is_held_out]):.3f}")


if __name__ == "__main__":
    main()
