//! General English word classes that indicate whether a sentence can end at a word.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WordClass {
    Determiner,
    /// A coordinating conjunction, "because" or a hesitation.
    Connective,
    /// A subject pronoun, alone or contracted with its verb.
    Subject,
    /// Another function word that needs a complement.
    Subordinator,
    /// An auxiliary verb, question word or quantifier, which ends only an elliptical sentence.
    Auxiliary,
    Preposition,
    /// Any other word, object pronouns included.
    Content,
}

fn classify_word(word: &str) -> WordClass {
    match word {
        "a" | "an" | "the" | "my" | "your" | "our" | "their" | "its" | "every" => {
            WordClass::Determiner
        }
        "and" | "or" | "but" | "because" | "um" | "uh" | "er" | "erm" => WordClass::Connective,
        "i" | "we" | "he" | "she" | "they" | "i'm" | "i've" | "i'd" | "i'll" | "we're"
        | "we've" | "we'd" | "we'll" | "they're" | "they've" | "you're" | "you've" | "he's"
        | "she's" => WordClass::Subject,
        "it's" | "that's" | "there's" | "what's" | "if" | "although" | "unless" | "whether"
        | "until" | "than" | "which" | "whose" | "nor" | "into" | "onto" | "during" | "between"
        | "as" | "very" | "quite" | "just" => WordClass::Subordinator,
        "is" | "are" | "was" | "were" | "am" | "be" | "been" | "being" | "has" | "have" | "had"
        | "do" | "does" | "did" | "will" | "would" | "can" | "could" | "should" | "may"
        | "might" | "must" | "don't" | "doesn't" | "didn't" | "can't" | "isn't" | "wasn't"
        | "won't" | "haven't" | "not" | "when" | "where" | "what" | "who" | "why" | "how"
        | "while" | "so" | "also" | "some" | "any" | "his" => WordClass::Auxiliary,
        "of" | "to" | "in" | "on" | "at" | "for" | "with" | "from" | "by" | "about" | "under"
        | "through" | "after" | "before" | "since" | "without" | "behind" | "near" | "across" => {
            WordClass::Preposition
        }
        _ => WordClass::Content,
    }
}

/// Returns the factor by which the last words of `transcript` change the odds that a sentence has
/// ended. 0 means that it cannot have.
pub(crate) fn weigh_ending(transcript: &str) -> f32 {
    use WordClass::*;
    let mut classes = transcript.rsplit(' ').map(classify_word);
    match (classes.next(), classes.next(), classes.next()) {
        (Some(Determiner | Connective), ..) => 0.0,
        (Some(Subject | Subordinator), ..) => 0.01,
        (Some(Auxiliary), ..) => 0.1,
        (Some(Preposition), ..) => 0.25,
        // A clause that so far is only a noun phrase: "the train", "and my aunt".
        (_, Some(Determiner), None | Some(Connective)) => 0.1,
        // One word into a clause, or a subject and its verb: "but people", "she wrote".
        (_, Some(Connective | Subject), _) => 0.25,
        _ => 1.0,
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

/// Returns whether `word` answers a yes/no question.
pub(crate) fn is_polar_answer(word: &str) -> bool {
    matches!(
        word,
        "yes" | "yeah" | "yep" | "no" | "nope" | "correct" | "sure"
    )
}
