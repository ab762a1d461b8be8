//! Applies the signalling task's commands to a call.

use bytes::Bytes;
use kiln_protocol::Timestamp;
use kiln_protocol::ingest::TransferFailed;

use super::{Call, Context, Phase, Role};
use crate::leg::{Command, LegOutcome};
use crate::media::Media;

impl Call {
    pub fn handle_command(&mut self, now: Timestamp, context: &mut Context, command: Command) {
        match command {
            Command::Cancel if matches!(self.phase, Phase::HangingUp(_)) => {
                self.confirm_hang_up(now)
            }
            Command::SaveState(state) => self.save_state(now, context, state),
            Command::CompleteReinvite if std::mem::take(&mut self.is_returning) => {
                self.update_hold(now, context)
            }
            Command::PressKey(key) => {
                if let Media::Rtp(session, _) = &mut self.media {
                    session.handle_info_key(now, key, &mut self.timeline)
                }
            }
            Command::CheckMedia(time, reply) => _ = reply.send(
                matches!(&self.media, Media::Rtp(session, _) if session.last_received_at >= time),
            ),
            Command::CheckOwnership(reply) => _ = reply.send(self.check_ownership(now, context)),
            Command::PlayPrompt(audio) if self.is_local() => self.start_prompt(now, audio),
            Command::StopPlayout => self.role = Role::Standby,
            Command::Cancel | Command::EndSource if self.is_local() => {
                self.finish(LegOutcome::Completed)
            }
            Command::StartTransfer => self.start_transfer(now, context),
            Command::FailTransfer(failure) => self.fail_transfer(now, context, failure),
            Command::RecordLateAnswer(attempt) => self.answered_attempt = Some(attempt),
            Command::Close(reason) => self.close(now, context, reason),
            Command::Redirect => self.redirect_stream(now),
            Command::EndSource => self.end_source(now, context),
            Command::Cancel if self.is_open() && self.credentials.is_none() => {
                context.driver.client.abandon_call(self.handle)
            }
            Command::Cancel if self.is_open() && matches!(self.media, Media::None) => {
                self.end_source(now, context)
            }
            // The event loop handles the commands that need its sockets.
            _ => {}
        }
    }

    fn save_state(&mut self, now: Timestamp, context: &mut Context, state: Bytes) {
        if self.is_open() {
            context
                .driver
                .client
                .save_carrier_state(now, self.handle, state);
            self.has_carrier_state = true;
            self.unsaved_state_position = Some(self.sent_frame_count);
        }
    }

    fn start_transfer(&mut self, now: Timestamp, context: &mut Context) {
        self.is_ringing_transfer_target = true;
        self.update_hold(now, context);
    }

    fn fail_transfer(&mut self, now: Timestamp, context: &mut Context, failure: TransferFailed) {
        self.is_ringing_transfer_target = false;
        self.update_hold(now, context);
        if self.is_connected() {
            self.phase = Phase::Active;
            context
                .driver
                .client
                .send_transfer_failure(now, self.handle, failure);
        }
    }
}
