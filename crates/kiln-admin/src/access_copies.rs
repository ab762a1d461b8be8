//! Each host's copy of the access log, from which the entries that a restore has lost are put back.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use crate::access_log::{DEFAULT_DAY_COUNT, build_call_collection, build_day_collection};
use crate::private_files::{create_private_directory, list_file_names, write_file};
use crate::{Access, DAY_MS, Error, RestoreGuard};

/// Has one subdirectory for each day's collection. The dot tells it from a decision.
const DIRECTORY: &str = "access-log.d";

impl RestoreGuard {
    /// Copies new entries of the access log to this host, and puts back those that the archive has
    /// lost. `synchronized_day` is `None` at first, and lets later calls skip the earlier days.
    pub fn synchronize_accesses(&self, synchronized_day: &mut Option<u64>) -> Result<(), Error> {
        let today = kiln_net::read_unix_ms() / DAY_MS;
        // Another host's clock may be on the previous or the next day.
        let first_day = synchronized_day.map(|day| day.min(today) - 1);
        self.restore_accesses(first_day.unwrap_or(0))?;
        for day in first_day.unwrap_or(today - DEFAULT_DAY_COUNT)..=today + 1 {
            let collection = build_day_collection(day * DAY_MS);
            let copied_names = list_file_names(&self.get_day_directory(&collection)?)?;
            for name in self.archive.list_documents(&collection)? {
                if !copied_names.contains(&name) {
                    let result = crate::read_json(&self.archive, &collection, &name);
                    if let Some(Some(access)) = Error::collect_damage(result, &mut Vec::new())? {
                        self.copy_access(&collection, &name, &access)?;
                    }
                }
            }
        }
        *synchronized_day = Some(today);
        Ok(())
    }

    pub(crate) fn copy_access(
        &self,
        collection: &str,
        name: &str,
        access: &Access,
    ) -> Result<(), Error> {
        let directory = self.get_day_directory(collection)?;
        create_private_directory(&directory)?;
        let json = serde_json::to_vec(access).map_err(std::io::Error::from)?;
        Ok(write_file(&directory, name, &json)?)
    }

    /// Puts back the entries from `first_day` on that only this host has.
    pub(crate) fn restore_accesses(&self, first_day: u64) -> Result<(), Error> {
        let collections = list_file_names(&self.get_day_directory("")?)?;
        let collections =
            Vec::from_iter(collections.range(build_day_collection(first_day * DAY_MS)..));
        let results = (self.archive).map_concurrently(&collections, |name| self.restore_day(name));
        results.into_iter().collect()
    }

    fn restore_day(&self, collection: &str) -> Result<(), Error> {
        let directory = self.get_day_directory(collection)?;
        let copied_names = list_file_names(&directory)?;
        let archived_names = BTreeSet::from_iter(self.archive.list_documents(collection)?);
        if copied_names.is_subset(&archived_names) {
            return Ok(());
        }
        // A backup can have an entry under its day and not under its call, so all are written.
        let results = (self.archive).map_concurrently(&Vec::from_iter(copied_names), |name| {
            let json = fs::read(directory.join(name))?;
            let access: Access = serde_json::from_slice(&json)
                .map_err(|error| Error::Decode(format!("{collection}/{name}: {error}")))?;
            for collection in [&build_call_collection(access.call_id), collection] {
                self.archive
                    .put_document(collection, name, json.clone().into())?;
            }
            Ok(())
        });
        (results.into_iter())
            .try_for_each(|result| Error::collect_damage(result, &mut Vec::new()).map(drop))
    }

    fn get_day_directory(&self, collection: &str) -> Result<PathBuf, Error> {
        Ok(self.get_directory()?.join(DIRECTORY).join(collection))
    }
}
