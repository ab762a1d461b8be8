use std::collections::BTreeSet;
use std::thread;

use kiln_archive::{Archive, ArchiveWorker, ERASURE_STREAM, Error, ObjectId, Request, Response};
use zerocopy::IntoBytes;

use crate::*;

fn create_archive() -> (TempDir, Settings, Archive) {
    let (root, mut settings) = create_directory_settings();
    settings.s3 = std::env::var("KILN_TEST_S3_ENDPOINT")
        .ok()
        .map(create_s3_settings);
    let archive = Archive::open(&settings).unwrap();
    archive.initialize().unwrap();
    (root, settings, archive)
}

#[test]
fn other_location_is_not_accepted_as_the_archive() {
    let (root, mut settings, archive) = create_archive();
    let id = archive.initialize().unwrap();
    assert_eq!(Archive::open(&settings).unwrap().verify_id(id), Ok(()));

    settings.directory = root.path().join("mistyped");
    if let Some(s3) = &mut settings.s3 {
        s3.prefix += "-mistyped";
    }
    let other = Archive::open(&settings).unwrap();
    let message = other.verify_id(id).unwrap_err().to_string();
    assert!(message.contains("mistyped holds no archive"), "{message}");
    let result = other.has_manifest(make_call_id(1));
    assert!(matches!(result, Err(Error::MissingMarker { .. })));
    let result = other.list_calls(0..=u64::MAX);
    assert!(matches!(result, Err(Error::MissingMarker { .. })));
    let other_id = other.initialize().unwrap();
    assert!(matches!(
        other.verify_id(id),
        Err(Error::WrongArchive { actual, .. }) if actual == Some(other_id)
    ));
}

#[test]
fn frames_are_read_across_overlapping_parts() {
    let (_root, _, archive) = create_archive();
    let (call_id, other_id) = (make_call_id(1), make_call_id(2));
    let parts = [0..4, 2..3, 3..8].map(|frames| {
        archive
            .put_pack(vec![make_part(other_id, 0..2), make_part(call_id, frames)])
            .unwrap()[1]
    });
    for start in 0..=8 {
        for end in start..=8 {
            assert_eq!(
                archive.read_frames(&parts, start..end).unwrap(),
                make_frames(call_id, start..end)
            );
        }
    }
    assert_eq!(
        archive.read_frames(&parts, 6..9),
        Err(Error::MissingFrame(8))
    );
    assert_eq!(
        archive.read_frames(&parts[1..], 0..8),
        Err(Error::MissingFrame(0))
    );
}

#[test]
fn packs_are_listed_read_and_deleted() {
    let (_root, _, archive) = create_archive();
    let call_ids = [1, 2, 3].map(make_call_id);
    let parts = archive
        .put_pack(call_ids.map(|call_id| make_part(call_id, 5..3000)).into())
        .unwrap();
    let pack_id = parts[0].pack_id;
    assert_eq!(archive.list_packs(0..=u64::MAX).unwrap(), [pack_id]);
    assert_eq!(archive.list_packs(0..=pack_id.unix_ms() - 1).unwrap(), []);

    let stored = read_pack(&archive, pack_id).into_iter();
    assert!(stored.eq(call_ids.map(|call_id| (call_id, 5, make_frames(call_id, 5..3000)))));

    archive.delete_pack(pack_id).unwrap();
    archive.delete_pack(pack_id).unwrap();
    assert!(matches!(
        archive.read_frames(&parts[..1], 5..6),
        Err(Error::NotFound(_))
    ));
}

#[test]
fn first_manifest_is_kept() {
    let (_root, _, archive) = create_archive();
    let call_id = make_call_id(1);
    assert_eq!(archive.has_manifest(call_id), Ok(false));
    assert_eq!(archive.read_manifest(call_id), Ok(None));
    archive
        .put_manifest(&make_manifest(call_id, "first"))
        .unwrap();
    archive
        .put_manifest(&make_manifest(call_id, "second"))
        .unwrap();
    assert_eq!(archive.has_manifest(call_id), Ok(true));
    assert_eq!(
        archive.read_manifest(call_id),
        Ok(Some(make_manifest(call_id, "first")))
    );
    assert_eq!(archive.list_calls(0..=u64::MAX).unwrap(), [call_id]);
}

#[test]
fn concurrent_document_writers_agree() {
    let (_root, _, archive) = create_archive();
    let archive = &archive;
    let results = thread::scope(|scope| {
        ["a", "b", "c", "d", "e", "f"]
            .map(|content| {
                scope.spawn(move || {
                    archive
                        .put_document("audit", "name", content.into())
                        .unwrap()
                })
            })
            .map(|thread| thread.join().unwrap())
    });
    let stored = archive.read_document("audit", "name").unwrap().unwrap();
    assert!(
        results.iter().all(|result| *result == stored),
        "{results:?}"
    );
}

#[test]
fn concurrent_erasures_remove_only_their_calls() {
    let (_root, _, archive) = create_archive();
    let call_ids = [1, 2, 3, 4, 5].map(make_call_id);
    let put_pack = || {
        archive
            .put_pack(call_ids.map(|call_id| make_part(call_id, 0..9)).into())
            .unwrap()
    };
    let (parts, unreferenced_parts) = (put_pack(), put_pack());
    thread::scope(|scope| {
        for (&call_id, &part) in call_ids.iter().zip(&parts).take(4) {
            let archive = &archive;
            scope.spawn(move || {
                let mut manifest = Manifest {
                    parts: vec![part],
                    ..make_manifest(call_id, "transcript")
                };
                archive.put_manifest(&manifest).unwrap();
                archive.erase_audio(&mut manifest).unwrap();
                archive
                    .erase_manifests(ERASURE_STREAM, std::slice::from_ref(&manifest), 7, |_| {
                        Vec::new()
                    })
                    .unwrap();
                archive.put_manifest(&manifest).unwrap();
                let expected = Manifest {
                    call_id,
                    erased_unix_ms: Some(7),
                    upload_unix_ms: manifest.upload_unix_ms,
                    ..Manifest::default()
                };
                assert_eq!(archive.read_manifest(call_id), Ok(Some(expected)));
            });
        }
    });
    for parts in [parts, unreferenced_parts] {
        let stored = read_pack(&archive, parts[0].pack_id);
        let remaining: Vec<_> = stored.iter().map(|part| part.0).collect();
        assert_eq!(remaining, call_ids[4..]);
        assert!(matches!(
            archive.read_frames(&parts[..1], 0..9),
            Err(Error::Corrupt { .. })
        ));
        assert_eq!(
            archive.read_frames(&parts[4..], 0..9).unwrap(),
            make_frames(call_ids[4], 0..9)
        );
    }
}

#[test]
fn worker_stores_and_announces_every_manifest() {
    let (_root, _, archive) = create_archive();
    let thread = thread::current();
    let worker =
        ArchiveWorker::spawn(archive.clone(), "test".to_owned(), move || thread.unpark()).unwrap();
    let call_ids: BTreeSet<_> = (0..100).map(make_call_id).collect();
    for (id, &call_id) in (0..).zip(&call_ids) {
        worker.submit_request(id, Request::PutManifest(make_manifest(call_id, "record")));
    }
    let mut outstanding: BTreeSet<u64> = (0..100).collect();
    while !outstanding.is_empty() {
        match worker.poll_response() {
            Some((id, result)) => assert_eq!(
                (outstanding.remove(&id), result),
                (true, Ok(Response::ManifestStored))
            ),
            None => thread::park(),
        }
    }
    let length = archive.find_stream_length("test", 0).unwrap();
    assert!(length < 50, "manifests must share change lists");
    let announced =
        (0..length).flat_map(|index| archive.read_change_list("test", index).unwrap().call_ids);
    assert_eq!(announced.collect::<BTreeSet<_>>(), call_ids);
    assert!(
        archive
            .list_calls(0..=u64::MAX)
            .unwrap()
            .iter()
            .eq(&call_ids)
    );
}

#[test]
fn missing_store_is_unavailable_and_not_empty() {
    let (root, mut settings, mut archive) = create_archive();
    match &mut settings.s3 {
        Some(s3) => {
            s3.bucket = "missing".to_owned();
            archive = Archive::open(&settings).unwrap();
        }
        None => std::fs::rename(&settings.directory, root.path().join("unmounted")).unwrap(),
    }
    let call_id = make_call_id(1);
    assert!(matches!(
        archive.has_manifest(call_id),
        Err(Error::MissingMarker { .. })
    ));
    assert!(matches!(
        archive.put_pack(vec![make_part(call_id, 0..1)]),
        Err(Error::MissingMarker { .. })
    ));
}

#[test]
fn recycled_pack_is_replaced_by_a_shorter_or_longer_one() {
    let (_root, settings, archive) = create_archive();
    let call_id = make_call_id(1);
    for frames in [0..7000, 5..6, 9..9000] {
        let parts = archive.put_pack(vec![make_part(call_id, frames.clone())]);
        let pack_id = parts.unwrap()[0].pack_id;
        let expected = (call_id, frames.start, make_frames(call_id, frames));
        assert!(read_pack(&archive, pack_id) == [expected]);
        archive.recycle_pack(pack_id).unwrap();
        assert_eq!(archive.list_packs(0..=u64::MAX).unwrap(), []);
        if settings.s3.is_none() {
            let spares = std::fs::read_dir(settings.directory.join("staging"));
            assert_eq!(spares.unwrap().count(), 1);
        }
    }
}

/// Returns the call, the first frame and the frames of each part.
fn read_pack(archive: &Archive, pack_id: ObjectId) -> Vec<(CallId, u32, Bytes)> {
    let mut parts = Vec::new();
    let result = archive.scan_pack(pack_id, |call_id, part, frames| {
        parts.push((call_id, part.first_frame, frames.as_bytes().to_vec().into()));
    });
    result.unwrap();
    parts
}

#[test]
fn concurrent_appends_store_every_request_and_one_release() {
    use kiln_protocol::sequence::{Append, Entry, EntryKind};
    let (_root, _, archive) = create_archive();
    let business_key = "../+15550100";
    let indexes = Vec::from_iter(0..8);
    archive.map_concurrently(&indexes, |&index| {
        for kind in [EntryKind::Request, EntryKind::Release, EntryKind::Request] {
            let entry = Entry {
                kind: kind.into(),
                call_id: CallId::new(1, 0, index),
                ..Default::default()
            };
            let append = Append {
                business_key: business_key.into(),
                entry,
                ..Default::default()
            };
            // S3 may fail every one of several concurrent conditional writes.
            assert!((0..10).any(|_| archive.append_to_sequence(&append).is_ok()));
        }
    });
    let entries = archive.read_sequence(business_key).unwrap();
    let count_entries = |kind| entries.iter().filter(|entry| entry.kind() == kind).count();
    assert_eq!(
        [EntryKind::Request, EntryKind::Release].map(count_entries),
        [8, 1]
    );
    assert_eq!(archive.read_sequence("other"), Ok(vec![]));
}

#[test]
fn reply_to_a_request_has_the_ages_of_the_earlier_refusals() {
    use kiln_protocol::sequence::{Append, Entry, EntryKind};
    let (_root, _, archive) = create_archive();
    let append_entry = |kind: EntryKind, index| {
        let entry = Entry {
            kind: kind.into(),
            call_id: CallId::new(1, 0, index),
            ..Default::default()
        };
        let append = Append {
            business_key: "key".into(),
            entry,
            ..Default::default()
        };
        let entries = archive.append_to_sequence(&append).unwrap();
        Vec::from_iter(entries.iter().map(|entry| entry.age_ms.is_some()))
    };
    assert_eq!(append_entry(EntryKind::Refusal, 0), [false]);
    assert_eq!(append_entry(EntryKind::Request, 1), [true, false]);
    assert_eq!(append_entry(EntryKind::Refusal, 2), [false; 3]);
    assert_eq!(append_entry(EntryKind::Request, 1), [true, false, false]);
}
