//! `alibi verify`.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Hash, files};
use alibi_records::receipts::{CosignerKey, Cosigners};
use alibi_records::{Disowned, Network};
use alibi_verify::{Certificate, Checked, LaterPermit, Sealed, Trust, released_rule, verify_with};

use super::certificate::Given;

const NO_PERMIT: &str = "It FAILS as an audit: it is of the first format, so nothing in it shows that this key is an \
    editor's, and whole sessions may have been left out. Ask the editor for a new bundle of the same stories, made \
    with the same key, and give that to --permit-from.";

pub const NO_LIST: &str = "To learn whether the operator has since disowned a landmark or endpoint that a proof rests on, ask \
    an editor for a new disowned.toml, and give that to --disowned.";

/// Another program may have laid one out more widely.
const LONGEST_CERTIFICATE: u64 = 16 * Certificate::MOST_BYTES as u64;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true).multiple(true))]
pub struct Verify {
    /// Exported receipts, one JSON object a line; a bundle; or an item's certificate
    file: PathBuf,
    /// With a certificate: a file that must be one of its item's; may be repeated
    #[arg(long = "file", value_name = "PATH")]
    item_files: Vec<PathBuf>,
    /// Which of the item's files that must be, such as files/photo.jpg; if given, once for each --file, in their order
    #[arg(long = "as", value_name = "PATH", requires = "item_files")]
    listed_as: Vec<String>,
    /// The file with the network's public keys
    #[arg(long, value_name = "NETWORK_TOML", group = "keys")]
    network: Option<PathBuf>,
    /// Accept only the one bundle that has this fingerprint, and without --network use its own copy of the keys
    #[arg(long, value_name = "HASH", group = "keys")]
    fingerprint: Option<Hash>,
    /// For a bundle of the first format: a newer bundle, whose permit shows that the same key is an editor's
    #[arg(long, value_name = "BUNDLE")]
    permit_from: Option<PathBuf>,
    /// The signed list of disowned anchors [default: disowned.toml beside NETWORK_TOML, if it is there]
    #[arg(long, value_name = "DISOWNED_TOML")]
    disowned: Option<PathBuf>,
    /// Fail each receipt or certificate whose checkpoint this outside cosigner has not signed; may be repeated
    #[arg(long, value_name = "NAME+ID+KEY")]
    cosigner: Vec<CosignerKey>,
    /// How many of those cosigners are enough [default: all]
    #[arg(long, value_name = "NUMBER", requires = "cosigner")]
    cosigners_needed: Option<usize>,
    /// Take the word of a key that has been retired, because you have had the file since before then
    #[arg(long)]
    trust_retired: bool,
}

const RETIRED: &str =
    "The log's key that signed this has since been retired, and whoever has it could have forged this.";

const RETIRED_LIST: &str = "the key that signed it has since been retired, so it may be forged. An editor's next audit or \
    fetch writes a new list. If you have had this very file since before the change of keys, add --trust-retired";

pub const NOT_TRUSTED: &str = "It FAILS, since only a retired key vouches for it. An editor's next audit or fetch gets the \
    present key's word. If you have had this very file since before the change of keys, add --trust-retired.";

pub fn checked_against(time: &str) -> String {
    format!("Checked against the anchors that the operator had disowned by {time}.")
}

impl Verify {
    /// Says whether everything holds.
    pub fn run(self) -> anyhow::Result<bool> {
        if ![0, self.item_files.len()].contains(&self.listed_as.len()) {
            return Err(BadInput::new("give one --as for each --file, or check that file by itself").into());
        }
        let mut listed = self.listed_as.into_iter();
        let given = Vec::from_iter(self.item_files.into_iter().map(|path| Given { path, listed_as: listed.next() }));
        let cosigners = Cosigners::new(self.cosigner, self.cosigners_needed)?;
        let network = self.network.as_deref().map(Network::read).transpose()?;
        let open = |path: &Path| File::open(path).map(BufReader::new).map_err(|why| files::blame(path, why));
        let read_permit = |path| LaterPermit::read(open(path)?).map_err(|why| files::blame(path, why));
        let later = self.permit_from.as_deref().map(read_permit).transpose()?;
        let beside = self.network.as_deref().map(Disowned::path_beside).filter(|path| path.exists());
        let list = self.disowned.or(beside);
        let disowned: Option<Disowned> = list.as_deref().map(files::read_toml).transpose()?;
        if let (Some(path), Some(list), Some(network)) = (&list, &disowned, &network)
            && !self.trust_retired
            && !network.retired.is_empty()
            && list.is_of(network)
            && !list.is_in_force(network)
        {
            return Err(files::blame(path, RETIRED_LIST).into());
        }
        let trust = match self.fingerprint {
            Some(fingerprint) => Trust::Fingerprint(fingerprint, network),
            None => Trust::Network(network.expect("clap needs one")),
        };
        // It may be a pipe, which can be read only once.
        let (mut rest, mut start) = (open(&self.file)?, Vec::new());
        (&mut rest).take(LONGEST_CERTIFICATE).read_to_end(&mut start).map_err(|why| files::blame(&self.file, why))?;
        if let Some(certificate) = Certificate::read(&start).map_err(|why| files::blame(&self.file, why))? {
            let Trust::Network(network) = &trust else {
                return Err(BadInput::new("a certificate needs --network, and has no fingerprint").into());
            };
            let (folder, trust) = (files::folder_of(&self.file), (network, self.trust_retired));
            return super::certificate::verify(&certificate, folder, &given, trust, disowned.as_ref(), &cosigners);
        }
        if !given.is_empty() {
            return Err(files::blame(&self.file, "it is not a certificate, and only a certificate lists files").into());
        }
        let mut checked = verify_with(start.chain(rest), trust, later, disowned.as_ref(), cosigners)
            .map_err(|why| files::blame(&self.file, why))?;
        let is_by_retired_key = checked.is_by_retired_key;
        // With no network.toml, a fingerprint is all that she trusts.
        checked.is_by_retired_key &= !self.trust_retired && self.network.is_some();

        let out = &mut io::stdout().lock();
        let Checked { proved, unproved, speeds, by_released_rule, described, failed, failures, bundle, as_of, .. } =
            &checked;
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
        if *proved > 0 && bundle.is_none() {
            writeln!(out, "Of those, {}.", alibi_verify::describe_speeds(speeds))?;
        }
        if let Some(waived) = checked.waived.if_any() {
            writeln!(out, "In some of them, {}.", waived.warning())?;
        }
        if *by_released_rule > 0 && bundle.is_none() {
            writeln!(out, "{}.", released_rule(*by_released_rule))?;
        }
        if is_by_retired_key {
            writeln!(out, "{RETIRED}")?;
        }
        if let Some(Sealed { by, editor_on, fingerprint, report }) = bundle {
            writeln!(out, "The bundle is whole, and its fingerprint is {fingerprint}.")?;
            match editor_on {
                Some(day) => write!(out, "It was sealed by {by}, an editor of this network on {day}.\n\n{report}")?,
                // A report that says "passed" would be quoted without the rest.
                None if report.passed() => writeln!(out, "It was sealed by {by}. {NO_PERMIT}")?,
                None => write!(out, "It was sealed by {by}. {NO_PERMIT}\n\n{report}")?,
            }
        } else if *failed == 0 {
            writeln!(out, "This is a plain export. Only a bundle shows that no receipt is missing.")?;
        }
        match (as_of, bundle) {
            (None, _) if !checked.passed() => {}
            (Some(time), _) => writeln!(out, "{}", checked_against(time))?,
            (None, Some(_)) => writeln!(out, "All this is as of the bundle's sealing. {NO_LIST}")?,
            (None, None) => writeln!(out, "All this is as of the day on which each receipt was saved. {NO_LIST}")?,
        }
        if checked.is_by_retired_key {
            writeln!(out, "{NOT_TRUSTED}")?;
        }
        Ok(checked.passed())
    }
}
