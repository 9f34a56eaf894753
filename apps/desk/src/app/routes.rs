//! What the page may ask. `alibi-web` has decided who may.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::sync::Arc;

use alibi_base::Hash;
use alibi_parcel::{Draft, MESSAGE, Sources, as_posted};
use alibi_protocol::mail::ItemId;
use alibi_protocol::upload::measure;
use alibi_records::item::Listed;
use alibi_verify::{Certificate, Listing};
use alibi_web::{Answer, assets, download, live};
use anyhow::{Context, anyhow};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::TryStreamExt;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::App;
use super::upload::{self, Upload};
use crate::Replied;
use crate::folder::{Folder, inside};
use crate::reply::Written;

type Shared = State<Arc<App>>;

/// What an item holds.
#[derive(Serialize)]
struct Opened {
    /// Only ever as its sender signed it.
    message: String,
    files: Vec<Shown>,
    /// Why the message, or the list of files too, is left out.
    flaw: Option<String>,
    /// What `alibi verify` prints, or why it fails.
    certificate: Result<String, String>,
    /// What its facts are about, in words.
    policy: Option<String>,
    replies: Vec<Written>,
}

#[derive(Serialize)]
struct Shown {
    path: String,
    size: u64,
    flaw: Option<String>,
}

pub fn all(app: Arc<App>) -> Router {
    let page = assets(&[
        ("", include_str!("../../page/desk.html")),
        ("desk/page/desk.css", include_str!("../../page/desk.css")),
        ("desk/page/desk.js", include_str!("../../page/desk.js")),
        ("desk/page/item.js", include_str!("../../page/item.js")),
        ("desk/page/reply.js", include_str!("../../page/reply.js")),
        ("desk/page/watch.js", include_str!("../../page/watch.js")),
    ]);
    Router::new()
        .route("/items", live(app.inbox.list.subscribe()))
        .route("/watch", live(app.watch.state.subscribe()))
        .route("/fetch", post(async |State(app): Shared| app.watch.delivered.notify_one()))
        .route("/clear", post(async |State(app): Shared, Json(ids): Json<Vec<Hash>>| app.watch.clear(&ids)))
        .route("/items/{id}", get(open))
        .route("/items/{id}/file/{path}", get(give_file))
        .route("/items/{id}/intact/{path}", post(async |app, path| intact(app, path).await.map(drop)))
        .route("/items/{id}/verify/{path}", post(verify_own))
        .route("/items/{id}/verify-copy/{name}", post(verify_copy))
        .route("/items/{id}/reply", post(reply))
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

async fn open(State(app): Shared, Path(id): Path<ItemId>) -> Answer<Json<Opened>> {
    let open = move || {
        let folder = app.folder(id)?;
        let (mut files, mut message) = (Vec::new(), String::new());
        let mut read = || {
            let (words, others): (Vec<_>, _) = folder.listed()?.into_iter().partition(|file| file.path == MESSAGE);
            let flaw = |file: &Listed| folder.glance(file).err().map(|why| why.to_string());
            files.extend(others.into_iter().map(|it| Shown { flaw: flaw(&it), size: it.size, path: it.path }));
            for listed in words {
                folder.intact(&listed).map_err(|why| anyhow!("its message {why}"))?.read_to_string(&mut message)?;
            }
            anyhow::Ok(())
        };
        let flaw = read().err().map(|why| format!("{why:#}"));
        let certified = folder.certified(|it, _| (it.to_string(), alibi_places::describe(&it.word.policy)));
        let policy = certified.as_ref().ok().map(|(_, policy)| policy.clone());
        let certificate = certified.map(|(text, _)| text).map_err(|why| format!("{why:#}"));
        anyhow::Ok(Opened { message, files, flaw, certificate, policy, replies: app.desk.replies_to(id)? })
    };
    Ok(Json(spawn_blocking(open).await??))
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

async fn reply(State(app): Shared, Path(id): Path<ItemId>, body: Body) -> Answer<Json<Replied>> {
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
        let replied = app.desk.reopened()?.reply(&id.to_string(), sources, None).await;
        app.inbox.list.send_modify(|list| list.replies_ended += 1);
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
