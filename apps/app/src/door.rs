//! Whether her home is new, locked or open.

use std::sync::Arc;

use alibi_base::{Home, Identity};
use alibi_client::{Reporter, passphrase};
use anyhow::Context;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::office::{LOOK_EVERY, Office};
use crate::view::{Stage, View};

pub struct Door {
    pub home: Home,
    pub view: watch::Sender<View>,
    pub quit: CancellationToken,
    office: Mutex<Option<Arc<Office>>>,
    opened: Notify,
}

impl Door {
    pub fn new(home: Home, key: Option<Identity>) -> anyhow::Result<Self> {
        let (view, quit, office, opened) = Default::default();
        let door = Self { home, view, quit, office, opened };
        door.open(key).map(|()| door)
    }

    /// Opens her home, unless she has yet to join, or it is locked and there is no `key`.
    pub fn open(&self, key: Option<Identity>) -> anyhow::Result<()> {
        let mut office = self.office.lock();
        if office.take_if(|office| office.closing.is_cancelled()).is_some() {
            self.view.send_replace(View::default());
        }
        let stage = match () {
            () if office.is_some() => return Ok(()),
            () if !self.home.config_path().exists() => Stage::New,
            () if key.is_none() && passphrase::is_locked(&self.home) => Stage::Locked,
            () => {
                let reporter = Reporter::open_with(self.home.clone(), key)?;
                *office = Some(Arc::new(Office::new(reporter, self.view.clone(), self.quit.child_token())));
                self.opened.notify_one();
                Stage::Open
            }
        };
        self.view.send_if_modified(|view| std::mem::replace(&mut view.stage, stage) != stage);
        Ok(())
    }

    /// Stops all work, and forgets her key and all that it opened.
    pub fn lock(&self) -> anyhow::Result<()> {
        anyhow::ensure!(passphrase::is_locked(&self.home), "set a passphrase first");
        let mut office = self.office.lock();
        office.take().inspect(|office| office.closing.cancel());
        self.view.send_replace(View { stage: Stage::Locked, ..View::default() });
        Ok(())
    }

    pub fn office(&self) -> anyhow::Result<Arc<Office>> {
        self.office
            .lock()
            .clone()
            .filter(|office| !office.closing.is_cancelled())
            .context("join first, or give your passphrase")
    }

    /// Does the work of her home whenever it is open, until the app quits.
    pub async fn run(&self) {
        while !self.quit.is_cancelled() {
            if let Ok(office) = self.office() {
                office.run().await;
                continue;
            }
            let Some(_) = self.quit.run_until_cancelled(timeout(LOOK_EVERY, self.opened.notified())).await else {
                return;
            };
            // A command may have joined, or taken the passphrase off.
            if let Err(why) = self.open(None) {
                self.view.send_modify(|view| view.problem = Some(format!("{why:#}")));
            }
        }
    }
}
