//! Classifies a caller's turn.

use super::{UNKNOWN_WORD, Words, is_listed, number};

/// What a caller's turn asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// A request for a human.
    Transfer,
    /// A request to repeat the last reply.
    Repeat,
    /// The caller is ending the call.
    Goodbye,
    /// An unconditional "yes".
    Approve,
    /// A refusal, or the withdrawal of an approval.
    Decline,
    /// A request for the offer or its payment.
    Payout,
    /// A question about the claim's progress.
    Status,
    /// A question about the policy's cover.
    Cover,
    /// A dictated number, complete or not.
    Number,
    /// No recognized word.
    Unrecognized,
    /// Anything else, such as a description of the loss.
    Detail,
}

/// A negative word in a longer turn is taken to be part of a description.
const SHORT_TURN_WORDS: usize = 12;

const AFFIRMATIVES: &str = "yes|approve|approved|accept|agree|agreed|confirm|go ahead|proceed|\
    pay it|send it|do it|absolutely|definitely|certainly|of course|please do";
/// An approval is an allow-list: any other word ("if", "but", "half", `<unk>`) disqualifies it.
const APPROVAL_VOCABULARY: &str = "yes|yeah|yep|sure|ok|okay|alright|all|right|oh|well|um|uh|so|\
    please|thanks|thank|you|very|much|i|im|id|ill|am|we|do|will|would|like|to|with|and|then|now|\
    approve|approved|accept|agree|agreed|confirm|go|ahead|proceed|pay|send|take|make|it|its|that|\
    thats|this|the|is|be|offer|payout|payment|amount|money|settlement|sounds|works|for|me|fine|\
    good|great|perfect|lovely|fair|correct|happy|absolutely|definitely|certainly|of|course";
/// Question word order built from the approval vocabulary alone ("will you pay it").
const INTERROGATIVES: &str = "do i|do we|do you|will i|will we|will you|will it|will that|\
    would i|would you|would it|would that|is it|is that|is this|is the|am i";

const LEADING_INTERJECTIONS: &str = "oh|um|uh|well|actually|sorry|but|hmm|yes|please";
const LEADING_REFUSALS: &str = "no|nope|wait|stop|cancel|dont|not|never";
const REFUSALS: &str = "hold on|hang on|hold off|never mind|changed my mind|change my mind|\
    second thought|second thoughts|too low|not enough|no wait|no thanks|no thank you|i decline|\
    i refuse|i reject|i withdraw|cancel that|cancel it|cancel the payout|cancel the payment|\
    stop the payout|stop the payment|not that account|wrong account|take that back|dont pay|\
    do not pay|dont send|do not send|dont approve|not approve|cant approve|cannot approve|\
    dont accept|not accept|cant accept|cannot accept|dont agree|not agree|dont want the|\
    do not want the|dont want it|dont want that";

const TRANSFER_VERBS: &str = "speak to|speak with|talk to|talk with|get me|give me|connect me";
const TRANSFER_OBJECTS: &str = "a person|real person|human|someone|somebody|an agent|an advisor|\
    an adviser|a manager|your manager|supervisor";
const TRANSFER_PHRASES: &str = "operator|representative|transfer me|put me through";
const REPEAT_PHRASES: &str = "say that again|say it again|repeat that|repeat it|repeat the|\
    you repeat|please repeat|pardon|what did you say|didnt catch that|didnt hear you|didnt hear that";
const CLOSING_PHRASES: &str = "thats all|that is all|thats it|thats everything|that is everything|\
    that will be all|nothing else|nothing more|im done|i am done";
const CLOSING_VOCABULARY: &str = "thats|that|is|will|be|all|it|everything|nothing|else|more|im|i|\
    am|done|no|nope|ok|okay|well|thanks|thank|you|very|much|for|your|help|now|today|think|need";
const PAYOUT_PHRASES: &str = "payout|pay out|paid out|settle|settlement|the offer|an offer|\
    your offer|my offer|you offer|pay me|pay the claim|pay my claim|pay this claim|get paid|\
    be paid|been paid|my money|the money|my payment|the payment|reimburse|reimbursed|compensation";
const STATUS_PHRASES: &str = "status|progress|any update|any updates|an update|any news|\
    how long will|how long does|when will|what happens next|where is my claim|how is my claim";
const COVER_PHRASES: &str = "coverage|deductible|my excess|the excess|an excess|my cover|\
    policy cover|policy covers|insurance cover|it cover|that cover|you cover|i covered|we covered|\
    i insured|that covered|this covered|it covered|be covered|covered by my|covered under";
const COVER_QUESTION_WORDS: &str = "policy|insurance|does|do i|is the|is my|are the|are my|\
    whether|how much|what";

/// Classifies one turn of the caller. Case and punctuation are ignored.
pub fn classify_utterance(text: &str) -> Intent {
    let words = Words::parse(text);
    if words.iter().all(|word| word == UNKNOWN_WORD) {
        Intent::Unrecognized
    } else if is_transfer_request(&words) {
        Intent::Transfer
    } else if words.contains_any(REPEAT_PHRASES) || words.contains_only("sorry|what|huh") {
        Intent::Repeat
    } else if is_approval(&words) {
        Intent::Approve
    } else if number::is_dictation(&words) {
        Intent::Number
    } else if words.contains_any(REFUSALS) {
        Intent::Decline
    } else if is_farewell(&words) {
        Intent::Goodbye
    } else if words.contains_any(PAYOUT_PHRASES) {
        Intent::Payout
    } else if words.contains_any(STATUS_PHRASES) {
        Intent::Status
    } else if is_cover_question(&words) {
        Intent::Cover
    } else if starts_with_refusal(&words) {
        Intent::Decline
    } else {
        Intent::Detail
    }
}

fn is_transfer_request(words: &Words) -> bool {
    words.contains_any(TRANSFER_PHRASES)
        || (words.contains_any(TRANSFER_VERBS) && words.contains_any(TRANSFER_OBJECTS))
        || (words.contains_any("human|agent") && words.len() <= 2)
}

fn is_approval(words: &Words) -> bool {
    words.contains_any(AFFIRMATIVES)
        && words.contains_only(APPROVAL_VOCABULARY)
        && !words.contains_any(INTERROGATIVES)
}

fn is_farewell(words: &Words) -> bool {
    words.contains_any("goodbye|bye")
        || (words.contains_any(CLOSING_PHRASES) && words.contains_only(CLOSING_VOCABULARY))
}

fn is_cover_question(words: &Words) -> bool {
    let starts_as_question = words
        .iter()
        .next()
        .is_some_and(|word| is_listed(word, "is|are|will|would"));
    words.contains_any(COVER_PHRASES)
        || (words.contains_any("cover|covers|covered")
            && !words.contains_any("covered in|covered with")
            && (starts_as_question || words.contains_any(COVER_QUESTION_WORDS)))
}

fn starts_with_refusal(words: &Words) -> bool {
    words.len() <= SHORT_TURN_WORDS
        && words
            .iter()
            .find(|word| !is_listed(word, LEADING_INTERJECTIONS))
            .is_some_and(|word| is_listed(word, LEADING_REFUSALS))
}
