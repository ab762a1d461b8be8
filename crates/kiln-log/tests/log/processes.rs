//! The driver and the reader, on loopback sockets and real files.

use std::net::TcpListener;
use std::time::Duration;

use kiln_archive::Archive;
use kiln_log::{CallLog, Flush, LogReader, ReadError, ReplicaId, Settings, Writer, WriterSettings};
use kiln_net::{ClusterAccess, Event, Lane, Node, NodeOptions, read_clock};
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
                self.node.send_parts(connection, Lane::Bulk, &[message]);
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

#[test]
fn call_reads_the_same_live_and_archived() {
    let directory = tempfile::tempdir().unwrap();
    let archive_settings = kiln_archive::Settings {
        directory: directory.path().join("archive"),
        ..Default::default()
    };
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let seeds = (0..).zip(&listeners).map(|(zone, listener)| Member {
        name: format!("log-{zone}"),
        role: Role::Log.into(),
        zone,
        address: listener.local_addr().unwrap().to_string(),
        ..Default::default()
    });
    let cluster = ClusterAccess {
        seeds: seeds.collect(),
        tls: None,
    };
    let mut client = WriterNode {
        node: Node::start(NodeOptions::for_client("writer", 0, cluster.clone())).unwrap(),
        writer: Writer::new(WriterSettings::default(), [1; 32]),
    };
    let mut replicas = Vec::new();
    for (member, listener) in cluster.seeds.iter().zip(listeners) {
        let listen = listener.local_addr().ok();
        drop(listener);
        let node = Node::start(NodeOptions {
            member: member.clone(),
            listen,
            cluster: cluster.clone(),
        })
        .unwrap();
        let mut settings = Settings::default();
        settings.store.directory = directory.path().join(&member.name);
        settings.store.segment_bytes = 1 << 20;
        let archive_settings = archive_settings.clone();
        replicas.push((
            node.handle(),
            std::thread::spawn(move || kiln_log::run(settings, &archive_settings, node)),
        ));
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
    replicas
        .iter()
        .for_each(|(handle, _)| handle.request_drain());
    replicas
        .into_iter()
        .for_each(|(_, thread)| thread.join().unwrap().unwrap());
    check_log(&read_log().unwrap());
    assert!(matches!(
        reader.read_call(unknown_id),
        Err(ReadError::Unavailable(0))
    ));
    assert_eq!(reader.list_live_calls().unwrap().unavailable_groups, [0]);
}
