//! Checks at each takeover of a test that a snapshot would have restored the same call.

use kiln_call::{Call, Context, RestoredLog, Snapshotter};
use kiln_protocol::Message;
use kiln_protocol::record::{PlayoutPosition, Record, record::Kind};

/// Inserts a snapshot at each of the last 20 positions of `log` that allow one, and compares the
/// call that all records give with the one that a replica's selection gives.
pub(crate) fn check_snapshots(
    log: RestoredLog,
    played: Option<PlayoutPosition>,
    context: &Context,
) {
    let build_context = || Context {
        now: context.now,
        settings: context.settings.clone(),
        prompts: context.prompts.clone(),
        ..Context::default()
    };
    let describe_call = |records: &[Record], omitted_record_count: usize| {
        let log = RestoredLog {
            records,
            omitted_record_count: omitted_record_count as u32,
            ..log
        };
        format!("{:?}", Call::restore(log, played, &mut build_context()))
    };
    let context = &mut build_context();
    let mut snapshotter = Snapshotter::new(log.call_id, context);
    for (index, record) in log.records.iter().enumerate() {
        snapshotter.apply_record(record, record.encoded_len(), context);
        if index + 20 < log.records.len() || !snapshotter.is_snapshot_due(0.0) {
            continue;
        }
        let snapshot = snapshotter.build_snapshot(context);
        let retained_records: Vec<Record> = (snapshot.retained_indexes.iter())
            .map(|index| log.records[*index as usize].clone())
            .collect();
        let snapshot = Record {
            kind: Some(Kind::Snapshot(snapshot)),
            ..record.clone()
        };
        let (earlier_records, later_records) = log.records.split_at(index + 1);
        let [all_records, selected_records] = [earlier_records, &retained_records]
            .map(|records| [records, std::slice::from_ref(&snapshot), later_records].concat());
        assert_eq!(
            describe_call(
                &selected_records,
                all_records.len() - selected_records.len()
            ),
            describe_call(&all_records, 0),
            "snapshot after record {index}"
        );
    }
}
