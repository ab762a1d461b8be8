//! Splits a transcript into canonical words.

use kiln_protocol::UNKNOWN_WORD;

/// Splits `text` into lower-case words without punctuation or hesitations ("um").
///
/// Contractions are expanded ("don't" is `do not`), and a noun's "'s" is the word `'s`. Punctuation
/// between digits stays (`1,250.50`, `3/4/2026`), except for hyphens. A currency sign is a word.
pub fn split_words(text: &str) -> Vec<String> {
    let mut words = Vec::new();
    for token in text.split_whitespace() {
        append_words(&mut words, token);
    }
    words
}

/// Appends the result of [`split_words`] for `text` to `words`.
pub fn append_words(words: &mut Vec<String>, text: &str) {
    if text.bytes().all(|byte| byte.is_ascii_lowercase()) {
        return push_expansion(words, text);
    }
    let characters: Vec<char> = text.to_lowercase().chars().chain([' ']).collect();
    let mut word = String::new();
    for (index, &character) in characters.iter().enumerate() {
        let is_between_digits = word.ends_with(|last: char| last.is_ascii_digit())
            && characters.get(index + 1).is_some_and(char::is_ascii_digit);
        match character {
            '\'' | '\u{2019}' => word.push('\''),
            '<' | '>' => word.push(character),
            ',' | '.' | '/' | ':' if is_between_digits => word.push(character),
            _ if character.is_alphanumeric() => word.push(character),
            _ => {
                push_expansion(words, word.trim_matches('\''));
                word.clear();
                if matches!(character, '£' | '€' | '$') {
                    words.push(character.into());
                }
            }
        }
    }
}

fn push_expansion(words: &mut Vec<String>, word: &str) {
    let (stem, suffix) = match word {
        "um" | "umm" | "uh" | "er" | "erm" | "em" | "ah" => return,
        UNKNOWN_WORD => (word, ""),
        "can't" | "cant" | "cannot" => ("can", "not"),
        "won't" | "wont" => ("will", "not"),
        "shan't" => ("shall", "not"),
        "ain't" | "aint" => ("is", "not"),
        "let's" => ("let", "us"),
        "gonna" => ("going", "to"),
        "wanna" => ("want", "to"),
        "gotta" => ("got", "to"),
        "gimme" => ("give", "me"),
        "lemme" => ("let", "me"),
        "im" => ("i", "am"),
        "ive" => ("i", "have"),
        "thats" | "whats" | "theres" | "its" | "hes" | "shes" => (&word[..word.len() - 1], "is"),
        "dont" | "doesnt" | "didnt" | "isnt" | "wasnt" | "arent" | "werent" | "hasnt"
        | "havent" | "hadnt" | "wouldnt" | "couldnt" | "shouldnt" => {
            (&word[..word.len() - 2], "not")
        }
        _ => match word.rsplit_once('\'') {
            Some((stem, "t")) if stem.ends_with('n') => (&stem[..stem.len() - 1], "not"),
            Some((stem, "m")) => (stem, "am"),
            Some((stem, "re")) => (stem, "are"),
            Some((stem, "ve")) => (stem, "have"),
            Some((stem, "ll")) => (stem, "will"),
            Some((stem, "d")) => (stem, "would"),
            Some((
                stem @ ("it" | "that" | "there" | "here" | "he" | "she" | "what" | "who" | "where"
                | "how" | "when"),
                "s",
            )) => (stem, "is"),
            Some((stem, "s")) => (stem, "'s"),
            _ => (word, ""),
        },
    };
    words.extend(
        [stem, suffix]
            .into_iter()
            .filter(|part| !part.is_empty())
            .map(String::from),
    );
}

#[cfg(test)]
mod tests {
    #[test]
    fn expands_contractions_and_keeps_numbers_whole() {
        assert_eq!(
            super::split_words("Um, I don’t think it's Mum's; £1,250.50, forty-eight <unk>.")
                .join(" "),
            "i do not think it is mum 's £ 1,250.50 forty eight <unk>"
        );
    }
}
