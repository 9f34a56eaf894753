//! The files that a run writes as it goes.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use alibi_base::files;
use alibi_world::draw;

use crate::stage::scenery::Scenery;

pub const EXPORT: &str = "receipts.jsonl";

pub type Sink = BufWriter<Box<dyn Write + Send>>;

pub struct Output {
    /// For each client, whether its round trips and receipts are written out.
    pub kept: Vec<bool>,
    pub history: Sink,
    pub export: Sink,
}

impl Output {
    /// `keep_clients` is the share of the clients to keep.
    pub fn create(scenery: &Scenery, folder: &Path, keep_clients: f64) -> anyhow::Result<Self> {
        std::fs::create_dir_all(folder).map_err(|why| files::blame(folder, why))?;
        let create =
            |name| File::create(folder.join(name)).map(sink).map_err(|why| files::blame(&folder.join(name), why));
        let (history, export) = (create("history.jsonl")?, create(EXPORT)?);
        files::write_toml(&folder.join("network.toml"), &scenery.network)?;
        let is_kept = |client| draw([scenery.world.settings.seed, client as u64]) < keep_clients;
        Ok(Self { kept: (0..scenery.world.clients.len()).map(is_kept).collect(), history, export })
    }

    pub fn none(scenery: &Scenery) -> Self {
        Self { kept: vec![false; scenery.world.clients.len()], history: sink(io::sink()), export: sink(io::sink()) }
    }
}

fn sink(file: impl Write + Send + 'static) -> Sink {
    BufWriter::with_capacity(1 << 20, Box::new(file))
}
