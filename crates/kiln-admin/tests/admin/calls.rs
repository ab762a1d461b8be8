use kiln_admin::detail::{ActionState, Speaker};
use kiln_protocol::record::record::Kind;

use crate::sample_call::{APPROVAL, FRAME_COUNT};
use crate::*;

#[test]
fn search_combines_filters_and_pages_newest_first() {
    let calls: Vec<_> = (0..20)
        .map(|index| make_call(index, index, ActionStatus::Succeeded))
        .collect();
    let (_fixture, admin) = create_admin(&calls);
    let check_search = |query, indexes: &[usize]| {
        assert_eq!(
            search_ids(&admin, query),
            indexes
                .iter()
                .map(|&index| calls[index].id)
                .collect::<Vec<_>>()
        );
    };
    let get_start =
        |index: usize| jiff::Timestamp::from_millisecond(calls[index].id.unix_ms() as i64).ok();
    let by_policy = || CallQuery {
        labels: vec![("policy".into(), "busy".into())],
        ..CallQuery::default()
    };
    check_search(by_policy(), &[0, 7, 14]);
    let (country_code, national_number) = calls[7].caller.split_at(2);
    check_search(
        CallQuery {
            caller: Some(format!(" ({country_code})-{national_number}")),
            ..by_policy()
        },
        &[7],
    );
    check_search(
        CallQuery {
            caller: Some(calls[7].caller.clone()),
            ..by_policy()
        },
        &[7],
    );
    check_search(
        CallQuery {
            caller: Some(calls[8].caller.clone()),
            ..by_policy()
        },
        &[],
    );
    check_search(
        CallQuery {
            caller: Some("' OR 1 --".into()),
            ..CallQuery::default()
        },
        &[],
    );
    check_search(
        CallQuery {
            since: get_start(5),
            until: get_start(2),
            ..CallQuery::default()
        },
        &[3, 4, 5],
    );

    let before = admin
        .search_calls(&CallQuery {
            limit: 2,
            ..by_policy()
        })
        .unwrap()
        .next_before;
    check_search(
        CallQuery {
            before,
            ..by_policy()
        },
        &[14],
    );
    assert_eq!(
        admin
            .search_calls(&CallQuery {
                limit: 3,
                ..by_policy()
            })
            .unwrap()
            .next_before,
        None
    );
}

#[test]
fn manifest_that_is_late_or_corrupt_is_indexed_once_it_is_valid() {
    let calls = [
        make_call(1, 1, ActionStatus::Succeeded),
        make_call(2, 2, ActionStatus::Succeeded),
    ];
    let (fixture, admin) = create_admin(&calls[..1]);
    let path = &list_files(&fixture.root.path().join("archive/calls"))[0];
    let content = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    assert_eq!(search_ids(&admin, CallQuery::default()), []);

    fs::write(path, &content[1..]).unwrap();
    fixture.archive_calls(&calls[1..]);
    assert_eq!(search_ids(&admin, CallQuery::default()), [calls[1].id]);

    fs::write(path, content).unwrap();
    assert_eq!(
        search_ids(&admin, CallQuery::default()),
        calls.map(|call| call.id)
    );
}

#[test]
fn detail_shows_what_was_heard_and_the_payout_evidence() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (_fixture, admin) = create_admin(&calls);
    let detail = admin.read_call(calls[0].id).unwrap();

    let transcript: Vec<_> = detail
        .transcript
        .iter()
        .map(|item| {
            (
                item.speaker,
                item.start_ms..item.end_ms,
                &*item.text,
                &*item.unplayed_text,
            )
        })
        .collect();
    assert_eq!(
        transcript,
        [
            (
                Speaker::Agent,
                200..900,
                "offering 900 pounds",
                "for everything"
            ),
            (Speaker::Caller, 840..1700, APPROVAL, "")
        ]
    );
    let attempts: Vec<_> = detail
        .attempts
        .iter()
        .map(|attempt| (attempt.epoch.attempt, attempt.turn, &*attempt.outcome))
        .collect();
    assert_eq!(
        attempts,
        [
            (0, Some(0), "committed"),
            (1, Some(1), "revision"),
            (2, Some(1), "committed")
        ]
    );

    let payout = &detail.actions[1];
    let evidence = payout.evidence.as_ref().unwrap();
    assert_eq!(
        (payout.state, payout.released_ms),
        (ActionState::Succeeded, Some(4700))
    );
    assert_eq!(
        (&*evidence.offers[0].played_text, &*evidence.approval),
        ("offering 900 pounds", APPROVAL)
    );
    assert!(
        !detail
            .records
            .iter()
            .any(|record| matches!(record.kind, Some(Kind::CarrierState(_))))
    );
}

#[test]
fn offer_with_a_gap_is_shown_as_played_with_a_gap() {
    let mut call = make_call(1, 0, ActionStatus::Parked);
    call.has_gap_in_offer = true;
    let (_fixture, admin) = create_admin(std::slice::from_ref(&call));
    let detail = admin.read_call(call.id).unwrap();
    let offer = &detail.actions[1].evidence.as_ref().unwrap().offers[0];
    assert_eq!(
        (&*offer.played_text, offer.has_gap),
        ("offering 900 pounds", true)
    );
}

#[test]
fn recording_has_the_logged_audio_and_only_the_played_agent_frames() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (_fixture, admin) = create_admin(&calls);
    let recording = admin.export_recording(calls[0].id).unwrap();
    assert!(recording.missing_agent_ms.is_empty());
    let channels = kiln_audio::wav::decode_wav(&recording.wav).unwrap();
    let caller_frames = channels[0]
        .chunks(160)
        .filter(|frame| frame.starts_with(calls[0].caller.as_bytes()));
    assert_eq!(caller_frames.count(), FRAME_COUNT as usize);
    let agent_frames = (0..)
        .zip(channels[1].chunks(160))
        .filter(|(_, frame)| *frame != kiln_audio::SILENT_FRAME);
    let first_samples = agent_frames.map(|(index, frame)| (index, frame[0]));
    assert!(first_samples.eq((0..35).map(|index| (u32::from(index) + 10, index))));
}

#[test]
fn export_names_the_played_agent_audio_that_is_not_stored() {
    let (fixture, admin) = create_admin(&[]);
    let call = make_call(1, 0, ActionStatus::Succeeded);
    let (part, mut frames) = (call.build_audio(), Vec::new());
    (kiln_protocol::frame_codec::EncodedFrames::iter_groups(&part.blocks[0]))
        .for_each(|group| _ = group.decode_frames(|frame| frames.push(*frame)));
    let mut manifest = call.build_manifest();
    let part = kiln_archive::PackPart::from_frames(call.id, 0, &frames);
    manifest.parts = fixture.archive.put_pack(vec![part]).unwrap();
    fixture.archive.put_manifest(&manifest).unwrap();
    let recording = admin.export_recording(call.id).unwrap();
    assert_eq!(
        recording.missing_agent_ms,
        std::slice::from_ref(&(200..900))
    );
}

#[test]
fn late_audio_follows_the_recording_and_is_not_in_the_records() {
    let mut call = make_call(1, 0, ActionStatus::Succeeded);
    call.late_frame = Some(kiln_protocol::frame::CallerFrame {
        audio: [7; _],
        ..zerocopy::FromZeros::new_zeroed()
    });
    let call_id = call.id;
    let (_fixture, admin) = create_admin(&[call]);
    let channels =
        kiln_audio::wav::decode_wav(&admin.export_recording(call_id).unwrap().wav).unwrap();
    assert_eq!(channels[0][160 * FRAME_COUNT as usize..], [7; 160]);
    assert_eq!(
        admin.read_late_frames(call_id).unwrap()[0].1.audio,
        [7; 160]
    );
    let records = admin.read_call(call_id).unwrap().records;
    assert!(
        !records
            .iter()
            .any(|record| matches!(record.kind, Some(Kind::LateFrames(_))))
    );
}

#[test]
fn call_is_readable_after_its_pack_is_deleted() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    fixture
        .archive
        .delete_pack(fixture.archive.list_packs(0..=u64::MAX).unwrap()[0])
        .unwrap();
    let detail = admin.read_call(calls[0].id).unwrap();
    assert_eq!((detail.has_recording, detail.transcript.len()), (false, 2));
    assert!(matches!(
        admin.export_recording(calls[0].id),
        Err(kiln_admin::Error::NotFound(_))
    ));
}

#[test]
fn card_number_in_a_label_never_enters_the_index() {
    let mut call = make_call(1, 0, ActionStatus::Succeeded);
    call.policy = "4111111111111111".into();
    let (fixture, admin) = create_admin(std::slice::from_ref(&call));
    let list = admin.search_calls(&CallQuery::default()).unwrap();
    assert_eq!(list.calls[0].labels["policy"], "[masked]");
    let [path] = list_files(&fixture.root.path().join("index"))
        .try_into()
        .unwrap();
    let content = String::from_utf8_lossy(&fs::read(path).unwrap()).into_owned();
    assert!(content.contains(&call.claim) && !content.contains(&call.policy));
}

#[test]
fn national_number_finds_every_country_but_erases_nothing() {
    let mut calls = [1, 2].map(|index| make_call(index, index, ActionStatus::Succeeded));
    (calls[0].caller, calls[1].caller) = ("+447700900123".into(), "+17700900123".into());
    let (_fixture, admin) = create_admin(&calls);
    let search_caller = |number: &str| {
        search_ids(
            &admin,
            CallQuery {
                caller: Some(number.into()),
                ..CallQuery::default()
            },
        )
    };
    assert_eq!(search_caller("07700 900123"), [calls[0].id, calls[1].id]);
    assert_eq!(search_caller("+44 (0)7700 900123"), [calls[0].id]);
    assert_eq!(admin.erase_caller("07700 900123").unwrap().erased_calls, []);
}

#[test]
fn index_of_an_older_release_is_deleted_only_once_its_console_has_closed_it() {
    let (fixture, _) = create_admin(&[]);
    let path = fixture
        .root
        .path()
        .join("index/search-index/calls-2.sqlite");
    let file = fs::File::create(&path).unwrap();
    fixture.open_admin("index", Settings::default());
    assert!(path.exists());
    drop(file);
    fixture.open_admin("index", Settings::default());
    assert!(!path.exists());
}
