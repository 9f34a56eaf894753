//! The editor's page, and the work that goes on behind it.

mod inbox;
mod routes;
pub mod upload;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alibi_base::{BadInput, Home, files};
use alibi_web::Server;

use self::inbox::Inbox;
use crate::watch::Watch;
use crate::{Alert, Desk, Tray};

pub struct App {
    desk: Desk,
    inbox: Inbox,
    tray: Tray,
    watch: Watch,
    _lock: File,
}

impl App {
    /// Items go to `out`, as from [`Desk::fetch`]. It uses no network.
    pub fn open(home: Home, out: PathBuf) -> anyhow::Result<Self> {
        let desk = Desk::open(&home)?;
        for folder in [&desk.data, &out] {
            alibi_parcel::make_folder(folder).map_err(|why| files::blame(folder, why))?;
        }
        let path = desk.data.join("app.lock");
        let lock = File::create(&path).map_err(|why| files::blame(&path, why))?;
        lock.try_lock().or(Err(BadInput::new("this editor's page is being served already; stop that one first")))?;
        let (tray, inbox) = (Tray::new(&desk, out.clone()), Inbox::new(&desk, out));
        Ok(Self { inbox, tray, watch: Watch::open(&desk)?, desk, _lock: lock })
    }

    /// Serves the page, fetches items and watches the log, until it is dropped.
    pub async fn run(self, server: Server, on_alert: Option<&Path>, tell: impl FnMut(&Alert)) -> anyhow::Result<()> {
        let app = Arc::new(self);
        let Self { inbox, watch, .. } = &*app;
        let work = async {
            tokio::join!(inbox.keep_fetching(&watch.delivered), watch.follow(), watch.announce(on_alert, tell))
        };
        tokio::select! {
            stopped = server.serve(routes::all(app.clone())) => stopped,
            _ = work => unreachable!("they go on for ever"),
        }
    }
}
