//! Reads a turn as the answer to a question. A turn that could mean two values has none.

use std::ops::Range;

use jiff::ToSpan;
use jiff::civil::Date;
use kiln_agent::spoken::{
    Currency, Match, find_amounts, find_dates, find_days, find_hundredths, split_words,
};
use serde_json::Value;

use super::{Kind, Question};
use crate::language::{Language, Rule, Text, Utterance};

/// The words between a value and a `value_qualifier` that changes it.
const MAX_QUALIFIER_DISTANCE: usize = 1;
const MAX_AMOUNT: u64 = 1_000_000_000;

/// What an answer depends on, besides its words.
pub(crate) struct AnswerContext {
    pub today: Date,
    pub currency: Currency,
    pub is_typed: bool,
}

pub(crate) struct Answer {
    /// The field's value.
    pub value: Value,
    /// The words that state it.
    pub range: Range<usize>,
    /// The sentence that reads it back, for the types that recognition often gets wrong.
    pub echo: Option<String>,
}

impl Answer {
    pub fn new(value: impl Into<Value>, range: Range<usize>) -> Self {
        Self {
            value: value.into(),
            range,
            echo: None,
        }
    }
}

impl Question {
    /// Returns `None` for [`Kind::Text`], which has no value to find.
    pub(crate) fn parse_answer(
        &self,
        utterance: &Utterance,
        context: &AnswerContext,
    ) -> Option<Answer> {
        let language = utterance.language;
        match self.kind {
            Kind::Text => None,
            Kind::YesNo => Some(Answer::new(self.parse_yes_no(utterance, context)?, 0..0)),
            Kind::Choice => {
                let choices = self.find_choices(utterance);
                let ranges = Vec::from_iter(choices.iter().map(|choice| choice.range.clone()));
                let Match { value, range } = select_value(utterance, choices)?;
                (self.is_closed_answer(utterance, &ranges)).then(|| Answer::new(value, range))
            }
            Kind::Date | Kind::FutureDate => {
                let direction = if self.kind == Kind::Date { -1 } else { 1 };
                let Match { value, range } = select_sole_value(
                    utterance,
                    find_calendar_dates(utterance, context, direction),
                )?;
                Some(Answer {
                    echo: Some(render_date(language, value?)),
                    ..Answer::new(value?.to_string(), range)
                })
            }
            Kind::Amount => {
                let Match { value, range } =
                    select_sole_value(utterance, find_minor_units(utterance, context))?;
                let minor_units = value.filter(|minor_units| minor_units / 100 <= MAX_AMOUNT)?;
                let (whole, separator) =
                    (minor_units / 100, language.get_text(Text::DecimalSeparator));
                let (value, amount) = match minor_units % 100 {
                    0 => (Value::from(whole), whole.to_string()),
                    fraction => (
                        Value::from(minor_units as f64 / 100.0),
                        format!("{whole}{separator}{fraction:02}"),
                    ),
                };
                let values = [
                    ("amount", &*amount),
                    ("currency", language.get_currency_name(context.currency)),
                ];
                Some(Answer {
                    echo: Some(language.render_text(Text::AmountNoted, &values)),
                    ..Answer::new(value, range)
                })
            }
        }
    }

    fn parse_yes_no(&self, utterance: &Utterance, context: &AnswerContext) -> Option<bool> {
        if context.is_typed {
            return ["2", "1"]
                .iter()
                .position(|key| utterance.words == [*key])
                .map(|index| index == 1);
        }
        // The rest of the turn may restate the answer, as in "yes, we can still live there".
        let answer_end = [Rule::AnswerYes, Rule::AnswerNo]
            .iter()
            .filter_map(|rule| utterance.iter_matches(*rule).next())
            .fold(0, |end, range| end.max(range.end));
        let rest = answer_end..utterance.words.len();
        let [is_yes, is_no] = [
            (Rule::AnswerYes, Rule::StatementYes),
            (Rule::AnswerNo, Rule::StatementNo),
        ]
        .map(|(answer, statement)| {
            utterance.matches(answer) || utterance.matches_in(statement, rest.clone())
        });
        let answer_range = 0..answer_end;
        (is_yes != is_no && self.is_closed_answer(utterance, &[answer_range])).then_some(is_yes)
    }

    /// Returns whether each word outside `answer_ranges` is padding or the prompt's. Any other word may
    /// reverse the answer, as in "yes, it's uninhabitable".
    fn is_closed_answer(&self, utterance: &Utterance, answer_ranges: &[Range<usize>]) -> bool {
        let prompt = split_words(self.prompt.get_text(utterance.language.get_tag()));
        let mut is_known = utterance.mark_matches(&[
            Rule::FunctionWord,
            Rule::AnswerPadding,
            Rule::CorrectionMarker,
        ]);
        for range in answer_ranges {
            is_known[range.clone()].fill(true);
        }
        utterance.count_unknown_words() == 0
            && std::iter::zip(&utterance.words, is_known)
                .all(|(word, is_known)| is_known || prompt.contains(word))
    }

    /// Finds the longest phrase at each word.
    fn find_choices(&self, utterance: &Utterance) -> Vec<Match<&str>> {
        let (phrases, mut choices, mut start) = (self.list_phrases(), Vec::new(), 0);
        while start < utterance.words.len() {
            let matches = phrases
                .iter()
                .filter(|(words, _)| utterance.words[start..].starts_with(words));
            let phrase = matches.max_by_key(|(words, _)| words.len());
            let end = start + phrase.map_or(1, |(words, _)| words.len());
            choices.extend(phrase.map(|(_, name)| Match {
                value: *name,
                range: start..end,
            }));
            start = end;
        }
        choices
    }
}

/// As [`select_value`], if the turn says nothing else. Any other word may be part of the value, or say that it is another event's.
fn select_sole_value<T: PartialEq>(
    utterance: &Utterance,
    values: Vec<Match<T>>,
) -> Option<Match<T>> {
    let mut is_known = utterance.mark_matches(&[
        Rule::AnswerPadding,
        Rule::CorrectionMarker,
        Rule::SameDay,
        Rule::LossSubject,
    ]);
    for value in &values {
        is_known[value.range.clone()].fill(true);
    }
    select_value(utterance, values).filter(|_| !is_known.contains(&false))
}

/// Returns the one value of a turn, or the last if the caller corrects each earlier one.
fn select_value<T: PartialEq>(
    utterance: &Utterance,
    mut values: Vec<Match<T>>,
) -> Option<Match<T>> {
    let is_ambiguous = values.windows(2).any(|pair| {
        pair[0].value != pair[1].value
            && !utterance.matches_in(
                Rule::CorrectionMarker,
                pair[0].range.end.min(pair[1].range.start)..pair[1].range.start,
            )
    });
    let last = values.pop()?;
    let is_qualified = utterance
        .iter_matches(Rule::ValueQualifier)
        .any(|qualifier| {
            let distances = [
                last.range.start.checked_sub(qualifier.end),
                qualifier.start.checked_sub(last.range.end),
            ];
            distances
                .into_iter()
                .flatten()
                .any(|distance| distance <= MAX_QUALIFIER_DISTANCE)
        });
    (!is_ambiguous && !is_qualified && utterance.count_unknown_words() == 0).then_some(last)
}

/// Finds dates from today in `direction`, which is -1 or 1. One on the other side of today is `None`.
fn find_calendar_dates(
    utterance: &Utterance,
    context: &AnswerContext,
    direction: i32,
) -> Vec<Match<Option<Date>>> {
    let (today, word_count) = (context.today, utterance.words.len());
    let mut dates = Vec::from_iter(utterance.find_values(find_dates).into_iter().map(
        |Match { value, range }| {
            let value = if direction < 0 {
                value.resolve_in_past(today)
            } else {
                value.resolve_in_future(today)
            };
            Match { value, range }
        },
    ));
    // "The second floor" is no day.
    let is_padding = utterance.mark_matches(&[Rule::AnswerPadding]);
    let days = (utterance.find_values(find_days).into_iter())
        .filter(|day| is_padding.get(day.range.end) != Some(&false));
    dates.extend(days.map(|Match { value: day, range }| {
        let value = today
            .series(direction.days())
            .take(62)
            .find(|date| date.day() == day);
        Match { value, range }
    }));
    if context.is_typed {
        let digits = utterance.words.concat();
        let value = Date::strptime("%d%m%Y", &digits)
            .ok()
            .filter(|_| digits.len() == 8);
        dates.push(Match {
            value,
            range: 0..word_count,
        });
    } else if dates.is_empty() {
        dates.extend(utterance.iter_matches(Rule::SameDay).map(|range| Match {
            value: Some(today),
            range,
        }));
    }
    for date in &mut dates {
        date.value
            .take_if(|date| (*date).cmp(&today) as i32 == -direction);
    }
    dates.sort_by_key(|date| date.range.start);
    dates
}

/// Finds amounts in pence or cents. One in another currency than the claim's is `None`.
fn find_minor_units(utterance: &Utterance, context: &AnswerContext) -> Vec<Match<Option<u64>>> {
    let word_count = utterance.words.len();
    if context.is_typed {
        let units = utterance.words.concat().parse::<u64>().ok();
        return vec![Match {
            value: units.and_then(|units| units.checked_mul(100)),
            range: 0..word_count,
        }];
    }
    let amounts = utterance.find_values(find_amounts);
    let numbers = utterance.find_values(find_hundredths).into_iter();
    let numbers = numbers.filter(|number| {
        !amounts
            .iter()
            .any(|amount| amount.range.contains(&number.range.start))
    });
    let mut values = Vec::from_iter(numbers.map(|Match { value, range }| Match {
        value: Some(value),
        range,
    }));
    values.extend(amounts.iter().map(|Match { value, range }| {
        Match {
            value: value
                .currency
                .is_none_or(|currency| currency == context.currency)
                .then_some(value.minor_units),
            range: range.clone(),
        }
    }));
    values.sort_by_key(|value| value.range.start);
    values
}

fn render_date(language: &Language, date: Date) -> String {
    let (day, year) = (date.day().to_string(), date.year().to_string());
    let month = language.get_word(Text::MonthNames, date.month() as usize - 1);
    language.render_text(
        Text::DateNoted,
        &[("day", &day), ("month", month), ("year", &year)],
    )
}
