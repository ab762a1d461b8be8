use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::anyhow;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const NOW: Timestamp = Timestamp::ZERO;

/// A step that blocks until the test sends its result.
struct PendingStep {
    request_id: u64,
    audio_count: usize,
    result: Sender<Result<Progress>>,
}

struct ManualEngine(Sender<PendingStep>);
struct ManualJob(u64, Sender<PendingStep>);

impl Engine for ManualEngine {
    fn get_stage(&self) -> Stage {
        Stage::Asr
    }

    fn get_slots_per_thread(&self) -> u32 {
        4
    }

    fn warm_up(&self) -> Result<()> {
        Ok(())
    }

    fn create_job(&self, request: Request, _deadline: Instant) -> Box<dyn Job> {
        Box::new(ManualJob(request.request_id, self.0.clone()))
    }
}

impl Job for ManualJob {
    fn run_step(&mut self, context: &mut StepContext) -> Result<Progress> {
        let (result, receiver) = channel();
        let _ = self.1.send(PendingStep {
            request_id: self.0,
            audio_count: context.audio.len(),
            result,
        });
        receiver.recv()?
    }
}

struct Fixture {
    model: SpeechModel,
    steps: Receiver<PendingStep>,
}

impl Fixture {
    fn new() -> Self {
        let (sender, steps) = channel();
        Self {
            model: SpeechModel::start(ManualEngine(sender), 1, || {}).unwrap(),
            steps,
        }
    }

    fn start_job(&mut self, request_id: u64, slack_ms: u32) {
        let request = Request {
            request_id,
            slack_ms: Some(slack_ms),
            ..Default::default()
        };
        self.model.start_job(NOW, JobId(request_id), request);
    }

    #[track_caller]
    fn expect_step(&self, request_id: u64) -> PendingStep {
        let step = self.steps.recv_timeout(TIMEOUT).unwrap();
        assert_eq!(step.request_id, request_id);
        step
    }

    fn take_events(&mut self) -> Vec<JobEvent> {
        std::iter::from_fn(|| self.model.poll_event(NOW)).collect()
    }
}

#[test]
fn aborted_job_takes_no_further_step_and_keeps_its_slot_until_it_stops() {
    let mut fixture = Fixture::new();
    fixture.start_job(0, 0);
    let step = fixture.expect_step(0);
    fixture.start_job(1, 0);
    fixture.start_job(2, 600_000);
    fixture.model.abort_job(NOW, JobId(0));
    fixture.model.abort_job(NOW, JobId(1));
    assert_eq!(fixture.take_events(), [JobEvent::Finished(JobId(1), NOW)]);
    step.result
        .send(Ok(Progress::Runnable(Instant::now())))
        .unwrap();
    let _step = fixture.expect_step(2);
    assert_eq!(fixture.take_events(), [JobEvent::Finished(JobId(0), NOW)]);
}

#[test]
fn urgent_job_runs_between_the_steps_of_another_and_fails_alone() {
    let mut fixture = Fixture::new();
    fixture.start_job(0, 0);
    let step = fixture.expect_step(0);
    fixture.start_job(1, 0);
    step.result
        .send(Ok(Progress::Runnable(Instant::now() + TIMEOUT)))
        .unwrap();
    fixture
        .expect_step(1)
        .result
        .send(Err(anyhow!("invalid input")))
        .unwrap();
    let _step = fixture.expect_step(0);
    let failure = JobEvent::Output(JobId(1), build_failure(FailureReason::Error));
    assert_eq!(
        fixture.take_events(),
        [failure, JobEvent::Finished(JobId(1), NOW)]
    );
}

#[test]
fn audio_that_arrives_during_a_step_starts_another() {
    let mut fixture = Fixture::new();
    fixture.start_job(0, 0);
    let step = fixture.expect_step(0);
    fixture
        .model
        .push_audio(NOW, JobId(0), StreamAudio::default());
    step.result.send(Ok(Progress::AwaitingAudio)).unwrap();
    assert_eq!(fixture.expect_step(0).audio_count, 1);
}
