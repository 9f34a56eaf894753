//! `alibi verify`.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::PathBuf;

use alibi_audit::{Checked, Trust, verify_file};
use alibi_base::{Hash, files};
use alibi_records::Network;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true))]
pub struct Verify {
    /// Exported receipts, one JSON object a line, or a bundle
    file: PathBuf,
    /// The file with the network's public keys
    #[arg(long, value_name = "NETWORK_TOML", group = "keys")]
    network: Option<PathBuf>,
    /// Use a bundle's own copy of the keys, if they have this fingerprint
    #[arg(long, value_name = "HASH", group = "keys")]
    fingerprint: Option<Hash>,
}

impl Verify {
    /// Says whether everything holds.
    pub fn run(self) -> anyhow::Result<bool> {
        let network = self.network.as_deref().map(Network::read).transpose()?;
        let trust = network.map(Trust::Network).or(self.fingerprint.map(Trust::Fingerprint)).expect("clap needs one");
        let file = File::open(&self.file).map_err(|why| files::blame(&self.file, why))?;
        let checked = verify_file(BufReader::new(file), trust).map_err(|why| files::blame(&self.file, why))?;

        let (out, Checked { proved, unproved, failed, failures, bundle }) = (&mut io::stdout().lock(), &checked);
        failures.iter().try_for_each(|(line, why)| writeln!(out, "line {line} fails: {why}"))?;
        write!(out, "Receipts that hold: {proved} Proved, {unproved} Unproved.")?;
        if *failed > 0 {
            write!(out, " Lines that FAIL: {failed}.")?;
        }
        writeln!(out)?;
        if let Some((editor, scope, report)) = bundle {
            write!(out, "The bundle is whole. It covers {scope}, and was sealed by {editor}.\n\n{report}")?;
        }
        Ok(checked.passed())
    }
}
