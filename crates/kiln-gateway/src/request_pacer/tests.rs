use super::*;

const ONE_WAY_DELAY: Duration = Duration::from_millis(10);
const SERVICE_TIME: Duration = Duration::from_millis(200);
/// One call in this many is in a consent exchange.
const CALLS_PER_CONSENT: usize = 20;

#[derive(Clone, Copy, Debug)]
enum Limit {
    /// A token bucket that answers with `Retry-After: 1`.
    Rate {
        rate: f64,
        burst_size: f64,
    },
    Concurrency(usize),
}

#[derive(Default)]
struct Carrier {
    /// The tokens taken and not yet refilled, or the requests in progress.
    used_count: f64,
    updated_at: Option<Instant>,
    request_count: usize,
}

/// Returns the delay before a repetition if the request is throttled.
async fn send_request(carrier: &Mutex<Carrier>, limit: Limit) -> Option<Duration> {
    sleep(ONE_WAY_DELAY).await;
    let is_accepted = {
        let mut carrier = carrier.lock();
        let elapsed = (carrier.updated_at.replace(Instant::now())).map(|time| time.elapsed());
        let (refill_rate, capacity) = match limit {
            Limit::Rate { rate, burst_size } => (rate, burst_size),
            Limit::Concurrency(count) => (0.0, count as f64),
        };
        let refilled_count = refill_rate * elapsed.unwrap_or_default().as_secs_f64();
        carrier.used_count = (carrier.used_count - refilled_count).max(0.0);
        let is_accepted = carrier.used_count + 1.0 <= capacity;
        carrier.used_count += f64::from(is_accepted);
        carrier.request_count += 1;
        is_accepted
    };
    let is_concurrency = matches!(limit, Limit::Concurrency(_));
    if is_accepted && is_concurrency {
        sleep(SERVICE_TIME).await;
        carrier.lock().used_count -= 1.0;
    }
    sleep(ONE_WAY_DELAY).await;
    (!is_accepted).then(|| Duration::from_secs((!is_concurrency).into()))
}

/// Returns each call's time to its move in seconds, and the number of requests.
async fn move_calls(call_count: usize, gateway_count: usize, limit: Limit) -> (Vec<f64>, usize) {
    let (carrier, started_at) = (Arc::new(Mutex::new(Carrier::default())), Instant::now());
    let pacers =
        Vec::from_iter((0..gateway_count).map(|_| RequestPacer::new(move || gateway_count)));
    let tasks = Vec::from_iter((0..call_count).map(|index| {
        let pacer = pacers[index / CALLS_PER_CONSENT % gateway_count].clone();
        let carrier = carrier.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(index as u64 * 7919 % 200)).await;
            let ticket = pacer.issue_ticket(match index % CALLS_PER_CONSENT {
                0 => Priority::Consent,
                _ => Priority::Failover,
            });
            loop {
                let permit = pacer.acquire_permit(ticket).await;
                let retry_delay = send_request(&carrier, limit).await;
                permit.record_response(retry_delay.is_some());
                match retry_delay {
                    Some(delay) => sleep(delay).await,
                    None => return started_at.elapsed().as_secs_f64(),
                }
            }
        })
    }));
    let mut durations = Vec::new();
    for task in tasks {
        durations.push(task.await.unwrap());
    }
    (durations, carrier.lock().request_count)
}

#[tokio::test(start_paused = true)]
async fn calls_move_near_the_limit_with_few_requests_and_consent_first() {
    let build_rate = |rate, burst_size| Limit::Rate { rate, burst_size };
    for (call_count, gateway_count, limit, least_seconds) in [
        (120, 2, build_rate(4.0, 4.0), 29.0),
        (13_000, 58, build_rate(500.0, 500.0), 25.0),
        (13_000, 58, build_rate(500.0, 20.0), 26.0),
        (13_000, 4, build_rate(500.0, 50.0), 25.9),
        (120, 2, Limit::Concurrency(1), 24.0),
        (13_000, 58, Limit::Concurrency(100), 26.0),
    ] {
        let (durations, request_count) = move_calls(call_count, gateway_count, limit).await;
        let last_seconds = durations.iter().copied().fold(0.0, f64::max);
        let mean_seconds = durations.iter().sum::<f64>() / call_count as f64;
        let consent_seconds = durations.iter().step_by(CALLS_PER_CONSENT).sum::<f64>()
            / (call_count / CALLS_PER_CONSENT) as f64;
        let summary = format!(
            "{limit:?}, {gateway_count} gateways: last {last_seconds:.1} s of {least_seconds}, mean \
             {mean_seconds:.1} s, consent {consent_seconds:.1} s, {request_count} requests for {call_count}"
        );
        println!("{summary}");
        assert!(last_seconds <= 1.2 * least_seconds, "{summary}");
        assert!(
            request_count <= 2 * call_count + 20 * last_seconds as usize,
            "{summary}"
        );
        assert!(consent_seconds <= 0.6 * mean_seconds, "{summary}");
    }
}

#[tokio::test(start_paused = true)]
async fn carrier_without_a_limit_delays_no_request() {
    let (durations, request_count) = move_calls(2000, 2, Limit::Concurrency(2000)).await;
    assert!(durations.iter().all(|seconds| *seconds < 0.45));
    assert_eq!(request_count, 2000);
}

#[tokio::test(start_paused = true)]
async fn unused_permit_goes_to_the_most_urgent_request_and_pacing_ends() {
    let pacer = RequestPacer::new(|| 100);
    let [unused, throttled] = [(); 2].map(|()| pacer.try_acquire_permit().unwrap());
    throttled.record_response(true);
    assert!(pacer.try_acquire_permit().is_none());
    let [planned, cancelled, failover] = [Priority::Planned, Priority::Consent, Priority::Failover]
        .map(|priority| pacer.acquire_permit(pacer.issue_ticket(priority)));
    let started_at = Instant::now();
    drop((cancelled, unused));
    failover.await.record_response(true);
    assert_eq!(started_at.elapsed(), Duration::ZERO);
    planned.await.record_response(true);
    assert!(started_at.elapsed() >= Duration::from_millis(500));
    sleep(2 * PACING_PERIOD).await;
    assert!(
        [(); 9]
            .map(|()| pacer.try_acquire_permit())
            .iter()
            .all(Option::is_some)
    );
}
