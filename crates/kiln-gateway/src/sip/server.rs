//! Routes SIP requests to their dialogs, and answers those outside a dialog.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use kiln_client::Invitation;
use rsipstack::dialog::authenticate::Credential;
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Method, Request, SipMessage, StatusCode};
use rsipstack::transaction::Transaction;
use tokio::sync::mpsc;

use super::address::parse_peer_address;
use super::dialog::{DialogKey, parse_dialog_key};
use super::limits::ACK_DELAY;
use super::session::{self, Input, SessionState};
use super::transport::SipTransport;
use super::{ALLOWED_METHODS, SUPPORTED_EXTENSIONS, build_header};
use crate::leg::MediaLink;
use crate::overflow::Overflow;
use crate::request_pacer::RequestPacer;
use crate::{Listeners, Settings, SipSettings};

const DIALOG_QUEUE_LENGTH: usize = 16;
/// How long a carrier retransmits a request to its first destination (timer F of RFC 3261).
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(32);

pub(crate) struct SipServer {
    pub(super) transport: Arc<SipTransport>,
    pub(super) link: MediaLink,
    pub(super) settings: Arc<SipSettings>,
    pub(super) credential: Option<Credential>,
    pub(super) pacer: RequestPacer,
    pub(super) overflow: Arc<Overflow>,
    dialogs: Mutex<HashMap<DialogKey, mpsc::Sender<Input>>>,
    invites: Mutex<HashSet<InviteKey>>,
    started_at: Instant,
    /// The dialogs that have recently moved to another gateway, oldest first.
    moved_dialogs: parking_lot::Mutex<VecDeque<(Instant, DialogKey)>>,
}

/// Identifies a call's first INVITE, whatever its branch: its dialog key without our tag, and its CSeq.
type InviteKey = (Option<DialogKey>, Option<String>);

/// Dropping it lets an identical INVITE start a call again.
pub(super) struct InviteRegistration(Arc<SipServer>, InviteKey);

impl Drop for InviteRegistration {
    fn drop(&mut self) {
        self.0
            .invites
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .remove(&self.1);
    }
}

/// A dialog's queue of inputs. Dropping it removes the dialog from the server.
pub(super) struct DialogQueue {
    pub sender: mpsc::Sender<Input>,
    pub receiver: mpsc::Receiver<Input>,
    server: Arc<SipServer>,
    key: DialogKey,
}

impl DialogQueue {
    /// Follows a dialog of ours, whose key has gained the remote tag.
    pub fn set_key(&mut self, key: &DialogKey) {
        let mut dialogs = self.server.lock_dialogs();
        dialogs.remove(&std::mem::replace(&mut self.key, key.clone()));
        dialogs.insert(key.clone(), self.sender.clone());
    }
}

impl Drop for DialogQueue {
    fn drop(&mut self) {
        self.server.lock_dialogs().remove(&self.key);
    }
}

impl SipServer {
    pub async fn start(
        address: SocketAddr,
        listeners: &Listeners,
        settings: &Settings,
        link: MediaLink,
        overflow: Arc<Overflow>,
    ) -> anyhow::Result<Arc<Self>> {
        let (max_connections, settings) =
            (settings.max_connections, Arc::new(settings.sip.clone()));
        let credential = (settings.credentials.as_ref().zip(settings.read_password()?)).map(
            |(credentials, password)| Credential {
                username: credentials.username.clone(),
                password,
                ..Default::default()
            },
        );
        let (transport, mut transactions) =
            SipTransport::start(address, listeners, &settings, max_connections, link.clone())
                .await?;
        let server = Arc::new(Self {
            transport,
            overflow,
            pacer: link.create_pacer(),
            link,
            settings,
            credential,
            dialogs: Mutex::default(),
            invites: Mutex::default(),
            started_at: Instant::now(),
            moved_dialogs: Default::default(),
        });
        let dispatcher = server.clone();
        tokio::spawn(async move {
            while let Some(transaction) = transactions.recv().await {
                dispatcher.dispatch_request(Box::new(transaction));
            }
        });
        Ok(server)
    }

    /// Continues another gateway's call, unless this gateway already has its dialog.
    pub async fn adopt_call(self: Arc<Self>, invitation: Invitation, state: SessionState) {
        if let Some(queue) = self.register_dialog(&state.dialog.key) {
            session::adopt_call(self, queue, invitation, state).await;
        }
    }

    /// Returns `None` if the dialog is already registered.
    pub(super) fn register_dialog(self: &Arc<Self>, key: &DialogKey) -> Option<DialogQueue> {
        let (sender, receiver) = mpsc::channel(DIALOG_QUEUE_LENGTH);
        match self.lock_dialogs().entry(key.clone()) {
            Entry::Occupied(_) => return None,
            Entry::Vacant(entry) => entry.insert(sender.clone()),
        };
        Some(DialogQueue {
            sender,
            receiver,
            server: self.clone(),
            key: key.clone(),
        })
    }

    /// Returns `None` if `invite` has already arrived by another path (RFC 3261, section 8.2.2.2).
    pub(super) fn register_invite(
        self: &Arc<Self>,
        invite: &Request,
    ) -> Option<InviteRegistration> {
        let key = (parse_dialog_key(invite), invite.header_value("CSeq"));
        let is_new = self
            .invites
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(key.clone());
        is_new.then(|| InviteRegistration(self.clone(), key))
    }

    pub(super) fn record_moved_dialog(&self, key: &DialogKey) {
        let mut dialogs = self.moved_dialogs.lock();
        let expired_count =
            dialogs.partition_point(|(time, _)| time.elapsed() >= TRANSACTION_TIMEOUT);
        dialogs.drain(..expired_count);
        dialogs.push_back((Instant::now(), key.clone()));
    }

    /// Returns whether a request may have been sent before its dialog left this process or the previous one.
    fn may_have_moved(&self, key: &DialogKey) -> bool {
        self.started_at.elapsed() < TRANSACTION_TIMEOUT
            || (self.moved_dialogs.lock().iter())
                .any(|(time, moved_key)| moved_key == key && time.elapsed() < TRANSACTION_TIMEOUT)
    }

    fn dispatch_request(self: &Arc<Self>, transaction: Box<Transaction>) {
        let request = &transaction.original;
        let (Some(key), Some(peer)) = (parse_dialog_key(request), parse_peer_address(request))
        else {
            return send_reply(transaction, StatusCode::BadRequest, None);
        };
        if let Some(extensions) = list_unsupported_extensions(request) {
            return send_reply(
                transaction,
                StatusCode::BadExtension,
                [build_header("Unsupported", extensions)],
            );
        }
        let dialog = self.lock_dialogs().get(&key).cloned();
        let is_outside_dialog = key.1.is_empty();
        match (dialog, request.method) {
            (Some(dialog), _) => match dialog.try_reserve() {
                Ok(permit) => permit.send(Input::Request(transaction)),
                Err(_) => request_retry(transaction),
            },
            // A 481 would end the call that another gateway serves (RFC 3261, section 12.2.1.2).
            (None, method)
                if !is_outside_dialog && method != Method::Bye && self.may_have_moved(&key) =>
            {
                request_retry(transaction)
            }
            (None, Method::Invite) if is_outside_dialog => {
                drop(tokio::spawn(session::answer_call(
                    self.clone(),
                    transaction,
                    self.transport.limits.start_invite(peer),
                )))
            }
            // A full gateway answers 200. The carrier would not use it again until a later probe.
            (None, Method::Options) if is_outside_dialog && !self.link.is_in_sip_service() => {
                send_reply(transaction, StatusCode::ServiceUnavailable, None)
            }
            (
                None,
                Method::Bye | Method::Update | Method::Notify | Method::Info | Method::PRack,
            ) => send_reply(transaction, StatusCode::CallTransactionDoesNotExist, None),
            (None, _) if is_outside_dialog => send_capabilities(transaction),
            (None, _) => send_reply(transaction, StatusCode::CallTransactionDoesNotExist, None),
        }
    }

    fn lock_dialogs(&self) -> MutexGuard<'_, HashMap<DialogKey, mpsc::Sender<Input>>> {
        self.dialogs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Fails the transaction, but not its dialog.
pub(super) fn request_retry(transaction: Box<Transaction>) {
    send_reply(
        transaction,
        StatusCode::ServerInternalError,
        [build_header("Retry-After", 1)],
    )
}

/// Sends a final response with no body, and completes the transaction in the background.
pub(super) fn send_reply(
    transaction: Box<Transaction>,
    status: StatusCode,
    headers: impl IntoIterator<Item = Header>,
) {
    tokio::spawn(complete_transaction(
        transaction,
        status,
        Vec::from_iter(headers),
    ));
}

/// Sends a final response with no body. One to an INVITE is retransmitted briefly, and later on request.
pub(super) async fn complete_transaction(
    mut transaction: Box<Transaction>,
    status: StatusCode,
    headers: Vec<Header>,
) {
    if transaction.reply_with(status, headers, None).await.is_ok()
        && transaction.original.method == Method::Invite
    {
        let _ = tokio::time::timeout(
            2 * ACK_DELAY,
            wait_for_request(&mut transaction, Method::Ack),
        )
        .await;
    }
}

/// Answers OPTIONS with 200, and any other request with 405.
pub(super) fn send_capabilities(transaction: Box<Transaction>) {
    let status = if transaction.original.method == Method::Options {
        StatusCode::OK
    } else {
        StatusCode::MethodNotAllowed
    };
    let headers = [
        build_header("Allow", ALLOWED_METHODS),
        build_header("Accept", "application/sdp"),
        build_header("Supported", SUPPORTED_EXTENSIONS.join(", ")),
    ];
    send_reply(transaction, status, headers);
}

/// Runs an INVITE's server transaction until its ACK or CANCEL, or `None` at its timeout.
pub(super) async fn wait_for_request(
    transaction: &mut Transaction,
    method: Method,
) -> Option<Request> {
    loop {
        match transaction.receive().await? {
            SipMessage::Request(request) if request.method == method => return Some(request),
            _ => {}
        }
    }
}

fn list_unsupported_extensions(request: &Request) -> Option<String> {
    let extensions: Vec<&str> = (request.headers.iter())
        .filter(|header| matches!(header, Header::Require(_)))
        .flat_map(|header| header.value().split(',').map(str::trim))
        .filter(|extension| {
            !extension.is_empty()
                && !SUPPORTED_EXTENSIONS.contains(&extension.to_ascii_lowercase().as_str())
        })
        .collect();
    (!extensions.is_empty()).then(|| extensions.join(", "))
}
