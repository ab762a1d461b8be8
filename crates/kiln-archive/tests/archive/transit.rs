//! An S3 server whose responses are damaged, whose writes land late or whose clock differs.

use std::sync::{Arc, Mutex, mpsc};

use axum::body::{Body, to_bytes};
use axum::extract::Request as HttpRequest;
use axum::http::{Method, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response as HttpResponse};
use kiln_archive::{Archive, ArchiveWorker, Error, Request, Response};
use tokio::runtime::Runtime;

use crate::*;

#[derive(Default)]
struct Faults {
    /// Each changes the body of one whole-pack GET.
    body_edits: Vec<fn(&mut Vec<u8>)>,
    /// Pack PUTs fail, and wait in `held_puts`.
    holds_puts: bool,
    held_puts: Vec<(HttpRequest, Next)>,
    last_modified: Option<&'static str>,
    encryption_headers: Vec<Option<String>>,
}

struct Server {
    runtime: Runtime,
    faults: Arc<Mutex<Faults>>,
    archive: Archive,
}

async fn inject_faults(
    faults: Arc<Mutex<Faults>>,
    request: HttpRequest,
    next: Next,
) -> HttpResponse {
    let (head, body) = request.into_parts();
    let is_pack = head.uri.path().contains("/packs/") && !head.headers.contains_key(header::RANGE);
    let method = head.method.clone();
    let request = HttpRequest::from_parts(head, to_bytes(body, usize::MAX).await.unwrap().into());
    if method == Method::PUT {
        let mut faults = faults.lock().unwrap();
        let key = request
            .headers()
            .get("x-amz-server-side-encryption-aws-kms-key-id");
        faults
            .encryption_headers
            .push(key.map(|key| key.to_str().unwrap().to_owned()));
        if is_pack && faults.holds_puts {
            faults.held_puts.push((request, next));
            return StatusCode::BAD_REQUEST.into_response();
        }
    }
    let (mut head, body) = next.run(request).await.into_parts();
    let mut body = Vec::from(to_bytes(body, usize::MAX).await.unwrap());
    let mut faults = faults.lock().unwrap();
    if let Some(edit) = faults
        .body_edits
        .pop_if(|_| is_pack && method == Method::GET)
    {
        edit(&mut body);
        head.headers
            .insert(header::CONTENT_LENGTH, body.len().into());
    }
    if let Some(time) = faults.last_modified {
        head.headers
            .insert(header::LAST_MODIFIED, time.parse().unwrap());
    }
    HttpResponse::from_parts(head, Body::from(body))
}

impl Server {
    fn start() -> Self {
        let runtime = Runtime::new().unwrap();
        let listener = runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let faults = Arc::<Mutex<Faults>>::default();
        let shared_faults = faults.clone();
        let layer =
            from_fn(move |request, next| inject_faults(shared_faults.clone(), request, next));
        let router = kiln_memory_store::build_router(vec![url.clone()], 0).layer(layer);
        runtime.spawn(kiln_memory_store::serve_objects(listener, router));
        let s3 = Some(S3Settings {
            server_side_encryption: Some("aws:kms".to_owned()),
            kms_key_id: Some("test-key".to_owned()),
            ..create_s3_settings(url)
        });
        let archive = Archive::create(&Settings {
            s3,
            ..Default::default()
        })
        .unwrap();
        Self {
            runtime,
            faults,
            archive,
        }
    }

    /// Returns a function that uploads a pack of `call_ids`, as one replica process does.
    fn start_uploader(&self) -> impl Fn(&[CallId]) -> Result<Response, Error> {
        let (sender, wake_ups) = mpsc::channel();
        let wake = move || _ = sender.send(());
        let worker = ArchiveWorker::spawn(self.archive.clone(), "test".to_owned(), wake).unwrap();
        move |call_ids| {
            let parts = call_ids.iter().map(|&id| make_part(id, 0..9)).collect();
            worker.submit_request(0, Request::PutPack { parts });
            wake_ups.recv().unwrap();
            worker.poll_response().unwrap().1
        }
    }

    fn list_stored_calls(&self) -> Vec<CallId> {
        let mut call_ids = Vec::new();
        for pack_id in self.archive.list_packs(0..=u64::MAX).unwrap() {
            self.archive
                .scan_pack(pack_id, |call_id, _, _| call_ids.push(call_id))
                .unwrap();
        }
        call_ids
    }
}

#[test]
fn erasure_never_stores_a_damaged_response() {
    let edits: [fn(&mut Vec<u8>); 2] = [
        |body| *body.last_mut().unwrap() ^= 1,
        |body| body.truncate(body.len() - 100),
    ];
    for (edit, edit_count) in edits.into_iter().flat_map(|edit| [(edit, 1), (edit, 100)]) {
        let server = Server::start();
        let call_ids = [1, 2].map(make_call_id);
        server.start_uploader()(&call_ids).unwrap();
        server.faults.lock().unwrap().body_edits = vec![edit; edit_count];
        let damaged = server
            .archive
            .erase_audio(&mut make_manifest(call_ids[0], ""))
            .unwrap();
        server.faults.lock().unwrap().body_edits.clear();
        assert_eq!(damaged.has_audio, edit_count > 1);
        assert_eq!(
            server.list_stored_calls(),
            call_ids[usize::from(edit_count == 1)..]
        );
    }
}

#[test]
fn upload_after_an_erasure_omits_the_erased_call() {
    let server = Server::start();
    let [erased_id, other_id] = [1, 2].map(make_call_id);
    let paused_uploader = server.start_uploader();
    paused_uploader(&[]).unwrap();
    server.archive.begin_erasure(erased_id).unwrap();
    paused_uploader(&[erased_id, other_id]).unwrap();
    server.start_uploader()(&[erased_id]).unwrap();
    assert_eq!(server.list_stored_calls(), [other_id]);
}

#[test]
fn failed_upload_cannot_land_later() {
    let server = Server::start();
    let upload = server.start_uploader();
    server.faults.lock().unwrap().holds_puts = true;
    upload(&[make_call_id(1)]).unwrap_err();
    server.faults.lock().unwrap().holds_puts = false;
    upload(&[]).unwrap();
    let (request, next) = server.faults.lock().unwrap().held_puts.pop().unwrap();
    server.runtime.block_on(next.run(request));
    assert_eq!(server.list_stored_calls(), []);
}

#[test]
fn replica_names_packs_by_the_clock_of_the_store() {
    let server = Server::start();
    server.faults.lock().unwrap().last_modified = Some("Fri, 02 Jan 1970 00:00:00 GMT");
    server.archive.activate_slot(0, 0).unwrap();
    server.start_uploader()(&[make_call_id(1)]).unwrap();
    assert_eq!(
        server
            .archive
            .list_packs(86_400_000..=86_460_000)
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn every_write_requests_the_configured_encryption() {
    let server = Server::start();
    server.start_uploader()(&[make_call_id(1)]).unwrap();
    server
        .archive
        .put_manifest(&make_manifest(make_call_id(1), ""))
        .unwrap();
    let mut headers = server.faults.lock().unwrap().encryption_headers.clone();
    headers.dedup();
    assert_eq!(headers, [Some("test-key".to_owned())]);
}
