//! A counter that rises before retention erases calls. A backup that is copied over the archive
//! shortens no change stream, but sets this back.

use kiln_archive::{Archive, RETENTION_STREAM};

use crate::Error;

const COLLECTION: &str = "retention";
const NAME: &str = "stamp";

/// Stores 0 unless there is a stamp, so that every later backup has one.
pub(crate) fn create_stamp(archive: &Archive) -> Result<(), Error> {
    Ok(archive
        .put_document(COLLECTION, NAME, "0".into())
        .map(drop)?)
}

pub(crate) fn advance_stamp(archive: &Archive) -> Result<(), Error> {
    let stamp = archive.find_stream_length(RETENTION_STREAM, 0)? + 1;
    Ok(archive.replace_document(COLLECTION, NAME, stamp.to_string().into())?)
}

pub(crate) fn read_stamp(archive: &Archive) -> Result<i64, Error> {
    let result = crate::read_json(archive, COLLECTION, NAME);
    Ok(Error::collect_damage(result, &mut Vec::new())?
        .flatten()
        .unwrap_or(0))
}
