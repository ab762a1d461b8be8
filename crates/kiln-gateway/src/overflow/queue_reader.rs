//! Reads the queue of callbacks for one gateway.
//!
//! In a large cluster's surge, a listing has thousands of names, and every gateway needs two a second. So one
//! gateway lists the queue and publishes it. A stale queue delays callbacks, and the claims keep it from doubling one.

use std::time::Duration;

use kiln_archive::{Archive, CallbackQueue, Error};
use kiln_protocol::Timestamp;

/// Up to this many gateways each list the queue.
const MAX_LISTING_GATEWAY_COUNT: usize = 8;
/// A gateway lists the queue itself once the published one has not changed for this long.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ReaderRole {
    Alone,
    Publisher,
    Subscriber,
}

impl ReaderRole {
    pub fn select(own_name: &str, gateway_names: &[String]) -> Self {
        match gateway_names.iter().all(|name| name.as_str() >= own_name) {
            _ if gateway_names.len() <= MAX_LISTING_GATEWAY_COUNT => Self::Alone,
            true => Self::Publisher,
            false => Self::Subscriber,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct QueueReader {
    /// The last queue had callbacks. An empty one is cheap to list, and is published only once.
    has_callbacks: bool,
    /// The last publication, and when it was first read.
    publication: Option<(u64, Timestamp)>,
}

impl QueueReader {
    /// `read_count` is that of [`Archive::read_callback_queue`].
    pub fn read_queue(
        &mut self,
        archive: &Archive,
        role: ReaderRole,
        read_count: usize,
        now: Timestamp,
    ) -> Result<CallbackQueue, Error> {
        let published_queue = match role == ReaderRole::Subscriber && self.has_callbacks {
            true => self.read_fresh_queue(archive, now),
            false => None,
        };
        let queue = published_queue.map_or_else(|| archive.read_callback_queue(read_count), Ok)?;
        let had_callbacks = std::mem::replace(&mut self.has_callbacks, !queue.ids.is_empty());
        if role == ReaderRole::Publisher && (had_callbacks || self.has_callbacks) {
            archive.publish_callback_queue(&queue)?;
        }
        Ok(queue)
    }

    fn read_fresh_queue(&mut self, archive: &Archive, now: Timestamp) -> Option<CallbackQueue> {
        let (id, queue) = archive.read_published_callback_queue().ok()??;
        self.publication.take_if(|(last_id, _)| *last_id != id);
        let (_, read_at) = *self.publication.get_or_insert((id, now));
        (now - read_at < PUBLICATION_TIMEOUT && !queue.ids.is_empty()).then_some(queue)
    }
}

#[cfg(test)]
mod tests {
    use kiln_archive::{Callback, CallbackCarrier};

    use super::*;

    #[test]
    fn subscriber_follows_the_publisher_until_that_stops() {
        let archive = Archive::in_memory();
        let (mut publisher, mut subscriber) = <(QueueReader, QueueReader)>::default();
        for (time_s, is_published, expected_count) in [
            (0, true, 1),
            (1, true, 2),
            (2, false, 2),
            (5, false, 2),
            (6, false, 5),
            (7, true, 6),
        ] {
            let callback = Callback {
                caller_number: format!("+{time_s}"),
                dialled_number: None,
                carrier: CallbackCarrier::Sip,
                requested_unix_ms: time_s,
                renewed_unix_ms: time_s,
                is_abandoned: false,
                attempt_count: 0,
            };
            archive.put_callback(callback).unwrap();
            let now = Timestamp::from_millis(1000 * time_s);
            if is_published {
                publisher
                    .read_queue(&archive, ReaderRole::Publisher, 9, now)
                    .unwrap();
            }
            let queue = subscriber
                .read_queue(&archive, ReaderRole::Subscriber, 9, now)
                .unwrap();
            assert_eq!(queue.ids.len(), expected_count, "{time_s} s");
        }
    }
}
