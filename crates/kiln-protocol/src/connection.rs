//! How sans-IO state machines refer to connections.

/// Names one connection of a node. It is never reused, although its index is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    index: u32,
    generation: u32,
}

impl ConnectionId {
    /// Creates an id. `generation` distinguishes connections that had the same `index`.
    pub const fn new(index: u32, generation: u32) -> Self {
        Self { index, generation }
    }

    /// A small integer that is unique among the node's open connections.
    pub const fn index(self) -> usize {
        self.index as usize
    }
}
