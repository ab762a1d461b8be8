//! A word stored inline, so that frames are `Copy` and decoding allocates nothing.

use std::fmt;

/// Longest word that a frame can carry, in bytes of UTF-8.
pub const MAX_WORD_BYTES: usize = 32;

/// The text of one word, of at most [`MAX_WORD_BYTES`] bytes.
#[derive(Clone, Copy, Default)]
pub struct WordText {
    length: u8,
    /// Bytes past `length` are arbitrary.
    bytes: [u8; MAX_WORD_BYTES],
}

impl WordText {
    /// Copies `text`, truncated to [`MAX_WORD_BYTES`] at a character boundary.
    pub fn new(text: &str) -> Self {
        let length = text.floor_char_boundary(MAX_WORD_BYTES);
        let mut bytes = [0; MAX_WORD_BYTES];
        bytes[..length].copy_from_slice(&text.as_bytes()[..length]);
        Self {
            length: length as u8,
            bytes,
        }
    }

    /// Returns the text, or U+FFFD if a foreign encoder sent invalid UTF-8.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).unwrap_or("\u{FFFD}")
    }

    /// Returns the bytes of the text.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    /// Reads a length byte and [`MAX_WORD_BYTES`] bytes from the start of `field`.
    #[inline]
    pub(super) fn read_field(field: &[u8]) -> Option<Self> {
        let (&length, bytes) = field.split_first()?;
        let bytes = *bytes.first_chunk()?;
        (usize::from(length) <= MAX_WORD_BYTES).then_some(Self { length, bytes })
    }

    /// Writes the length byte and the text to the start of `field`, keeping the padding after it.
    #[inline]
    pub(super) fn write_field(&self, field: &mut [u8]) {
        field[0] = self.length;
        field[1..][..usize::from(self.length)].copy_from_slice(self.as_bytes());
    }
}

impl From<&str> for WordText {
    fn from(text: &str) -> Self {
        Self::new(text)
    }
}

impl PartialEq for WordText {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for WordText {}

impl fmt::Debug for WordText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl fmt::Display for WordText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}
