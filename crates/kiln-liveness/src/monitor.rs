//! The link monitor.

use std::time::Duration;

use kiln_protocol::node::Problem;
use kiln_protocol::{Timestamp, ZONE_COUNT};

use crate::results::{
    PACKET_KIND_INDEX, RESULT_KINDS, ResultHistory, WORK_KIND_INDEX, compute_baseline,
};

/// The longest round trip of a healthy link. With batching, audio then still passes the 80 ms fence.
pub const MAX_LINK_DELAY: Duration = Duration::from_millis(60);
/// A longer interval between two readings of the clock means that this process did not run.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(80);
/// How far the clock advances across a pause, so that the timeouts of a starved process still expire.
const PAUSE_STEP: Duration = Duration::from_millis(20);
const GRACE_PERIOD: Duration = Duration::from_millis(500);
/// The silence timeout in a grace period, and the longest that returning peers extend the period.
const GRACE_TIMEOUT: Duration = Duration::from_secs(3);
/// A link is `Slow` once every message of this long has been late.
const SLOW_TIMEOUT: Duration = Duration::from_secs(1);
/// Starved nodes are late in turn, so a shorter time in good health does not show a better node.
const STABLE_DURATION: Duration = Duration::from_secs(2);
/// How long a stall counts for [`LinkMonitor::with_stall_tolerance`].
const STALL_HISTORY_DURATION: Duration = Duration::from_secs(30);

/// That tolerance applies if more than one peer in this many has stalled.
const PEERS_PER_STALLED_PEER: usize = 4;

/// A peer is reported once it has been avoided for this long. Short slow spells are normal.
const REPORT_DELAY: Duration = Duration::from_secs(10);

/// A peer's health, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkState {
    /// It answers in time.
    Healthy,
    /// It answers late, loses packets, or fails work that its peers complete.
    Slow,
    /// It has been silent for half the timeout, or for longer in a grace period.
    Suspect,
    /// It is disconnected, has never been heard, or is silent in either direction.
    Down,
}

/// Why a peer is avoided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AvoidanceReason {
    /// [`LinkState::Down`].
    Down,
    /// Its messages are late.
    Slow,
    /// Its link loses more packets than those of its peers.
    Lossy,
    /// It fails or delays work that its peers complete.
    Failing,
}

/// What one message shows about its link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heartbeat {
    /// How long the peer had received nothing from this process.
    pub outbound_silence: Duration,
    /// The round trip exceeded [`MAX_LINK_DELAY`], or the peer reports that it cannot serve calls.
    pub is_late: bool,
    /// The agreed interval between the messages of an idle link, which does not count as silence.
    pub idle_interval: Duration,
}

/// All times are values of the monitor's clock.
#[derive(Default)]
struct Link {
    /// When messages last passed in both directions.
    heard_at: Option<Timestamp>,
    /// See [`Heartbeat::idle_interval`].
    idle_interval: Duration,
    zone: u32,
    is_up: bool,
    late_since: Option<Timestamp>,
    /// The last time that the link was unhealthy, or late for longer than `lateness_timeout`.
    unhealthy_at: Timestamp,
    added_at: Timestamp,
    /// Until this time, the peer has recently been silent or late by itself, outside a grace period.
    erratic_until: Timestamp,
    /// Until this time, the peer has recently returned from a short silence.
    stall_expires_at: Timestamp,
    results: [ResultHistory; RESULT_KINDS.len()],
}

impl Link {
    fn measure_silence(&self, clock: Timestamp) -> Duration {
        (self.heard_at).map_or(Duration::MAX, |time| clock - (time + self.idle_interval))
    }

    fn is_late_for(&self, duration: Duration, clock: Timestamp) -> bool {
        self.late_since.is_some_and(|time| clock - time >= duration)
    }

    fn get_avoidance_reason(&self, clock: Timestamp) -> Option<AvoidanceReason> {
        if !self.is_up {
            Some(AvoidanceReason::Down)
        } else if self.is_late_for(SLOW_TIMEOUT, clock) {
            Some(AvoidanceReason::Slow)
        } else {
            (self.results.iter()).find_map(|history| history.get_avoidance_reason(clock))
        }
    }
}

/// Monitors the links to a set of interchangeable peers, which the user names by dense indexes.
///
/// Its clock leaves out this process's pauses. After a pause of half the silence timeout, or while most
/// peers of most zones are silent, the fault is probably not theirs, so a grace period lengthens the timeout.
/// Call [`Self::update_links`] at least every 50 ms, after handling the messages that have arrived.
pub struct LinkMonitor {
    silence_timeout: Duration,
    /// A peer that has been late for this long is not stable.
    lateness_timeout: Duration,
    tolerates_stalls: bool,
    links: Vec<Option<Link>>,
    /// The latest `now`, less `paused_duration`.
    clock: Timestamp,
    paused_duration: Duration,
    /// The part of `paused_duration` that `update_links` has not returned yet.
    unreported_pause: Duration,
    /// The last time at which a grace period had a cause.
    grace_started_at: Timestamp,
    grace_until: Timestamp,
    /// Until this time, work may be late because of this process's last pause.
    pause_affects_until: Timestamp,
    /// The failure rates of a typical peer.
    baselines: [f64; RESULT_KINDS.len()],
    has_new_results: bool,
}

impl LinkMonitor {
    /// Creates a monitor whose peers are `Down` after `silence_timeout`. They must be heard at
    /// intervals of less than half of it.
    pub fn new(silence_timeout: Duration) -> Self {
        Self {
            silence_timeout,
            lateness_timeout: silence_timeout,
            tolerates_stalls: false,
            links: Vec::new(),
            clock: Timestamp::ZERO,
            paused_duration: Duration::ZERO,
            unreported_pause: Duration::ZERO,
            grace_started_at: Timestamp::ZERO,
            grace_until: Timestamp::ZERO,
            pause_affects_until: Timestamp::ZERO,
            baselines: Default::default(),
            has_new_results: false,
        }
    }

    /// Doubles the timeout while over a quarter of the peers, and at least two, have recently returned from silences of about its length.
    /// Moving work between such peers would interrupt it again and again.
    pub fn with_stall_tolerance(mut self) -> Self {
        self.tolerates_stalls = true;
        self
    }

    /// Sets how long a peer's messages may be late before it is not stable. The default is the silence timeout.
    pub fn with_lateness_timeout(mut self, lateness_timeout: Duration) -> Self {
        self.lateness_timeout = lateness_timeout;
        self
    }

    /// Returns `now` less the time for which this process has been paused.
    pub fn read_clock(&mut self, now: Timestamp) -> Timestamp {
        let elapsed = (now - self.paused_duration) - self.clock;
        if elapsed > PAUSE_THRESHOLD && self.clock != Timestamp::ZERO {
            self.paused_duration += elapsed - PAUSE_STEP;
            self.unreported_pause += elapsed - PAUSE_STEP;
            self.clock += PAUSE_STEP;
            self.pause_affects_until = self.clock + GRACE_PERIOD;
            if elapsed >= self.silence_timeout / 2 {
                self.start_grace_period();
            }
        } else {
            self.clock += elapsed;
        }
        self.clock
    }

    /// Adds a peer, which is `Down` until its first message.
    pub fn add_peer(&mut self, index: usize) {
        self.add_peer_in_zone(index, 0);
    }

    /// The same for a peer in `zone`. The silence of one zone starts no grace period, however many
    /// of the peers it has.
    pub fn add_peer_in_zone(&mut self, index: usize, zone: u32) {
        if self.links.len() <= index {
            self.links.resize_with(index + 1, || None);
        }
        self.links[index] = Some(Link {
            unhealthy_at: self.clock,
            added_at: self.clock,
            zone,
            ..Link::default()
        });
    }

    /// Removes a peer whose connection has closed.
    pub fn remove_peer(&mut self, index: usize) {
        self.links[index] = None;
    }

    /// Records a message from the peer at `index`.
    pub fn record_heartbeat(&mut self, now: Timestamp, index: usize, heartbeat: Heartbeat) {
        let (clock, timeout) = (self.read_clock(now), self.silence_timeout);
        // The peer measured its silence while the previous interval may still have applied.
        let idle_interval = (self.get_link_mut(index).idle_interval).max(heartbeat.idle_interval);
        let outbound_silence = heartbeat.outbound_silence.saturating_sub(idle_interval);
        let is_two_way = outbound_silence < timeout / 2;
        let silence = self.get_link_mut(index).measure_silence(clock);
        if is_two_way && (timeout / 2..timeout * 2).contains(&silence) && !self.is_in_grace_period()
        {
            self.get_link_mut(index).stall_expires_at = clock + STALL_HISTORY_DURATION;
        }
        match self.get_state(index) {
            LinkState::Suspect if is_two_way && self.is_in_grace_period() => {
                self.grace_until =
                    (clock + GRACE_PERIOD).min(self.grace_started_at + GRACE_TIMEOUT);
            }
            LinkState::Down if is_two_way && self.count_live_peers() == 0 => {
                // The fault was probably in this process's network, so the others get time to return.
                for link in self.links.iter_mut().flatten() {
                    if link.heard_at.is_some() {
                        (link.heard_at, link.is_up) = (Some(clock - timeout), true);
                    }
                }
                if self.count_live_peers() > 1 {
                    self.start_grace_period();
                }
            }
            _ => {}
        }
        let link = self.get_link_mut(index);
        link.heard_at = link.heard_at.max(Some(clock - outbound_silence));
        link.idle_interval = heartbeat.idle_interval;
        link.is_up |= is_two_way;
        link.late_since = (heartbeat.is_late).then(|| link.late_since.unwrap_or(clock));
    }

    /// Records that the peer at `index` is late because of its own load. That does not make it `Slow`,
    /// but while every peer is so, a silent one is probably starved and gets the longer timeout.
    pub fn record_saturation(&mut self, index: usize) {
        self.get_link_mut(index).erratic_until = self.clock + STABLE_DURATION;
    }

    /// Restarts the timeout of a peer from which no message is expected, unless it is `Down`.
    pub fn excuse_silence(&mut self, index: usize) {
        let clock = self.clock;
        let link = self.get_link_mut(index);
        if link.is_up {
            link.heard_at = Some(clock);
        }
    }

    /// Records whether the peer at `index` failed or delayed one unit of work.
    pub fn record_result(&mut self, index: usize, is_failure: bool) {
        self.record_results(index, WORK_KIND_INDEX, (is_failure.into(), 1));
    }

    /// Records that the link to the peer at `index` lost `lost_count` of `sent_count` packets.
    pub fn record_packets(&mut self, index: usize, lost_count: u32, sent_count: u32) {
        self.record_results(index, PACKET_KIND_INDEX, (lost_count, sent_count));
    }

    fn record_results(&mut self, index: usize, kind_index: usize, counts: (u32, u32)) {
        let (clock, baseline) = (self.clock, self.baselines[kind_index]);
        // After a stall all work is late, whoever did it.
        if !self.has_recent_stall() {
            let history = &mut self.get_link_mut(index).results[kind_index];
            history.record_results(counts, &RESULT_KINDS[kind_index], baseline, clock);
            self.has_new_results = true;
        }
    }

    /// Applies the timeouts. Returns how long this process has been paused since the last call.
    pub fn update_links(&mut self, now: Timestamp) -> Duration {
        let clock = self.read_clock(now);
        let peer_count = self.links.iter().flatten().count();
        let healthy_indexes =
            (0..self.links.len()).filter(|index| self.get_state(*index) == LinkState::Healthy);
        let lacks_healthy_peers = 2 * healthy_indexes.count() < peer_count;
        if self.are_most_zones_silent() {
            self.start_grace_period();
        }
        // Starved peers are silent in turn, and a move between them only adds to their load.
        let is_in_grace_period = self.is_in_grace_period();
        let are_all_erratic = self.links.iter().flatten().all(|link| {
            link.measure_silence(clock) >= self.silence_timeout / 2 || clock < link.erratic_until
        });
        let stalled_links =
            (self.links.iter().flatten()).filter(|link| clock < link.stall_expires_at);
        let timeout = if is_in_grace_period || are_all_erratic {
            GRACE_TIMEOUT.max(self.silence_timeout)
        } else if self.tolerates_stalls
            && stalled_links.count() > (peer_count / PEERS_PER_STALLED_PEER).max(1)
        {
            self.silence_timeout * 2
        } else {
            self.silence_timeout
        };
        let has_stable_peer = (0..self.links.len()).any(|index| self.is_stable(index));
        for link in self.links.iter_mut().flatten() {
            let silence = link.measure_silence(clock);
            link.is_up &= silence < timeout;
            if link.is_up
                && !is_in_grace_period
                && (silence >= self.silence_timeout / 2
                    || link.is_late_for(self.lateness_timeout, clock))
            {
                link.erratic_until = clock + STABLE_DURATION;
            }
            if silence >= self.silence_timeout
                || link.is_late_for(self.lateness_timeout, clock)
                || link.get_avoidance_reason(clock).is_some()
            {
                link.unhealthy_at = clock;
            }
            // A saturated link is quick again as soon as it is avoided, so only work can clear it.
            // One that stays late without its load is not saturated.
            if has_stable_peer
                && link.is_up
                && link.is_late_for(SLOW_TIMEOUT, clock)
                && !link.is_late_for(SLOW_TIMEOUT * 2, clock)
            {
                link.results[WORK_KIND_INDEX].start_avoidance(AvoidanceReason::Slow, clock);
            }
            if lacks_healthy_peers {
                link.results[WORK_KIND_INDEX].shorten_avoidance();
            }
        }
        if std::mem::take(&mut self.has_new_results) {
            self.baselines = std::array::from_fn(|kind_index| {
                let live_links = self.links.iter().flatten().filter(|link| link.is_up);
                compute_baseline(live_links.map(|link| &link.results[kind_index]), clock)
            });
        }
        std::mem::take(&mut self.unreported_pause)
    }

    /// Returns the state of the peer at `index`. An unknown peer is `Down`.
    pub fn get_state(&self, index: usize) -> LinkState {
        match self.find_link(index).filter(|link| link.is_up) {
            None => LinkState::Down,
            Some(link) if link.measure_silence(self.clock) >= self.silence_timeout / 2 => {
                LinkState::Suspect
            }
            Some(link) if link.get_avoidance_reason(self.clock).is_some() => LinkState::Slow,
            Some(_) => LinkState::Healthy,
        }
    }

    /// Returns whether the messages of the peer at `index` have been late for a quarter of the time that makes it `Slow`.
    pub fn is_late(&self, index: usize) -> bool {
        (self.find_link(index)).is_some_and(|link| link.is_late_for(SLOW_TIMEOUT / 4, self.clock))
    }

    /// Returns why the peer at `index` is `Down` or `Slow`.
    pub fn get_avoidance_reason(&self, index: usize) -> Option<AvoidanceReason> {
        self.find_link(index)?.get_avoidance_reason(self.clock)
    }

    /// Returns whether the link to the peer at `index` loses more packets than those of its peers.
    pub fn is_lossy(&self, index: usize) -> bool {
        (self.find_link(index))
            .and_then(|link| link.results[PACKET_KIND_INDEX].get_avoidance_reason(self.clock))
            .is_some()
    }

    /// Describes the peer at `index` if it is `Down`, or has been avoided for 10 s.
    pub fn build_problem(&self, index: usize, peer_name: &str) -> Option<Problem> {
        let link = self.find_link(index)?;
        let reason = match link.is_up {
            false => AvoidanceReason::Down,
            true if link.is_late_for(REPORT_DELAY, self.clock) => AvoidanceReason::Slow,
            true => (link.results.iter())
                .find_map(|history| history.find_lasting_fault(REPORT_DELAY, self.clock))?,
        };
        let detail = match reason {
            AvoidanceReason::Down if link.heard_at.is_some() => "it is connected but silent",
            AvoidanceReason::Down if self.clock - link.added_at < REPORT_DELAY => return None,
            AvoidanceReason::Down => "it has never answered",
            AvoidanceReason::Lossy => "its link loses packets",
            AvoidanceReason::Slow => {
                "its messages are over 60 ms late, or it reports that it cannot serve calls"
            }
            AvoidanceReason::Failing => "it fails or delays work that its peers complete",
        };
        Some(Problem {
            kind: "node_avoided".to_owned(),
            subject: peer_name.to_owned(),
            detail: detail.to_owned(),
        })
    }

    /// Returns the share of its capacity that the peer at `index` is trusted with. After a fault it
    /// is 0 until the peer completes work, and then rises to 1 in about the time of its avoidance.
    pub fn compute_trusted_share(&self, index: usize) -> f64 {
        (self.find_link(index)).map_or(0.0, |link| {
            link.results[WORK_KIND_INDEX].compute_share(self.clock)
        })
    }

    /// Returns whether the peer at `index` may get calls that could stay where they are.
    pub fn is_stable(&self, index: usize) -> bool {
        !self.is_in_grace_period()
            && self.get_state(index) == LinkState::Healthy
            && (self.find_link(index))
                .is_some_and(|link| self.clock - link.unhealthy_at >= STABLE_DURATION)
    }

    /// Returns whether late work may be due to a grace period's cause, or to a shorter pause of this process.
    pub fn has_recent_stall(&self) -> bool {
        self.clock < self.grace_until.max(self.pause_affects_until)
    }

    /// Returns whether this process or most of its peers have just stalled.
    pub fn is_in_grace_period(&self) -> bool {
        self.clock < self.grace_until
    }

    /// Counts the peers that are not `Down`.
    pub fn count_live_peers(&self) -> usize {
        let links = self.links.iter().flatten();
        links.filter(|link| link.is_up).count()
    }

    /// Returns whether most live peers are `Suspect` in most of the zones that have any.
    fn are_most_zones_silent(&self) -> bool {
        let mut counts = [(0, 0); ZONE_COUNT as usize];
        for link in self.links.iter().flatten().filter(|link| link.is_up) {
            let (suspect_count, live_count) = &mut counts[(link.zone % ZONE_COUNT) as usize];
            *suspect_count +=
                usize::from(link.measure_silence(self.clock) >= self.silence_timeout / 2);
            *live_count += 1;
        }
        let live_zones = counts.iter().filter(|(_, live_count)| *live_count > 0);
        let silent_zones = (live_zones.clone())
            .filter(|(suspect_count, live_count)| 2 * suspect_count > *live_count);
        2 * silent_zones.count() > live_zones.count()
    }

    fn start_grace_period(&mut self) {
        (self.grace_started_at, self.grace_until) = (self.clock, self.clock + GRACE_PERIOD);
    }

    fn find_link(&self, index: usize) -> Option<&Link> {
        self.links.get(index)?.as_ref()
    }

    fn get_link_mut(&mut self, index: usize) -> &mut Link {
        (self.links[index].as_mut()).expect("`index` was passed to `add_peer`")
    }
}
