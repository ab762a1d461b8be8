//! Marks the operators' executions that are in progress. The sequence shows that a request was sent,
//! but not whether its attempt has ended, and until then nobody can verify that it is unapplied.

use kiln_net::read_unix_ms;

use crate::{Admin, Error};

const COLLECTION: &str = "executions";
/// A request without an answer may be in flight for this long, which covers three attempts.
const MARKER_LIFETIME_MS: u64 = 2 * 60_000;

impl Admin {
    /// Runs `execute` while [`Self::is_executing`] is true for `action_id`. It stays true
    /// until the marker expires if `execute` returns that its request may still be in flight.
    pub(crate) fn run_marked_execution(
        &self,
        action_id: &str,
        execute: impl FnOnce() -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let name = format!(
            "{action_id}_{}_{:08x}",
            read_unix_ms(),
            rand::random::<u32>()
        );
        self.put_json(COLLECTION, &name, &())?;
        let result = execute();
        if !matches!(result, Ok(true))
            && let Err(error) = self.reader.archive().delete_document(COLLECTION, &name)
        {
            tracing::warn!(%error, action_id, "the execution counts as in progress until its marker expires");
        }
        result.map(drop)
    }

    pub(crate) fn is_executing(&self, action_id: &str) -> Result<bool, Error> {
        let parse_start = |name: &String| -> Option<u64> {
            let (id, rest) = name.split_once('_')?;
            (rest.split('_').next()?.parse().ok()).filter(|_| id == action_id)
        };
        let names = self.reader.archive().list_documents(COLLECTION)?;
        Ok((names.iter().filter_map(parse_start))
            .any(|unix_ms| unix_ms.abs_diff(read_unix_ms()) < MARKER_LIFETIME_MS))
    }
}
