//! Evicts an idle call's list of evicted blocks too, so that its memory does not follow its length.

use std::collections::VecDeque;

use kiln_protocol::frame_codec::read_varint;
use kiln_store::compute_crc32c;
use prost::encoding::encode_varint;

use super::{Block, Content, FrameBuffer};
use crate::extent::{Backing, Extents};

#[derive(Clone, Default)]
pub(super) enum IndexState {
    #[default]
    Resident,
    /// The checksum of the list, and its copy, which may not be synced yet.
    Spilled(Box<(u32, Option<Extents>)>),
    /// The list is evicted only once, because an upload needs it for each part.
    WasEvicted,
}

impl FrameBuffer {
    /// Replaces the blocks, once all are evicted, with one that stands for their list.
    pub fn evict_index(&mut self, backing: &mut impl Backing) {
        if matches!(self.index_state, IndexState::WasEvicted) || self.blocks.is_empty() {
            return;
        }
        let Some(bytes) = encode_index(&self.blocks) else {
            return;
        };
        let checksum = compute_crc32c(0, &bytes);
        let mut extents = match std::mem::take(&mut self.index_state) {
            IndexState::Spilled(spill) if spill.0 == checksum => spill.1,
            _ => None,
        };
        if !backing.secure(&mut extents, &bytes) {
            self.index_state = IndexState::Spilled(Box::new((checksum, extents)));
            return;
        }
        self.index_state = IndexState::WasEvicted;
        let first_address = self.blocks[0]
            .extents
            .as_ref()
            .map_or(0, Extents::get_first_address);
        self.blocks = VecDeque::from([Block {
            range: self.range.start..self.shared_start,
            content: Content::EvictedIndex {
                checksum,
                first_address,
            },
            extents,
        }]);
    }

    pub fn has_evicted_index(&self) -> bool {
        (self.blocks.front())
            .is_some_and(|block| matches!(block.content, Content::EvictedIndex { .. }))
    }

    /// `bytes` has passed the checksum of the evicted list.
    pub(super) fn restore_index(&mut self, mut bytes: &[u8]) {
        let mut start = self.range.start;
        let mut read_number = || read_varint(&mut bytes);
        let blocks = std::iter::from_fn(|| {
            let (end, checksum) = (read_number()? as u32, read_number()? as u32);
            let mut extents = Extents::default();
            for _ in 0..read_number()? {
                extents.push(read_number()?, read_number()? as usize);
            }
            Some(Block {
                range: std::mem::replace(&mut start, end)..end,
                content: Content::Evicted { checksum },
                extents: Some(extents),
            })
        });
        self.blocks = blocks.chain(self.blocks.drain(1..)).collect();
    }
}

/// Returns `None` unless every block is evicted.
fn encode_index(blocks: &VecDeque<Block>) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for block in blocks {
        let (Content::Evicted { checksum }, Some(extents)) = (&block.content, &block.extents)
        else {
            return None;
        };
        let header = [
            block.range.end.into(),
            (*checksum).into(),
            extents.iter_ranges().count() as u64,
        ];
        let ranges = extents
            .iter_ranges()
            .flat_map(|(address, length)| [address, length as u64]);
        header
            .into_iter()
            .chain(ranges)
            .for_each(|number| encode_varint(number, &mut bytes));
    }
    Some(bytes)
}
