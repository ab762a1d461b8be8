//! The files of the web page, compiled into the binary. They hold no data and need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

macro_rules! include_asset {
    ($name:literal, $content_type:literal) => {
        (
            concat!("/", $name),
            $content_type,
            include_str!(concat!("../../web/", $name)),
        )
    };
}

const ASSETS: &[(&str, &str, &str)] = &[
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../web/index.html"),
    ),
    ("/healthz", "text/plain", "ok\n"),
    (
        "/openapi.yaml",
        "application/yaml",
        include_str!("../../../../docs/openapi/admin.yaml"),
    ),
    include_asset!("icon.svg", "image/svg+xml"),
    include_asset!("style.css", "text/css"),
    include_asset!("accesses.js", "text/javascript"),
    include_asset!("actions.js", "text/javascript"),
    include_asset!("api.js", "text/javascript"),
    include_asset!("call.js", "text/javascript"),
    include_asset!("calls.js", "text/javascript"),
    include_asset!("dom.js", "text/javascript"),
    include_asset!("main.js", "text/javascript"),
    include_asset!("overview.js", "text/javascript"),
    include_asset!("player.js", "text/javascript"),
    include_asset!("replies.js", "text/javascript"),
    include_asset!("talk.js", "text/javascript"),
    include_asset!("talk-worklet.js", "text/javascript"),
    include_asset!("timeline.js", "text/javascript"),
];

pub(super) fn build_router() -> Router {
    ASSETS
        .iter()
        .fold(Router::new(), |router, &(path, content_type, content)| {
            router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
        })
}
