use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tokio::net::TcpListener;

async fn start_two_servers() -> [AmazonS3; 2] {
    let listeners = [
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    ];
    let urls = listeners
        .each_ref()
        .map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    for (index, listener) in listeners.into_iter().enumerate() {
        tokio::spawn(crate::serve_objects(
            listener,
            crate::build_router(urls.to_vec(), index),
        ));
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
    let [first, second] = start_two_servers().await;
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
    let [first, second] = start_two_servers().await;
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
