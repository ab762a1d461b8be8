//! General English word classes that indicate whether a sentence can end at a word.

/// How a word constrains what follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WordClass {
    /// An article, possessive, conjunction or hesitation. It does not end a sentence.
    Continuation,
    /// A function word that ends a sentence only in unusual constructions.
    RarelyFinal,
    /// A preposition, pronoun or auxiliary verb that sometimes ends a sentence.
    SometimesFinal,
    /// Any other word.
    Content,
}

/// Classifies a lower-case `word`.
pub(crate) fn classify_word(word: &str) -> WordClass {
    match word {
        "a" | "an" | "the" | "my" | "your" | "our" | "their" | "and" | "or" | "but" | "because"
        | "um" | "uh" | "er" | "erm" => WordClass::Continuation,
        "i" | "we" | "he" | "she" | "they" | "i'm" | "i've" | "i'd" | "i'll" | "we're"
        | "we've" | "we'd" | "we'll" | "they're" | "they've" | "you're" | "you've" | "it's"
        | "that's" | "there's" | "what's" | "he's" | "she's" | "its" | "every" | "if"
        | "although" | "unless" | "whether" | "until" | "than" | "which" | "whose" | "nor"
        | "into" | "onto" | "during" | "between" | "as" | "very" | "quite" | "just" => {
            WordClass::RarelyFinal
        }
        "of" | "to" | "in" | "on" | "at" | "for" | "with" | "from" | "by" | "about" | "under"
        | "through" | "after" | "before" | "since" | "without" | "behind" | "near" | "across"
        | "is" | "are" | "was" | "were" | "am" | "be" | "been" | "being" | "has" | "have"
        | "had" | "do" | "does" | "did" | "will" | "would" | "can" | "could" | "should" | "may"
        | "might" | "must" | "don't" | "doesn't" | "didn't" | "can't" | "isn't" | "wasn't"
        | "won't" | "haven't" | "not" | "when" | "where" | "what" | "who" | "why" | "how"
        | "while" | "so" | "also" | "some" | "any" | "his" | "this" | "these" | "those"
        | "that" | "it" | "you" => WordClass::SometimesFinal,
        _ => WordClass::Content,
    }
}

/// Returns the number of digits that `word` dictates: 1 for "four", 3 for "415", else 0.
pub(crate) fn count_digits(word: &str) -> u32 {
    match word {
        "zero" | "oh" | "one" | "two" | "three" | "four" | "five" | "six" | "seven" | "eight"
        | "nine" => 1,
        _ if word.bytes().all(|byte| byte.is_ascii_digit()) => word.len() as u32,
        _ => 0,
    }
}

/// Returns whether `word` is a listener's acknowledgement with no other meaning.
pub(crate) fn is_backchannel(word: &str) -> bool {
    matches!(
        word,
        "mm-hmm" | "mm-hm" | "mhm" | "mmhmm" | "uh-huh" | "mm" | "hmm"
    )
}

/// Returns whether `word` is an acknowledgement over the agent's speech and a word elsewhere.
pub(crate) fn is_acknowledgement(word: &str) -> bool {
    matches!(word, "okay" | "ok" | "right" | "yeah" | "alright")
}

/// Returns whether `word` answers a yes/no question.
pub(crate) fn is_polar_answer(word: &str) -> bool {
    matches!(
        word,
        "yes" | "yeah" | "yep" | "no" | "nope" | "correct" | "sure"
    )
}
