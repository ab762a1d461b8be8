use kiln_archive::{Archive, AudioPart, Manifest, PackPart};
use kiln_protocol::frame::CallerFrame;

use super::scan::{Cataloger, PackDeleter, PartReader};
use super::*;
use crate::Transport;

const PART_FRAME_COUNT: u32 = 3;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

fn build_call_id(index: u32) -> CallId {
    CallId::new(1_800_000_000_000, 0, index.into())
}

fn build_settings(
    shard_index: u32,
    shard_count: u32,
    deletion_age: Option<Duration>,
) -> ScanSettings {
    ScanSettings {
        start_unix_ms: 0,
        shard_index,
        shard_count,
        deletion_age,
    }
}

/// Writes one pack with a part for each of the calls 0 and 1, and returns their manifests.
fn write_pack(archive: &Archive) -> Vec<Manifest> {
    let bytes = vec![0; PART_FRAME_COUNT as usize * size_of::<CallerFrame>()];
    let frames = kiln_protocol::frame::parse_packed(&bytes).unwrap();
    let parts = [0, 1].map(|index| PackPart::from_frames(build_call_id(index), 0, frames));
    let build_manifest = |(index, part): (u32, AudioPart)| Manifest {
        call_id: build_call_id(index),
        frame_count: PART_FRAME_COUNT,
        parts: vec![part],
        ..Default::default()
    };
    (0..)
        .zip(archive.put_pack(parts.into()).unwrap())
        .map(build_manifest)
        .collect()
}

fn count_packs(archive: &Archive) -> usize {
    archive.list_packs(0..=u64::MAX).unwrap().len()
}

/// Returns two shards, each with the call of its index registered.
fn build_scans(archive: &Archive, deletion_age: Option<Duration>) -> [Scan; 2] {
    [0, 1].map(|index| {
        let scan = Scan::new(archive.clone(), build_settings(index, 2, deletion_age));
        scan.digests.register_call(build_call_id(index));
        scan
    })
}

/// Starts a checker, and submits a call with the shard's index whose caller sent nothing.
fn start_checker(archive: &Archive, settings: ScanSettings) -> ClusterChecker {
    let checker = ClusterChecker::start(
        LogReader::new(&Default::default(), archive.clone()),
        settings,
    );
    let call_id = build_call_id(settings.shard_index);
    checker.register_call(call_id);
    checker.submit_call(CallObservation::new(
        Transport::Carrier,
        "+1",
        Some(call_id),
        Timestamp::ZERO,
    ));
    checker
}

/// A directory archive, which is unavailable without its marker file.
struct DirectoryArchive {
    directory: tempfile::TempDir,
    archive: Archive,
}

impl DirectoryArchive {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let settings = kiln_archive::Settings {
            directory: directory.path().into(),
            ..Default::default()
        };
        Self {
            archive: Archive::create(&settings).unwrap(),
            directory,
        }
    }

    fn locate_pack(&self, part: &AudioPart) -> std::path::PathBuf {
        self.directory.path().join(part.build_pack_path().as_ref())
    }

    fn set_available(&self, is_available: bool) {
        let marker = self.directory.path().join("kiln-archive");
        if is_available {
            std::fs::write(marker, "").unwrap();
        } else {
            std::fs::remove_file(marker).unwrap();
        }
    }
}

#[test]
fn pack_is_deleted_as_soon_as_the_last_shard_has_read_it() {
    let archive = Archive::in_memory();
    let scans = build_scans(&archive, Some(Duration::ZERO));
    let manifests = write_pack(&archive);
    let (mut cataloger, mut deleter) = (Cataloger::default(), PackDeleter::new(&scans[0]));
    cataloger.publish_catalog(&scans[0]).unwrap();
    // No shard reads the catalog of this pack.
    write_pack(&archive);
    cataloger.publish_catalog(&scans[0]).unwrap();

    assert_eq!(PartReader::default().read_catalog(&scans[0]), Ok(true));
    assert_eq!(deleter.delete_read_packs(&scans[0]), Ok(Some(1)));
    assert_eq!(count_packs(&archive), 2);

    assert_eq!(PartReader::default().read_catalog(&scans[1]), Ok(true));
    deleter.delete_read_packs(&scans[0]).unwrap();
    assert_eq!(count_packs(&archive), 1);
    for (scan, manifest) in scans.iter().zip(manifests) {
        assert!(archive.list_pack_parts(manifest.parts[0].pack_id).is_err());
        let (frames, data_loss) = scan
            .digests
            .collect_frames(&manifest.into(), &archive)
            .unwrap();
        assert_eq!((frames.len(), data_loss), (PART_FRAME_COUNT, None));
    }
}

#[test]
fn read_pack_is_kept_until_deletion_age_or_the_end_of_all_shards() {
    for (deletion_age, expected_final_count) in [(Some(Duration::MAX), 0), (None, 1)] {
        let archive = Archive::in_memory();
        let scans = build_scans(&archive, deletion_age);
        write_pack(&archive);
        Cataloger::default().publish_catalog(&scans[0]).unwrap();
        let mut deleter = PackDeleter::new(&scans[0]);
        PartReader::default().release_all_packs(&scans[0]).unwrap();
        let mut reader = PartReader::default();
        reader.read_catalog(&scans[1]).unwrap();
        assert_eq!(deleter.delete_read_packs(&scans[0]), Ok(Some(1)));
        assert_eq!(count_packs(&archive), 1);

        reader.release_all_packs(&scans[1]).unwrap();
        assert_eq!(deleter.delete_read_packs(&scans[0]), Ok(None));
        assert_eq!(count_packs(&archive), expected_final_count);
    }
}

#[test]
fn pack_that_one_shard_did_not_find_is_kept_for_the_check() {
    let store = DirectoryArchive::new();
    let scans = build_scans(&store.archive, Some(Duration::ZERO));
    let manifest = write_pack(&store.archive).remove(1);
    Cataloger::default().publish_catalog(&scans[0]).unwrap();
    PartReader::default().read_catalog(&scans[0]).unwrap();
    let path = store.locate_pack(&manifest.parts[0]);
    std::fs::rename(&path, path.with_extension("hidden")).unwrap();
    PartReader::default().read_catalog(&scans[1]).unwrap();
    std::fs::rename(path.with_extension("hidden"), &path).unwrap();
    PackDeleter::new(&scans[0])
        .delete_read_packs(&scans[0])
        .unwrap();

    let (frames, data_loss) = scans[1]
        .digests
        .collect_frames(&manifest.into(), &store.archive)
        .unwrap();
    assert_eq!((frames.len(), data_loss), (PART_FRAME_COUNT, None));
}

#[test]
fn pack_with_a_call_of_another_run_is_kept() {
    let archive = Archive::in_memory();
    let scan = Scan::new(archive.clone(), build_settings(0, 1, Some(Duration::ZERO)));
    scan.digests.register_call(build_call_id(0));
    write_pack(&archive);
    Cataloger::default().publish_catalog(&scan).unwrap();
    PartReader::default().release_all_packs(&scan).unwrap();
    assert_eq!(PackDeleter::new(&scan).delete_read_packs(&scan), Ok(None));
    assert_eq!(count_packs(&archive), 1);
}

#[test]
fn unreadable_audio_is_a_violation_even_if_no_sent_frame_is_missing() {
    let archive = Archive::in_memory();
    let manifest = &write_pack(&archive)[0];
    archive.put_manifest(manifest).unwrap();
    archive.delete_pack(manifest.parts[0].pack_id).unwrap();
    let findings = start_checker(&archive, build_settings(0, 1, None)).finish(SETTLE_TIMEOUT);
    assert_eq!(findings.violations.counts[&ViolationKey::FramesLost], 1);
}

#[test]
fn archive_outage_is_retried() {
    let store = DirectoryArchive::new();
    let manifest = Manifest {
        call_id: build_call_id(0),
        ..Default::default()
    };
    store.archive.put_manifest(&manifest).unwrap();
    store.set_available(false);
    let checker = start_checker(&store.archive, build_settings(0, 1, None));
    let first_lookup_deadline = Instant::now() + MANIFEST_POLL_INTERVAL;
    // With more calls than threads, a retried call stays visible in the queue.
    for _ in 0..4 * MAX_LOCAL_THREAD_COUNT {
        checker.submit_call(CallObservation::new(
            Transport::Carrier,
            "+1",
            Some(manifest.call_id),
            Timestamp::ZERO,
        ));
    }
    let is_retried =
        |(due_at, _): &(Instant, _)| *due_at > first_lookup_deadline + MANIFEST_POLL_INTERVAL / 2;
    while !lock_mutex(&checker.shared.queue).iter().any(is_retried) {
        assert!(first_lookup_deadline.elapsed() < SETTLE_TIMEOUT);
        thread::sleep(IDLE_INTERVAL);
    }
    store.set_available(true);
    let findings = checker.finish(SETTLE_TIMEOUT);
    assert_eq!(findings.list_problems(), [""; 0]);
    assert_eq!(checker.get_progress().pending_call_count, 0);
    assert!(checker.get_progress().errors.is_some());
}

#[test]
fn lasting_archive_outage_leaves_the_call_unchecked_without_violations() {
    let store = DirectoryArchive::new();
    store.set_available(false);
    let findings = start_checker(&store.archive, build_settings(0, 1, None))
        .finish(Duration::from_millis(300));
    assert_eq!(findings.violations.count_all(), 0);
    assert!(findings.list_problems()[0].starts_with("1 calls are unchecked"));
}

#[test]
fn log_without_its_end_is_awaited_and_then_invalidates_the_run() {
    let observation = CallObservation::new(
        Transport::Carrier,
        "+1",
        Some(build_call_id(0)),
        Timestamp::ZERO,
    );
    for (log_end_timeout, expected_count) in [(SETTLE_TIMEOUT, None), (Duration::ZERO, Some(1))] {
        let checker = start_checker(&Archive::in_memory(), build_settings(0, 1, None));
        let now = Instant::now();
        *lock_mutex(&checker.shared.log_end_period) = Some(now..now + log_end_timeout);
        let findings = checker.shared.try_check_call(&observation, now).unwrap();
        assert_eq!(
            findings.map(|findings| findings.unsettled_call_count),
            expected_count
        );
    }
}

#[test]
fn first_shard_waits_for_the_others_until_the_timeout() {
    let archive = Archive::in_memory();
    let [first, second] =
        [0, 1].map(|index| start_checker(&archive, build_settings(index, 2, Some(Duration::ZERO))));
    assert!(!first.release_audio(Duration::from_millis(2500)));
    assert!(second.release_audio(SETTLE_TIMEOUT));
    assert!(first.release_audio(SETTLE_TIMEOUT));
}

#[test]
fn corrupt_part_is_reported_and_its_pack_is_kept() {
    let store = DirectoryArchive::new();
    let manifests = write_pack(&store.archive);
    let part = manifests[0].parts[0];
    let path = store.locate_pack(&part);
    let mut content = std::fs::read(&path).unwrap();
    content[part.offset as usize] ^= 1;
    std::fs::write(&path, content).unwrap();

    let scan = Scan::new(
        store.archive.clone(),
        build_settings(0, 1, Some(Duration::ZERO)),
    );
    manifests
        .iter()
        .for_each(|manifest| scan.digests.register_call(manifest.call_id));
    Cataloger::default().publish_catalog(&scan).unwrap();
    PartReader::default().read_catalog(&scan).unwrap();
    PackDeleter::new(&scan).delete_read_packs(&scan).unwrap();
    assert_eq!(count_packs(&store.archive), 1);
    for (manifest, expected) in manifests
        .into_iter()
        .zip([(0, true), (PART_FRAME_COUNT, false)])
    {
        let (frames, data_loss) = scan
            .digests
            .collect_frames(&manifest.into(), &store.archive)
            .unwrap();
        assert_eq!((frames.len(), data_loss.is_some()), expected);
    }
}

#[test]
fn open_logs_are_awaited_while_others_keep_closing() {
    for (timeout_s, elapsed_s, expected_s) in [(75, 70, 145), (75, 76, 75), (280, 270, 285)] {
        let [timeout, elapsed, settle_timeout] =
            [timeout_s, elapsed_s, 15].map(Duration::from_secs);
        assert_eq!(
            extend_log_end_timeout(timeout, elapsed, settle_timeout).as_secs(),
            expected_s
        );
    }
}
