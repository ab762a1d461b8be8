//! A call's sources and its owner, and the order in which their decisions are made.
//!
//! An input only updates state. [`MediaPaths::advance`] then compares the state with what should be
//! logged and announced, so the order of inputs needs no special cases.

mod deferral;
mod lifetime;
mod owner;
mod roles;
mod source;

use std::time::Duration;

use kiln_protocol::frame::{CallerFrame, FrameAck};
use kiln_protocol::ingest::SourceKind;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, Record, SourceStarted};
use kiln_protocol::{FRAME_DURATION, Timestamp};

use self::lifetime::RESTART_CHECK_INTERVAL;
use self::owner::{Ownership, REDIRECT_TIMEOUT};
pub use self::source::Attachment;
use self::source::{Phase, Source};
use crate::{Effect, LogMark, Merger, Route, SequenceError};

/// What a controller knows of a source's gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum GatewayHealth {
    /// The gateway keeps its calls.
    Healthy,
    /// The gateway works, but its calls should move.
    Leaving {
        /// Whether this call may move now.
        may_interrupt: bool,
    },
    /// The gateway is presumed to have failed.
    Down,
}

/// The controller's view of the gateways. No safety property depends on it.
pub trait Gateways {
    /// Returns the health of the client of `route`.
    fn get_health(&self, route: Route) -> GatewayHealth;

    /// Returns whether the gateway that had `source` is heard, or `None` if it is not connected.
    fn is_live(&self, _source: &SourceStarted) -> Option<bool> {
        None
    }

    /// Returns whether the call's carrier may be one that moves it only by a redirect.
    fn may_need_redirect(&self) -> bool {
        true
    }

    /// Returns whether another process has replaced the one that had `source`.
    fn has_restarted(&self, source: &SourceStarted) -> bool;

    /// Returns whether recent silence may be the controller's own fault.
    fn is_in_grace_period(&self) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Line {
    Open,
    /// The record that closes the line is not durable yet.
    Closing,
    Closed(CloseReason),
}

/// The sources and the owner of one call. Call [`Self::advance`] after each input other than frames.
// The fields that each frame touches come first.
#[derive(Clone, Debug, PartialEq, Hash)]
#[repr(C)]
pub struct MediaPaths {
    /// The route of the source that feeds the log.
    feed_route: Option<Route>,
    /// Whether that source is the owner and may be sent audio.
    is_playing: bool,
    /// A frame of the feed may change a decision. The wait for a former owner's gateway is not one.
    awaits_frames: bool,
    durable: LogMark,
    deadline: Timestamp,
    merger: Merger,
    ownership: Ownership,
    sources: Vec<Source>,
    /// The source that played last.
    played_source: u32,
    /// Sources and owners are numbered by one counter.
    next_number: u32,
    line: Line,
    keeps_log_open: bool,
}

impl MediaPaths {
    /// The length of the fields that each frame touches.
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, merger) + Merger::HOT_BYTES;

    /// Starts a new call, whose source 0 is the owner. [`Self::log_first_source`] follows.
    pub fn open(now: Timestamp, attachment: &Attachment) -> Self {
        let mut source = Source::new(attachment.build_record(0));
        (source.route, source.is_accepted) = (Some(attachment.route), true);
        let mut paths = Self::new(now, Merger::new(now, source.is_gateway()));
        source.announced = Some(paths.compute_state(&source));
        (paths.feed_route, paths.is_playing) = (source.route, true);
        paths.sources.push(source);
        paths.ownership.record_attachment();
        paths
    }

    /// Logs source 0 if it is a gateway's. Without a record it is that of another client.
    pub fn log_first_source(&mut self, effects: &mut Vec<Effect>) {
        if self.sources[0].is_gateway() {
            let started = self.sources[0].identity.clone();
            self.merger
                .append_record(Kind::SourceStarted(started), effects);
        }
    }

    /// Returns whether a gateway may still deliver frames.
    pub fn has_open_source(&self) -> bool {
        (self.sources.iter()).any(|source| source.is_gateway() && !source.has_ended())
    }

    /// Rebuilds the paths of a log of `frame_count` frames, whose takeover completed by `now`.
    /// [`Self::restore_frames`] follows.
    pub fn restore(now: Timestamp, records: &[Record], frame_count: u32) -> Self {
        let mut paths = Self::new(now, Merger::restore(records, frame_count));
        paths.durable.frame_count = frame_count;
        paths.sources.push(Source::new(SourceStarted::default()));
        for record in records {
            let Some(kind) = &record.kind else { continue };
            match kind {
                Kind::SourceStarted(started) => {
                    paths.next_number = paths.next_number.max(started.source + 1);
                    paths
                        .sources
                        .retain(|source| source.get_number() != started.source);
                    paths.sources.push(Source::new(started.clone()));
                }
                Kind::SourceEnded(ended) => paths
                    .sources
                    .retain(|source| source.get_number() != ended.source),
                Kind::OwnerChanged(owner) => {
                    paths.next_number = paths.next_number.max(owner.number + 1);
                    (paths.ownership.number, paths.ownership.source) = (owner.number, owner.source);
                }
                Kind::LegStarted(started) if started.leg == paths.ownership.source => {
                    paths.played_source = started.leg
                }
                Kind::OwnerSuspected(_) => {
                    let age = FRAME_DURATION * frame_count.saturating_sub(record.frame_count);
                    paths.ownership.redirect_requested_at = Some(now - age);
                }
                Kind::LineClosed(closed) => paths.line = Line::Closed(closed.reason()),
                _ => {}
            }
        }
        paths.keeps_log_open = paths.has_open_source();
        paths
    }

    fn new(now: Timestamp, merger: Merger) -> Self {
        Self {
            feed_route: None,
            is_playing: false,
            awaits_frames: false,
            durable: LogMark::default(),
            deadline: Timestamp::MAX,
            merger,
            ownership: Ownership::new(now),
            sources: Vec::new(),
            played_source: 0,
            next_number: 1,
            line: Line::Open,
            keeps_log_open: false,
        }
    }

    /// Counts the log's `idle_duration` before the takeover against the owner's lease. An owner whose
    /// gateway satisfies `is_live` keeps the whole wait, in which it can attach without a move.
    pub fn shorten_lease_wait(&mut self, idle_duration: Duration, is_live: impl Fn(&str) -> bool) {
        let is_live_owner = |source: &Source| {
            source.get_number() == self.ownership.source && is_live(&source.identity.gateway)
        };
        if !self.sources.iter().any(is_live_owner) {
            self.ownership.shorten_lease_wait(idle_duration);
        }
    }

    /// See [`Merger::restore_frames`].
    pub fn restore_frames(
        &mut self,
        now: Timestamp,
        appended_at: Timestamp,
        records: &[Record],
        frames: &[CallerFrame],
    ) {
        self.merger
            .restore_frames(now, appended_at, records, frames);
    }

    /// The input side.
    #[inline]
    pub fn merger(&self) -> &Merger {
        &self.merger
    }

    /// Returns the route whose client's clock dates the log.
    #[inline]
    pub fn get_feed_route(&self) -> Option<Route> {
        self.feed_route
    }

    /// Returns the route of the owner, if it may be sent audio.
    #[inline]
    pub fn get_playout_route(&self) -> Option<Route> {
        self.feed_route.filter(|_| self.is_playing)
    }

    /// Returns the route for agent frames. The owner keeps its role until [`Self::set_silence_time`].
    #[inline]
    pub fn record_playout(&mut self) -> Option<Route> {
        self.get_playout_route()
            .inspect(|_| self.ownership.silent_at = Timestamp::MAX)
    }

    /// Records when the audio that was recalled at [`Effect::SuspendPlayout`] can no longer play.
    pub fn set_silence_time(&mut self, silent_at: Timestamp) {
        if !self.is_playing {
            self.ownership.silent_at = silent_at;
            self.deadline = Timestamp::ZERO;
        }
    }

    /// Returns when [`Self::advance`] is next due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.deadline.min(self.merger.get_deadline())
    }

    /// Iterates over the routes of the attached sources.
    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        self.sources.iter().filter_map(|source| source.route)
    }

    /// Returns whether the source on `route` is the logged owner.
    pub fn is_owner(&self, route: Route) -> bool {
        (self.find_source(route)).is_some_and(|source| source.get_number() == self.ownership.source)
    }

    /// Returns whether the source on `route` speaks for the carrier: it is the owner or a newer stream.
    pub fn can_signal(&self, route: Route) -> bool {
        self.is_owner(route)
            || (self.find_source(route)).is_some_and(|source| self.is_newer_stream(source))
    }

    /// Records that the carrier may not have seen the end of the stream on `route`.
    pub fn record_stream_timeout(&mut self, route: Route) {
        self.ownership.may_keep_ended_stream |= self.can_signal(route);
    }

    /// Returns whether the carrier may yet apply a gateway's request to redirect the call.
    pub fn is_redirect_possible(&self, now: Timestamp) -> bool {
        self.ownership.has_requested_redirect(now, REDIRECT_TIMEOUT)
            || self.sources.iter().any(|source| {
                source.kind != SourceKind::Redundant
                    && source.get_number() > self.ownership.source
                    && !source.has_ended()
            })
    }

    /// Returns whether the line's close is known to be durable.
    pub fn is_line_closed(&self) -> bool {
        matches!(self.line, Line::Closed(_))
    }

    /// Records that the call has logged the line's close, which is durable if `reason` is given.
    pub fn close_line(&mut self, durable_reason: Option<CloseReason>) {
        if !matches!(self.line, Line::Closed(_)) {
            self.line = durable_reason.map_or(Line::Closing, Line::Closed);
            self.merger.close_line();
            (self.deadline, self.awaits_frames) = (Timestamp::ZERO, true);
        }
    }

    /// Handles frames of one source from client `client_index`. Returns those to append before any
    /// new `effects`.
    #[inline]
    pub fn push_frames<'a>(
        &mut self,
        now: Timestamp,
        client_index: u32,
        frames: &'a [CallerFrame],
        gateways: &impl Gateways,
        effects: &mut Vec<Effect>,
    ) -> Result<&'a [CallerFrame], SequenceError> {
        let (mut number, feed) = (u32::from(frames[0].leg), self.merger.get_feed());
        let is_sender =
            |route: Option<Route>| route.is_some_and(|route| route.client_index == client_index);
        if !is_sender(self.find_route(number)) {
            // The merger reports the frames as out of sequence.
            let sender = self.sources.iter().find(|source| is_sender(source.route));
            number = sender.map_or(u32::MAX, Source::get_number);
        }
        // A newer stream's frames make it the candidate, so they must not be taken for late ones.
        let is_newer_stream = number != feed
            && (self.sources.iter()).any(|source| {
                source.get_number() == number
                    && source.phase == Phase::Open
                    && self.is_newer_stream(source)
            });
        if is_newer_stream {
            self.merger
                .set_candidate(self.ownership.candidate.max(Some(number)));
        }
        let frames = self.merger.push_frames(now, number, frames, effects)?;
        let is_awaited = self.awaits_frames || (number != feed && self.deadline != Timestamp::MAX);
        if is_newer_stream || feed != self.merger.get_feed() || is_awaited {
            self.advance(now, gateways, effects);
        }
        Ok(frames)
    }

    /// Records that the next [`Effect::AppendRecord`] is durable.
    pub fn handle_durable_record(&mut self) {
        self.durable.record_count += 1;
    }

    /// Records that `frame_count` frames are durable, and calls `send` with each acknowledgement.
    #[inline]
    pub fn acknowledge_frames(&mut self, frame_count: u32, mut send: impl FnMut(u32, FrameAck)) {
        self.durable.frame_count = frame_count;
        let (feed, feed_route, sources) = (self.merger.get_feed(), self.feed_route, &self.sources);
        self.merger
            .acknowledge_frames(self.durable, |number, next_sequence| {
                let route = if number == feed {
                    feed_route
                } else {
                    find_accepted_route(sources, number)
                };
                if let Some(Route {
                    client_index,
                    stream,
                }) = route
                {
                    send(
                        client_index,
                        FrameAck {
                            stream,
                            next_sequence,
                        },
                    );
                }
            });
    }

    /// Logs and announces whatever is due.
    pub fn advance(&mut self, now: Timestamp, gateways: &impl Gateways, effects: &mut Vec<Effect>) {
        if gateways.is_in_grace_period() {
            self.merger.restart_waits(now);
            self.ownership.set_unheard(now, false);
        }
        self.deadline = Timestamp::MAX;
        self.advance_owner(now, gateways, effects);
        let is_announced = self.durable.record_count >= self.ownership.record_count;
        self.merger.set_owner_announced(is_announced);
        self.advance_sources(now, gateways, effects);
        self.announce_states(gateways, effects);
        self.update_playout(effects);
        let is_unheard = is_announced
            && self.merger.get_feed() != self.ownership.source
            && !self.merger.is_about_to_feed(self.ownership.source);
        self.ownership.set_unheard(now, is_unheard);
        if self.line == Line::Open && self.ownership.candidate.is_none() {
            let condition = self.ownership.assess_owner(now, &self.sources, gateways);
            let owner_source = self.ownership.source;
            let mut due_at =
                self.ownership
                    .schedule_invitation(now, condition, self.is_playing, || {
                        (self.sources.iter()).any(|source| {
                            source.get_number() == owner_source
                                && gateways.is_live(&source.identity) == Some(false)
                        })
                    });
            if due_at <= now {
                due_at = self.ownership.invite_gateway(
                    now,
                    gateways,
                    &self.sources,
                    &mut self.merger,
                    self.durable.record_count,
                    effects,
                );
            }
            self.deadline = self.deadline.min(due_at);
        }
        self.awaits_frames = self.deadline != Timestamp::MAX;
        if self.sources.iter().any(|source| self.is_abandoned(source)) {
            self.deadline = self.deadline.min(now + RESTART_CHECK_INTERVAL);
        }
        let keeps_log_open = self.has_open_source();
        if std::mem::replace(&mut self.keeps_log_open, keeps_log_open) != keeps_log_open {
            effects.push(Effect::KeepLogOpen(keeps_log_open));
        }
    }

    fn advance_owner(
        &mut self,
        now: Timestamp,
        gateways: &impl Gateways,
        effects: &mut Vec<Effect>,
    ) {
        let Self {
            ownership,
            merger,
            sources,
            ..
        } = self;
        ownership.update_candidate(now, sources, merger, gateways);
        ownership.candidate.take_if(|_| self.line != Line::Open);
        merger.set_candidate(ownership.candidate);
        if let Some(source) = ownership.candidate {
            self.deadline = ownership.promote_candidate(
                now,
                source,
                sources,
                &mut self.next_number,
                merger,
                effects,
            );
        }
    }

    /// The owner plays only while it feeds the log, so that its stamps cover the caller's audio.
    fn update_playout(&mut self, effects: &mut Vec<Effect>) {
        let previous = (self.is_playing).then_some((self.played_source, self.feed_route));
        let feed = self.merger.get_feed();
        self.feed_route = find_accepted_route(&self.sources, feed);
        let owner = self.sources.iter().find(|source| {
            (source.get_number(), self.ownership.source) == (feed, feed)
                && self.feed_route.is_some()
                && self.ownership.candidate.is_none()
                && self.ownership.record_count <= self.durable.record_count
                // The acknowledgement of a duplicate extends the lease without a quorum round.
                && self.merger.get_feed_record_count() <= self.durable.record_count
        });
        self.is_playing = owner.is_some();
        match owner {
            Some(owner) if previous != Some((feed, self.feed_route)) => {
                effects.push(Effect::ResumePlayout {
                    played: owner.played,
                    is_new_owner: std::mem::replace(&mut self.played_source, feed) != feed,
                })
            }
            None => effects.extend(previous.map(|(_, route)| Effect::SuspendPlayout(route))),
            Some(_) => {}
        }
    }

    fn is_newer_stream(&self, source: &Source) -> bool {
        source.kind == SourceKind::Stream && source.get_number() > self.ownership.source
    }

    fn find_source(&self, route: Route) -> Option<&Source> {
        self.sources
            .iter()
            .find(|source| source.route == Some(route))
    }

    #[inline]
    fn find_route(&self, number: u32) -> Option<Route> {
        match number == self.merger.get_feed() {
            true => self.feed_route,
            false => find_accepted_route(&self.sources, number),
        }
    }
}

fn find_accepted_route(sources: &[Source], number: u32) -> Option<Route> {
    let source = sources
        .iter()
        .find(|source| source.get_number() == number)?;
    source.route.filter(|_| source.is_accepted)
}
