//! What a release stored opens in this build.

#[path = "../common/mod.rs"]
mod common;
mod converting;
mod items;
mod marks;
mod mixing;
mod opening;
mod storing;
#[path = "../outages/switch.rs"]
mod switch;
mod tray;

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;

use common::{Network, eventually};

/// Stored homes name their addresses, so this one is fixed. `common::own_ip` never picks it.
const STORED_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 77, 1);
const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/stored");
/// Commands whose output must stay the same, each with the file that keeps what the release said.
const LISTINGS: [(&str, &[&str]); 2] =
    [("members.txt", &["admin", "members"]), ("settings.txt", &["settings", "--home", "ana"])];
const SEND_FILM: [&str; 6] = ["send-file", "film", "--home", "bo", "--story", "film"];

/// Small enough that the replicas drop most of a stored shard.
const DISK_GB: &str = "1e-4";

impl Network {
    #[track_caller]
    fn say(&self, line: &str) -> String {
        self.run(&Vec::from_iter(line.split(' '))).ok()
    }

    /// Repeats a command until it exits 0.
    #[track_caller]
    fn succeed(&self, line: &str) -> String {
        eventually(line, || match self.run(&Vec::from_iter(line.split(' '))) {
            ran if ran.code == Some(0) => Ok(ran.out),
            other => Err(other),
        })
    }

    /// Gives the log an archive, or tells it where its stores were unpacked.
    fn give_stores(&self, disk_gb: &str) {
        let stores = ["a", "b"].map(|store| self.path(store));
        stores.iter().for_each(|store| fs::create_dir_all(store).unwrap());
        fs::write(self.path("stores.toml"), format!("folders = {stores:?}\ndisk_gb = {disk_gb}")).unwrap();
        self.say("admin archive stores.toml");
    }
}

/// Keeps other runs of these tests off [`STORED_IP`] for as long as the result lives.
fn take_stored_ip() -> TcpListener {
    eventually("no other run uses the stored address", || TcpListener::bind((STORED_IP, 6999)))
}

/// The release's program, which `tools/upgrade` builds.
fn released_program() -> PathBuf {
    fs::canonicalize(std::env::var("ALIBI_RELEASED").expect("ALIBI_RELEASED names the release's program")).unwrap()
}

fn inbox_service(ip: Ipv4Addr) -> String {
    format!("services.inbox.address = \"{ip}:7800\"")
}

fn start_inbox(network: &mut Network) {
    network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", &network.address(7800)]);
}

/// Writes the file `film`, whose pieces all differ and which packs small, and returns it.
fn write_film(network: &Network) -> Vec<u8> {
    let film: Vec<u8> = (0..4_000_000_u32).map(|offset| (offset / 20_000) as u8).collect();
    fs::write(network.path("film"), &film).unwrap();
    film
}

fn read(network: &Network, name: &str) -> String {
    fs::read_to_string(network.path(name)).unwrap()
}

fn is_replica(name: &str) -> bool {
    name.starts_with("log-") || name.starts_with("directory-")
}
