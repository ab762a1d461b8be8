//! Withholds the model's English statements of an outcome that the tools' results do not support.

use serde_json::Value;

const PAYMENT_VERBS: &str = "paid refunded reimbursed credited deposited wired settled disbursed";
const PAYMENT_NOUNS: &str =
    "payment payout money funds refund settlement reimbursement pounds dollars euros";
/// Beside a payment noun, these say that it was made.
const DELIVERY_WORDS: &str =
    "through way transferred made released issued approved successful succeeded arrived";
const FAILURE_WORDS: &str = "failed declined rejected unsuccessful";
const COMPLETION_VERBS: &str = "opened filed created submitted registered logged booked reserved scheduled cancelled canceled updated \
    changed sent processed confirmed completed complete done";
const NEGATIONS: &str = "not no never nothing hasnt havent isnt wasnt didnt arent werent";
/// These make the rest of their sentence hypothetical, and the clause that they are in.
const CONDITIONS: &str = "if once when until unless after before whether";
/// These make the rest of their clause no statement of an outcome.
const MODALS: &str = "will ill itll can cannot cant could couldnt would should shall may might must be get like want";
/// An outcome may follow these, so the text is withheld from them to the end of the clause.
const AUXILIARIES: &str = "has have had is are was were been went gone did its thats ive weve hasnt havent isnt wasnt didnt arent werent";
/// These may stand between an auxiliary and its outcome.
const MODIFIERS: &str = "not never now just already also yet all fully successfully on their the";
/// The subjects, other than payment nouns and the words of tools' names, whose outcomes are the agent's to state.
const SUBJECTS: &str =
    "i we ive weve it its that thats this everything claim offer request booking appointment order";
const QUESTION_STARTS: &str =
    "how what when where which who why has have had is are was were did do does";
const CONJUNCTIONS: &str = "and but so because";
const CORRECTION: &str = "Sorry, I cannot confirm that.";

fn is_listed(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|entry| entry == word)
}

fn split_words(text: &str) -> Vec<String> {
    let text = text.to_lowercase().replace(['\'', '’'], "");
    let words = text.split(|character: char| !character.is_alphanumeric());
    words
        .filter(|word| !word.is_empty())
        .map(String::from)
        .collect()
}

/// What the call knows about one tool.
pub(crate) struct ToolFacts {
    pub name: String,
    pub needs_consent: bool,
    /// Null unless its last call succeeded.
    pub result: Value,
    /// Its last call may have taken effect without a result.
    pub is_unsettled: bool,
}

/// Returns whether `value` has one of `words` as a string, or as the name of a field that is set.
fn reports_word(value: &Value, words: &[&str]) -> bool {
    let is_match = |text: &str| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    match value {
        Value::String(text) => is_match(text),
        Value::Array(values) => values.iter().any(|value| reports_word(value, words)),
        Value::Object(fields) => fields.iter().any(|(name, value)| {
            (is_match(name.trim_start_matches("is_")) && !value.is_null() && *value != false)
                || reports_word(value, words)
        }),
        _ => false,
    }
}

/// Filters one step's text as it is streamed.
pub(crate) struct OutcomeFilter {
    tools: Vec<ToolFacts>,
    partial_word: String,
    /// The complete words of the current clause.
    clause: String,
    /// The bytes of `clause` that are spoken.
    spoken_length: usize,
    is_conditional: bool,
    /// A statement was withheld.
    pub has_corrected: bool,
}

impl OutcomeFilter {
    /// `prefix` is the part of the reply that is already spoken.
    pub fn new(tools: Vec<ToolFacts>, prefix: &str) -> Self {
        let clause = prefix
            .rsplit(['.', '!', '?', ',', ';'])
            .next()
            .unwrap_or_default();
        Self {
            tools,
            partial_word: String::new(),
            clause: clause.into(),
            spoken_length: clause.len(),
            is_conditional: false,
            has_corrected: false,
        }
    }

    /// Appends `fragment`, which may end inside a word, and returns the text that may now be spoken.
    pub fn push_text(&mut self, fragment: &str) -> String {
        let mut output = String::new();
        for part in fragment.split_inclusive(char::is_whitespace) {
            self.partial_word += part;
            if part.ends_with(char::is_whitespace) {
                let word = self
                    .partial_word
                    .trim_end()
                    .trim_end_matches(['"', '*', ')']);
                self.add_word(word.ends_with(['.', '!', '?', ',', ';']), &mut output);
            }
        }
        output
    }

    /// Ends the current word and clause, and returns the text that may now be spoken.
    pub fn flush_text(&mut self) -> String {
        let mut output = String::new();
        self.add_word(true, &mut output);
        output
    }

    fn add_word(&mut self, has_punctuation: bool, output: &mut String) {
        self.clause += &std::mem::take(&mut self.partial_word);
        let words = split_words(&self.clause);
        let ends_clause = has_punctuation
            || words
                .last()
                .is_some_and(|word| is_listed(CONJUNCTIONS, word));
        let is_question = self.clause.contains('?')
            || words
                .first()
                .is_some_and(|word| is_listed(QUESTION_STARTS, word));
        let has_word = |list| words.iter().any(|word| is_listed(list, word));
        self.is_conditional |= has_word(CONDITIONS);
        let is_unsupported = !self.is_conditional && !is_question && self.is_unsupported(&words);
        if ends_clause && is_unsupported {
            self.has_corrected = true;
            output.extend([CORRECTION, " "]);
        } else if ends_clause || !(is_unsupported || has_word(AUXILIARIES)) {
            output.push_str(&self.clause[self.spoken_length..]);
            self.spoken_length = self.clause.len();
        }
        if ends_clause {
            self.is_conditional &= !has_punctuation || self.clause.trim_end().ends_with(',');
            (self.clause, self.spoken_length) = (String::new(), 0);
        }
    }

    /// Returns whether `words` end with the subject of an outcome and any auxiliaries.
    fn precedes_outcome(&self, words: &[&str]) -> bool {
        let is_subject = |word: &str| {
            is_listed(SUBJECTS, word)
                || is_listed(PAYMENT_NOUNS, word)
                || self
                    .tools
                    .iter()
                    .any(|tool| tool.name.split('_').any(|part| part == word))
        };
        let Some(index) = words.iter().rposition(|word| {
            is_subject(word) || !(is_listed(AUXILIARIES, word) || is_listed(MODIFIERS, word))
        }) else {
            return false;
        };
        let (subject, auxiliaries) = words.split_at(index + 1);
        is_subject(words[index])
            // "You have paid" is the caller's own act.
            || (is_listed("you youve", words[index]) && auxiliaries.contains(&"been"))
            || (subject.iter().any(|word| is_listed(PAYMENT_NOUNS, word)) && auxiliaries.iter().any(|word| is_listed(AUXILIARIES, word)))
    }

    /// Returns whether the clause `words` states an outcome against the results, or without one.
    fn is_unsupported(&self, words: &[String]) -> bool {
        let stated_words: Vec<_> = (words.iter().map(String::as_str))
            .take_while(|word| !is_listed(MODALS, word))
            .collect();
        let has_word = |list| stated_words.iter().any(|word| is_listed(list, word));
        let find_predicate = |list| {
            (0..stated_words.len())
                .find(|index| {
                    is_listed(list, stated_words[*index])
                        && self.precedes_outcome(&stated_words[..*index])
                })
                .map(|index| stated_words[index])
        };
        let is_negative = has_word(NEGATIONS) != has_word(FAILURE_WORDS);
        let verb = find_predicate(COMPLETION_VERBS);
        let payment_word = find_predicate(PAYMENT_VERBS).or(verb
            .or(find_predicate(DELIVERY_WORDS))
            .or(find_predicate(FAILURE_WORDS))
            .filter(|_| has_word(PAYMENT_NOUNS)));
        let Some(word) = payment_word.or(verb) else {
            return false;
        };
        let is_subject = |tool: &&ToolFacts| match payment_word {
            Some(_) => {
                tool.needs_consent || tool.name.contains("pay") || tool.name.contains("refund")
            }
            None => tool.name.contains(&word[..4]),
        };
        let mut subjects = self.tools.iter().filter(is_subject).peekable();
        let has_succeeded = |tool: &ToolFacts| !tool.result.is_null();
        if is_negative {
            return subjects.any(|tool| has_succeeded(tool) || tool.is_unsettled);
        } else if subjects.peek().is_none() && payment_word.is_none() {
            return !self.tools.iter().any(has_succeeded);
        }
        let evidence: &[&str] = match payment_word {
            Some(_) => &[word, "paid", "payment"],
            None => &[word],
        };
        !subjects.any(has_succeeded)
            && !self
                .tools
                .iter()
                .any(|tool| reports_word(&tool.result, evidence))
    }
}
