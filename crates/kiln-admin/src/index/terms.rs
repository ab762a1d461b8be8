//! The search keys of a call, and the forms in which people type them.

use kiln_archive::CallSummary;
use rusqlite::ToSql;

/// A number with this many digits and no leading zero includes its country code.
const MIN_INTERNATIONAL_DIGITS: u32 = 11;

/// A caller's number. Telephone numbers that differ only in visual separators are equal.
#[derive(Clone, Copy, Eq)]
pub(crate) struct CallerNumber<'a>(pub(crate) &'a str);

impl CallerNumber<'_> {
    fn iter_characters(&self) -> impl Iterator<Item = char> {
        let is_user_name = self.0.contains(char::is_alphabetic);
        let (country_code, rest) = self
            .0
            .split_once("(0)")
            .filter(|(code, _)| code.contains('+'))
            .unwrap_or(("", self.0));
        (country_code.chars().chain(rest.chars()))
            .filter(move |&character| is_user_name || !is_separator(character))
    }
}

impl PartialEq for CallerNumber<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_characters().eq(other.iter_characters())
    }
}

/// Includes the dashes and the direction marks that a pasted number may have.
fn is_separator(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '-' | '.' | '(' | ')' | '\u{200b}'..='\u{2015}' | '\u{202a}'..='\u{202e}')
}

/// A telephone number without its trunk prefix.
pub(crate) struct NationalNumber {
    pub country_code: Option<u64>,
    pub value: u64,
}

impl NationalNumber {
    /// Returns `None` if `text` is not a telephone number.
    pub fn parse(text: &str) -> Option<Self> {
        let number = CallerNumber(text);
        let mut characters = number.iter_characters().peekable();
        let has_plus = characters.next_if_eq(&'+').is_some();
        let zero_count = std::iter::from_fn(|| characters.next_if_eq(&'0')).count();
        let value = characters.try_fold(0u64, |value, digit| {
            value
                .checked_mul(10)?
                .checked_add(digit.to_digit(10)?.into())
        })?;
        let digit_count = value.checked_ilog10()? + 1;
        if !(has_plus
            || zero_count == 2
            || (zero_count == 0 && digit_count >= MIN_INTERNATIONAL_DIGITS))
        {
            return Some(Self {
                country_code: None,
                value,
            });
        }
        let compute_divisor =
            |prefix_length| Some(10u64.pow(digit_count.checked_sub(prefix_length)?));
        // The first two digits determine the length of an E.164 country code.
        let divisor = compute_divisor(match value / compute_divisor(2)? {
            10..=19 | 70..=79 => 1,
            20 | 27 | 30..=34 | 36 | 39..=41 | 43..=49 | 51..=58 | 60..=66 => 2,
            81 | 82 | 84 | 86 | 90..=95 | 98 => 2,
            _ => 3,
        })?;
        Some(Self {
            country_code: Some(value / divisor),
            value: value % divisor,
        })
    }
}

/// A label's value. Values that differ only in case and visual separators are equal.
#[derive(Clone, Copy, Eq)]
pub(crate) struct LabelValue<'a>(pub(crate) &'a str);

impl LabelValue<'_> {
    fn iter_characters(&self) -> impl Iterator<Item = char> {
        (self.0.chars().filter(|&character| !is_separator(character))).flat_map(char::to_lowercase)
    }
}

impl PartialEq for LabelValue<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_characters().eq(other.iter_characters())
    }
}

/// A property of a call that can be searched for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Term<'a> {
    Caller(CallerNumber<'a>),
    /// The caller's [`NationalNumber::value`].
    National(u64),
    Label(&'a str, LabelValue<'a>),
    /// One of [`CallSummary::policy_hashes`].
    PolicyHash(u32),
    /// The call has a parked action.
    Parked,
    /// The call has a parked action that is not known to be resolved.
    Unresolved,
    /// The call is not erased.
    Recorded,
}

impl Term<'_> {
    /// Returns a text that is equal exactly for equal terms.
    pub fn build_key(&self) -> String {
        match self {
            Self::Caller(number) => {
                format!("caller:{}", String::from_iter(number.iter_characters()))
            }
            Self::National(number) => format!("national:{number}"),
            Self::Label(key, value) => {
                format!(
                    "label:{key:?}{}",
                    String::from_iter(value.iter_characters())
                )
            }
            Self::PolicyHash(hash) => format!("policy:{hash}"),
            Self::Parked => "parked".into(),
            Self::Unresolved => "unresolved".into(),
            Self::Recorded => "recorded".into(),
        }
    }
}

impl ToSql for Term<'_> {
    fn to_sql(&self, target: rusqlite::types::Assign) -> rusqlite::Result<()> {
        self.build_key().into_sql(target)
    }
}

pub(crate) fn list_terms(summary: &CallSummary, is_erased: bool) -> impl Iterator<Item = Term<'_>> {
    let recorded = (!is_erased).then_some([
        Term::Recorded,
        Term::Caller(CallerNumber(&summary.caller_number)),
    ]);
    let parked = summary
        .has_parked_action
        .then_some([Term::Parked, Term::Unresolved]);
    let national =
        NationalNumber::parse(&summary.caller_number).map(|number| Term::National(number.value));
    let replaced = (summary.replaced_labels.iter()).map(|label| (&label.key, &label.value));
    let labels = (summary.labels.iter().chain(replaced))
        .filter(|(key, _)| *key != kiln_protocol::OBJECTION_LABEL)
        .map(|(key, value)| Term::Label(key, LabelValue(value)));
    (recorded.into_iter().chain(parked).flatten())
        .chain(national)
        .chain(labels)
        .chain(summary.policy_hashes.iter().copied().map(Term::PolicyHash))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn typed_forms_have_the_national_number_of_the_logged_one() {
        for (logged, typed) in [
            ("+15550100142", "(555) 010\u{2011}0142"),
            ("+15550100142", "1-555-010-0142"),
            ("+447700900123", "07700 900123"),
            ("+447700900123", "+44 (0)7700 900123"),
            ("07700900123", "0044 7700 900123"),
            ("+353851234567", "085 123 4567"),
            ("+33612345678", "06.12.34.56.78"),
        ] {
            let [expected, actual] =
                [logged, typed].map(|text| NationalNumber::parse(text).unwrap().value);
            assert_eq!(actual, expected, "{typed}");
        }
        for text in ["", "+", "+4", "anonymous", "000", &"9".repeat(30)] {
            assert!(NationalNumber::parse(text).is_none(), "{text}");
        }
    }
}
