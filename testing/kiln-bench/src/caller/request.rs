//! Recognizes the platform's requests for consent, whose wording is the same for every agent.

/// The kind of answer that the agent invites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum AnswerForm {
    #[default]
    Speech,
    /// "... press 1.", or a mention of the keypad.
    Keys,
    /// "To approve, say or key the amount."
    Amount,
    /// "To approve, key the amount, then press hash."
    KeyedAmount,
}

/// What the end of the agent's words asks for, beyond the claims dialogue's own questions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Request {
    pub form: AnswerForm,
    /// The words end in a request for consent that has no question mark.
    pub is_imperative: bool,
    /// The agent asks whether to send the approved payout as soon as it can.
    pub is_deferral: bool,
}

impl Request {
    /// Classifies `text`, whose last word the line may have cut off.
    pub fn classify(text: &str) -> Self {
        let has_word = |word_count, expected: &str| {
            let mut words = text.split_whitespace().rev().take(word_count);
            words.any(|word| word.trim_end_matches([',', '.', '?']) == expected)
        };
        let has_press = has_word(2, "press");
        let form = match (has_press, has_word(6, "key")) {
            (true, true) => AnswerForm::KeyedAmount,
            (true, false) => AnswerForm::Keys,
            _ if has_word(3, "key") && has_word(4, "or") => AnswerForm::Amount,
            _ if text.contains("keypad") => AnswerForm::Keys,
            _ => AnswerForm::Speech,
        };
        Self {
            form,
            is_imperative: has_press || form == AnswerForm::Amount,
            is_deferral: has_word(6, "soon") && (has_press || has_word(1, "can")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::AnswerForm::*;
    use super::*;

    #[test]
    fn requests_are_told_apart() {
        for (text, expected) in [
            ("Do you approve?", (Speech, false, false)),
            ("To approve, press", (Keys, true, false)),
            ("To approve, say or key the amount.", (Amount, true, false)),
            ("To approve, key the amount,", (Speech, false, false)),
            (
                "key the amount, then press hash.",
                (KeyedAmount, true, false),
            ),
            ("Shall I send it as soon as I can?", (Speech, false, true)),
            ("sent as soon as I can, press 1.", (Keys, true, true)),
            ("sent as soon as possible. Goodbye.", (Speech, false, false)),
        ] {
            let request = Request::classify(text);
            let actual = (request.form, request.is_imperative, request.is_deferral);
            assert_eq!(actual, expected, "{text}");
        }
    }
}
