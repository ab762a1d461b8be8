//! The notation of grammars, and a matcher that tracks every parse at once.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use super::GrammarError;

/// Bounds the time of a match. A rule counts once for each reference to it.
const MAX_NODE_COUNT: usize = 100_000;
/// Bounds the recursion of the parser and the matcher.
const MAX_DEPTH: usize = 64;

/// A set of offsets in an answer. Bit `n` is the offset before word `n`.
pub(super) type Offsets = u128;
pub(super) const MAX_WORD_COUNT: usize = Offsets::BITS as usize - 2;

/// Normalized words.
pub(super) struct Input<'a> {
    pub words: &'a [String],
    pub terms: &'a [String],
}

#[derive(Debug)]
pub(super) struct Pattern {
    node: Node,
    node_count: usize,
    depth: usize,
}

#[derive(Debug)]
enum Node {
    Word(String),
    AnyWords,
    NumberInTerms,
    Start,
    End,
    Sequence(Vec<Arc<Pattern>>),
    Choice(Vec<Arc<Pattern>>),
}

impl Pattern {
    fn new(node: Node) -> Result<Arc<Self>, String> {
        let children = match &node {
            Node::Sequence(children) | Node::Choice(children) => &children[..],
            _ => &[],
        };
        let node_count = 1 + children.iter().map(|child| child.node_count).sum::<usize>();
        let depth = 1 + children.iter().map(|child| child.depth).max().unwrap_or(0);
        if node_count > MAX_NODE_COUNT || depth > MAX_DEPTH {
            return Err(format!(
                "it expands to over {MAX_NODE_COUNT} elements or {MAX_DEPTH} levels"
            ));
        }
        Ok(Arc::new(Self {
            node,
            node_count,
            depth,
        }))
    }

    /// Returns the end offsets of the matches that begin at any of `starts`.
    pub fn find_ends(&self, input: &Input, starts: Offsets) -> Offsets {
        let end: Offsets = 1 << input.words.len();
        let match_word = |is_match: &dyn Fn(&String) -> bool| {
            let offsets =
                iter_offsets(starts & !end).filter(|&offset| is_match(&input.words[offset]));
            offsets.fold(0, |ends, offset| ends | 2 << offset)
        };
        match &self.node {
            _ if starts == 0 => 0,
            Node::Word(expected) => match_word(&|word| word == expected),
            Node::NumberInTerms => {
                match_word(&|word| word.starts_with(char::is_numeric) && input.terms.contains(word))
            }
            Node::AnyWords => (end << 1) - (1 << starts.trailing_zeros()),
            Node::Start => starts & 1,
            Node::End => starts & end,
            Node::Sequence(parts) => {
                (parts.iter()).fold(starts, |ends, part| part.find_ends(input, ends))
            }
            Node::Choice(options) => {
                (options.iter()).fold(0, |ends, option| ends | option.find_ends(input, starts))
            }
        }
    }
}

pub(super) fn iter_offsets(mut offsets: Offsets) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let offset = offsets.trailing_zeros();
        offsets &= offsets.checked_sub(1)?;
        Some(offset as usize)
    })
}

type Rules<'a> = BTreeMap<&'a str, Arc<Pattern>>;

/// Parses the rules of `text`. Each begins at a line with `=` and may refer to earlier rules.
pub(super) fn parse_rules(text: &str) -> Result<Rules<'_>, GrammarError> {
    let build_error = |rule: &str, cause| GrammarError {
        rule: rule.into(),
        cause,
    };
    let mut definitions: Vec<(&str, String)> = Vec::new();
    for line in text.trim_start_matches('\u{feff}').lines() {
        let line = line.split_once("//").map_or(line, |(code, _)| code).trim();
        match (line.split_once('='), definitions.last_mut()) {
            (Some((name, body)), _) => definitions.push((name.trim(), body.into())),
            (None, Some((_, body))) => *body += &format!(" {line}"),
            (None, None) if line.is_empty() => {}
            (None, None) => return Err(build_error(line, "expected `NAME = PATTERN`".into())),
        }
    }
    let mut rules = Rules::new();
    for (name, mut body) in definitions {
        for operator in ["(", ")", "[", "]", "|"] {
            body = body.replace(operator, &format!(" {operator} "));
        }
        let pattern = parse_choice(&mut body.split_whitespace().peekable(), None, &rules, 0)
            .map_err(|cause| build_error(name, cause))?;
        if rules.insert(name, pattern).is_some() {
            return Err(build_error(name, "it is defined twice".into()));
        }
    }
    Ok(rules)
}

/// Parses alternatives up to and including the token `closer`.
fn parse_choice<'a>(
    tokens: &mut Peekable<impl Iterator<Item = &'a str>>,
    closer: Option<&str>,
    rules: &Rules,
    depth: usize,
) -> Result<Arc<Pattern>, String> {
    if depth > MAX_DEPTH {
        return Err(format!("brackets nest over {MAX_DEPTH} levels"));
    }
    let mut options = Vec::new();
    if closer == Some("]") {
        options.push(Pattern::new(Node::Sequence(Vec::new()))?);
    }
    loop {
        let mut parts = Vec::new();
        while let Some(token) = tokens.next_if(|token| !["|", ")", "]"].contains(token)) {
            let reference = token
                .strip_prefix('<')
                .and_then(|name| name.strip_suffix('>'));
            parts.push(match (token, reference) {
                ("(", _) => parse_choice(tokens, Some(")"), rules, depth + 1)?,
                ("[", _) => parse_choice(tokens, Some("]"), rules, depth + 1)?,
                ("*", _) => Pattern::new(Node::AnyWords)?,
                ("#", _) => Pattern::new(Node::NumberInTerms)?,
                ("^", _) => Pattern::new(Node::Start)?,
                ("$", _) => Pattern::new(Node::End)?,
                (_, Some(name)) => (rules.get(name).cloned())
                    .ok_or_else(|| format!("{token} is not defined before it"))?,
                _ => parse_words(token)?,
            });
        }
        if parts.is_empty() {
            return Err("it has an empty alternative".into());
        }
        options.push(build_sequence(parts)?);
        match tokens.next() {
            Some("|") => {}
            token if token == closer => return Pattern::new(Node::Choice(options)),
            _ => return Err("its brackets do not match".into()),
        }
    }
}

fn parse_words(token: &str) -> Result<Arc<Pattern>, String> {
    let words = super::words::split_words(token);
    if words.is_empty() {
        return Err(format!("{token:?} is not a word"));
    }
    let parts = words.into_iter().map(|word| Pattern::new(Node::Word(word)));
    build_sequence(parts.collect::<Result<_, _>>()?)
}

fn build_sequence(parts: Vec<Arc<Pattern>>) -> Result<Arc<Pattern>, String> {
    match &parts[..] {
        [part] => Ok(part.clone()),
        _ => Pattern::new(Node::Sequence(parts)),
    }
}
