//! Keeps operators' irrevocable decisions in force when the archive is restored from a backup.
//!
//! Each revocation, erasure and resolution is a write-once document. The console, the log replicas and
//! the commands copy those to their own disks, and put back the ones that the archive has lost. They
//! also remember the ends of the change streams, which show that a restore has lost calls.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use kiln_archive::Archive;
use kiln_protocol::sequence::Append;
use kiln_protocol::{CallId, Message};

use crate::Error;
use crate::private_files::{create_private_directory, inherit_owner};

const COLLECTION: &str = "safeguards";
const CURSOR_FILE: &str = "streams.json";
const REVOCATION: &str = "revocation-";
const ERASURE: &str = "erasure-";
const RESOLUTION: &str = "resolution-";
const ROLLBACK: &str = "rollback-";

/// The index and the nonce of each change stream's last list.
type Cursors = BTreeMap<String, (u64, u64)>;

/// One host's copy of the decisions. Processes can share its directory.
pub struct RestoreGuard {
    archive: Archive,
    directory: PathBuf,
}

/// The names of the documents that the archive and this host both hold.
#[derive(Default)]
pub struct Safeguards {
    names: BTreeSet<String>,
    /// When the archive was last found to have lost calls, or 0.
    pub(crate) rollback_unix_ms: u64,
}

impl Safeguards {
    /// Returns whether any call was erased on request.
    pub fn has_erasures(&self) -> bool {
        self.names.iter().any(|name| name.starts_with(ERASURE))
    }

    pub(crate) fn list_erased_calls(&self) -> Vec<CallId> {
        parse_names(&self.names, ERASURE).collect()
    }
}

impl RestoreGuard {
    /// Keeps the copies in a subdirectory of `data_directory`.
    pub fn new(archive: Archive, data_directory: &Path) -> Self {
        let directory = data_directory.join(COLLECTION);
        Self { archive, directory }
    }

    pub(crate) fn record_revocation(&self, token_hash: &str) -> Result<(), Error> {
        self.record_decision(&format!("{REVOCATION}{token_hash}"), Vec::new())
    }

    pub(crate) fn record_erasure(&self, call_id: CallId) -> Result<(), Error> {
        self.record_decision(&format!("{ERASURE}{call_id}"), Vec::new())
    }

    /// Records an entry that the sequence of the action `action_id` has stored at `index`.
    pub(crate) fn record_resolution(
        &self,
        action_id: &str,
        index: usize,
        append: &Append,
    ) -> Result<(), Error> {
        // The entry was admitted once, so no refusal can forbid it when it is put back.
        let append = Append {
            known_length: u32::MAX,
            ..append.clone()
        };
        let kind = append.entry.kind;
        let name = format!("{RESOLUTION}{action_id}-{index:010}-{kind}");
        self.record_decision(&name, append.encode_to_vec())
    }

    /// Copies new decisions to this host, and applies again those that the archive has lost.
    pub fn synchronize_decisions(&self) -> Result<Safeguards, Error> {
        let directory = self.create_directory()?;
        self.detect_rollback(&directory)?;
        let mut names = BTreeSet::new();
        for entry in fs::read_dir(&directory)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            names.extend((!name.contains('.')).then_some(name));
        }
        let archived_names = BTreeSet::from_iter(self.archive.list_documents(COLLECTION)?);
        for name in names.difference(&archived_names) {
            let content = fs::read(directory.join(name))?;
            let result = self.reapply_decision(name, &content);
            // `verify` names the damage, which must not keep other decisions from applying.
            if Error::collect_damage(result, &mut Vec::new())?.is_some() {
                self.archive
                    .put_document(COLLECTION, name, content.into())?;
            }
        }
        for name in archived_names.difference(&names) {
            let result = self.archive.read_document(COLLECTION, name);
            if let Some(Some(content)) =
                Error::collect_damage(result.map_err(Error::from), &mut Vec::new())?
            {
                write_file(&directory, name, &content)?;
            }
        }
        names.extend(archived_names);
        // A backup that is copied over the archive adds objects, and removes none.
        for hash in self.archive.list_documents(crate::operators::COLLECTION)? {
            if names.contains(&format!("{REVOCATION}{hash}")) {
                (self.archive).delete_document(crate::operators::COLLECTION, &hash)?;
            }
        }
        Ok(Safeguards {
            rollback_unix_ms: parse_names(&names, ROLLBACK).max().unwrap_or(0),
            names,
        })
    }

    /// Puts back the action's entries in case its sequence has lost the last one.
    pub(crate) fn reapply_resolutions(
        &self,
        safeguards: &Safeguards,
        action_id: &str,
    ) -> Result<(), Error> {
        let prefix = format!("{RESOLUTION}{action_id}-");
        let names = safeguards.names.range(prefix.clone()..);
        for name in names.take_while(|name| name.starts_with(&prefix)) {
            let content = self.archive.read_document(COLLECTION, name)?;
            content.map_or(Ok(()), |content| self.reapply_decision(name, &content))?;
        }
        Ok(())
    }

    fn reapply_decision(&self, name: &str, content: &[u8]) -> Result<(), Error> {
        if name.starts_with(RESOLUTION) {
            let append = Append::decode(content)
                .map_err(|error| Error::Decode(format!("{COLLECTION}/{name}: {error}")))?;
            self.archive.append_to_sequence(&append)?;
        } else if name.starts_with(ROLLBACK) {
            // A backup may have a manifest without its marker.
            self.archive.invalidate_parked_markers()?;
        }
        Ok(())
    }

    fn record_decision(&self, name: &str, content: Vec<u8>) -> Result<(), Error> {
        write_file(&self.create_directory()?, name, &content)?;
        self.archive
            .put_document(COLLECTION, name, content.into())?;
        Ok(())
    }

    fn detect_rollback(&self, directory: &Path) -> Result<(), Error> {
        let known: Cursors = match fs::read(directory.join(CURSOR_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Cursors::new(),
            json => serde_json::from_slice(&json?).map_err(io::Error::from)?,
        };
        let mut cursors = known.clone();
        for (stream, &(index, nonce)) in &known {
            match self.archive.read_change_list(stream, index) {
                Ok(list) if list.nonce == nonce => {}
                Err(kiln_archive::Error::Corrupt { .. }) => {}
                Ok(_) | Err(kiln_archive::Error::NotFound(_)) => _ = cursors.remove(stream),
                Err(error) => return Err(error.into()),
            }
        }
        if cursors != known {
            tracing::warn!("the archive has lost its latest calls, as after a restore");
            let name = format!("{ROLLBACK}{}", kiln_net::read_unix_ms());
            write_file(directory, &name, &[])?;
        }
        let erasure_streams = [kiln_archive::ERASURE_STREAM, kiln_archive::RETENTION_STREAM];
        for stream in self.archive.list_streams()? {
            let known_length = cursors.get(&stream).map_or(0, |(index, _)| index + 1);
            let length = self.archive.find_stream_length(&stream, known_length)?;
            if length > known_length && !erasure_streams.contains(&&*stream) {
                let result = self.archive.read_change_list(&stream, length - 1);
                let list = Error::collect_damage(result.map_err(Error::from), &mut Vec::new())?;
                cursors.extend(list.map(|list| (stream, (length - 1, list.nonce))));
            }
        }
        if cursors != known {
            let json = serde_json::to_vec(&cursors).map_err(io::Error::from)?;
            write_file(directory, CURSOR_FILE, &json)?;
        }
        Ok(())
    }

    /// Each archive has its own subdirectory.
    fn create_directory(&self) -> Result<PathBuf, Error> {
        let directory = (self.directory).join(format!("{:016x}", self.archive.read_id()?));
        if !directory.exists() {
            create_private_directory(&directory)?;
            (directory.ancestors().skip(1).take(2))
                .try_for_each(|parent| File::open(parent)?.sync_all())?;
        }
        Ok(directory)
    }
}

fn parse_names<T: FromStr>(names: &BTreeSet<String>, prefix: &str) -> impl Iterator<Item = T> {
    (names.iter()).filter_map(move |name| name.strip_prefix(prefix)?.parse().ok())
}

/// Replaces a file atomically and durably.
fn write_file(directory: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    inherit_owner(file.path())?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    File::open(directory)?.sync_all()
}
