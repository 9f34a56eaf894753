//! Keeps a page up to date. It uses a WebSocket, since six tabs with an event stream each would take all the
//! connections that a browser allows.

use std::time::Duration;

use anyhow::Result;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::routing::{MethodRouter, get};
use serde::Serialize;
use tokio::sync::watch::Receiver;

/// Changes that come closer together are sent as one.
const GAP: Duration = Duration::from_millis(100);

/// A route that gives the page's `live` the whole state as JSON, at once and after each change.
///
/// A watchword comes first, which the page never sends. By that, a page that connects again knows this program from
/// one that has taken its port.
pub fn live<T, S>(state: Receiver<T>) -> MethodRouter<S>
where
    T: Serialize + Send + Sync + 'static,
    S: Clone + Send + Sync + 'static,
{
    let watchword = hex::encode(rand::random::<[u8; 16]>());
    get(async move |request: WebSocketUpgrade| {
        request.on_upgrade(async |page| drop(follow(page, watchword, state).await))
    })
}

async fn follow<T: Serialize>(mut page: WebSocket, watchword: String, mut state: Receiver<T>) -> Result<()> {
    page.send(Message::text(watchword)).await?;
    loop {
        let text = serde_json::to_string(&*state.borrow_and_update())?;
        page.send(Message::text(text)).await?;
        tokio::time::sleep(GAP).await;
        tokio::select! {
            changed = state.changed() => changed?,
            // A page says nothing until it closes.
            _ = page.recv() => return Ok(()),
        }
    }
}
