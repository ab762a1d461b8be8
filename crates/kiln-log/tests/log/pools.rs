//! Groups that hosts form and retire, on loopback sockets and real files.

use std::collections::{BTreeMap, HashMap};
use std::net::TcpListener;
use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kiln_archive::{Archive, GroupTable, SlotState};
use kiln_log::{
    Claim, Flush, GroupKeeper, LogHost, LogReader, OpenedCall, ReplicaId, RunError, Settings,
    TakeoverError, Writer, WriterEvent, WriterSettings, get_replica_directory, vacate_slot,
};
use kiln_net::{ClusterAccess, Event, Node, NodeHandle, NodeOptions, read_clock};
use kiln_protocol::node::{Member, Role, Service};
use kiln_protocol::{CallId, ConnectionId};

struct RunningReplica {
    member: Member,
    handle: NodeHandle,
    thread: JoinHandle<Result<(), RunError>>,
    connection: Option<ConnectionId>,
}

struct Host {
    keeper: GroupKeeper,
    deadline: Option<Instant>,
    replicas: BTreeMap<u16, RunningReplica>,
}

/// Supervises the hosts, and runs one writer. The last digit of a host's id is its zone.
struct Pool {
    root: tempfile::TempDir,
    hosts: BTreeMap<u64, Host>,
    node: Node,
    writer: Writer,
    dialled_ids: HashMap<ConnectionId, ReplicaId>,
    reader: LogReader,
}

fn build_archive_settings(root: &tempfile::TempDir) -> kiln_archive::Settings {
    kiln_archive::Settings {
        directory: root.path().join("archive"),
        ..Default::default()
    }
}

impl Pool {
    fn start() -> Self {
        Self::start_hosts([10, 11, 12])
    }

    fn start_hosts(ids: [u64; 3]) -> Self {
        let root = tempfile::tempdir().unwrap();
        let archive = Archive::open(&build_archive_settings(&root)).unwrap();
        let mut pool = Self {
            root,
            hosts: BTreeMap::new(),
            node: Node::start(NodeOptions::for_client("writer", 0, Default::default())).unwrap(),
            writer: Writer::new(WriterSettings::default(), 0, [1; 32]),
            dialled_ids: HashMap::new(),
            reader: LogReader::new(&Default::default(), archive),
        };
        ids.into_iter().for_each(|id| pool.start_host(id));
        pool.wait_until(|pool| pool.writer.can_open(read_clock()));
        pool
    }

    fn get_directory(&self, id: u64) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    fn start_host(&mut self, id: u64) {
        let directory = self.get_directory(id);
        std::fs::create_dir_all(&directory).unwrap();
        let keeper = GroupKeeper::spawn(
            &build_archive_settings(&self.root),
            &directory,
            id,
            id as u32 % 10,
        );
        self.hosts.insert(
            id,
            Host {
                keeper: keeper.unwrap(),
                deadline: None,
                replicas: BTreeMap::new(),
            },
        );
    }

    fn stop_host(&mut self, id: u64) {
        let host = self.hosts.remove(&id).unwrap();
        for replica in host.replicas.into_values() {
            replica.handle.request_drain();
            let result = replica.thread.join().unwrap();
            // A host that has left deletes its journals, which a restarted replica may be opening.
            assert!(result.is_ok() || host.deadline.is_some(), "{result:?}");
        }
    }

    fn request_departure(&mut self, id: u64, timeout_s: u64) {
        self.hosts.get_mut(&id).unwrap().deadline =
            Some(Instant::now() + Duration::from_secs(timeout_s));
    }

    /// Returns `None` if another socket has taken the port meanwhile.
    fn start_replica(&self, id: u64, group: u16) -> Option<RunningReplica> {
        let address = TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let member = Member {
            name: format!("log-{id}-{group}"),
            role: Role::Log.into(),
            zone: id as u32 % 10,
            address: address.to_string(),
            log_group: group.into(),
            ..Default::default()
        };
        let others = self.hosts.values().flat_map(|host| host.replicas.values());
        let cluster = ClusterAccess {
            seeds: others.map(|other| other.member.clone()).collect(),
            ..Default::default()
        };
        let node = Node::start(NodeOptions {
            member: member.clone(),
            listen: Some(address),
            cluster,
        })
        .ok()?;
        let mut settings = Settings {
            host_id: Some(id),
            drain_timeout_ms: 0,
            ..Default::default()
        };
        settings.store.directory = get_replica_directory(&self.get_directory(id), group);
        settings.store.segment_bytes = 1 << 20;
        let archive = build_archive_settings(&self.root);
        Some(RunningReplica {
            member,
            handle: node.handle(),
            thread: std::thread::spawn(move || kiln_log::run(settings, &archive, node)),
            connection: None,
        })
    }

    fn supervise_hosts(&mut self) {
        let views = Vec::from_iter(self.hosts.iter().map(|(&id, host)| LogHost {
            id,
            zone: id as u32 % 10,
            is_leaving: host.deadline.is_some(),
            replica_count: 1,
        }));
        for id in views.iter().map(|view| view.id) {
            let host = self.hosts.get_mut(&id).unwrap();
            let assignment = host.keeper.update(views.clone(), host.deadline);
            host.replicas
                .retain(|_, replica| !replica.thread.is_finished());
            for group in assignment.replicas.iter().map(|replica| replica.group) {
                if !self.hosts[&id].replicas.contains_key(&group)
                    && let Some(replica) = self.start_replica(id, group)
                {
                    self.hosts
                        .get_mut(&id)
                        .unwrap()
                        .replicas
                        .insert(group, replica);
                }
            }
            if assignment.has_left {
                self.stop_host(id);
            }
        }
    }

    fn run_writer(&mut self) {
        let now = read_clock();
        let mut replicas = Vec::from_iter(
            self.hosts
                .values_mut()
                .flat_map(|host| host.replicas.values_mut()),
        );
        for replica in replicas
            .iter_mut()
            .filter(|replica| replica.connection.is_none())
        {
            let connection = self.node.connect(&replica.member.address, Service::Log);
            let id = ReplicaId::from_member(&replica.member).unwrap();
            self.dialled_ids.insert(connection, id);
            self.writer
                .handle_connected(*replica.connection.insert(connection), id, now);
        }
        self.writer.handle_timeout(now);
        while let Some((connection, message)) = self.writer.poll_transmit() {
            self.node.send_parts(connection, &[message]);
        }
        self.node.poll(now + Duration::from_millis(10)).unwrap();
        while let Some(event) = self.node.next_event() {
            match event {
                // A successor's connection replaces the one to its predecessor.
                Event::Message {
                    connection,
                    payload,
                    ..
                } => _ = self.writer.handle_message(connection, payload, now),
                Event::Disconnected { connection, .. } => {
                    self.writer.handle_disconnected(connection, now);
                    // The closed connection may have replaced another one to the same slot.
                    let find_id =
                        |replica: &RunningReplica| ReplicaId::from_member(&replica.member);
                    let id = self.dialled_ids.remove(&connection);
                    (replicas.iter_mut().filter(|replica| find_id(replica) == id))
                        .for_each(|replica| replica.connection = None);
                }
                _ => {}
            }
        }
    }

    #[track_caller]
    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !condition(self) {
            assert!(
                Instant::now() < deadline,
                "timeout with {:?}",
                self.read_table()
            );
            self.supervise_hosts();
            self.run_writer();
        }
    }

    fn read_table(&self) -> GroupTable {
        let mut table = GroupTable::default();
        self.reader
            .archive()
            .refresh_group_table(&mut table)
            .unwrap();
        table
    }

    fn open_call(&mut self) -> OpenedCall {
        self.wait_until(|pool| pool.writer.can_open(read_clock()));
        let call = self
            .writer
            .open_call(1_800_000_000_000, read_clock())
            .unwrap();
        self.append_record(&call);
        call
    }

    /// Also waits until a reader sees the record.
    fn append_record(&mut self, call: &OpenedCall) {
        let length = self
            .writer
            .append_record(call.handle, "turn".into(), Flush::Immediate)
            .unwrap();
        self.wait_until(|pool| pool.count_records(call.call_id) == length.record_count);
    }

    fn close_call(&mut self, call: &OpenedCall) {
        self.writer.close_call(call.handle, "end".into()).unwrap();
        self.wait_until(|pool| pool.reader.archive().has_manifest(call.call_id).unwrap());
        self.writer.release_call(call.handle);
    }

    /// Runs a takeover that must fail.
    fn take_over(&mut self, call_id: CallId, claim: Claim) -> TakeoverError {
        let handle = self.writer.take_over(call_id, claim, read_clock());
        loop {
            self.run_writer();
            if let Some(WriterEvent::TakeoverFailed { error, .. }) = self.writer.poll_event() {
                self.writer.release_call(handle);
                return error;
            }
        }
    }

    /// Returns `None` while a group is unavailable.
    fn list_live_calls(&self) -> Option<Vec<CallId>> {
        let live = self.reader.list_all_live_calls().unwrap();
        live.unavailable_groups
            .is_empty()
            .then(|| live.calls.iter().map(|call| call.call_id).collect())
    }

    fn count_records(&self, call_id: CallId) -> u32 {
        let log = self.reader.read_call(call_id).ok().flatten();
        log.map_or(0, |log| log.length.record_count)
    }

    fn stop_all_hosts(mut self) {
        (Vec::from_iter(self.hosts.keys().copied()).into_iter())
            .for_each(|id| self.request_departure(id, 600));
        self.wait_until(|pool| pool.hosts.is_empty());
        assert_eq!(self.read_table().groups, []);
        assert_eq!(
            self.reader.archive().verify(0).unwrap().problems,
            BTreeMap::new()
        );
    }
}

#[test]
fn hosts_leave_after_their_last_call_and_a_dead_one_returns_to_nothing() {
    let mut pool = Pool::start();
    let first_call = pool.open_call();
    let first_group = first_call.call_id.log_group();
    pool.wait_until(|pool| {
        (pool.hosts[&12].replicas.get(&first_group))
            .is_some_and(|replica| replica.handle.get_status().is_ready)
    });
    pool.stop_host(12);
    (20..23).for_each(|id| pool.start_host(id));
    (10..12).for_each(|id| pool.request_departure(id, 600));
    pool.wait_until(|pool| pool.read_table().groups[0].is_sealed);
    let second_call = loop {
        let call = pool.open_call();
        if call.call_id.log_group() != first_group {
            break call;
        }
        pool.close_call(&call);
    };
    pool.append_record(&first_call);
    pool.wait_until(|pool| {
        pool.list_live_calls() == Some(vec![first_call.call_id, second_call.call_id])
    });

    pool.close_call(&first_call);
    pool.wait_until(|pool| pool.hosts.len() == 3);
    assert_eq!(pool.count_records(first_call.call_id), 3);
    pool.wait_until(|pool| pool.list_live_calls() == Some(vec![second_call.call_id]));

    // A client that was cut off resumes late.
    let claim = Claim::Resume {
        token: first_call.resume_token,
        leg: 0,
        resume_counter: 1,
    };
    let mut errors = (0..10).map(|_| pool.take_over(first_call.call_id, claim.clone()));
    assert!(errors.any(|error| error == TakeoverError::Closed));

    let old_directory = get_replica_directory(&pool.get_directory(12), first_group);
    assert!(old_directory.exists());
    pool.start_host(12);
    pool.wait_until(|_| !old_directory.exists());
    pool.close_call(&second_call);
    pool.stop_all_hosts();
}

#[test]
fn call_outlives_all_hosts_of_its_group_when_their_deadlines_come_first() {
    let mut pool = Pool::start();
    let call = pool.open_call();
    (20..23).for_each(|id| pool.start_host(id));
    (10..13).for_each(|id| pool.request_departure(id, 2));
    pool.wait_until(|pool| pool.hosts.len() == 3);
    pool.append_record(&call);
    pool.close_call(&call);
    assert_eq!(pool.count_records(call.call_id), 3);
    pool.stop_all_hosts();
}

#[test]
fn hosts_put_back_the_table_that_a_restore_has_lost() {
    let mut pool = Pool::start();
    let call = pool.open_call();
    (10..13).for_each(|id| pool.stop_host(id));
    std::fs::remove_dir_all(pool.root.path().join("archive/groups")).unwrap();
    pool.reader = LogReader::new(&Default::default(), pool.reader.archive().clone());
    (10..13).for_each(|id| pool.start_host(id));
    pool.close_call(&call);
    assert_eq!(pool.count_records(call.call_id), 2);
    pool.stop_all_hosts();
}

#[test]
fn call_survives_a_failure_after_a_host_has_returned_without_its_disk() {
    let [old_id, new_id] = [(); 2].map(|()| {
        let mut ids = std::iter::repeat_with(|| kiln_archive::draw_host_id("c"));
        ids.find(|id| *id as u32 % 10 == 2).unwrap()
    });
    let mut pool = Pool::start_hosts([10, 11, old_id]);
    let has_ready_slot = |pool: &Pool, id| {
        let slots = &pool.read_table().groups[0].slots;
        slots[2].host_id == id && slots.iter().all(|slot| slot.state() == SlotState::Ready)
    };
    pool.wait_until(|pool| has_ready_slot(pool, old_id));
    let call = pool.open_call();
    pool.stop_host(old_id);
    pool.start_host(new_id);
    pool.wait_until(|pool| has_ready_slot(pool, new_id));
    pool.stop_host(11);
    pool.append_record(&call);
    pool.start_host(11);
    pool.close_call(&call);
    pool.stop_all_hosts();
}

#[test]
fn operator_has_a_lost_replica_replaced() {
    let mut pool = Pool::start();
    let call = pool.open_call();
    pool.wait_until(|pool| pool.read_table().groups[0].slots[2].state() == SlotState::Ready);
    pool.stop_host(12);
    pool.start_host(22);
    assert!(vacate_slot(pool.reader.archive(), call.call_id.log_group(), 2).unwrap());
    pool.wait_until(|pool| {
        let slot = &pool.read_table().groups[0].slots[2];
        (slot.host_id, slot.state()) == (22, SlotState::Ready)
    });
    pool.stop_host(11);
    pool.append_record(&call);
    pool.start_host(11);
    pool.close_call(&call);
    pool.stop_all_hosts();
}
