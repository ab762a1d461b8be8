//! The agent's sentences and grammar, and what it reads from a transcript without an interpreter.

mod file;
pub(crate) mod loss;
pub(crate) mod number;
mod readings;
mod utterance;

use std::collections::BTreeMap;

use kiln_agent::pattern::Pattern;
use kiln_agent::spoken::Currency;
use kiln_agent::{Consent, Prompts, Template};
use kiln_consent::fill_placeholders;
use serde::{Deserialize, Serialize};

pub(crate) use self::file::{LanguageSources, check_composition};
pub use self::utterance::Utterance;
use crate::Definition;

/// Defines an enum whose variants are the entries of a file, under their names in snake case.
macro_rules! define_keys {
    ($(#[$attribute:meta])* $name:ident: $($variant:ident)*) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub(crate) enum $name { $($variant),* }

        impl $name {
            const ALL: &[Self] = &[$(Self::$variant),*];

            fn get_name(self) -> String {
                serde_json::json!(self).as_str().expect("a variant is a string").to_owned()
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
    Identity Recording Emergency SafeWord LossSubject Person LastDigits ClaimNumberRequest LanguageRequest
    AnswerYes AnswerNo StatementYes StatementNo NoAnswer AnswerPadding SameDay ValueQualifier AnswerCorrection AnswerRevision AnswerDenial
}

define_keys! {
    /// A template.
    Text:
    DigitNames MonthNames CurrencyNames DecimalSeparator ListSeparator YesWord NoWord LanguageOffer UnknownWord Introduction EmergencyNumber SafetyAdvice Referral ReferralPause Acknowledgement Pause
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
    Identity OtherService NeedsPerson Stalled ClaimNumber
    DateNoted AmountNoted AnswerSkipped NextQuestion QuestionFirst DateHint AmountHint ChoiceHint
    OfferInstruction OfferTerms OfferAnnouncement OfferCancelled EarlierOfferCancelled
    CancellationUnconfirmed OfferDeferred OfferDuplicate
}

/// The platform's sentences that the agent's own templates replace. A file's `consent` table has the others.
const OFFER_TEMPLATES: [(Template, Text); 10] = [
    (Template::Instruction, Text::OfferInstruction),
    (Template::Terms, Text::OfferTerms),
    (Template::Announcement, Text::OfferAnnouncement),
    (Template::Succeeded, Text::Paid),
    (Template::Rejected, Text::NotPaid),
    (Template::Unconfirmed, Text::PaymentUnconfirmed),
    (Template::Cancelled, Text::OfferCancelled),
    (
        Template::CancellationUnconfirmed,
        Text::CancellationUnconfirmed,
    ),
    (Template::Deferred, Text::OfferDeferred),
    (Template::Duplicate, Text::OfferDuplicate),
];

/// The templates, grammars and word lists of one language.
#[derive(Debug)]
pub(crate) struct Language {
    /// Indexed by [`Text`].
    templates: Vec<String>,
    /// Indexed by [`Rule`].
    patterns: Vec<Pattern>,
    /// Without a greeting.
    prompts: Prompts,
    consent_templates: BTreeMap<String, String>,
    consent_grammar: Option<String>,
    /// English has none.
    readings: Option<readings::Readings>,
}

impl Language {
    pub(crate) fn get_english() -> &'static Self {
        &Definition::get_default().languages[0]
    }

    pub(crate) fn get_tag(&self) -> &str {
        &self.prompts.language
    }

    pub(crate) fn get_prompts(&self) -> &Prompts {
        &self.prompts
    }

    pub(crate) fn iter_templates(&self) -> impl Iterator<Item = &str> {
        (self.templates.iter().chain(self.consent_templates.values())).map(String::as_str)
    }

    /// Returns the word at `index` of a template that is a list.
    pub(crate) fn get_word(&self, text: Text, index: usize) -> &str {
        self.get_text(text)
            .split_whitespace()
            .nth(index)
            .unwrap_or_default()
    }

    pub(crate) fn get_currency_name(&self, currency: Currency) -> &str {
        self.get_word(Text::CurrencyNames, currency as usize)
    }

    fn render_consent_templates(&self, currency: Currency) -> BTreeMap<String, String> {
        let values = [
            ("currency", self.get_currency_name(currency)),
            ("reference", "{result.reference}"),
        ];
        let own = OFFER_TEMPLATES
            .map(|(template, text)| (template.get_name().into(), self.render_text(text, &values)));
        self.consent_templates
            .clone()
            .into_iter()
            .chain(own)
            .collect()
    }

    /// Builds what the platform says and accepts for an offer in `currency`.
    pub(crate) fn build_consent(&self, currency: Currency) -> Consent {
        let consent = Consent::from_templates(self.render_consent_templates(currency));
        self.consent_grammar
            .iter()
            .fold(consent, Consent::with_grammar)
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

    /// Converts "4-0b" to "four zero B", so that synthesis reads each digit and letter.
    pub(crate) fn spell_digits(&self, digits: &str) -> String {
        let characters = digits
            .chars()
            .filter(|character| character.is_alphanumeric());
        let names = characters.map(|character| match character.to_digit(10) {
            Some(digit) => self.get_word(Text::DigitNames, digit as usize).into(),
            None => character.to_uppercase().to_string(),
        });
        Vec::<String>::from_iter(names).join(" ")
    }

    /// Renders a template whose one placeholder is `{digits}`.
    pub(crate) fn render_digits(&self, text: Text, digits: &str) -> String {
        self.render_text(text, &[("digits", &self.spell_digits(digits))])
    }
}
