use std::fs;

use kiln_archive::{Archive, Error};
use kiln_protocol::sequence::Append;

use crate::*;

#[test]
fn any_changed_or_missing_byte_of_a_pack_is_detected() {
    let (_root, settings) = create_directory_settings();
    let archive = Archive::create(&settings).unwrap();
    let pack_id = archive
        .put_pack(vec![make_part(make_call_id(1), 0..1)])
        .unwrap()[0]
        .pack_id;
    let name = pack_id.to_string();
    let path = settings
        .directory
        .join("packs")
        .join(&name[..7])
        .join(&name);
    let original = fs::read(&path).unwrap();
    for index in 0..original.len() {
        let mut changed = original.clone();
        changed[index] ^= 1;
        for content in [&changed, &original[..index]] {
            fs::write(&path, content).unwrap();
            assert!(
                matches!(
                    archive.scan_pack(pack_id, |_, _, _| {}),
                    Err(Error::Corrupt { .. })
                ),
                "byte {index}"
            );
        }
    }
}

#[test]
fn unmounted_directory_is_refused_until_it_has_the_marker() {
    let (_root, mut settings) = create_directory_settings();
    settings.must_exist = true;
    assert!(Archive::create(&settings).is_err());
    assert!(!settings.directory.exists());

    fs::create_dir(&settings.directory).unwrap();
    let error = Archive::create(&settings).err().unwrap();
    assert!(error.to_string().contains("mount"), "{error}");
    assert_eq!(fs::read_dir(&settings.directory).unwrap().count(), 0);

    fs::write(settings.directory.join("kiln-archive"), "").unwrap();
    let archive = Archive::create(&settings).unwrap();
    let parts = archive.put_pack(vec![make_part(make_call_id(1), 0..1)]);
    assert_eq!(parts.unwrap().len(), 1);
}

#[test]
fn invalid_setting_is_named_and_the_secret_is_not_printed() {
    let (_root, mut settings) = create_directory_settings();
    fs::write(&settings.directory, "regular file").unwrap();
    assert!(matches!(
        Archive::create(&settings),
        Err(Error::InvalidSetting {
            key: "directory",
            ..
        })
    ));
    settings.s3 = Some(create_s3_settings("no-scheme".to_owned()));
    assert!(matches!(
        Archive::create(&settings),
        Err(Error::InvalidSetting { key: "s3", .. })
    ));
    assert!(!format!("{settings:?}").contains("kiln-test-secret"));
}

#[test]
fn server_without_conditional_puts_is_refused() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let s3 = create_s3_settings(format!("http://{}", listener.local_addr().unwrap()));
    let router = axum::Router::new().fallback(|_body: Bytes| async { [("etag", "\"1\"")] });
    runtime.spawn(async { axum::serve(listener, router).await });

    let archive = Archive::open(&Settings {
        s3: Some(s3),
        ..Settings::default()
    })
    .unwrap();
    let error = archive.initialize().unwrap_err();
    assert!(error.to_string().contains("If-None-Match"), "{error}");
}

#[test]
fn directory_that_is_moved_away_is_neither_recreated_nor_replaced() {
    let (root, settings) = create_directory_settings();
    let archive = Archive::create(&settings).unwrap();
    let moved_directory = root.path().join("moved");
    fs::rename(&settings.directory, &moved_directory).unwrap();
    let is_writable = || {
        let call_id = make_call_id(1);
        archive.put_pack(vec![make_part(call_id, 0..1)]).is_ok()
            || archive.put_manifest(&make_manifest(call_id, "")).is_ok()
    };
    let list_calls = || Archive::open(&settings).unwrap().list_calls(0..=u64::MAX);
    assert!(list_calls().is_err() && !is_writable() && !settings.directory.exists());

    fs::create_dir(&settings.directory).unwrap();
    fs::write(settings.directory.join("kiln-archive"), "").unwrap();
    assert!(list_calls().is_err() && !is_writable());
    Archive::create(&settings).unwrap();
    assert!(!is_writable());

    fs::remove_dir_all(&settings.directory).unwrap();
    fs::rename(moved_directory, &settings.directory).unwrap();
    assert!(is_writable());
}

#[test]
fn deleted_sequence_entry_is_an_error_and_not_the_end_of_the_sequence() {
    let (_root, settings) = create_directory_settings();
    let archive = Archive::create(&settings).unwrap();
    for length in 1..=2 {
        let mut append = Append::default();
        append.entry.call_id = make_call_id(length);
        assert_eq!(
            archive.append_to_sequence(&append).unwrap().len() as u64,
            length
        );
    }
    let find_child =
        |path: std::path::PathBuf| fs::read_dir(path).unwrap().next().unwrap().unwrap().path();
    let entry_path = find_child(find_child(settings.directory.join("sequences"))).join("0");
    fs::remove_file(&entry_path).unwrap();
    fs::remove_dir_all(settings.directory.join("copies")).unwrap();
    assert!(matches!(archive.read_sequence(""), Err(Error::NotFound(_))));
    let problems = archive.verify(0).unwrap().problems;
    assert!(
        problems
            .keys()
            .map(|path| settings.directory.join(path))
            .eq([entry_path])
    );
}

#[test]
fn lost_refusal_or_release_still_forbids_a_release() {
    use kiln_protocol::sequence::EntryKind;
    for kind in [EntryKind::Refusal, EntryKind::Release] {
        let (_root, settings) = create_directory_settings();
        let archive = Archive::create(&settings).unwrap();
        let append_entry = |kind, index| {
            let mut append = Append::default();
            append.entry.call_id = make_call_id(index);
            append.entry.set_kind(kind);
            archive.append_to_sequence(&append).unwrap()
        };
        // The first attempt fails before its copy.
        append_entry(kind, 1);
        fs::remove_dir_all(settings.directory.join("copies")).ok();
        let expected = append_entry(kind, 1);
        fs::remove_dir_all(settings.directory.join("sequences")).unwrap();
        assert_eq!(append_entry(EntryKind::Release, 2), expected);
    }
}

#[test]
fn append_after_known_entries_equals_an_append_with_listings_after_any_loss() {
    use kiln_protocol::sequence::EntryKind::{Refusal, Release, Request};
    let build_append = |kind, index| {
        let mut append = Append::default();
        append.entry.call_id = kiln_protocol::CallId::new(1, 0, index);
        append.entry.set_kind(kind);
        append
    };
    let single_losses =
        ["sequences", "copies"].map(|name| [0, 1, 2].map(|index| vec![(name, index)]));
    let other_losses = [vec![], vec![("sequences", 0), ("copies", 0)]];
    for lost_objects in single_losses.into_iter().flatten().chain(other_losses) {
        for (known_count, kind) in (0..4).flat_map(|count| [(count, Release), (count, Refusal)]) {
            if lost_objects.len() == 2 && known_count > 0 {
                continue;
            }
            let [actual, expected] = [true, false].map(|uses_known_entries| {
                let (_root, settings) = create_directory_settings();
                let archive = Archive::create(&settings).unwrap();
                let mut entries = Vec::new();
                for (kind, index) in [(Request, 1), (Request, 2), (Refusal, 2)] {
                    let append = build_append(kind, index);
                    entries = archive.append_after_entries(&append, entries).unwrap();
                }
                let find_child = |path| fs::read_dir(path).unwrap().next().unwrap().unwrap().path();
                for (collection, index) in &lost_objects {
                    let directory = find_child(find_child(settings.directory.join(collection)));
                    fs::remove_file(directory.join(index.to_string())).unwrap();
                }
                entries.truncate(known_count);
                let append = build_append(kind, 1);
                match uses_known_entries {
                    true => archive.append_after_entries(&append, entries).ok(),
                    false => archive.append_to_sequence(&append).ok(),
                }
            });
            assert_eq!(actual, expected, "{lost_objects:?} {known_count} {kind:?}");
        }
    }
}

#[test]
fn refusal_forbids_the_release_of_a_request_that_a_restore_has_lost() {
    use kiln_protocol::sequence::EntryKind;
    for (known_length, is_refused) in [(1, true), (2, true), (3, true), (1, false)] {
        let archive = Archive::in_memory();
        let append_entry = |kind, index, known_length| {
            let mut append = Append {
                known_length,
                is_deferred: None,
                ..Default::default()
            };
            append.entry.call_id = make_call_id(index);
            append.entry.set_kind(kind);
            archive
                .append_to_sequence(&append)
                .unwrap()
                .contains(&append.entry)
        };
        if is_refused {
            append_entry(EntryKind::Refusal, 2, 0);
        }
        append_entry(EntryKind::Request, 1, known_length);
        assert_eq!(
            append_entry(EntryKind::Release, 1, known_length),
            !is_refused
        );
    }
}

#[test]
fn slot_owner_that_has_stopped_is_not_taken_for_a_running_one() {
    use std::time::{Duration, SystemTime};
    let (_root, settings) = create_directory_settings();
    let archive = Archive::create(&settings).unwrap();
    let [_, successor] = [(1, "first"), (2, "second")].map(|(generation, machine)| {
        let owner = kiln_archive::SlotOwner {
            generation,
            machine: machine.into(),
        };
        archive.put_slot_owner(0, 0, &owner).unwrap();
        owner
    });
    archive.activate_slot(0, 0).unwrap();
    let marker = fs::File::open(settings.directory.join("active/0-0")).unwrap();
    marker
        .set_modified(SystemTime::now() - Duration::from_secs(58))
        .unwrap();
    archive.wait_for_successor_renewal(0, 0, "first").unwrap();
    assert_eq!(
        archive.has_running_successor(0, 0, "first", &successor),
        Ok(false)
    );
}
