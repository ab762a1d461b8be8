//! Calendar dates and relative days.

use jiff::ToSpan;
use jiff::civil::{Date, Weekday};

use super::number::{parse_below_hundred, parse_digit, parse_number, parse_tens};
use super::{Match, find_matches, get_word};

const MONTH_NAMES: &str =
    "january february march april may june july august september october november december";
const WEEKDAY_NAMES: &str = "monday tuesday wednesday thursday friday saturday sunday";
const ORDINAL_NAMES: &str = "first second third fourth fifth sixth seventh eighth ninth tenth \
    eleventh twelfth thirteenth fourteenth fifteenth sixteenth seventeenth eighteenth nineteenth \
    twentieth";

/// A day as the caller named it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpokenDate {
    /// "The third of March", "March 3rd 2026" or "3/3/26", which has the day first.
    Calendar {
        /// The year, if it was named.
        year: Option<i16>,
        /// 1 to 12.
        month: i8,
        /// 1 to 31.
        day: i8,
    },
    /// Days after today: -1 for "last night", -14 for "two weeks ago".
    Relative(i32),
    /// "On Tuesday".
    Weekday(Weekday),
}

impl SpokenDate {
    /// Returns the date of a past event: an incomplete date is the latest one up to `today`.
    pub fn resolve_in_past(self, today: Date) -> Option<Date> {
        self.resolve_date(today, -1)
    }

    /// Returns the date of a future event: an incomplete date is the earliest one from `today`.
    pub fn resolve_in_future(self, today: Date) -> Option<Date> {
        self.resolve_date(today, 1)
    }

    fn resolve_date(self, today: Date, direction: i16) -> Option<Date> {
        match self {
            Self::Calendar {
                year: Some(year),
                month,
                day,
            } => Date::new(year, month, day).ok(),
            // 29 February recurs within eight years.
            Self::Calendar {
                year: None,
                month,
                day,
            } => (0..=8)
                .filter_map(|offset| Date::new(today.year() + direction * offset, month, day).ok())
                .find(|date| date.cmp(&today) as i16 != -direction),
            Self::Relative(day_count) => today.checked_add(day_count.days()).ok(),
            Self::Weekday(weekday) => today.nth_weekday(direction.into(), weekday).ok(),
        }
    }
}

/// Finds dates. One that does not exist, such as 31 April, is omitted.
pub fn find_dates(words: &[String]) -> Vec<Match<SpokenDate>> {
    find_matches(words, |words, start| {
        parse_calendar_date(words, start).or_else(|| parse_relative_date(words, start))
    })
}

/// Finds days of a month that have an article and no month, such as "the 5th" and "the twenty-first".
pub fn find_days(words: &[String]) -> Vec<Match<i8>> {
    let dates = find_dates(words);
    find_matches(words, |words, start| {
        let (day, end) = parse_day(words, start + 1).filter(|_| get_word(words, start) == "the")?;
        let is_ordinal =
            parse_number(words, start + 1).is_none_or(|(_, number_end)| number_end < end);
        let has_month = dates.iter().any(|date| date.range.contains(&(start + 1)));
        (is_ordinal && !has_month && (1..=31).contains(&day)).then_some((day as i8, end))
    })
}

/// Accepts the first three letters too.
fn parse_month(word: &str) -> Option<u64> {
    let is_name =
        |name: &str| name == word || name[..3] == *word || (word == "sept" && name == "september");
    MONTH_NAMES
        .split(' ')
        .position(is_name)
        .map(|index| index as u64 + 1)
}

/// Returns the position of `word` in `names`, counting from 1.
fn find_position(names: &str, word: &str) -> Option<u64> {
    names
        .split(' ')
        .position(|name| name == word)
        .map(|index| index as u64 + 1)
}

fn parse_day(words: &[String], start: usize) -> Option<(u64, usize)> {
    let word = get_word(words, start);
    if let Some(tens) = parse_tens(word)
        && let Some(units @ ..10) = find_position(ORDINAL_NAMES, get_word(words, start + 1))
    {
        return Some((tens + units, start + 2));
    }
    let numeral = word
        .trim_end_matches(['s', 't', 'n', 'd', 'r', 'h'])
        .parse()
        .ok();
    (numeral.or_else(|| find_position(ORDINAL_NAMES, word)))
        .or((word == "thirtieth").then_some(30))
        .map(|day| (day, start + 1))
        .or_else(|| parse_below_hundred(words, start))
}

fn parse_year(words: &[String], start: usize) -> Option<(u64, usize)> {
    match parse_number(words, start)? {
        year @ (1900..2100, _) => Some(year),
        (century @ (19 | 20), end) => match parse_digit(get_word(words, end)) {
            Some(0) => Some((
                100 * century + parse_digit(get_word(words, end + 1))?,
                end + 2,
            )),
            _ => parse_below_hundred(words, end).map(|(rest, end)| (100 * century + rest, end)),
        },
        _ => None,
    }
}

fn parse_calendar_date(words: &[String], start: usize) -> Option<(SpokenDate, usize)> {
    let skip_word = |index, word| index + usize::from(get_word(words, index) == word);
    let first_word = get_word(words, start);
    let (year, month, day, end) = if first_word.contains('/') {
        let fields: Vec<u64> = first_word
            .split('/')
            .map(|field| field.parse().ok())
            .collect::<Option<_>>()?;
        // POSIX's rule for two-digit years.
        match fields[..] {
            [day, month, year @ ..69] => (Some(2000 + year), month, day, start + 1),
            [day, month, year @ ..100] => (Some(1900 + year), month, day, start + 1),
            [day, month, year] => (Some(year), month, day, start + 1),
            _ => return None,
        }
    } else {
        let first_words = [0, 1, 2, 3].map(|offset| get_word(words, start + offset));
        let (month, day, end) = match (parse_month(first_word), first_words) {
            (_, ["christmas", "eve", ..]) => (12, 24, start + 2),
            (_, ["christmas", "day", ..]) => (12, 25, start + 2),
            (_, ["boxing", "day", ..]) => (12, 26, start + 2),
            (_, ["new", "year", "'s", "eve"]) => (12, 31, start + 4),
            (_, ["new", "year", "'s", "day"]) => (1, 1, start + 4),
            (Some(month), _) => {
                parse_day(words, skip_word(start + 1, "the")).map(|(day, end)| (month, day, end))?
            }
            (None, _) => {
                let (day, end) = parse_day(words, start)?;
                let index = skip_word(end, "of");
                (parse_month(get_word(words, index))?, day, index + 1)
            }
        };
        match parse_year(words, end) {
            Some((year, end)) => (Some(year), month, day, end),
            None => (None, month, day, end),
        }
    };
    let year = year.map(i16::try_from).transpose().ok()?;
    let (month, day) = (month.try_into().ok()?, day.try_into().ok()?);
    Date::new(year.unwrap_or(2000), month, day).ok()?;
    Some((SpokenDate::Calendar { year, month, day }, end))
}

fn parse_relative_date(words: &[String], start: usize) -> Option<(SpokenDate, usize)> {
    if let Some(position) = find_position(WEEKDAY_NAMES, get_word(words, start)) {
        let date_start = start + 1 + usize::from(get_word(words, start + 1) == "the");
        let weekday = Weekday::from_monday_one_offset(position as i8).ok()?;
        return parse_calendar_date(words, date_start)
            .or(Some((SpokenDate::Weekday(weekday), start + 1)));
    }
    let (day_count, end) = match [0, 1, 2].map(|offset| get_word(words, start + offset)) {
        ["day", "before", "yesterday"] | ["night", "before", "last"] => (-2, start + 3),
        ["day", "after", "tomorrow"] => (2, start + 3),
        ["last", "night", _] => (-1, start + 2),
        ["this", "morning" | "afternoon" | "evening", _] => (0, start + 2),
        ["yesterday", ..] => (-1, start + 1),
        ["today" | "tonight", ..] => (0, start + 1),
        ["tomorrow", ..] => (1, start + 1),
        first_words => {
            let (count, end) = match first_words {
                ["a", "couple", "of"] => (2, start + 3),
                ["a", ..] => (1, start + 1),
                _ => parse_number(words, start)?,
            };
            let unit_days = match [get_word(words, end), get_word(words, end + 1)] {
                ["day" | "days" | "night" | "nights", "ago" | "back"] => 1,
                ["week" | "weeks", "ago" | "back"] => 7,
                ["fortnight", "ago" | "back"] => 14,
                _ => return None,
            };
            (-i32::from(u16::try_from(count).ok()?) * unit_days, end + 2)
        }
    };
    Some((SpokenDate::Relative(day_count), end))
}

#[cfg(test)]
mod tests {
    use super::super::list_values;
    use super::*;

    #[test]
    fn resolves_dates_against_today() {
        let today = jiff::civil::date(2027, 1, 8);
        for (text, expected) in [
            ("on the twenty-first of March", "2026-03-21"),
            ("January the 3rd", "2027-01-03"),
            (
                "Tuesday the second of May nineteen eighty-four",
                "1984-05-02",
            ),
            ("June 5 two thousand and six", "2006-06-05"),
            ("the ninth of June twenty oh six", "2006-06-09"),
            ("the 8th of Jan", "2027-01-08"),
            ("New Year's Eve", "2026-12-31"),
            ("29 February", "2024-02-29"),
            ("3/4/26", "2026-04-03"),
            ("the day before yesterday", "2027-01-06"),
            ("a couple of weeks ago", "2026-12-25"),
            ("last Tuesday", "2027-01-05"),
        ] {
            let [date] = list_values(find_dates, text)[..] else {
                panic!("{text} does not have one date");
            };
            assert_eq!(
                date.resolve_in_past(today).unwrap().to_string(),
                expected,
                "{text}"
            );
        }
        let date = list_values(find_dates, "January the third")[0];
        assert_eq!(
            date.resolve_in_future(today).unwrap().to_string(),
            "2028-01-03"
        );
        assert_eq!(
            list_values(
                find_days,
                "the 5th, the twenty-first, the two, the third of May"
            ),
            [5, 21]
        );
        assert_eq!(
            list_values(find_dates, "I may need a second, not 31 April"),
            []
        );
    }
}
