//! What the page may ask. `alibi-web` has decided who may.

use std::fs::File;
use std::io::{self, BufRead};
use std::sync::Arc;

use alibi_base::Hash;
use alibi_parcel::{Draft, Sources, as_posted};
use alibi_protocol::mail::ItemId;
use alibi_protocol::upload::measure;
use alibi_verify::{Certificate, Listing};
use alibi_web::{Answer, assets, download, live};
use anyhow::{Context, anyhow, ensure};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::TryStreamExt;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::App;
use super::upload::{self, Upload};
use crate::folder::{Folder, inside};
use crate::{Mark, Query, Replied, Tray};

type Shared = State<Arc<App>>;

#[derive(Deserialize)]
struct Marking {
    mark: Mark,
    which: Which,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Which {
    Item(ItemId),
    /// All that match, of those that she has been shown.
    All(Query, u64),
}

pub fn all(app: Arc<App>) -> Router {
    let page = assets(&[
        ("", include_str!("../../page/desk.html")),
        ("desk/page/desk.css", include_str!("../../page/desk.css")),
        ("desk/page/desk.js", include_str!("../../page/desk.js")),
        ("desk/page/item.js", include_str!("../../page/item.js")),
        ("desk/page/keys.js", include_str!("../../page/keys.js")),
        ("desk/page/list.js", include_str!("../../page/list.js")),
        ("desk/page/rows.js", include_str!("../../page/rows.js")),
        ("desk/page/reply.js", include_str!("../../page/reply.js")),
        ("desk/page/watch.js", include_str!("../../page/watch.js")),
    ]);
    Router::new()
        .route("/items", live(app.inbox.list.subscribe()))
        .route("/watch", live(app.watch.state.subscribe()))
        .route("/fetch", post(async |State(app): Shared| app.watch.delivered.notify_one()))
        .route("/clear", post(async |State(app): Shared, Json(ids): Json<Vec<Hash>>| app.watch.clear(&ids)))
        .route("/list", post(async |app, Json(query): Json<Query>| read(app, move |tray| tray.list(&query)).await))
        .route("/reporters", get(async |app| read(app, Tray::correspondents).await))
        .route("/mark", post(mark))
        .route("/remove", post(async |app, Json(id)| change(app, move |app| app.tray.remove(id)).await))
        .route("/forget", post(forget))
        .route("/items/{id}", get(async |app, Path(id)| read(app, move |tray| tray.open(id)).await))
        .route("/items/{id}/thread", get(async |app, Path(id)| read(app, move |tray| tray.end_of_thread(id)).await))
        .route("/items/{id}/file/{path}", get(give_file))
        .route("/items/{id}/intact/{path}", post(async |app, path| intact(app, path).await.map(drop)))
        .route("/items/{id}/verify/{path}", post(verify_own))
        .route("/items/{id}/verify-copy/{name}", post(verify_copy))
        .route("/items/{id}/reply", post(async |app, id, body| reply(app, id, false, body).await))
        .route("/items/{id}/write", post(async |app, id, body| reply(app, id, true, body).await))
        .route("/items/{id}/dismiss", post(dismiss))
        .with_state(app)
        .merge(page)
}

impl App {
    fn folder(&self, id: ItemId) -> anyhow::Result<Folder> {
        Ok(Folder::new(&self.desk.reopened()?, &self.inbox.out, id))
    }
}

/// It may be read only off the async threads.
fn reader(body: Body) -> impl BufRead + Send {
    SyncIoBridge::new(StreamReader::new(body.into_data_stream().map_err(io::Error::other)))
}

/// Reads her tray, off the async threads.
async fn read<T: Send + 'static>(
    State(app): Shared,
    work: impl FnOnce(&Tray) -> anyhow::Result<T> + Send + 'static,
) -> Answer<Json<T>> {
    Ok(Json(spawn_blocking(move || work(&app.tray)).await??))
}

/// Changes it, and tells every tab.
async fn change(State(app): Shared, work: impl FnOnce(&App) -> anyhow::Result<()> + Send + 'static) -> Answer<()> {
    let change = move || {
        let changed = work(&app);
        app.inbox.tell_of_change();
        changed
    };
    Ok(spawn_blocking(change).await??)
}

async fn mark(app: Shared, Json(Marking { mark, which }): Json<Marking>) -> Answer<()> {
    change(app, move |app| match which {
        Which::Item(id) => app.desk.mark(&[id], mark),
        Which::All(query, as_of) => app.desk.mark(&app.tray.matching(&query, Some(as_of))?, mark),
    })
    .await
}

/// Destroys her copy of a reply's words, unless she has been told wrongly whether a bureau has it.
async fn forget(app: Shared, Json((id, was_stored)): Json<(ItemId, bool)>) -> Answer<()> {
    change(app, move |app| {
        ensure!(
            app.tray.was_stored(id)? == was_stored,
            "a bureau has confirmed the reply since, so the reporter gets it"
        );
        app.tray.remove(id)
    })
    .await
}

/// One of the item's files, if it is as it was sent; or the certificate or the list, which `alibi verify` checks.
async fn intact(State(app): Shared, Path((id, path)): Path<(ItemId, String)>) -> Answer<File> {
    let open = move || {
        let folder = app.folder(id)?;
        inside(&folder.path, &path)?;
        let opened = match &*path {
            Certificate::FILE | Listing::FILE => folder.open(&path),
            _ => {
                folder.intact(folder.listed()?.iter().find(|it| it.path == path).context("the item has no such file")?)
            }
        };
        opened.map_err(|why| anyhow!("on this computer, it {why}"))
    };
    Ok(spawn_blocking(open).await??)
}

async fn give_file(app: Shared, path: Path<(ItemId, String)>) -> Answer<Response> {
    let name = path.1.rsplit('/').next().unwrap_or_default().to_owned();
    Ok(download(&name, tokio::fs::File::from_std(intact(app, path).await?)))
}

async fn verify_own(State(app): Shared, Path((id, path)): Path<(ItemId, String)>) -> Answer<Json<String>> {
    let folder = app.folder(id)?;
    let verify = move || {
        let file = measure(folder.open(&path).map_err(|why| anyhow!("on this computer, it {why}"))?)?;
        folder.verify(|contents| contents.at(&path, file))
    };
    Ok(Json(spawn_blocking(verify).await??))
}

async fn verify_copy(State(app): Shared, Path((id, name)): Path<(ItemId, String)>, body: Body) -> Answer<Json<String>> {
    let file = reader(body);
    let verify = move || {
        let file = measure(file)?;
        app.folder(id)?.verify(|contents| contents.named(as_posted(name.as_ref()).as_ref(), file))
    };
    Ok(Json(spawn_blocking(verify).await??))
}

async fn reply(State(app): Shared, Path(id): Path<ItemId>, is_first: bool, body: Body) -> Answer<Json<Replied>> {
    let (body, shared) = (reader(body), app.clone());
    let gather = move || {
        let draft = Draft::begin_in(&shared.desk.data.join("uploads"))?;
        let Upload { message, paths, told } = upload::receive(body, draft.path())?;
        shared.desk.note_told(&told)?;
        anyhow::Ok((Sources::gather(message.into_bytes(), &paths, &shared.desk.home)?, draft))
    };
    // It goes on if the page is closed or reloaded.
    let sending = tokio::spawn(async move {
        let (sources, _draft) = spawn_blocking(gather).await??;
        let desk = app.desk.reopened()?;
        let replied = match is_first {
            true => desk.write_first(id, sources, None).await,
            false => desk.reply(&id.to_string(), sources, None).await,
        };
        app.inbox.tell_of_change();
        replied
    });
    Ok(Json(sending.await??))
}

async fn dismiss(State(app): Shared, Path(id): Path<ItemId>) -> Answer<()> {
    app.desk.dismiss(&[id.to_string()]).await?;
    app.inbox.list.send_modify(|list| list.dismiss(id));
    app.watch.delivered.notify_one();
    Ok(())
}
