use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tokio::net::TcpListener;

/// The second server fails its first `failure_count` requests.
async fn start_two_servers(failure_count: usize) -> [AmazonS3; 2] {
    let listeners = [
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    ];
    let urls = listeners
        .each_ref()
        .map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    for (index, listener) in listeners.into_iter().enumerate() {
        let request_count = Arc::new(AtomicUsize::new(0));
        let inject_failures = from_fn(move |request: Request, next: Next| {
            let fails = index == 1 && request_count.fetch_add(1, Ordering::Relaxed) < failure_count;
            async move {
                match fails {
                    true => Err(StatusCode::SERVICE_UNAVAILABLE),
                    false => Ok(next.run(request).await),
                }
            }
        });
        let router = crate::build_router(urls.to_vec(), index).layer(inject_failures);
        tokio::spawn(crate::serve_objects(listener, router));
    }
    urls.map(|url| {
        let builder = AmazonS3Builder::new()
            .with_endpoint(url)
            .with_allow_http(true)
            .with_bucket_name("calls");
        builder
            .with_access_key_id("id")
            .with_secret_access_key("secret")
            .build()
            .unwrap()
    })
}

#[tokio::test]
async fn an_object_is_read_listed_and_deleted_through_another_server() {
    let [first, second] = start_two_servers(0).await;
    let path = Path::from("packs/1/a&b");
    first.put(&path, "0123456789".into()).await.unwrap();

    assert_eq!(second.get_range(&path, 7..20).await.unwrap(), "789");
    assert_eq!(second.head(&path).await.unwrap().size, 10);
    let parents = second
        .list_with_delimiter(Some(&"packs".into()))
        .await
        .unwrap();
    assert_eq!(parents.common_prefixes, ["packs/1".into()]);
    let children = second
        .list_with_delimiter(Some(&"packs/1".into()))
        .await
        .unwrap();
    assert_eq!(children.objects[0].location, path);

    second.delete(&path).await.unwrap();
    assert!(matches!(
        first.get(&path).await,
        Err(Error::NotFound { .. })
    ));
}

#[tokio::test]
async fn only_one_of_two_conditional_writes_succeeds() {
    let [first, second] = start_two_servers(0).await;
    let path = Path::from("calls/1");
    let mut mode = PutMode::Create;
    for _ in 0..2 {
        let (left, right) = tokio::join!(
            first.put_opts(&path, "left".into(), mode.clone().into()),
            second.put_opts(&path, "right".into(), mode.into()),
        );
        assert_ne!(left.is_ok(), right.is_ok());
        let error = left.as_ref().and(right.as_ref()).unwrap_err();
        assert!(
            matches!(
                error,
                Error::AlreadyExists { .. } | Error::Precondition { .. }
            ),
            "{error}"
        );
        let expected = if left.is_ok() { "left" } else { "right" };
        assert_eq!(
            first.get(&path).await.unwrap().bytes().await.unwrap(),
            expected
        );
        mode = PutMode::Update(left.or(right).unwrap().into());
    }
}

#[tokio::test]
async fn retried_write_repairs_a_lost_index_update() {
    let [first, second] = start_two_servers(1).await;
    let path = (0..)
        .map(|index| Path::from(format!("packs/{index}")))
        .find(|path| crc32c::crc32c(format!("calls/{path}").as_bytes()).is_multiple_of(2))
        .unwrap();
    let result = first
        .put_opts(&path, "audio".into(), PutMode::Create.into())
        .await;
    assert!(matches!(result, Err(Error::AlreadyExists { .. })));
    assert_eq!(second.head(&path).await.unwrap().size, 5);
}

#[tokio::test]
async fn servers_agree_on_an_object_that_both_create_at_once() {
    let [first, second] = start_two_servers(0).await;
    for index in 0..20 {
        let path = Path::from(format!("markers/{index}"));
        let writes = (first.put(&path, "a".into()), second.put(&path, "b".into()));
        futures::try_join!(writes.0, writes.1).unwrap();
        first.put(&path, "c".into()).await.unwrap();
        assert_eq!(second.get_range(&path, 0..1).await.unwrap(), "c");
    }
}
