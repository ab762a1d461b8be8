//! Requests reach only the workers of their agent, in a version that can read their state.

use kiln_protocol::dialogue::{AgentId, StepInput};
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
                prompts: [("greeting".into(), "Hello.".into())].into(),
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
        self.submit_agent_request(name, version);
        self.requests.pop_front().map(|received| received.worker)
    }

    fn submit_agent_request(&mut self, name: &str, version: u32) {
        let kind = match self.stage {
            Stage::Tool => request::Kind::Tool(Default::default()),
            _ => request::Kind::Reasoning(StepInput {
                state: "{}".into(),
                ..Default::default()
            }),
        };
        let request = Request {
            request_id: self.scheduler.jobs.len() as u64,
            kind: Some(kind),
            agent: Some(AgentId {
                name: name.into(),
                version,
            }),
            ..Default::default()
        };
        self.scheduler
            .start_request(CALL_INDEX, request, Urgency::Unknown, self.now);
        self.run_iteration();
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
    let mut fixture = Fixture::new(Stage::Reasoning, 0, SchedulerSettings::default());
    for version in 0..3 {
        fixture.connect_agent_worker(version, "booking", version);
    }
    let workers = [1; 5].map(|version| fixture.start_agent_request("booking", version).unwrap());
    assert!(
        workers[0] == 1 && workers.contains(&2) && !workers.contains(&0),
        "{workers:?}"
    );
}

#[test]
fn tool_request_stays_on_the_version_that_planned_it_until_that_is_gone() {
    let mut fixture = Fixture::new(Stage::Tool, 0, SchedulerSettings::default());
    for version in 0..3 {
        fixture.connect_agent_worker(version, "booking", version);
    }
    assert_eq!(
        [1; 5].map(|version| fixture.start_agent_request("booking", version)),
        [Some(1); 5]
    );
    fixture.advance_time(1);
    fixture.disconnect_worker(1);
    assert_eq!(fixture.start_agent_request("booking", 1), Some(2));
}

#[test]
fn call_waits_for_its_version_to_restart_without_blocking_older_calls() {
    let mut fixture = Fixture::new(Stage::Reasoning, 0, SchedulerSettings::default());
    for version in [2, 0] {
        fixture.submit_agent_request("booking", version);
    }
    for version in [0, 2] {
        fixture.connect_agent_worker(version, "booking", version);
        fixture.advance_time(100);
        let received = fixture.take_request();
        assert_eq!(
            (received.worker, received.request.agent.unwrap().version),
            (version, version)
        );
    }
    // A later restart has its own delay.
    fixture.scheduler.remove_call(CALL_INDEX, fixture.now);
    fixture.advance_time(30_000);
    fixture.disconnect_worker(2);
    assert_eq!(fixture.start_agent_request("booking", 2), None);
}

#[test]
fn older_worker_gets_no_request_however_long_the_version_is_absent() {
    for stage in [Stage::Reasoning, Stage::Tool] {
        let mut fixture = Fixture::new(stage, 0, SchedulerSettings::default());
        fixture.connect_agent_worker(1, "booking", 1);
        for _ in 0..3 {
            assert_eq!(fixture.start_agent_request("booking", 2), None, "{stage:?}");
            fixture.advance_time(35_000);
            fixture.scheduler.remove_call(CALL_INDEX, fixture.now);
        }
        assert_eq!(fixture.start_agent_request("booking", 1), Some(1));
        fixture.connect_agent_worker(3, "booking", 3);
        assert_eq!(fixture.start_agent_request("booking", 2), Some(3));
    }
}

#[test]
fn status_has_the_newest_tool_version_of_each_agent() {
    let mut fixture = Fixture::new(Stage::Reasoning, 0, SchedulerSettings::default());
    fixture.connect_agent_worker(0, "survey", 1);
    fixture.stage = Stage::Tool;
    for version in 1..4 {
        fixture.connect_agent_worker(version, "booking", version);
    }
    fixture.disconnect_worker(3);
    let mut status = Default::default();
    fixture.scheduler.add_to_status(&mut status);
    assert_eq!(status.tool_versions, [("booking".into(), 2)].into());
}

#[test]
fn agent_that_has_lost_its_tool_workers_takes_no_call() {
    let mut fixture = Fixture::new(Stage::Reasoning, 0, SchedulerSettings::default());
    fixture.connect_agent_worker(0, "booking", 0);
    assert!(fixture.scheduler.reaches_agent("booking"));
    fixture.stage = Stage::Tool;
    fixture.connect_agent_worker(1, "booking", 0);
    assert!(fixture.scheduler.reaches_agent("booking"));
    fixture.disconnect_worker(1);
    assert!(!fixture.scheduler.reaches_agent("booking"));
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

#[test]
fn tool_retry_changes_its_worker_but_not_its_version() {
    let mut fixture = Fixture::new(Stage::Tool, 0, SchedulerSettings::default());
    for (worker, version) in [(0, 1), (1, 2), (REMOTE_WORKER, 1)] {
        fixture.connect_agent_worker(worker, "default", version);
    }
    let retry_request =
        |fixture: &mut Fixture| super::health::retry_background_request(fixture, 1, 30_000);
    assert_eq!(
        [(); 2].map(|()| retry_request(&mut fixture)),
        [0, REMOTE_WORKER]
    );
    fixture.disconnect_worker(REMOTE_WORKER);
    assert_eq!([(); 2].map(|()| retry_request(&mut fixture)), [0, 0]);
}

#[test]
fn prompts_are_synthesized_again_once_their_worker_has_left() {
    let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
    let texts = kiln_agent::Prompts::with_greeting("Hello.");
    let mut agents = crate::agents::Agents::new(Default::default(), Default::default(), &texts);
    let mut prompts = kiln_call::Prompts::default();
    // The samples of a worker's audio are its number.
    let mut find_greeting_worker = |fixture: &mut Fixture| {
        for _ in 0..1_000 {
            agents.advance_synthesis(&mut fixture.scheduler, fixture.now);
            fixture.advance_time(10);
            while let Some(received) = fixture.requests.pop_front() {
                let Some(request::Kind::Tts(tts)) = &received.request.kind else {
                    panic!("expected a tts request");
                };
                let word_count = tts.text.split(' ').count();
                let chunk = AudioChunk {
                    word_frame_counts: vec![1; word_count],
                    audio: vec![received.worker as u8; 160 * word_count].into(),
                    is_last: true,
                };
                fixture.send_response(&received, response::Kind::Chunk(chunk));
            }
            while let Some(result) = fixture.scheduler.poll_response() {
                agents.handle_prompt_response(
                    result.response,
                    &mut prompts,
                    &mut fixture.scheduler,
                    fixture.now,
                );
            }
        }
        prompts.get_prompt(kiln_call::PromptKind::Greeting).audio[0][0]
    };
    assert_eq!(find_greeting_worker(&mut fixture), 0);
    fixture.connect_worker(1);
    fixture.disconnect_worker(0);
    assert_eq!(find_greeting_worker(&mut fixture), 1);
}

#[test]
fn speech_requests_go_to_the_pool_and_voice_of_their_language() {
    let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
    let connection = ConnectionId::new(1, 0);
    (fixture.scheduler).handle_accepted(connection, "spanish".into(), true);
    let message = FromWorker {
        load: Some(fixture.build_load()),
        pool: Some("spanish".into()),
        ..Default::default()
    };
    (fixture.scheduler)
        .handle_message(connection, message.encode_to_vec().into(), fixture.now)
        .unwrap();
    let mut texts = kiln_agent::Prompts::with_greeting("Hello.");
    texts.translations.push(kiln_agent::Prompts {
        language: "es".into(),
        ..kiln_agent::Prompts::with_greeting("Hola.")
    });
    let spanish_voice = crate::Voice {
        tts_pool: Some("spanish".into()),
        name: Some("lucia".into()),
        language: Some("es-MX".into()),
        ..Default::default()
    };
    let voices = crate::AgentVoices {
        languages: [("es".into(), spanish_voice)].into(),
        ..Default::default()
    };
    let voices = [(kiln_protocol::DEFAULT_AGENT.into(), voices)].into();
    let mut agents = crate::agents::Agents::new(Default::default(), voices, &texts);
    agents.advance_synthesis(&mut fixture.scheduler, fixture.now);
    fixture.advance_time(10);
    let find_prompt = |text: &str| {
        let received = (fixture.requests.iter()).find(
            |received| matches!(&received.request.kind, Some(request::Kind::Tts(tts)) if tts.text == text),
        );
        (
            received.unwrap().worker,
            received.unwrap().request.speech.clone(),
        )
    };
    assert_eq!(find_prompt("Hello."), (0, None));
    let (worker, options) = find_prompt("Hola.");
    let spanish = options.as_ref().unwrap();
    assert_eq!(
        (worker, spanish.voice(), spanish.language()),
        (1, "lucia", "es-MX")
    );
    let request = Request {
        kind: Some(request::Kind::Tts(Default::default())),
        ..Default::default()
    };
    let request = agents.address_request(Default::default(), 0, Some("es".into()), request);
    assert_eq!(request.speech, options);
}

#[test]
fn language_of_the_cluster_file_overrides_that_of_the_agent() {
    let mut voices = crate::AgentVoices::default();
    voices.default.language = Some("de".into());
    let voices = [(kiln_protocol::DEFAULT_AGENT.into(), voices)].into();
    let texts = kiln_agent::Prompts::with_greeting("Guten Tag.");
    let agents = crate::agents::Agents::new(Default::default(), voices, &texts);
    let request = Request {
        kind: Some(request::Kind::Asr(Default::default())),
        ..Default::default()
    };
    let request = agents.address_request(Default::default(), 0, None, request);
    assert_eq!(request.speech.unwrap().language(), "de");
}
