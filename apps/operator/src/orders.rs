//! The operator's own record of what she has ordered, which no restore of a group can take back.

use std::fs::{self, File};
use std::io;
use std::time::SystemTime;

use alibi_base::{codec, files};
use alibi_directory::{Seen, View};
use serde::{Deserialize, Serialize};

use crate::Folder;

const FILE: &str = "orders";
const FORMAT: u8 = 1;
/// More snapshots than the directory can publish in a month.
const LEAP: u64 = 1 << 24;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Orders {
    /// She last saw it after her last change to it.
    pub directory: Seen,
    /// Where the last restore had its groups count on from.
    leapt_to: u64,
    pub log: alibi_log::Orders,
}

impl Orders {
    /// Another command may have seen something newer meanwhile.
    pub fn see(&mut self, view: &View) {
        if view.position > self.directory.position {
            self.directory = Seen::of(view);
        }
    }

    /// Where a restored group counts on from: above any snapshot, position or entry that was ever used.
    ///
    /// The clock is enough, since a group counts more slowly than its milliseconds. So, for snapshots, is a record less
    /// than a month old.
    pub fn leap(&mut self, now: SystemTime) -> u64 {
        let clock = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        self.leapt_to = clock.max(self.directory.position.max(self.leapt_to) + LEAP);
        self.leapt_to
    }
}

impl Folder {
    pub(crate) fn orders(&self) -> anyhow::Result<Orders> {
        let path = self.home().path().join(FILE);
        let orders = match fs::read(&path).as_deref() {
            Ok([FORMAT, orders @ ..]) => codec::decode(orders).map_err(|why| files::blame(&path, why)),
            Ok(_) => Err(files::blame(&path, format!("is not in format {FORMAT}"))),
            // The folder is new, or from a release before 0.4.
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Orders::default()),
            Err(why) => Err(files::blame(&path, why)),
        };
        Ok(orders?)
    }

    /// Changes the record durably. Commands that run at once take turns.
    pub(crate) fn record<T>(&self, change: impl FnOnce(&mut Orders) -> T) -> anyhow::Result<T> {
        let turn = File::open(self.home().path())?;
        turn.lock()?;
        let mut orders = self.orders()?;
        let result = change(&mut orders);
        files::write_durably(&self.home().path().join(FILE), &codec::encode(&(FORMAT, orders)))?;
        Ok(result)
    }
}
