//! Tokens and secrets.

use kiln_admin::Role;

use crate::*;

fn list_operator_files(fixture: &Fixture) -> Vec<PathBuf> {
    let mut paths = list_files(&fixture.root.path().join("archive"));
    paths.retain(|path| path.parent().unwrap().ends_with("operators"));
    paths
}

#[test]
fn operator_with_a_damaged_document_is_revoked() {
    let (fixture, admin) = create_admin(&[]);
    admin.add_operator("first", Role::Administrator).unwrap();
    fs::write(&list_operator_files(&fixture)[0], "damaged").unwrap();
    admin.revoke_operator("first").unwrap();
    assert!(list_operator_files(&fixture).is_empty());
}

#[test]
fn concurrent_additions_of_a_name_leave_one_token() {
    let (_fixture, admin) = create_admin(&[]);
    let barrier = std::sync::Barrier::new(2);
    for _ in 0..10 {
        std::thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| {
                    barrier.wait();
                    admin.add_operator("first", Role::Viewer).unwrap();
                });
            }
        });
        assert_eq!(admin.list_operators().unwrap().len(), 1);
    }
}

#[test]
fn request_error_omits_the_url() {
    let error = reqwest::Client::new().get("http://").build().unwrap_err();
    let error = error.with_url("http://127.0.0.1/?key=secret".parse().unwrap());
    assert!(error.to_string().contains("secret"));
    let error = kiln_admin::Error::from(error);
    assert!(!format!("{error} {error:?}").contains("secret"));
}
