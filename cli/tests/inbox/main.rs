//! What an inbox has called stored survives the loss of a minority of its stores, and a greater loss is reported.

mod bucket;
#[path = "../common/mod.rs"]
mod common;
mod faults;
mod load;
mod status;

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use alibi_inbox::Name;
use alibi_inbox::roll::{self, Attendance, Condition};
use common::{Network, THIS_BUILD, eventually, own_ip};
use load::Item;

const PORT: u16 = 7800;
const FOLDERS: [&str; 3] = ["a", "b", "c"];

/// A folder in which only inboxes run, with this list of stores.
fn site(stores: &str) -> Network {
    let site = Network::empty(own_ip(), THIS_BUILD.into());
    fs::write(site.path("stores.toml"), stores).unwrap();
    site
}

/// The process is named as its folder.
fn start(site: &mut Network, folder: &str, port: u16) {
    let address = site.address(port);
    site.spawn(folder, &["inbox", "--folder", folder, "--stores", "stores.toml", "--listen", &address]);
    eventually("the inbox listens", || TcpStream::connect(&address));
}

fn bucket_at(address: &str) -> String {
    let keys = "access_key_id = 'inbox'\nsecret_access_key = 'only-for-tests'";
    format!("[[bucket]]\nendpoint = 'http://{address}'\nname = 'inbox'\n{keys}\n")
}

fn call_roll(site: &Network, items: &[Item]) -> Attendance {
    let names = BTreeSet::from_iter(items.iter().map(|item| Name::at(&item.path).unwrap()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let call = async {
        roll::call(tokio::net::TcpStream::connect(site.address(PORT)).await?, &names, roll::Adopt::Older).await
    };
    runtime.block_on(call).unwrap()
}

#[track_caller]
fn await_whole(site: &Network, items: &[Item]) {
    eventually("every store to be whole", || {
        let found = call_roll(site, items);
        assert_eq!(found.missing, BTreeSet::new());
        found.stores.iter().all(|store| *store == Condition::Whole).then_some(()).ok_or(found)
    });
}

fn has(store: &Path, item: &Item) -> bool {
    fs::read(store.join(&item.path)).is_ok_and(|bytes| bytes == item.bytes)
}

/// Waits for their records too. [`await_whole`] does not wait for a copy that is on its way to the slowest store.
#[track_caller]
fn await_copies(site: &Network, folders: &[&str], items: &[Item]) {
    for folder in folders {
        let record = |item: &Item| site.path(folder).join(format!("kept/{}", Name::at(&item.path).unwrap()));
        let lacking = || items.iter().find(|item| !has(&site.path(folder), item) || !record(item).exists());
        eventually(folder, || lacking().map_or(Ok(()), |item| Err(&item.path)));
    }
}

/// Takes a store away at a stroke, as the loss of its disk does.
fn lose(site: &Network, folder: &str) {
    fs::rename(site.path(folder), site.path(&format!("lost-{}", rand::random::<u64>()))).unwrap();
}

fn copy(site: &Network, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-a").args([from, to].map(|name| site.path(name))).status().unwrap().success());
}
