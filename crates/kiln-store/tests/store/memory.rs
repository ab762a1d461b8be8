use kiln_store::{Journal, MemoryDisk, ScanReport};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::make_blob;

fn open_journal(disk: &MemoryDisk) -> (Journal, ScanReport, Vec<Vec<u8>>) {
    let mut blobs = Vec::new();
    let (journal, report) =
        Journal::open_in_memory(disk, |_, blob| blobs.push(blob.to_vec())).unwrap();
    (journal, report, blobs)
}

fn sync_journal(journal: &mut Journal, disk: &MemoryDisk) {
    journal.commit();
    loop {
        let is_written = disk.complete_write();
        while journal.poll_event().is_some() {}
        if !is_written {
            return;
        }
    }
}

#[test]
fn crashes_keep_a_prefix_that_includes_every_synced_blob() {
    let (mut torn_tail_count, mut lost_blob_count) = (0, 0);
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(2048, 1 << 20);
        let mut expected = Vec::new();
        let mut synced_count = 0;
        for _ in 0..6 {
            let (mut journal, report, blobs) = open_journal(&disk);
            assert_eq!(report.corrupt_ranges, [], "seed {seed}");
            assert!(
                blobs.len() >= synced_count && expected.starts_with(&blobs),
                "seed {seed}"
            );
            torn_tail_count += usize::from(report.has_torn_tail);
            lost_blob_count += expected.len() - blobs.len();
            expected = blobs;

            let mut ends = Vec::new();
            for _ in 0..random.random_range(0..40) {
                match random.random_range(0..5) {
                    0 => _ = journal.commit(),
                    1 => _ = disk.complete_write(),
                    2 => _ = journal.poll_event(),
                    _ => {
                        let max_length = if random.random_bool(0.05) { 5000 } else { 400 };
                        let blob = make_blob(expected.len(), random.random_range(0..max_length));
                        ends.push(journal.append(&[&blob]).end());
                        expected.push(blob);
                    }
                }
            }
            synced_count = expected.len()
                - ends
                    .iter()
                    .filter(|&&end| end > journal.synced_position())
                    .count();
            disk.crash(random.random());
        }
    }
    assert!(
        torn_tail_count > 10 && lost_blob_count > 100,
        "{torn_tail_count} torn, {lost_blob_count} lost"
    );
}

#[test]
fn corruption_is_reported_and_loses_only_its_batch() {
    let expected: Vec<_> = (0..40).map(|index| make_blob(index, 100)).collect();
    for seed in 0..200 {
        let disk = MemoryDisk::new(1024, 1 << 20);
        let (mut journal, ..) = open_journal(&disk);
        for blob in &expected {
            journal.append(&[blob]);
            sync_journal(&mut journal, &disk);
        }
        assert!(disk.corrupt(seed));

        let (_, report, blobs) = open_journal(&disk);
        let lost_index = expected
            .iter()
            .position(|blob| !blobs.contains(blob))
            .unwrap();
        assert_eq!(
            blobs,
            [&expected[..lost_index], &expected[lost_index + 1..]].concat(),
            "seed {seed}"
        );
        let is_last_batch = lost_index == expected.len() - 1;
        assert_eq!(
            report.corrupt_ranges.len(),
            usize::from(!is_last_batch),
            "seed {seed}"
        );
    }
}

#[test]
fn commits_during_a_write_share_the_next_sync() {
    let disk = MemoryDisk::default();
    let (mut journal, ..) = open_journal(&disk);
    for index in 0..10 {
        journal.append(&[&make_blob(index, 10)]);
        journal.commit();
    }
    let mut sync_count = 0;
    while disk.complete_write() {
        journal.poll_event();
        sync_count += 1;
    }
    assert_eq!(sync_count, 2);
    assert_eq!(journal.synced_position(), journal.appended_position());
    assert_eq!(journal.usage().backlog_bytes, 0);
}

#[test]
fn deletion_frees_quota_and_keeps_unsynced_segments() {
    let disk = MemoryDisk::new(1024, 3 * 1024);
    let (mut journal, ..) = open_journal(&disk);
    journal.append(&[&make_blob(0, 900)]);
    sync_journal(&mut journal, &disk);
    journal.append(&[&make_blob(1, 900)]);
    assert!(!journal.usage().is_over_limit());
    journal.append(&[&make_blob(2, 900)]);
    assert!(journal.usage().is_over_limit());

    journal.delete_segments_before(u32::MAX);
    sync_journal(&mut journal, &disk);
    assert!(!journal.usage().is_over_limit());
    let (_, report, blobs) = open_journal(&disk);
    assert_eq!(blobs, [make_blob(1, 900), make_blob(2, 900)]);
    assert_eq!(report.corrupt_ranges, []);
}

#[test]
fn full_disk_delays_writes_and_still_runs_deletions() {
    let disk = MemoryDisk::new(1024, 1 << 20);
    let (mut journal, ..) = open_journal(&disk);
    let first = journal.append(&[&make_blob(0, 900)]);
    sync_journal(&mut journal, &disk);
    disk.set_full(true);
    let second = journal.append(&[&make_blob(1, 900)]);
    journal.delete_segments_before(second.segment);
    sync_journal(&mut journal, &disk);
    assert!(journal.usage().is_disk_full);
    assert_eq!(journal.synced_position(), first.end());
    let copy = MemoryDisk::default();
    copy.restore(&disk.snapshot());
    assert_eq!(open_journal(&copy).1.blob_count, 0);

    disk.set_full(false);
    sync_journal(&mut journal, &disk);
    assert!(!journal.usage().is_disk_full);
    assert_eq!(open_journal(&disk).2, [make_blob(1, 900)]);
}

#[test]
fn rollback_and_wipe_yield_valid_older_journals() {
    let disk = MemoryDisk::default();
    let (mut journal, ..) = open_journal(&disk);
    journal.append(&[b"old"]);
    sync_journal(&mut journal, &disk);
    let snapshot = disk.snapshot();
    journal.append(&[b"new"]);
    sync_journal(&mut journal, &disk);

    disk.restore(&snapshot);
    assert_eq!(open_journal(&disk).2, [b"old"]);
    disk.wipe();
    assert_eq!(open_journal(&disk).1, ScanReport::default());
}
