//! The agent's sentences and grammar, and what it reads from a transcript without an interpreter.

pub(crate) mod loss;
pub(crate) mod number;
mod utterance;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use kiln_agent::pattern::{Pattern, parse_rules};
use kiln_consent::{GrammarError, fill_placeholders};
use serde::{Deserialize, Serialize};

pub use self::utterance::Utterance;

/// Defines an enum whose variants are the entries of a file, under their names in snake case.
macro_rules! define_keys {
    ($(#[$attribute:meta])* $name:ident: $($variant:ident)*) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub(crate) enum $name { $($variant),* }

        impl $name {
            fn iter_names() -> impl Iterator<Item = String> {
                [$(Self::$variant),*].into_iter().map(|key| {
                    serde_json::json!(key).as_str().expect("a variant is a string").to_owned()
                })
            }
        }
    };
}

define_keys! {
    /// A rule of the grammar.
    Rule:
    ClaimYes SeparateClaimYes PayoutYes CancellationYes ContactYes PlainNo SeparateClaimNo
    CancellationNo OfferRemark LeadingYes LeadingNo SmallTalk
    PolicyContext ContactContext ReferenceContext CardContext CorrectionMarker DictationWord
    DictationPadding ClauseStart ClauseEnd FunctionWord
    WaterCause FireCause AccidentCause TheftCause VehicleCause Loss Preamble Wish FurtherClaim NoClaim
    ClaimRequest FirstClaim SecondClaim ThirdClaim LastClaim OtherClaim ClaimMention FollowUp
    Status Timing Cover Payout Refusal OfferRefusal ApprovalMention Dispute OfferDispute BankChange OtherHolder ClaimWithdrawal
    OtherPolicy OtherService NoteRequest Question Transfer TransferRefusal Goodbye Repeat Wait
    Identity Recording Emergency SafeWord LossSubject Person
}

define_keys! {
    /// A template.
    Text:
    DigitNames ListSeparator YesWord UnknownWord Introduction EmergencyNumber SafetyAdvice Referral ReferralPause Acknowledgement Pause
    Transfer Goodbye
    PolicyQuestion PartialPolicyQuestion PartialNumberQuestion CodeQuestion LossQuestion
    RepeatQuestion IdleQuestion
    ClaimStatement SeparateClaimStatement PayoutStatement CancellationStatement ContactStatement
    ConfirmationQuestion ClaimAnnouncement CancellationAnnouncement ContactAnnouncement
    PolicyEnding AccountEnding UnknownAccount UnknownLoss
    PolicyUnknown PolicyNotHeld ClaimOpened ExistingClaim ClaimName OutcomeClaimName StatusOffered StatusAccepted
    StatusUnderReview StatusDeclined Cover Paid NotPaid PaymentPending PaymentUnconfirmed
    AlreadyRequested ClaimNotOpened ContactChanged ContactUnchanged PayoutNotCancelled
    NothingChanged NoClaim PolicyUnchecked ReportFiled SystemUnavailable LineFault
    Thanks DetailNoted DetailNotedWithOptions DetailOnlyNoted VoiceHint FragmentNoted QuestionNoted RequestDeferred LossDeferred AnswerHint KeypadHint
    PolicyHint Listening Unintelligible InvalidPolicyNumber InvalidContactNumber CodeRejected
    Identity OtherService NeedsPerson Stalled
    OfferInstruction OfferTerms OfferAnnouncement OfferCancelled EarlierOfferCancelled
    CancellationUnconfirmed OfferDeferred OfferDuplicate
}

/// The templates or the grammar are invalid.
#[derive(Debug, thiserror::Error)]
pub enum LanguageError {
    /// The templates are not a TOML table of strings.
    #[error("invalid templates: {0}")]
    Templates(#[from] toml::de::Error),
    /// The grammar does not parse.
    #[error(transparent)]
    Grammar(#[from] GrammarError),
    /// A required template or rule is absent.
    #[error("the {0} `{1}` is missing")]
    Missing(&'static str, String),
    /// The agent has no template with this name.
    #[error("unknown template `{0}`")]
    UnknownTemplate(String),
}

/// The templates and the grammar of one language.
#[derive(Debug)]
pub struct Language {
    /// Indexed by [`Text`].
    templates: Vec<String>,
    /// Indexed by [`Rule`].
    patterns: Vec<Arc<Pattern>>,
}

impl Language {
    /// Returns the built-in language.
    pub fn get_english() -> &'static Self {
        static ENGLISH: LazyLock<Language> = LazyLock::new(|| {
            Language::parse(
                include_str!("english.toml"),
                include_str!("english.grammar"),
            )
            .expect("the built-in language is valid")
        });
        &ENGLISH
    }

    /// Parses files with the entries of `english.toml` and `english.grammar`.
    pub fn parse(templates: &str, grammar: &str) -> Result<Self, LanguageError> {
        let mut texts: BTreeMap<String, String> = toml::from_str(templates)?;
        let templates = Text::iter_names()
            .map(|name| {
                texts
                    .remove(&name)
                    .ok_or(LanguageError::Missing("template", name))
            })
            .collect::<Result<_, _>>()?;
        if let Some((name, _)) = texts.pop_first() {
            return Err(LanguageError::UnknownTemplate(name));
        }
        let rules = parse_rules(grammar, |word| vec![word.into()])?;
        let patterns = Rule::iter_names()
            .map(|name| {
                rules
                    .get(&*name)
                    .cloned()
                    .ok_or(LanguageError::Missing("rule", name))
            })
            .collect::<Result<_, _>>()?;
        Ok(Self {
            templates,
            patterns,
        })
    }

    pub(crate) fn get_text(&self, text: Text) -> &str {
        &self.templates[text as usize]
    }

    /// Fills the placeholders that `values` names, and leaves any others to the platform.
    pub(crate) fn render_text(&self, text: Text, values: &[(&str, &str)]) -> String {
        let find_value = |name: &str| {
            let value = values.iter().find(|(key, _)| *key == name);
            Some(value.map_or_else(|| format!("{{{name}}}"), |(_, value)| (*value).into()))
        };
        let template = self.get_text(text);
        fill_placeholders(template, find_value).unwrap_or_else(|| template.into())
    }

    /// Converts "405" to "four zero five", so that synthesis reads each digit.
    pub(crate) fn spell_digits(&self, digits: &str) -> String {
        let names = Vec::from_iter(self.get_text(Text::DigitNames).split(' '));
        let find_name = |digit: char| names.get(digit.to_digit(10)? as usize).copied();
        Vec::from_iter(digits.chars().filter_map(find_name)).join(" ")
    }

    /// Renders a template whose one placeholder is `{digits}`.
    pub(crate) fn render_digits(&self, text: Text, digits: &str) -> String {
        self.render_text(text, &[("digits", &self.spell_digits(digits))])
    }
}
