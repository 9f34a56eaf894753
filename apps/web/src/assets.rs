//! Files that are built into the program.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

/// Routes for files, each given as its path and its text. The path `""` is the page itself.
///
/// A script's path is its path below `apps/`, so that an import means the same to the browser and the type checker.
pub fn assets(files: &[(&str, &'static str)]) -> Router {
    files.iter().fold(Router::new(), |routes, &(path, text)| {
        let kind = match path.rsplit('.').next() {
            Some("") => "text/html; charset=utf-8",
            Some("js") => "text/javascript; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("json") => "application/json",
            _ => panic!("{path} is of no kind that a page loads"),
        };
        routes.route(&format!("/{path}"), get(([(CONTENT_TYPE, kind)], text)))
    })
}

pub(crate) fn shared() -> Router {
    assets(&[
        ("web/page/web.js", include_str!("../page/web.js")),
        ("web/page/web.css", include_str!("../page/web.css")),
    ])
}
