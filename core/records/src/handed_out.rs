//! Noticing a `network.toml` that is handed out to a running node.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io, thread};

use alibi_base::Home;

use crate::Network;

const REREAD_EVERY: Duration = Duration::from_secs(3);

pub struct HandedOut {
    home: Home,
    path: PathBuf,
    network: Network,
    /// Parsing the file each time would be most of what an idle relay does.
    parsed: Option<Vec<u8>>,
}

impl HandedOut {
    pub fn after(network: Network, home: &Home) -> Self {
        Self { home: home.clone(), path: home.network_path(), network, parsed: None }
    }

    /// The file, if it names other replicas than the last. One that cannot be read, or is another network's, changes nothing.
    pub fn look(&mut self) -> Option<&Network> {
        let bytes = fs::read(&self.path).ok().filter(|bytes| Some(bytes) != self.parsed.as_ref())?;
        let file = Network::of(&self.home).ok()?;
        self.parsed = Some(bytes);
        let is_same_network = self.network.snapshot_keys.iter().any(|key| file.snapshot_keys.contains(key));
        (is_same_network && !file.directory.is_empty() && file.directory != self.network.directory).then(|| {
            tracing::info!("network.toml names other replicas of the directory");
            self.network = file;
            &self.network
        })
    }
}

impl Network {
    /// Passes on what [`HandedOut::look`] finds, from a thread of its own.
    pub fn follow_file(self, home: &Home, mut take: impl FnMut(&Self) + Send + 'static) -> io::Result<()> {
        let mut handed_out = HandedOut::after(self, home);
        let follow = move || {
            loop {
                thread::sleep(REREAD_EVERY);
                handed_out.look().into_iter().for_each(&mut take);
            }
        };
        thread::Builder::new().name("network.toml".into()).spawn(follow).map(drop)
    }
}
