use std::io::Write;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Router, middleware};
use tempfile::NamedTempFile;
use tokio::net::TcpListener;

use crate::assets::shared;
use crate::guard::{Guard, guard};

/// A port on loopback, and the secret without which nothing on it is answered.
pub struct Server {
    listener: TcpListener,
    guard: Arc<Guard>,
}

impl Server {
    /// Port 0 takes any free one.
    pub async fn bind(port: u16) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
        let [secret, watchword] = rand::random::<[[u8; 16]; 2]>().map(hex::encode);
        let guard = Guard { host: listener.local_addr()?.to_string(), secret, watchword };
        Ok(Self { listener, guard: Arc::new(guard) })
    }

    /// The page's address. It holds the secret, so it must go in no command line, where other users can read it.
    pub fn url(&self) -> String {
        format!("http://{}/{}/", self.guard.host, self.guard.secret)
    }

    /// Serves `routes` below [`Self::url`], beside the shared script and style sheet, until it is dropped.
    pub async fn serve(self, routes: Router) -> Result<()> {
        let keeper = include_str!("../page/keeper.js").replace("$watchword", &self.guard.watchword);
        let routes = routes.route("/keeper.js", get(([(CONTENT_TYPE, "text/javascript")], keeper)));
        let below = Router::new().nest(&format!("/{}/", self.guard.secret), routes.merge(shared()));
        // A fallback sees each request before any routing, so nothing but the guard compares a guess with the secret.
        let guarded = Router::new().fallback_service(below).layer(middleware::from_fn_with_state(self.guard, guard));
        let listener = self.listener.tap_io(|connection| drop(connection.set_nodelay(true)));
        axum::serve(listener, guarded).await.context("the page's server stopped")
    }
}

/// Opens a page in her browser, if she is at a desktop. The browser is given a file that only she can read, and
/// that leads on to the address. Dropping the result removes the file.
pub fn show_in_browser(url: &str) -> Option<NamedTempFile> {
    if cfg!(target_os = "linux") {
        ["DISPLAY", "WAYLAND_DISPLAY"].into_iter().find_map(std::env::var_os)?;
    }
    let mut signpost = tempfile::Builder::new().prefix("alibi-").suffix(".html").tempfile().ok()?;
    write!(signpost, r#"<!doctype html><meta http-equiv="refresh" content="0;url={url}">"#).ok()?;
    open::that_detached(signpost.path()).ok().map(|()| signpost)
}
