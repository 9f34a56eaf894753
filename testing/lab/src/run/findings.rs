//! What one host's judge and meters found. The hosts of a split run each save theirs, to be merged afterwards.

use std::path::{Path, PathBuf};

use alibi_base::{BadInput, codec, files};
use alibi_judge::{Report, Summary};
use alibi_world::World;
use serde::{Deserialize, Serialize};

use super::costs::Measured;

const FILE: &str = "findings.bin";
const FORMAT: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct Findings {
    pub summary: Summary,
    pub measured: Measured,
}

impl Findings {
    pub fn save(&self, folder: &Path) -> std::io::Result<()> {
        std::fs::write(folder.join(FILE), codec::encode(&(FORMAT, self)))
    }

    fn load(folder: &Path) -> Result<Self, BadInput> {
        let path = folder.join(FILE);
        let bytes = std::fs::read(&path).map_err(|why| files::blame(&path, why))?;
        match codec::decode_prefix(&bytes) {
            Ok((FORMAT, rest)) => codec::decode(rest).map_err(|why| files::blame(&path, why)),
            _ => Err(files::blame(&path, format!("its format is not {FORMAT}"))),
        }
    }

    /// Writes the report and prints it. Returns whether every promise held.
    pub fn report(&self, world: &World, folder: &Path) -> anyhow::Result<bool> {
        let report = Report::new(world, &self.summary, self.measured.costs())?;
        report.write(folder)?;
        print!("{}{report}", self.measured.describe(world.settings.duration_s));
        Ok(report.broken_promises.is_empty())
    }
}

/// Makes one report of the run folders of a split run's hosts. Returns whether every promise held.
pub fn merge(world: &World, runs: &[PathBuf], out: &Path) -> anyhow::Result<bool> {
    let (first, others) = runs.split_first().ok_or(BadInput::new("name at least one run folder"))?;
    let mut all = Findings::load(first)?;
    for run in others {
        let Findings { summary, measured } = Findings::load(run)?;
        all.summary.merge(summary);
        all.measured.merge(measured);
    }
    std::fs::create_dir_all(out).map_err(|why| files::blame(out, why))?;
    all.report(world, out)
}
