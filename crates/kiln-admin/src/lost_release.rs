//! Closes a release whose call was lost with a restore or a log group. It blocks its business key.

use kiln_consent::sequence::{Admission, check_append, find_effective_release};
use kiln_protocol::sequence::{Append, Entry, EntryKind};

use crate::detail::ActionDetail;
use crate::resolution::build_conflict;
use crate::{Admin, Error, Resolution};

impl Admin {
    /// Dismisses such a release if it blocks `action`, and returns whether it did.
    pub(crate) fn dismiss_lost_release(
        &self,
        action: &ActionDetail,
        resolution: &Resolution,
    ) -> Result<bool, Error> {
        let (archive, business_key) = (self.reader.archive(), action.release.business_key.clone());
        let entries = archive.read_sequence(&business_key)?;
        let is_empty_tombstone = |log: kiln_log::CallLog| log.is_archived && log.records.is_empty();
        let release = match find_effective_release(&entries) {
            Some(release)
                if self
                    .reader
                    .read_call(release.call_id)?
                    .is_none_or(is_empty_tombstone) =>
            {
                release
            }
            _ => return Ok(false),
        };
        if !resolution.is_verified_unapplied
            || !resolution.reviewed_call_ids.contains(&release.call_id)
        {
            return Err(build_conflict(
                action,
                format!(
                    "another action with its business key was already sent by the lost call {}; check that the external \
                 system applied neither, then state that they are verified as unapplied and give that id as a reviewed call",
                    release.call_id
                ),
            ));
        }
        let append = Append {
            business_key,
            entry: Entry {
                kind: EntryKind::Dismissal.into(),
                operator: Some(resolution.build_operator()),
                execution_id: None,
                ..release.clone()
            },
            known_length: entries.len() as u32,
            is_deferred: None,
        };
        if let Ok(Admission::Stored(index)) =
            check_append(&archive.append_to_sequence(&append)?, &append)
        {
            let action_id = release.action_id.format_with_call(release.call_id);
            self.restore_guard
                .record_resolution(&action_id, index, &append)?;
        }
        Ok(true)
    }
}
