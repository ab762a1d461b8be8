use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use kiln_store::{Event, IoMode, Journal, OpenError, ScanReport, Settings};
use tempfile::TempDir;

use crate::make_blob;

fn create_settings() -> (TempDir, Settings) {
    let root = TempDir::new().unwrap();
    let settings = Settings {
        directory: root.path().join("nested/log"),
        segment_bytes: 16384,
        ..Settings::default()
    };
    (root, settings)
}

fn open_journal(settings: &Settings) -> Result<(Journal, ScanReport, Vec<Vec<u8>>), OpenError> {
    let mut blobs = Vec::new();
    let thread = thread::current();
    let (journal, report) = Journal::open(
        settings,
        move || thread.unpark(),
        |_, blob| blobs.push(blob.to_vec()),
    )?;
    Ok((journal, report, blobs))
}

fn wait_for_event(journal: &mut Journal) -> Event {
    loop {
        match journal.poll_event() {
            Some(event) => return event,
            None => thread::park(),
        }
    }
}

fn append_synced(journal: &mut Journal, blob: &[u8]) {
    journal.append(&[blob]);
    let end = journal.commit();
    assert!(matches!(wait_for_event(journal), Event::Synced(position) if position == end));
}

/// Writes `blob_count` batches of one block each, four to a segment.
fn write_blobs(settings: &Settings, blob_count: usize) -> Journal {
    let (mut journal, ..) = open_journal(settings).unwrap();
    (0..blob_count).for_each(|index| append_synced(&mut journal, &make_blob(index, 1000)));
    journal
}

#[test]
fn scattered_reads_return_their_own_bytes_or_their_own_error() {
    let (_root, mut settings) = create_settings();
    settings.segment_bytes = 4 << 20;
    let (mut journal, ..) = open_journal(&settings).unwrap();
    let mut calls = [(); 5].map(|()| (Vec::new(), Vec::new()));
    for index in 0..300 {
        let length = if index == 100 {
            2_500_000
        } else {
            index * 7919 % 40_000
        };
        let blob: Vec<_> = (index..index + length)
            .map(|value| (value % 251) as u8)
            .collect();
        let (locations, expected) = &mut calls[index % 5];
        locations.insert(0, journal.append(&[&blob]));
        expected.splice(..0, blob);
    }
    while journal.commit() > journal.synced_position() {
        wait_for_event(&mut journal);
    }
    let mut reads = calls
        .each_ref()
        .map(|(locations, expected)| kiln_store::ScatteredRead {
            locations: locations.clone(),
            checksum: kiln_store::compute_crc32c(0, expected),
        });
    reads[3].checksum ^= 1;
    reads[4].locations[7].segment = 99;
    journal.submit_reads(1, reads.into());
    let Event::Read(1, results) = wait_for_event(&mut journal) else {
        panic!("expected the read's completion");
    };
    for (result, (_, expected)) in results.iter().zip(&calls).take(3) {
        assert!(result.as_ref().unwrap() == expected);
    }
    assert!(results[3].is_err() && results[4].is_err());
}

fn list_files(settings: &Settings) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(&settings.directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

#[test]
fn blobs_of_every_size_survive_reopening() {
    for io_mode in [IoMode::Direct, IoMode::Buffered] {
        let (_root, settings) = create_settings();
        let settings = Settings {
            io_mode,
            ..settings
        };
        let mut expected = Vec::new();
        for length in [0, 1, 4064, 4065, 16352, 16353, 9 << 20, 7] {
            let (mut journal, report, blobs) = open_journal(&settings).unwrap();
            assert!(blobs == expected && report.corrupt_ranges.is_empty() && !report.has_torn_tail);
            for _ in 0..2 {
                expected.push(make_blob(expected.len(), length));
                append_synced(&mut journal, expected.last().unwrap());
            }
        }
    }
}

#[test]
fn recycled_file_does_not_replay_its_old_content() {
    let (_root, settings) = create_settings();
    let mut journal = write_blobs(&settings, 4);
    let get_inodes = || {
        list_files(&settings)
            .iter()
            .map(|path| path.metadata().unwrap().ino())
            .collect::<Vec<_>>()
    };
    let inodes = get_inodes();
    journal.seal_segment();
    journal.delete_segments_before(u32::MAX);
    drop(journal);
    append_synced(&mut open_journal(&settings).unwrap().0, b"new");

    assert_eq!(get_inodes(), inodes);
    let (_, report, blobs) = open_journal(&settings).unwrap();
    assert_eq!(blobs, [b"new"]);
    assert_eq!(report.corrupt_ranges, []);
}

#[test]
fn missing_and_truncated_files_are_reported() {
    let (_root, settings) = create_settings();
    write_blobs(&settings, 20);
    let paths = list_files(&settings);
    fs::remove_file(&paths[1]).unwrap();
    fs::File::options()
        .write(true)
        .open(&paths[3])
        .unwrap()
        .set_len(4500)
        .unwrap();

    let (_, report, blobs) = open_journal(&settings).unwrap();
    let expected: Vec<_> = (0..4)
        .chain(8..13)
        .chain(16..20)
        .map(|index| make_blob(index, 1000))
        .collect();
    assert!(blobs == expected);
    assert_eq!(report.corrupt_ranges.len(), 2);
}

#[test]
fn newer_format_version_is_refused() {
    let (_root, settings) = create_settings();
    write_blobs(&settings, 1);
    let path = &list_files(&settings)[0];
    let salt = path
        .file_stem()
        .unwrap()
        .to_str()
        .unwrap()
        .split_once('-')
        .unwrap()
        .1;
    let mut content = fs::read(path).unwrap();
    content[8] = 99;
    let checksum =
        kiln_store::compute_crc32c(u32::from_str_radix(salt, 16).unwrap(), &content[4..24]);
    content[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, content).unwrap();
    assert!(matches!(
        open_journal(&settings),
        Err(OpenError::UnsupportedVersion {
            segment: 0,
            version: 99
        })
    ));
}

#[test]
fn directory_is_locked_while_open() {
    let (_root, settings) = create_settings();
    let journal = open_journal(&settings).unwrap();
    assert!(matches!(open_journal(&settings), Err(OpenError::Locked(_))));
    drop(journal);
    assert!(open_journal(&settings).is_ok());
}

#[test]
fn invalid_setting_is_named() {
    let (_root, settings) = create_settings();
    let result = open_journal(&Settings {
        segment_bytes: 5000,
        ..settings.clone()
    });
    assert!(matches!(
        result,
        Err(OpenError::InvalidSetting {
            key: "segment_bytes",
            ..
        })
    ));
    let result = open_journal(&Settings {
        quota_bytes: 20000,
        ..settings
    });
    assert!(matches!(
        result,
        Err(OpenError::InvalidSetting {
            key: "quota_bytes",
            ..
        })
    ));
}

#[test]
fn failed_write_is_reported_and_never_confirmed() {
    let (_root, settings) = create_settings();
    let (mut journal, ..) = open_journal(&settings).unwrap();
    fs::remove_dir(&settings.directory).unwrap();
    let location = journal.append(&[b"blob"]);
    journal.commit();
    assert!(matches!(wait_for_event(&mut journal), Event::Failed(_)));
    assert!(journal.synced_position() < location.end());
}

#[test]
fn sync_delay_file_takes_effect_while_open() {
    let (root, settings) = create_settings();
    let path = root.path().join("delay");
    let mut journal = write_blobs(
        &Settings {
            sync_delay_file: Some(path.clone()),
            ..settings
        },
        1,
    );
    fs::write(path, "300\n").unwrap();
    let start = Instant::now();
    append_synced(&mut journal, b"blob");
    assert!(start.elapsed() >= Duration::from_millis(300));
}

#[test]
fn quota_is_limited_by_the_file_system() {
    let (root, settings) = create_settings();
    let read_quota = |quota_bytes| {
        open_journal(&Settings {
            quota_bytes,
            ..settings.clone()
        })
        .unwrap()
        .0
        .usage()
        .quota_bytes
    };
    let statistics = rustix::fs::statvfs(root.path()).unwrap();
    assert!(read_quota(u64::MAX) < statistics.f_blocks * statistics.f_frsize);
    assert!(read_quota(32768) <= 32768);
}
