//! The driver and the reader, on loopback sockets and real files.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::thread::JoinHandle;
use std::time::Duration;

use kiln_archive::Archive;
use kiln_log::{
    CallLog, Flush, LogReader, ReadError, ReplicaId, RunError, Settings, Writer, WriterSettings,
};
use kiln_net::{ClusterAccess, Event, Node, NodeHandle, NodeOptions, read_clock};
use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::node::{Member, Role, Service};
use zerocopy::{FromZeros, IntoBytes};

struct WriterNode {
    node: Node,
    writer: Writer,
}

impl WriterNode {
    fn wait_for<T>(&mut self, mut poll_result: impl FnMut(&mut Writer) -> Option<T>) -> T {
        let deadline = read_clock() + Duration::from_secs(60);
        loop {
            let now = read_clock();
            assert!(now < deadline, "no result within 60 s");
            self.writer.handle_timeout(now);
            while let Some((connection, message)) = self.writer.poll_transmit() {
                self.node.send_parts(connection, &[message]);
            }
            self.node.poll(now + Duration::from_millis(10)).unwrap();
            while let Some(event) = self.node.next_event() {
                if let Event::Message {
                    connection,
                    payload,
                    ..
                } = event
                {
                    self.writer
                        .handle_message(connection, payload, now)
                        .unwrap();
                }
            }
            if let Some(result) = poll_result(&mut self.writer) {
                return result;
            }
        }
    }
}

type RunningReplica = (NodeHandle, JoinHandle<Result<(), RunError>>);

fn create_cluster_access() -> ClusterAccess {
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let seeds = (0..).zip(&listeners).map(|(zone, listener)| Member {
        name: format!("log-{zone}"),
        role: Role::Log.into(),
        zone,
        address: listener.local_addr().unwrap().to_string(),
        ..Default::default()
    });
    ClusterAccess {
        seeds: seeds.collect(),
        ..Default::default()
    }
}

fn build_archive_settings(directory: &Path, archive_name: &str) -> kiln_archive::Settings {
    kiln_archive::Settings {
        directory: directory.join(archive_name),
        ..Default::default()
    }
}

fn start_replica(
    cluster: &ClusterAccess,
    slot: usize,
    directory: &Path,
    archive_name: &str,
) -> RunningReplica {
    let member = &cluster.seeds[slot];
    let node = Node::start(NodeOptions {
        member: member.clone(),
        listen: member.address.parse().ok(),
        cluster: cluster.clone(),
    })
    .unwrap();
    let mut settings = Settings::default();
    settings.store.directory = directory.join(&member.name);
    settings.store.segment_bytes = 1 << 20;
    let archive_settings = build_archive_settings(directory, archive_name);
    (
        node.handle(),
        std::thread::spawn(move || kiln_log::run(settings, &archive_settings, node)),
    )
}

fn stop_replica((handle, thread): RunningReplica) {
    handle.request_drain();
    thread.join().unwrap().unwrap();
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = read_clock() + Duration::from_secs(60);
    while !condition() {
        assert!(read_clock() < deadline, "the condition is false after 60 s");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn wait_for_error((_, thread): RunningReplica) -> String {
    wait_until(|| thread.is_finished());
    thread.join().unwrap().unwrap_err().to_string()
}

#[test]
fn replica_exits_if_its_archive_is_not_the_one_of_its_group() {
    let root = tempfile::tempdir().unwrap();
    let (directory, cluster) = (root.path(), create_cluster_access());
    let start = |slot, archive_name| start_replica(&cluster, slot, directory, archive_name);
    let build_id_path = |slot: usize| directory.join(format!("log-{slot}/archive-id"));
    let start_group = |archive_name| {
        let replicas = [0, 1, 2].map(|slot| start(slot, archive_name));
        wait_until(|| (0..3).all(|slot| build_id_path(slot).exists()));
        replicas
    };

    start_group("other").into_iter().for_each(stop_replica);
    let message = wait_for_error(start(0, "mistyped"));
    assert!(message.contains("mistyped holds no archive"), "{message}");

    let other_id_file = fs::read(build_id_path(0)).unwrap();
    (0..3).for_each(|slot| fs::remove_file(build_id_path(slot)).unwrap());
    let [replaced, peers @ ..] = start_group("archive");
    stop_replica(replaced);
    fs::remove_dir_all(directory.join("log-0")).unwrap();
    let message = wait_for_error(start(0, "other"));
    assert!(message.contains("other holds archive"), "{message}");
    assert!(!build_id_path(0).exists());

    fs::write(build_id_path(0), other_id_file).unwrap();
    let message = wait_for_error(start(0, "other"));
    assert!(message.contains("neither peer does"), "{message}");
    peers.into_iter().for_each(stop_replica);
}

#[test]
fn call_reads_the_same_live_and_archived() {
    let directory = tempfile::tempdir().unwrap();
    let archive_settings = build_archive_settings(directory.path(), "archive");
    let cluster = create_cluster_access();
    let mut client = WriterNode {
        node: Node::start(NodeOptions::for_client("writer", 0, cluster.clone())).unwrap(),
        writer: Writer::new(WriterSettings::default(), 0, [1; 32]),
    };
    let mut replicas = Vec::new();
    for (slot, member) in cluster.seeds.iter().enumerate() {
        replicas.push(start_replica(&cluster, slot, directory.path(), "archive"));
        let connection = client.node.connect(&member.address, Service::Log);
        client.writer.handle_connected(
            connection,
            ReplicaId::from_member(member).unwrap(),
            read_clock(),
        );
    }

    let call = client.wait_for(|writer| writer.open_call(1_800_000_000_000, read_clock()).ok());
    let frames: Vec<_> = (0..100)
        .map(|sequence| CallerFrame {
            sequence,
            ..CallerFrame::new_zeroed()
        })
        .collect();
    client
        .writer
        .append_frames(call.handle, &frames[..60])
        .unwrap();
    client
        .writer
        .append_record(call.handle, "turn".into(), Flush::Immediate)
        .unwrap();
    let length = client
        .writer
        .append_frames(call.handle, &frames[60..])
        .unwrap();
    let reader = LogReader::new(&cluster, Archive::open(&archive_settings).unwrap());
    let read_log = || reader.read_call(call.call_id).ok().flatten();
    let check_log = |log: &CallLog| {
        assert_eq!(
            (log.records[0].frame_count, &log.records[0].body[..]),
            (60, &b"turn"[..])
        );
        assert_eq!(
            reader.read_frames(log, 10..1000).unwrap(),
            frames[10..].as_bytes()
        );
    };
    check_log(&client.wait_for(|_| read_log().filter(|log| log.length == length)));
    assert_eq!(
        reader.list_live_calls().unwrap().calls[0].call_id,
        call.call_id
    );
    let unknown_id = CallId::new(1, 0, 1);
    assert!(reader.read_call(unknown_id).unwrap().is_none());

    client
        .writer
        .close_call(call.handle, "close".into())
        .unwrap();
    client.wait_for(|_| read_log().filter(|log| log.is_archived));
    replicas.into_iter().for_each(stop_replica);
    check_log(&read_log().unwrap());
    assert!(matches!(
        reader.read_call(unknown_id),
        Err(ReadError::Unavailable(0))
    ));
    assert_eq!(reader.list_live_calls().unwrap().unavailable_groups, [0]);
}

#[test]
fn replaced_machine_is_retired_and_an_old_disk_is_not() {
    let root = tempfile::tempdir().unwrap();
    let (directory, cluster) = (root.path(), create_cluster_access());
    let read_generation = |name: &str| {
        fs::read_to_string(directory.join(name).join("generation")).unwrap_or_default()
    };
    let [replaced, peers @ ..] =
        [0, 1, 2].map(|slot| start_replica(&cluster, slot, directory, "archive"));
    wait_until(|| directory.join("log-0/archive-id").exists());

    let mut new_cluster = cluster.clone();
    new_cluster.seeds[0] = Member {
        name: "new".to_owned(),
        ..create_cluster_access().seeds[0].clone()
    };
    let replacement = start_replica(&new_cluster, 0, directory, "archive");
    let message = wait_for_error(replaced);
    assert!(
        message.contains("is retired") && message.contains(&new_cluster.seeds[0].address),
        "{message}"
    );
    let mut settings = Settings::default();
    settings.store.directory = directory.join("log-0");
    // The disk suffices without the archive, and the archive without the disk's note.
    for archive_name in ["unmounted", "archive"] {
        let archive = build_archive_settings(directory, archive_name);
        let result = kiln_log::check_not_retired(&settings, &archive, &cluster.seeds[0]);
        assert!(
            matches!(result, Err(RunError::Retired { .. })),
            "{result:?}"
        );
        fs::remove_file(directory.join("log-0/retired")).unwrap();
    }

    let old_generation = read_generation("log-0");
    fs::remove_dir_all(directory.join("log-0")).unwrap();
    let message = wait_for_error(start_replica(&cluster, 0, directory, "archive"));
    assert!(message.contains("is retired"), "an emptied disk: {message}");

    stop_replica(replacement);
    fs::write(directory.join("new/generation"), old_generation).unwrap();
    let replacement = start_replica(&new_cluster, 0, directory, "archive");
    wait_until(|| read_generation("new").starts_with("2 "));
    peers
        .into_iter()
        .chain([replacement])
        .for_each(stop_replica);
}

#[test]
fn reader_does_not_count_an_emptied_replica_in_its_quorum() {
    let root = tempfile::tempdir().unwrap();
    let (directory, cluster) = (root.path(), create_cluster_access());
    let start = |slot| start_replica(&cluster, slot, directory, "archive");
    let [emptied, survivor, lost] = [0, 1, 2].map(start);
    wait_until(|| (0..3).all(|slot| directory.join(format!("log-{slot}/archive-id")).exists()));
    [lost, emptied].into_iter().for_each(stop_replica);
    fs::remove_dir_all(directory.join("log-0")).unwrap();
    let emptied = start(0);
    wait_until(|| directory.join("log-0/archive-id").exists());

    let archive = Archive::open(&build_archive_settings(directory, "archive")).unwrap();
    let reader = LogReader::new(&cluster, archive);
    let call_id = CallId::new(1, 0, 1);
    assert!(matches!(
        reader.read_call(call_id),
        Err(ReadError::Unavailable(0))
    ));
    assert_eq!(reader.list_live_calls().unwrap().unavailable_groups, [0]);
    let returned = start(2);
    wait_until(|| matches!(reader.read_call(call_id), Ok(None)));
    wait_until(|| !reader.list_live_calls().unwrap().may_hold(call_id));
    [emptied, survivor, returned]
        .into_iter()
        .for_each(stop_replica);
}
