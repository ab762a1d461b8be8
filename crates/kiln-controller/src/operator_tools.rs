//! Runs an operator's tool request on the agent's own workers.
//!
//! An admin connection carries one `worker.Request` at a time, and gets its `worker.Response`.

use bytes::Bytes;
use kiln_protocol::worker::{Request, Response, request};
use kiln_protocol::{ConnectionId, Message, Timestamp};
use slab::Slab;

use crate::error::ProtocolError;
use crate::output::{Output, OutputQueue};
use crate::scheduler::{Scheduler, Urgency};

/// The scheduler's call indexes for these requests start here, above those of all calls.
pub(crate) const FIRST_OPERATOR_CALL_INDEX: usize = usize::MAX / 2;
const MAX_REQUEST_COUNT: usize = 256;

/// The connection of each request in progress.
#[derive(Default)]
pub(crate) struct OperatorTools(Slab<ConnectionId>);

impl OperatorTools {
    pub fn start_request(
        &mut self,
        connection: ConnectionId,
        payload: Bytes,
        scheduler: &mut Scheduler,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let request = Request::decode(payload)?;
        if !matches!(request.kind, Some(request::Kind::Tool(_)))
            || self.0.len() >= MAX_REQUEST_COUNT
        {
            return Err(ProtocolError::InvalidAdminRequest(MAX_REQUEST_COUNT));
        }
        request
            .agent
            .iter()
            .try_for_each(|agent| scheduler.check_agent_name(&agent.name))?;
        scheduler.start_request(
            FIRST_OPERATOR_CALL_INDEX + self.0.insert(connection),
            request,
            Urgency::Unknown,
            now,
        );
        Ok(())
    }

    pub fn finish_request(
        &mut self,
        call_index: usize,
        response: &Response,
        scheduler: &mut Scheduler,
        outputs: &mut OutputQueue,
        now: Timestamp,
    ) {
        scheduler.remove_call(call_index, now);
        let connection = self.0.remove(call_index - FIRST_OPERATOR_CALL_INDEX);
        outputs.push(Output::Send {
            connection,
            payload: Bytes::from(response.encode_to_vec()),
        });
    }
}
