//! Requests reach only the workers of their agent, in a version that can read their state.

use kiln_protocol::dialogue::AgentId;
use kiln_protocol::worker::AgentDescription;

use super::*;

impl Fixture {
    fn connect_agent_worker(&mut self, worker: u32, name: &str, version: u32) {
        let (connection, id) = (
            ConnectionId::new(worker, 0),
            AgentId {
                name: name.into(),
                version,
            },
        );
        self.scheduler
            .handle_accepted(connection, worker.to_string(), true);
        let message = FromWorker {
            load: Some(self.build_load()),
            agent: Some(AgentDescription {
                id,
                ..Default::default()
            }),
            ..Default::default()
        };
        self.scheduler
            .handle_message(connection, message.encode_to_vec().into(), self.now)
            .unwrap();
    }

    /// Returns the worker that gets the request, if any does.
    fn start_agent_request(&mut self, name: &str, version: u32) -> Option<u32> {
        let request = Request {
            request_id: self.scheduler.jobs.len() as u64,
            kind: Some(request::Kind::Tool(Default::default())),
            agent: Some(AgentId {
                name: name.into(),
                version,
            }),
            ..Default::default()
        };
        self.scheduler
            .start_request(CALL_INDEX, request, Urgency::Unknown, self.now);
        self.run_iteration();
        self.requests.pop_front().map(|received| received.worker)
    }
}

#[test]
fn agent_without_workers_neither_borrows_nor_blocks_others() {
    let mut fixture = Fixture::new(Stage::Tool, 1, SchedulerSettings::default());
    assert_eq!(fixture.start_agent_request("booking", 0), None);
    assert_eq!(fixture.start_agent_request("default", 0), Some(0));
    fixture.connect_agent_worker(1, "booking", 0);
    assert_eq!(fixture.start_agent_request("booking", 0), Some(1));
}

#[test]
fn call_keeps_its_version_and_overflows_only_to_a_newer_one() {
    let mut fixture = Fixture::new(Stage::Tool, 0, SchedulerSettings::default());
    for version in 0..3 {
        fixture.connect_agent_worker(version, "booking", version);
    }
    let workers = [1; 5].map(|version| fixture.start_agent_request("booking", version).unwrap());
    assert!(
        workers[0] == 1 && workers.contains(&2) && !workers.contains(&0),
        "{workers:?}"
    );
    // After a rollback, an older version is better than none.
    assert!(fixture.start_agent_request("booking", 9).is_some());
}

#[test]
fn late_tool_request_counts_only_in_the_pool_of_its_agent() {
    // With 0 default workers, the agent's worker index is out of the default pool's range.
    for default_worker_count in [0, 1] {
        let mut fixture = Fixture::new(
            Stage::Tool,
            default_worker_count,
            SchedulerSettings::default(),
        );
        fixture.connect_agent_worker(1, "booking", 0);
        assert_eq!(fixture.start_agent_request("booking", 0), Some(1));
        fixture.advance_time(20_000);
        let [default_rate, agent_rate] = [None, Some("booking")].map(|name| {
            let pool_index = fixture.scheduler.get_pool_index(Stage::Tool, name);
            fixture.scheduler.pools[pool_index].failure_rate
        });
        assert!(default_rate == 0.0 && agent_rate > 0.0);
    }
}
