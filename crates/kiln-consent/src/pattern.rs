//! The notation of phrase grammars, and a matcher that tracks every parse at once.
//!
//! A grammar is a list of `name = pattern` rules, with `//` comments.
//!
//! | Pattern | Matches |
//! |---|---|
//! | `a b`, `a \| b`, `(a)` | A sequence, a choice, a group |
//! | `[a]`, `{a}` | `a` at most once; any number of times |
//! | `<name>` | An earlier rule |
//! | `_`, `*` | Any word; any number of words |
//! | `^`, `$` | The start and the end of the input |
//! | `~a`, `!a` | No word, where `a` does not follow; where `a` does not precede |
//! | `#` | In a grammar of consent, a number of the terms |
//!
//! A grammar of consent marks its fillers in the [`Input`]. Every pattern may skip those after any
//! of its words, so a filler cannot break up a phrase or hide one from `~`, `!`, `^` or `$`.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::GrammarError;

/// Bounds the time of a match. A rule counts once for each reference to it.
const MAX_NODE_COUNT: usize = 100_000;
/// Bounds the recursion of the parser and the matcher.
const MAX_DEPTH: usize = 64;
/// Bounds the nesting of `{}` and `~`, each of which may match its operand once for each word.
const MAX_LOOP_DEPTH: usize = 4;

/// A set of offsets in an input. Bit `n` is the offset before word `n`.
pub(crate) type Offsets = u128;
/// The words of an [`Input`] past this count are ignored.
pub const MAX_WORD_COUNT: usize = Offsets::BITS as usize - 2;

/// A Bloom filter of words, with one bit for each. An input also has the bit of [`Self::ALWAYS`].
#[derive(Clone, Copy, Debug, Default)]
struct WordFilter([u64; 4]);

impl WordFilter {
    /// Intersects every input.
    const ALWAYS: Self = Self([1, 0, 0, 0]);

    /// Returns the array index and the mask of a word's bit, which is never that of [`Self::ALWAYS`].
    fn locate_bit(hash: u64) -> (usize, u64) {
        let bit_index = (hash as u8).max(1);
        (usize::from(bit_index / 64), 1 << (bit_index % 64))
    }

    fn new(word_hashes: &[u64]) -> Self {
        let mut filter = Self::default();
        for hash in word_hashes {
            let (index, mask) = Self::locate_bit(*hash);
            filter.0[index] |= mask;
        }
        filter
    }

    fn may_contain(&self, hash: u64) -> bool {
        let (index, mask) = Self::locate_bit(hash);
        self.0[index] & mask != 0
    }

    fn merge_with(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    fn intersects(&self, other: &Self) -> bool {
        std::iter::zip(self.0, other.0).fold(0, |bits, (left, right)| bits | left & right) != 0
    }

    fn count_bits(&self) -> u32 {
        if self.intersects(&Self::ALWAYS) {
            return u32::MAX;
        }
        self.0.iter().map(|bits| bits.count_ones()).sum()
    }
}

/// Normalized words, prepared for matching.
pub struct Input {
    word_hashes: Vec<u64>,
    filter: WordFilter,
    /// The words that `#` matches.
    pub(crate) number_offsets: Offsets,
    /// The words that a match may skip.
    pub(crate) filler_offsets: Offsets,
}

impl Input {
    /// Prepares `words`, which must be normalized as the grammar's words are.
    pub fn new<'a>(words: impl Iterator<Item = &'a str>) -> Self {
        let word_hashes: Vec<u64> = words
            .take(MAX_WORD_COUNT)
            .map(|word| xxh3_64(word.as_bytes()))
            .collect();
        Self {
            filter: WordFilter::new(&word_hashes).merge_with(WordFilter::ALWAYS),
            word_hashes,
            number_offsets: 0,
            filler_offsets: 0,
        }
    }

    /// Adds to `offsets` those that only fillers separate from them.
    fn skip_fillers(&self, offsets: Offsets) -> Offsets {
        // The carry of the addition propagates to the end of each run of fillers.
        offsets | (((offsets & self.filler_offsets) + self.filler_offsets) ^ self.filler_offsets)
    }

    fn get_all_offsets(&self) -> Offsets {
        (2 << self.word_hashes.len()) - 1
    }
}

/// A rule of a grammar, or a part of one.
// A worker matches with cold caches, so each node has its children, one cache line each, in one array.
#[derive(Clone, Debug)]
pub struct Pattern {
    node: Node,
    /// Every match contains one of these words, which rules out most patterns at once.
    required_words: WordFilter,
    node_count: u32,
    depth: u8,
    loop_depth: u8,
}

#[derive(Clone, Debug)]
enum Node {
    /// The hash of the word.
    Word(u64),
    /// The sorted hashes of the accepted words.
    WordSet(Arc<[u64]>),
    AnyWord,
    AnyWords,
    NumberInTerms,
    Start,
    End,
    Sequence(Arc<[Pattern]>),
    Choice(Arc<[Pattern]>),
    Repetition(Arc<Pattern>),
    NotBefore(Arc<Pattern>),
    NotAfter(Arc<Pattern>),
}

impl Pattern {
    fn new(node: Node) -> Result<Self, String> {
        let children = match &node {
            Node::Sequence(children) | Node::Choice(children) => &children[..],
            Node::Repetition(child) | Node::NotBefore(child) | Node::NotAfter(child) => {
                std::slice::from_ref(&**child)
            }
            _ => &[],
        };
        let node_count = 1 + children
            .iter()
            .map(|child| child.node_count as usize)
            .sum::<usize>();
        let depth = 1 + children.iter().map(|child| child.depth).max().unwrap_or(0);
        let loop_depth = u8::from(matches!(node, Node::Repetition(_) | Node::NotBefore(_)))
            + children
                .iter()
                .map(|child| child.loop_depth)
                .max()
                .unwrap_or(0);
        if node_count > MAX_NODE_COUNT
            || usize::from(depth) > MAX_DEPTH
            || usize::from(loop_depth) > MAX_LOOP_DEPTH
        {
            return Err(format!(
                "it expands to over {MAX_NODE_COUNT} elements, {MAX_DEPTH} levels or {MAX_LOOP_DEPTH} levels of `{{}}` and `~`"
            ));
        }
        let filters = children.iter().map(|child| child.required_words);
        let required_words = match &node {
            Node::Word(hash) => WordFilter::new(&[*hash]),
            Node::WordSet(hashes) => WordFilter::new(hashes),
            Node::Sequence(_) => filters
                .min_by_key(WordFilter::count_bits)
                .unwrap_or(WordFilter::ALWAYS),
            Node::Choice(_) => filters.fold(WordFilter::default(), WordFilter::merge_with),
            _ => WordFilter::ALWAYS,
        };
        Ok(Self {
            node,
            required_words,
            node_count: node_count as u32,
            depth,
            loop_depth,
        })
    }

    /// Returns whether the pattern matches anywhere in `input`.
    pub fn is_match(&self, input: &Input) -> bool {
        self.find_ends(input, input.get_all_offsets()) != 0
    }

    /// Returns the word indexes of the longest match from each start, in order.
    pub fn iter_matches(&self, input: &Input) -> impl Iterator<Item = Range<usize>> {
        let starts = if self.is_match(input) {
            input.get_all_offsets()
        } else {
            0
        };
        iter_offsets(starts).filter_map(|start| {
            Some(start..self.find_ends(input, 1 << start).checked_ilog2()? as usize)
        })
    }

    /// Returns the end offsets of the matches that begin at any of `starts`.
    #[inline]
    pub(crate) fn find_ends(&self, input: &Input, starts: Offsets) -> Offsets {
        if starts != 0 && self.may_match(input) {
            self.match_node(input, starts)
        } else {
            0
        }
    }

    #[inline]
    fn may_match(&self, input: &Input) -> bool {
        self.required_words.intersects(&input.filter)
    }

    fn match_node(&self, input: &Input, starts: Offsets) -> Offsets {
        let end: Offsets = 1 << input.word_hashes.len();
        match &self.node {
            Node::Word(hash) => input.skip_fillers(
                filter_offsets(starts & !end, |offset| input.word_hashes[offset] == *hash) << 1,
            ),
            Node::WordSet(hashes) => input.skip_fillers(
                filter_offsets(starts & !end, |offset| {
                    let hash = input.word_hashes[offset];
                    self.required_words.may_contain(hash) && hashes.binary_search(&hash).is_ok()
                }) << 1,
            ),
            Node::AnyWord => input.skip_fillers((starts & !end) << 1),
            Node::NumberInTerms => input.skip_fillers((starts & input.number_offsets) << 1),
            Node::AnyWords => (end << 1) - (1 << starts.trailing_zeros()),
            Node::Start => input.skip_fillers(starts & 1),
            Node::End => starts & end,
            Node::Sequence(parts) if !parts.iter().all(|part| part.may_match(input)) => 0,
            Node::Sequence(parts) => parts
                .iter()
                .fold(starts, |ends, part| part.find_ends(input, ends)),
            Node::Choice(options) => options
                .iter()
                .fold(0, |ends, option| ends | option.find_ends(input, starts)),
            Node::Repetition(part) => {
                let (mut reached, mut frontier) = (starts, starts);
                while frontier != 0 {
                    frontier = part.find_ends(input, frontier) & !reached;
                    reached |= frontier;
                }
                reached
            }
            Node::NotBefore(part) if part.find_ends(input, input.skip_fillers(starts)) == 0 => {
                starts
            }
            Node::NotBefore(_) if starts.is_power_of_two() => 0,
            Node::NotBefore(part) => filter_offsets(starts, |offset| {
                part.find_ends(input, input.skip_fillers(1 << offset)) == 0
            }),
            Node::NotAfter(part) => starts & !part.find_ends(input, input.get_all_offsets()),
        }
    }
}

pub(crate) fn filter_offsets(offsets: Offsets, predicate: impl Fn(usize) -> bool) -> Offsets {
    iter_offsets(offsets)
        .filter(|&offset| predicate(offset))
        .fold(0, |kept, offset| kept | 1 << offset)
}

pub(crate) fn iter_offsets(mut offsets: Offsets) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let offset = offsets.trailing_zeros();
        offsets &= offsets.checked_sub(1)?;
        Some(offset as usize)
    })
}

/// Normalizes one word of a grammar, which may become several.
pub type WordSplitter = fn(&str) -> Vec<String>;
/// A grammar's rules by name.
pub type Rules<'a> = BTreeMap<&'a str, Arc<Pattern>>;

/// Parses the rules of `text`. Each begins at a line with `=` and may refer to earlier rules.
pub fn parse_rules(text: &str, split_words: WordSplitter) -> Result<Rules<'_>, GrammarError> {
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
        for operator in ["(", ")", "[", "]", "{", "}", "|", "~", "!"] {
            body = body.replace(operator, &format!(" {operator} "));
        }
        let pattern = parse_choice(
            &mut body.split_whitespace().peekable(),
            None,
            (&rules, split_words),
            0,
        )
        .map_err(|cause| build_error(name, cause))?;
        if rules.insert(name, Arc::new(pattern)).is_some() {
            return Err(build_error(name, "it is defined twice".into()));
        }
    }
    Ok(rules)
}

/// Parses alternatives up to and including the token `closer`.
fn parse_choice<'a>(
    tokens: &mut Peekable<impl Iterator<Item = &'a str>>,
    closer: Option<&str>,
    context: (&Rules, WordSplitter),
    depth: usize,
) -> Result<Pattern, String> {
    let (mut options, mut word_hashes) = (Vec::new(), Vec::new());
    if closer == Some("]") {
        options.push(Pattern::new(Node::Sequence(Arc::default()))?);
    }
    loop {
        let mut parts = Vec::new();
        while let Some(part) = parse_element(tokens, context, depth)? {
            parts.push(part);
        }
        if parts.is_empty() {
            return Err("it has an empty alternative".into());
        }
        let option = build_sequence(parts)?;
        match &option.node {
            Node::Word(hash) => word_hashes.push(*hash),
            Node::WordSet(hashes) => word_hashes.extend_from_slice(hashes),
            _ => options.push(option),
        }
        match tokens.next() {
            Some("|") => {}
            token if token == closer => break,
            _ => return Err("its brackets do not match".into()),
        }
    }
    if !word_hashes.is_empty() {
        word_hashes.sort_unstable();
        options.push(Pattern::new(Node::WordSet(word_hashes.into()))?);
    }
    match &options[..] {
        [option] => Ok(option.clone()),
        _ => Pattern::new(Node::Choice(options.into())),
    }
}

/// Parses the next element of an alternative, if it has one.
fn parse_element<'a>(
    tokens: &mut Peekable<impl Iterator<Item = &'a str>>,
    context @ (rules, split_words): (&Rules, WordSplitter),
    depth: usize,
) -> Result<Option<Pattern>, String> {
    if depth > MAX_DEPTH {
        return Err(format!("brackets nest over {MAX_DEPTH} levels"));
    }
    let Some(token) = tokens.next_if(|token| !["|", ")", "]", "}"].contains(token)) else {
        return Ok(None);
    };
    let reference = token
        .strip_prefix('<')
        .and_then(|name| name.strip_suffix('>'));
    match (token, reference) {
        ("(", _) => parse_choice(tokens, Some(")"), context, depth + 1),
        ("[", _) => parse_choice(tokens, Some("]"), context, depth + 1),
        ("{", _) => Pattern::new(Node::Repetition(
            parse_choice(tokens, Some("}"), context, depth + 1)?.into(),
        )),
        ("~" | "!", _) => {
            let operand = parse_element(tokens, context, depth + 1)?
                .ok_or(format!("{token} has no operand"))?;
            Pattern::new(if token == "~" {
                Node::NotBefore(operand.into())
            } else {
                Node::NotAfter(operand.into())
            })
        }
        ("_", _) => Pattern::new(Node::AnyWord),
        ("*", _) => Pattern::new(Node::AnyWords),
        ("#", _) => Pattern::new(Node::NumberInTerms),
        ("^", _) => Pattern::new(Node::Start),
        ("$", _) => Pattern::new(Node::End),
        (_, Some(name)) => rules
            .get(name)
            .map(|rule| Pattern::clone(rule))
            .ok_or_else(|| format!("{token} is not defined before it")),
        _ => parse_words(token, split_words),
    }
    .map(Some)
}

fn parse_words(token: &str, split_words: WordSplitter) -> Result<Pattern, String> {
    let words = split_words(token);
    if words.is_empty() {
        return Err(format!("{token:?} is not a word"));
    }
    let parts = words
        .iter()
        .map(|word| Pattern::new(Node::Word(xxh3_64(word.as_bytes()))));
    build_sequence(parts.collect::<Result<_, _>>()?)
}

fn build_sequence(parts: Vec<Pattern>) -> Result<Pattern, String> {
    match &parts[..] {
        [part] => Ok(part.clone()),
        _ => Pattern::new(Node::Sequence(parts.into())),
    }
}
