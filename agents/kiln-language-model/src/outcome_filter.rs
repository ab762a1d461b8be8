//! Withholds the model's English statements of an outcome that the tools' results do not support.

use crate::settings::ToolSettings;
use crate::tool_facts::{Evidence, ToolFacts, find_evidence, find_payment_evidence, is_read_name};

const PAYMENT_VERBS: &str = "paid refunded reimbursed credited deposited wired settled disbursed";
const PAYMENT_NOUNS: &str =
    "payment payout money funds cash refund settlement reimbursement pounds dollars euros";
/// Beside a payment noun, these say that it was made.
const DELIVERY_WORDS: &str =
    "through way transferred made released issued approved successful succeeded arrived";
const FAILURE_WORDS: &str =
    "failed declined rejected unsuccessful cancelled canceled stopped reversed";
const COMPLETION_VERBS: &str = "opened filed created submitted registered logged booked reserved scheduled cancelled canceled updated \
    changed sent processed confirmed completed complete done";
const NEGATIONS: &str = "not no never nothing hasnt havent isnt wasnt didnt arent werent";
/// These make the rest of their clause hypothetical, and their sentence's statements in the present tense.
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
/// A clause with one of these is about what has happened, whatever condition or habit is beside it.
const PAST_MARKERS: &str = "has have had ive weve youve been was were went gone did hasnt havent wasnt didnt werent now already just way";
const PRESENT_AUXILIARIES: &str = "is are its thats isnt arent";
const HABIT_WORDS: &str =
    "usually normally typically generally always often each every most within";
/// Beside these, money is not a payment to the caller.
const VALUATION_WORDS: &str = "offer offered cover covered covers excess deductible limit premium cost costs worth value valued estimate estimated \
    quote quoted assessed calculated damage stolen taken lost spent claimed entitled eligible due owed available ready pending waiting awaiting \
    need needs asked requested requesting checking noted recorded checked looked invoice bill maximum added question questions details method option options choice accept approve declined refused";
const CORRECTION: &str = "Sorry, I cannot confirm that.";

fn is_listed(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|entry| entry == word)
}

fn contains_word(words: &[String], list: &str) -> bool {
    words.iter().any(|word| is_listed(list, word))
}

fn split_words(text: &str) -> Vec<String> {
    let text = text.to_lowercase().replace(['\'', '’'], "");
    let text = text.replace(['£', '$', '€'], " pounds ");
    let words = text.split(|character: char| !character.is_alphanumeric());
    words
        .filter(|word| !word.is_empty())
        .map(String::from)
        .collect()
}

/// Returns what a success of `tool` shows about a payment, by its name and what the platform says when it runs.
pub(crate) fn classify_tool(name: &str, tool: &ToolSettings) -> Evidence {
    let templates = (tool.consent.iter().flatten())
        .filter(|(name, _)| is_listed("announcement succeeded", name))
        .map(|(_, text)| text.as_str());
    let words = Vec::from_iter(templates.chain([name]).flat_map(split_words));
    let has_stem = |stems: &str| {
        stems
            .split(' ')
            .any(|stem| words.iter().any(|word| word.contains(stem)))
    };
    let has_amount = has_stem("pound dollar euro amount");
    if (is_read_name(name) && !tool.is_write())
        || contains_word(&split_words(name), "method details")
    {
        Evidence::Absent
    } else if has_stem("pay paid refund reimburs settle disburs money funds")
        || (has_amount && has_stem("send sent transfer credit"))
    {
        Evidence::Confirmed
    } else if has_amount {
        Evidence::Possible
    } else {
        Evidence::Absent
    }
}

/// Returns whether the clause `words` may say, with any verb, that money has moved.
fn may_state_payment(words: &[String]) -> bool {
    let start = &words[..words
        .iter()
        .position(|word| is_listed(MODALS, word))
        .unwrap_or(words.len())];
    let has_destination = start.windows(3).any(|words| {
        is_listed("in into to reached hit", &words[0])
            && words[1] == "your"
            && is_listed("account bank", &words[2])
    });
    let main_words = Vec::from_iter(
        start
            .iter()
            .filter(|word| !is_listed(MODIFIERS, word) || is_listed("the their", word)),
    );
    let is_past = main_words.windows(2).any(|pair| {
        (is_listed(PAYMENT_NOUNS, pair[0])
            || is_listed("has have ive weve youve hasnt havent we", pair[0]))
            && (pair[1].ends_with("ed")
                || is_listed("been gone went hit left come came put", pair[1]))
    }) || start.windows(3).any(|words| words == ["you", "are", "now"]);
    let has_arrived = has_destination
        && (is_past
            || start
                .windows(2)
                .any(|pair| is_listed("is are its moneys", &pair[0]) && pair[1] == "in"));
    let is_callers_act =
        contains_word(start, "you youve") && contains_word(start, "paid approved accepted");
    (has_arrived || (is_past && contains_word(start, PAYMENT_NOUNS)))
        && !is_callers_act
        && !contains_word(words, VALUATION_WORDS)
        && !contains_word(words, ECHO_WORDS)
}

/// Filters one step's text as it is streamed.
pub(crate) struct OutcomeFilter {
    tools: Vec<ToolFacts>,
    partial_word: String,
    /// The complete words of the current clause.
    clause: String,
    /// The bytes of `clause` that are spoken.
    spoken_length: usize,
    /// An earlier clause of the sentence has a condition.
    is_conditional: bool,
    /// No punctuation has followed that clause.
    is_in_condition: bool,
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
            is_in_condition: false,
            earlier_words: Vec::new(),
            is_sentence_corrected: false,
            has_corrected: false,
        }
    }

    /// Appends `fragment`, which may end inside a word, and returns the text that may now be spoken.
    pub fn push_text(&mut self, fragment: &str) -> String {
        let mut output = String::new();
        let is_separator = |character: char| character.is_whitespace() || character == '—';
        for part in fragment.split_inclusive(is_separator) {
            self.partial_word += part;
            if part.ends_with(is_separator) {
                let word = self
                    .partial_word
                    .trim_end()
                    .trim_end_matches(['"', '*', ')']);
                // Safety advice may follow these, but so may the rest of a statement.
                let is_weak_boundary = word.ends_with([':', '-', '–', '—']) || part.ends_with('\n');
                let has_punctuation = word.ends_with(['.', '!', '?', ',', ';'])
                    || (is_weak_boundary
                        && self.is_unsupported(&split_words(&format!("{}{word}", self.clause))));
                self.add_word(has_punctuation, &mut output);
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

    /// Ends a text that the token limit cut off, and returns the rest of a complete sentence. Other unspoken
    /// text may end inside a word or a number, so it is dropped, and a continuation repeats it.
    pub fn end_truncated_text(&mut self) -> String {
        if (self.partial_word.strip_suffix(['.', '!', '?']))
            .is_some_and(|word| word.ends_with(char::is_alphabetic))
        {
            return self.flush_text();
        }
        self.partial_word.clear();
        self.clause.truncate(self.spoken_length);
        String::new()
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
                && words.get(1).is_none_or(|word| {
                    word != "been"
                        && ![PAYMENT_VERBS, COMPLETION_VERBS, "now just already on"]
                            .iter()
                            .any(|list| is_listed(list, word))
                })
                && (words[0] != "which" || self.earlier_words.is_empty());
        let has_word = |list| contains_word(&words, list);
        let is_unsupported = !is_question && self.is_unsupported(self.find_assertion(&words));
        self.is_conditional |= has_word(CONDITIONS);
        self.is_in_condition =
            !has_punctuation && (self.is_in_condition || (ends_clause && has_word(CONDITIONS)));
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

    /// Returns the start of the clause `words` that is neither hypothetical nor a general rule.
    fn find_assertion<'a>(&self, words: &'a [String]) -> &'a [String] {
        let condition_index = words.iter().position(|word| is_listed(CONDITIONS, word));
        let start = &words[..condition_index.unwrap_or(words.len())];
        let is_qualified =
            self.is_conditional || condition_index.is_some() || contains_word(start, HABIT_WORDS);
        let is_timeless = !contains_word(start, PAST_MARKERS)
            && (contains_word(start, PRESENT_AUXILIARIES) || !contains_word(start, "i we"));
        match self.is_in_condition || (is_qualified && is_timeless) {
            true => &[],
            false => start,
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
                    || (contains_word(auxiliaries, AUXILIARIES)
                        && self
                            .earlier_words
                            .iter()
                            .any(|word| self.is_subject_noun(word)))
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
            return may_state_payment(words)
                && find_payment_evidence(&self.tools, &["paid", "payment"])
                    != match contains_word(words, NEGATIONS) {
                        true => Evidence::Absent,
                        false => Evidence::Confirmed,
                    };
        };
        let word = words[index].as_str();
        let is_failure = payment_word.is_some() && is_listed(FAILURE_WORDS, word);
        let is_negative = contains_word(&words[..index], NEGATIONS) != is_failure;
        let evidence = match payment_word {
            Some(_) if is_listed(PAYMENT_VERBS, word) => {
                find_payment_evidence(&self.tools, &[word, "paid", "payment"])
            }
            Some(_) => find_payment_evidence(&self.tools, &["paid", "payment"]),
            None => {
                let own_tools = (self.tools.iter())
                    .filter(|tool| tool.name.contains(&word[..4]) && !is_read_name(&tool.name));
                let reported = (self.tools.iter()).map(|tool| find_evidence(&tool.result, &[word]));
                let reported = reported.max().unwrap_or(Evidence::Absent);
                let Some(own_evidence) = own_tools.map(ToolFacts::get_evidence).max() else {
                    return !is_negative && self.tools.iter().all(|tool| tool.result.is_null());
                };
                own_evidence.max(reported)
            }
        };
        match evidence {
            Evidence::Absent => !is_negative,
            Evidence::Possible => true,
            Evidence::Confirmed => is_negative,
        }
    }
}
