//! Withholds the model's English statements of an outcome that the tools' results do not support.

use crate::tool_facts::{Evidence, ToolFacts, find_evidence};

const PAYMENT_VERBS: &str = "paid refunded reimbursed credited deposited wired settled disbursed";
const PAYMENT_NOUNS: &str =
    "payment payout money funds refund settlement reimbursement pounds dollars euros";
/// Beside a payment noun, these say that it was made.
const DELIVERY_WORDS: &str =
    "through way transferred made released issued approved successful succeeded arrived";
const FAILURE_WORDS: &str =
    "failed declined rejected unsuccessful cancelled canceled stopped reversed";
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
const PRONOUNS: &str = "i we ive weve it its that thats this everything";
const SUBJECT_NOUNS: &str = "claim offer request booking appointment order";
/// The rest of such a sentence repeats what the caller has said.
const ECHO_WORDS: &str = "sorry hear understand said say mentioned";
/// These name what only a completed outcome has.
const RECEIPT_NOUNS: &str = "reference confirmation receipt";
const QUESTION_STARTS: &str =
    "how what when where which who why has have had is are was were did do does";
const CONJUNCTIONS: &str = "and but so because";
const CORRECTION: &str = "Sorry, I cannot confirm that.";

fn is_listed(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|entry| entry == word)
}

fn contains_word(words: &[String], list: &str) -> bool {
    words.iter().any(|word| is_listed(list, word))
}

fn split_words(text: &str) -> Vec<String> {
    let text = text.to_lowercase().replace(['\'', '’'], "");
    let words = text.split(|character: char| !character.is_alphanumeric());
    words
        .filter(|word| !word.is_empty())
        .map(String::from)
        .collect()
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
    /// The words of the current sentence's earlier clauses.
    earlier_words: Vec<String>,
    /// A statement of the current sentence was withheld.
    is_sentence_corrected: bool,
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
            earlier_words: Vec::new(),
            is_sentence_corrected: false,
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

    /// Drops the text that is not spoken yet, which a continuation repeats.
    pub fn discard_unspoken_text(&mut self) {
        self.partial_word.clear();
        self.clause.truncate(self.spoken_length);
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
                .is_some_and(|word| is_listed(QUESTION_STARTS, word))
                && words.get(1).is_none_or(|word| word != "been");
        let has_word = |list| contains_word(&words, list);
        self.is_conditional |= has_word(CONDITIONS);
        let is_unsupported = !self.is_conditional && !is_question && self.is_unsupported(&words);
        // "... and the reference is 5521" elaborates on the withheld statement.
        let is_elaboration = self.is_sentence_corrected
            && !is_question
            && has_word(AUXILIARIES)
            && has_word(RECEIPT_NOUNS)
            && !self.is_conditional
            && self.earlier_words.last().is_some_and(|word| word == "and");
        if ends_clause && (is_unsupported || is_elaboration) {
            self.has_corrected = true;
            if !std::mem::replace(&mut self.is_sentence_corrected, true) {
                output.extend([CORRECTION, " "]);
            }
        } else if ends_clause
            || !(is_unsupported || self.is_sentence_corrected || has_word(AUXILIARIES))
        {
            output.push_str(&self.clause[self.spoken_length..]);
            self.spoken_length = self.clause.len();
        }
        if ends_clause {
            self.earlier_words.extend(words);
            if has_punctuation && !self.clause.trim_end().ends_with(',') {
                (self.is_conditional, self.is_sentence_corrected) = (false, false);
                self.earlier_words.clear();
            }
            (self.clause, self.spoken_length) = (String::new(), 0);
        }
    }

    fn is_subject_noun(&self, word: &str) -> bool {
        is_listed(SUBJECT_NOUNS, word)
            || is_listed(PAYMENT_NOUNS, word)
            || (self.tools.iter()).any(|tool| tool.name.split('_').any(|part| part == word))
    }

    /// Returns whether a verb after `words` in their clause states an outcome that is the agent's to state.
    fn precedes_outcome(&self, words: &[String]) -> bool {
        let subject_length = (words.iter())
            .rposition(|word| {
                is_listed(PRONOUNS, word)
                    || !(is_listed(AUXILIARIES, word) || is_listed(MODIFIERS, word))
            })
            .map_or(0, |index| index + 1);
        let (subject, auxiliaries) = words.split_at(subject_length);
        let is_perfect_passive = contains_word(auxiliaries, "been");
        let Some(last_word) = subject.last() else {
            // The subject is that of an earlier clause, or implied. "You called and paid" is the caller's act.
            let earlier_subject = self
                .earlier_words
                .iter()
                .find(|word| is_listed(PRONOUNS, word) || is_listed("you youve", word));
            return !contains_word(auxiliaries, "the their")
                && !contains_word(&self.earlier_words, ECHO_WORDS)
                && !contains_word(&self.earlier_words, MODALS)
                && (is_perfect_passive
                    || self.earlier_words.is_empty()
                    || earlier_subject.is_some_and(|word| is_listed(PRONOUNS, word))
                    || contains_word(&self.earlier_words, "been"));
        };
        is_listed(PRONOUNS, last_word)
            || self.is_subject_noun(last_word)
            || is_perfect_passive && !contains_word(subject, ECHO_WORDS)
            || contains_word(auxiliaries, AUXILIARIES)
                && subject.iter().any(|word| self.is_subject_noun(word))
    }

    /// Returns whether the clause `words` states an outcome against the results, or without one.
    fn is_unsupported(&self, words: &[String]) -> bool {
        // In "I can confirm it has been paid", the modal governs only the words before "has".
        let is_governed_by_modal = |index: usize| {
            let modal = words[..index]
                .iter()
                .rposition(|word| is_listed(MODALS, word));
            modal.is_some_and(|modal| {
                !contains_word(
                    words.get(modal + 2..index).unwrap_or_default(),
                    "has have is was went its ive weve",
                ) || contains_word(&words[modal..index], "not cannot cant couldnt check see")
            })
        };
        let find_predicate = |list| {
            (0..words.len()).find(|index| {
                is_listed(list, &words[*index])
                    && (*index > 0 || words[0] != "complete")
                    && !is_governed_by_modal(*index)
                    && self.precedes_outcome(&words[..*index])
            })
        };
        let starts_with_verb = words
            .first()
            .is_some_and(|word| is_listed("has have is was went", word));
        let is_about_payment = contains_word(words, PAYMENT_NOUNS)
            || starts_with_verb && contains_word(&self.earlier_words, PAYMENT_NOUNS);
        let verb = find_predicate(COMPLETION_VERBS);
        let payment_word = find_predicate(PAYMENT_VERBS).or(verb
            .or(find_predicate(DELIVERY_WORDS))
            .or(find_predicate(FAILURE_WORDS))
            .filter(|_| is_about_payment));
        let Some(index) = payment_word.or(verb) else {
            return false;
        };
        let word = words[index].as_str();
        let is_failure = payment_word.is_some() && is_listed(FAILURE_WORDS, word);
        let is_negative = contains_word(&words[..index], NEGATIONS) != is_failure;
        let is_subject = |tool: &&ToolFacts| match payment_word {
            Some(_) => {
                tool.needs_consent || tool.name.contains("pay") || tool.name.contains("refund")
            }
            None => tool.name.contains(&word[..4]),
        };
        let own_evidence = self
            .tools
            .iter()
            .filter(is_subject)
            .map(ToolFacts::get_evidence)
            .max();
        let names: &[&str] = match payment_word {
            Some(_) if is_failure => &["paid", "payment"],
            Some(_) => &[word, "paid", "payment"],
            None if own_evidence.is_none() => {
                return !is_negative && self.tools.iter().all(|tool| tool.result.is_null());
            }
            None => &[word],
        };
        let reported = self
            .tools
            .iter()
            .map(|tool| find_evidence(&tool.result, names));
        match reported
            .chain(own_evidence)
            .max()
            .unwrap_or(Evidence::Absent)
        {
            Evidence::Absent => !is_negative,
            Evidence::Possible => true,
            Evidence::Confirmed => is_negative,
        }
    }
}
