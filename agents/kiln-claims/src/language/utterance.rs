//! A caller's turn, and the grammar rules that it can match.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use kiln_agent::pattern::{Input, MAX_WORD_COUNT, Pattern, parse_rules};
use kiln_agent::spoken::split_words;
use kiln_protocol::UNKNOWN_WORD;

const GRAMMAR: &str = concat!(
    include_str!("words.grammar"),
    include_str!("losses.grammar"),
    include_str!("requests.grammar"),
    include_str!("doubts.grammar"),
    include_str!("explanations.grammar"),
);
/// A longer turn is matched in overlapping windows, each with a placeholder word at its cut ends.
const WINDOW_WORDS: usize = MAX_WORD_COUNT - 2;
const WINDOW_OVERLAP_WORDS: usize = 16;

macro_rules! define_rules {
    ($($variant:ident = $name:ident),* $(,)?) => {
        /// A rule of the grammar files that the agent tests.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub(crate) enum Rule { $($variant),* }

        const RULE_NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}

define_rules! {
    Loss = loss, Retraction = retraction, Disclaimer = disclaimer, PossibleLoss = possible_loss,
    WaterPeril = water_peril, FirePeril = fire_peril, TheftPeril = theft_peril,
    AccidentPeril = accident_peril, VehiclePeril = vehicle_peril, SeparateLoss = separate_loss, SameLoss = same_loss, LossReference = loss_reference,
    Emergency = emergency, Transfer = transfer, Complaint = complaint, Objection = objection,
    BankChange = bank_change, ThirdParty = third_party, OtherService = other_service,
    ClaimWithdrawal = claim_withdrawal, PaymentRefusal = payment_refusal,
    OfferRefusal = offer_refusal, Payout = payout, Status = status, Cover = cover,
    ClaimRequest = claim_request, Repeat = repeat, Wait = wait,
    RecordingQuestion = recording_question, IdentityQuestion = identity_question,
    Recording = recording, Goodbye = goodbye, Affirmation = affirmation, Denial = denial,
    Correction = correction, SmallTalk = small_talk, ContactContext = contact_context,
    PolicyContext = policy_context, AccountContext = account_context,
    ReferenceContext = reference_context, CorrectionMarker = correction_marker,
    DictationPadding = dictation_padding, ClauseStart = clause_start, Question = question, NoteRequest = note_request, Wish = wish,
    NoClaimRequest = no_claim_request, ItemPayout = item_payout, Withdrawal = withdrawal,
    SensitiveSubject = sensitive_subject,
    ReadBackObjection = read_back_objection, LeadingYes = leading_yes, LeadingNo = leading_no,
    PolicyDoubt = policy_doubt, PolicyRejection = policy_rejection,
    AccountDoubt = account_doubt, HolderDoubt = holder_doubt, Preamble = preamble,
    FunctionWord = function_word, FirstClaim = first_claim, SecondClaim = second_claim,
    ThirdClaim = third_claim, LastClaim = last_claim, OtherClaim = other_claim, ReadBackAffirmation = read_back_affirmation, FollowUp = follow_up, AccountTrouble = account_trouble, Condition = condition,
    PayoutHold = payout_hold, MixedAnswer = mixed_answer, OtherPolicy = other_policy, Property = property,
    PolicyAgreement = policy_agreement, HolderAgreement = holder_agreement, AccountAgreement = account_agreement,
    GeneralAgreement = general_agreement, LossSubject = loss_subject, NeutralWord = neutral_word,
    NeutralPhrase = neutral_phrase, StatementStart = statement_start, PaymentQualifier = payment_qualifier,
    ThirdPerson = third_person, FirstPerson = first_person, ReadBackComment = read_back_comment,
    PolicyMention = policy_mention, PolicyKind = policy_kind, HolderMention = holder_mention,
    PaymentMention = payment_mention, Occasion = occasion, LossReservation = loss_reservation, LossLink = loss_link,
    LossDistinction = loss_distinction, CurrentClaim = current_claim, SelectionWord = selection_word,
    LossDenial = loss_denial, Hesitation = hesitation, LossHedge = loss_hedge, Bystander = bystander, PayoutAgreement = payout_agreement, PayoutDenial = payout_denial, AmountDispute = amount_dispute, PlainRefusal = plain_refusal, AdministrativeWord = administrative_word, ExclusionPrefix = exclusion_prefix, ExclusionSuffix = exclusion_suffix,
    ExplicitRefusal = explicit_refusal, CancellationAgreement = cancellation_agreement, CancellationDenial = cancellation_denial,
    EverydayPhrase = everyday_phrase, Contrast = contrast, OtherSubject = other_subject, Party = party, NumberIntroduction = number_introduction, ClaimMention = claim_mention, TransferObjection = transfer_objection, OwnPolicyContext = own_policy_context, StrayDigits = stray_digits, ExplicitSeparateLoss = explicit_separate_loss, Abandonment = abandonment, OtherPartyContext = other_party_context, LossOwnership = loss_ownership, NarrativeWord = narrative_word, Reassurance = reassurance,
    Enquiry = enquiry, ApprovalSubject = approval_subject, Reconsideration = reconsideration, OwnLoss = own_loss, DetailWord = detail_word, LossName = loss_name,
    NumberContext = number_context, ForeignNumberPrefix = foreign_number_prefix, ForeignNumberSuffix = foreign_number_suffix,
    ActingParty = acting_party, Recovery = recovery, ClaimName = claim_name, RedialReason = redial_reason, Introduction = introduction,
    DefiniteSubject = definite_subject, Acceptance = acceptance,
}

fn get_pattern(rule: Rule) -> &'static Pattern {
    static PATTERNS: LazyLock<Vec<Arc<Pattern>>> = LazyLock::new(|| {
        let rules = parse_rules(GRAMMAR, |word| vec![word.into()]).expect("the grammar is valid");
        RULE_NAMES
            .iter()
            .map(|name| Arc::clone(&rules[name]))
            .collect()
    });
    &PATTERNS[rule as usize]
}

/// A transcript, prepared for matching.
pub(crate) struct Utterance<'a> {
    /// The transcript's own words.
    tokens: Vec<&'a str>,
    /// The canonical words.
    pub(crate) words: Vec<String>,
    /// For each of `words`, its index in `tokens`.
    token_indexes: Vec<usize>,
    /// Each window and the index in `words` at which it starts.
    windows: Vec<(usize, Input)>,
}

impl<'a> Utterance<'a> {
    pub(crate) fn parse(text: &'a str) -> Self {
        let tokens: Vec<&str> = text.split_whitespace().collect();
        let (token_indexes, words): (Vec<usize>, Vec<String>) = (tokens.iter().enumerate())
            .flat_map(|(index, token)| {
                split_words(token)
                    .into_iter()
                    .map(move |word| (index, word))
            })
            .unzip();
        let windows = (0..words.len().saturating_sub(WINDOW_OVERLAP_WORDS).max(1))
            .step_by(WINDOW_WORDS - WINDOW_OVERLAP_WORDS)
            .map(|start| {
                let end = words.len().min(start + WINDOW_WORDS);
                let window = ((start > 0).then_some("").into_iter())
                    .chain(words[start..end].iter().map(String::as_str))
                    .chain((end < words.len()).then_some(""));
                (start.saturating_sub(1), Input::new(window))
            })
            .collect();
        Self {
            tokens,
            words,
            token_indexes,
            windows,
        }
    }

    /// Returns whether `rule` matches anywhere.
    pub(crate) fn matches(&self, rule: Rule) -> bool {
        self.windows
            .iter()
            .any(|(_, input)| get_pattern(rule).is_match(input))
    }

    pub(crate) fn matches_any(&self, rules: &[Rule]) -> bool {
        rules.iter().any(|rule| self.matches(*rule))
    }

    /// Returns whether a word is outside every match of `rules`.
    pub(crate) fn has_unmatched_word(&self, rules: &[Rule]) -> bool {
        self.mark_matches(rules).contains(&false)
    }

    pub(crate) fn has_unknown_word(&self) -> bool {
        self.words.iter().any(|word| word == UNKNOWN_WORD)
    }

    /// Returns, for each word, whether it is unrecognized or inside a match of `rules`.
    pub(crate) fn mark_matches(&self, rules: &[Rule]) -> Vec<bool> {
        let mut is_matched = Vec::from_iter(self.words.iter().map(|word| word == UNKNOWN_WORD));
        for range in rules.iter().flat_map(|rule| self.iter_matches(*rule)) {
            // A match may include the placeholder after a window.
            is_matched[range.start.min(self.words.len())..range.end.min(self.words.len())]
                .fill(true);
        }
        is_matched
    }

    /// Returns whether `rule` matches the words in `range`, taken by themselves.
    pub(crate) fn matches_in(&self, rule: Rule, range: Range<usize>) -> bool {
        get_pattern(rule).is_match(&Input::new(self.words[range].iter().map(String::as_str)))
    }

    /// Returns the indexes of the words of each match of `rule`, in order.
    pub(crate) fn iter_matches(&self, rule: Rule) -> impl Iterator<Item = Range<usize>> {
        self.windows.iter().flat_map(move |(offset, input)| {
            get_pattern(rule)
                .iter_matches(input)
                .map(move |range| offset + range.start..offset + range.end)
        })
    }

    /// Returns the transcript's text for the words in `range`.
    pub(crate) fn get_text(&self, range: Range<usize>) -> String {
        let indexes = &self.token_indexes[range];
        (indexes.first().zip(indexes.last())).map_or_else(String::new, |(&first, &last)| {
            self.tokens[first..=last].join(" ")
        })
    }

    /// Returns whether enough words are unrecognized to change the meaning, or there is no word.
    pub(crate) fn is_unintelligible(&self) -> bool {
        4 * self
            .words
            .iter()
            .filter(|word| *word == UNKNOWN_WORD)
            .count()
            >= self.words.len()
    }
}
