//! An order that exits 0 stands, whatever runs beside it or comes late, and a command that is killed can be run again.

#[path = "../common/mod.rs"]
mod common;
mod cosigner;
mod drills;
mod following;
mod grown;
mod killed;
mod mistyped;
mod outdated;
mod registered;
mod replacing;
mod restored;
mod retired;
mod running;
mod shards;
mod status;
mod together;
mod witnesses;

use std::fs;

use alibi_base::{Home, PublicKey};
use common::{Network, PLACE, Ran};

const FOLDER: &str = "alibi-network";

impl Network {
    /// Runs a command whose words have no spaces in them.
    fn say(&self, command: &str) -> Ran {
        self.run(&Vec::from_iter(command.split(' ')))
    }

    /// The roster's lines for that name.
    fn called(&self, name: &str) -> Vec<String> {
        let members = self.say("admin members").ok();
        members.lines().filter(|line| line.contains(&format!("  {name}: "))).map(str::to_owned).collect()
    }

    fn key_in(&self, home: impl AsRef<std::path::Path>) -> PublicKey {
        Home::new(self.path("").join(home)).identity().unwrap().public()
    }

    fn keys(&self) -> alibi_records::Network {
        alibi_records::Network::of(&Home::new(self.path(FOLDER))).unwrap()
    }

    /// Writes a layout with one landmark, and returns the command that adds it.
    fn landmark(&self, name: &str, port: u16) -> String {
        let layout = format!("[[landmark]]\nname = {name:?}\naddress = {:?}\nplace = {PLACE:?}\n", self.address(port));
        fs::write(self.path(&format!("{name}.toml")), layout).unwrap();
        format!("admin add {name}.toml")
    }

    /// The same for a shard of one replica.
    fn shard(&self, port: u16) -> String {
        fs::write(self.path(&format!("{port}.toml")), format!("log_shards = [[{:?}]]", self.address(port))).unwrap();
        format!("admin add {port}.toml")
    }
}
