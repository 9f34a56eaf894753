//! `alibi verify`.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::PathBuf;

use alibi_base::{Hash, files};
use alibi_records::Network;
use alibi_verify::{Checked, Sealed, Trust, verify_file};

const FIRST_FORMAT: &str = "It is of the first format, so NOTHING IN IT SHOWS that this key is an editor's, or was given \
    every story. Its receipts are genuine, but whole sessions may have been left out. Ask the editor whether the key or \
    this fingerprint is hers: one that was given out with such a bundle names only the network.";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true))]
pub struct Verify {
    /// Exported receipts, one JSON object a line, or a bundle
    file: PathBuf,
    /// The file with the network's public keys
    #[arg(long, value_name = "NETWORK_TOML", group = "keys")]
    network: Option<PathBuf>,
    /// Accept only the one bundle that has this fingerprint, and use its own copy of the keys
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

        let (out, Checked { proved, unproved, described, failed, failures, bundle }) =
            (&mut io::stdout().lock(), &checked);
        described.iter().try_for_each(|receipt| writeln!(out, "{receipt}"))?;
        if proved + unproved > described.len() as u64 {
            writeln!(out, "and {} more", proved + unproved - described.len() as u64)?;
        }
        failures.iter().try_for_each(|(line, why)| writeln!(out, "line {line} fails: {why}"))?;
        write!(out, "Receipts that hold: {proved} Proved, {unproved} Unproved.")?;
        if *failed > 0 {
            write!(out, " Lines that FAIL: {failed}.")?;
        }
        writeln!(out)?;
        if let Some(Sealed { by, editor_on, fingerprint, report }) = bundle {
            writeln!(out, "The bundle is whole, and its fingerprint is {fingerprint}.")?;
            match editor_on {
                Some(day) => writeln!(out, "It was sealed by {by}, an editor of this network on {day}.")?,
                None => writeln!(out, "It was sealed by {by}. {FIRST_FORMAT}")?,
            }
            write!(out, "\n{report}")?;
        } else if *failed == 0 {
            writeln!(out, "This is a plain export. Only a bundle shows that no receipt is missing.")?;
        }
        Ok(checked.passed())
    }
}
