//! What `alibi verify` and `verify.html` both do: check the files that a user has named, and say what they show.
//!
//! The checks themselves are left to `alibi-verify`.

mod certificate;
#[cfg(target_family = "wasm")]
mod page;
mod places;

use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Hash, files};
use alibi_records::receipts::Cosigners;
use alibi_records::vouched::{Mark, Vouched};
use alibi_records::{Disowned, Network};
use alibi_verify::{Certificate, Checked, LaterPermit, Sealed, Trust, released_rule, verify_with};

pub use certificate::Given;

const NO_PERMIT: &str = "It FAILS as an audit: it is of the first format, so nothing in it shows that this key is an \
    editor's, and whole sessions may have been left out. Ask the editor for a new bundle of the same stories, made \
    with the same key, and give that to --permit-from.";

const NO_LIST: &str = "To learn whether the operator has since disowned a landmark or endpoint that a proof rests on, ask \
    an editor for a new disowned.toml, and give that to --disowned.";

/// Another program may have laid one out more widely.
const LONGEST_CERTIFICATE: u64 = 16 * Certificate::MOST_BYTES as u64;

const RETIRED: &str =
    "The log's key that signed this has since been retired, and whoever has it could have forged this.";

const RETIRED_LIST: &str = "the key that signed it has since been retired, so it may be forged. An editor's next audit or \
    fetch writes a new list. If you have had this very file since before the change of keys, add --trust-retired";

const NOT_TRUSTED: &str = "It FAILS, since only a retired key vouches for it. Put the operator's present vouched.list beside \
    network.toml. If that lacks it, an editor's next audit or fetch gets the present key's word. If you have had this very \
    file since before the change of keys, add --trust-retired.";

fn checked_against(time: &str) -> String {
    format!("Checked against the anchors that the operator had disowned by {time}.")
}

/// A disk, or what was picked in a browser.
pub trait Files {
    fn open(&self, path: &Path) -> io::Result<impl Read>;
    /// The paths by which a file lies below a folder, the likeliest first.
    fn path_below(&self, folder: &Path, path: &Path) -> Vec<PathBuf>;
}

/// The options of `alibi verify`.
pub struct Request {
    pub file: PathBuf,
    pub given: Vec<Given>,
    pub network: Option<PathBuf>,
    pub fingerprint: Option<Hash>,
    pub permit_from: Option<PathBuf>,
    pub disowned: Option<PathBuf>,
    pub vouched: Option<PathBuf>,
    pub cosigners: Cosigners,
    pub trust_retired: bool,
}

pub struct Finding {
    /// Whether everything holds.
    pub passes: bool,
    /// What a pass leaves open, for a reader who looks no further.
    pub caveat: Option<String>,
    /// The keys that were trusted, if it came to that.
    pub network: Option<Network>,
}

fn bytes_of(picked: &impl Files, path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    picked.open(path)?.read_to_end(&mut bytes).map(|_| bytes)
}

fn text_of(picked: &impl Files, path: &Path) -> Result<String, BadInput> {
    files::parse_text(path, &bytes_of(picked, path).map_err(|why| files::blame(path, why))?)
}

/// Whether the operator's present key says that the log signed each of these before its key was retired.
fn are_vouched(picked: &impl Files, list: Option<&Path>, network: &Network, marks: &[Mark]) -> Result<bool, BadInput> {
    let (Some(path), mut bytes) = (list, Vec::new()) else { return Ok(false) };
    picked.open(path).and_then(|mut file| file.read_to_end(&mut bytes)).map_err(|why| files::blame(path, why))?;
    let list = Vouched::parse(&bytes, network.operator_key_in_force()).map_err(|why| files::blame(path, why))?;
    Ok(list.is_some_and(|list| marks.iter().all(|mark| list.has(mark))))
}

impl Request {
    /// Writes its words to `out`.
    pub fn check(self, picked: &impl Files, out: &mut impl Write) -> anyhow::Result<Finding> {
        let network = self.network.as_deref().map(|path| Network::parse(path, &text_of(picked, path)?)).transpose()?;
        let open = |path| picked.open(path).map(BufReader::new).map_err(|why| files::blame(path, why));
        let read_permit = |path| LaterPermit::read(open(path)?).map_err(|why| files::blame(path, why));
        let later = self.permit_from.as_deref().map(read_permit).transpose()?;
        let disowned: Option<Disowned> =
            self.disowned.as_deref().map(|path| files::parse_toml(path, &text_of(picked, path)?)).transpose()?;
        if let (Some(path), Some(list), Some(network)) = (&self.disowned, &disowned, &network)
            && !self.trust_retired
            && network.has_retired_keys()
            && list.is_of(network)
            && !list.is_in_force(network)
        {
            return Err(files::blame(path, RETIRED_LIST).into());
        }
        let trust = match self.fingerprint {
            Some(fingerprint) => Trust::Fingerprint(fingerprint, network),
            None => Trust::Network(network.ok_or(BadInput::new("give the network's keys, or a fingerprint"))?),
        };
        // It may be a pipe, which can be read only once.
        let (mut rest, mut start) = (open(&self.file)?, Vec::new());
        (&mut rest).take(LONGEST_CERTIFICATE).read_to_end(&mut start).map_err(|why| files::blame(&self.file, why))?;
        if let Some(certificate) = Certificate::read(&start).map_err(|why| files::blame(&self.file, why))? {
            let Trust::Network(network) = &trust else {
                return Err(BadInput::new("a certificate needs --network, and has no fingerprint").into());
            };
            let (folder, trust) =
                (files::folder_of(&self.file), (network, self.vouched.as_deref(), self.trust_retired));
            let item = certificate::Item { picked, folder, given: &self.given };
            return certificate::verify(&certificate, item, trust, disowned.as_ref(), &self.cosigners, out);
        }
        if !self.given.is_empty() {
            return Err(files::blame(&self.file, "it is not a certificate, and only a certificate lists files").into());
        }
        let mut checked = verify_with(start.chain(rest), trust, later, disowned.as_ref(), self.cosigners)
            .map_err(|why| files::blame(&self.file, why))?;
        if let (true, Some(network)) = (checked.is_by_retired_key, &checked.network) {
            checked.is_by_retired_key = !are_vouched(picked, self.vouched.as_deref(), network, &checked.marks)?;
        }
        let is_by_retired_key = checked.is_by_retired_key;
        // With no network.toml, a fingerprint is all that she trusts.
        checked.is_by_retired_key &= !self.trust_retired && self.network.is_some();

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
        let caveat = match bundle {
            Some(Sealed { report, .. }) => {
                Some(report.outcome()).filter(|it| it != "passed").map(|outcome| format!("Its audit {outcome}."))
            }
            None => {
                let waived = checked.waived.if_any().map(|it| format!(" In some of them, {}.", it.warning()));
                Some(format!(
                    "Some of these receipts may be Unproved, and others may be missing.{}",
                    waived.unwrap_or_default()
                ))
            }
        };
        Ok(Finding { passes: checked.passed(), caveat, network: checked.network })
    }
}
