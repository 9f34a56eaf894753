//! A bundle: one audit in one file, with all that rechecking it needs.
//!
//! Its lines are a [`Header`], the receipts, openings and closing counts, the [`BorderSet`]s that they name, the
//! [`Summary`] and the [`Seal`]. Each receipt stands by its own evidence. The seal adds the word of whoever made it
//! that none was left out, and the header's permit shows that she is one of the network's editors.
//!
//! A large one has its receipts in [packs](crate::pack), each of which stands for its lines.

use std::collections::BTreeSet;
use std::io::{self, Write};

use alibi_base::{Hash, Identity, PublicKey, Signature};
use alibi_proof::Borders;
use alibi_records::Network;
use alibi_records::receipts::{Day, Filter, Permit};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use crate::{NOT_SHOWN, Question, Report, Tolerance, pack};

/// The first format has no permit and no tolerance.
const WITHOUT_PACKS: u32 = 2;
pub const FORMAT: u32 = 3;
/// A bundle of so many receipts is small enough to mail, and stays one that any program can read line by line.
const MOST_UNPACKED: usize = 1_000;
/// How much waits to be packed, which all cores then share.
const WAITING_BYTES: usize = 64 << 20;
const SEAL_PURPOSE: &str = "alibi bundle 1";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub bundle: u32,
    /// Only the name and the keys: a bundle may be published, and the directory's addresses are no part of a proof.
    pub network: Network,
    pub scope: Filter,
    pub policy: Option<alibi_proof::Policy>,
    #[serde(default)]
    pub tolerance: Tolerance,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requires_echo: bool,
    pub permit: Option<Permit>,
}

/// A bundle that is whole.
#[derive(Debug)]
pub struct Sealed {
    pub by: PublicKey,
    /// The day on which the log found that key to be an editor's. Without one, anyone may have sealed it.
    pub editor_on: Option<Day>,
    /// Names this one bundle, with its keys and its seal.
    pub fingerprint: Hash,
    /// Its audit, done again.
    pub report: Report,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BorderSet {
    pub borders: Hash,
    base64: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    pub report: Report,
    not_shown: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    pub sealed_by: PublicKey,
    signature: Signature,
}

/// A running hash over lines, whatever ends them.
#[derive(Clone, Copy)]
pub struct Chain(Hash);

impl Chain {
    pub const START: Self = Self(Hash::ZERO);

    /// A bundle's fingerprint, once its last line has been added.
    pub fn hash(self) -> Hash {
        self.0
    }

    pub fn add(&mut self, line: &[u8]) {
        self.0 = Hash::of_parts(&[&self.0.0, line]);
    }
}

impl Seal {
    #[must_use]
    pub fn covers(&self, lines: Chain) -> bool {
        self.sealed_by.verifies(SEAL_PURPOSE, &lines.0.0, &self.signature)
    }
}

impl BorderSet {
    pub fn of(hash: Hash) -> Option<Self> {
        Some(Self { borders: hash, base64: BASE64_STANDARD.encode(Borders::by_hash(&hash)?.bytes()) })
    }
}

/// What was given out as the fingerprint of a bundle of the first format. It names only the network's keys.
pub fn keys_fingerprint(network: &Network) -> Hash {
    Hash::of("alibi network keys 1", &(&network.name, &network.snapshot_keys, &network.log_keys))
}

/// A bundle being written.
pub struct Bundle<W> {
    out: W,
    chain: Chain,
    borders: BTreeSet<Hash>,
    /// Until it is known whether there will be packs.
    header: Option<Header>,
    /// Each line, and whether it is a receipt.
    waiting: Vec<(Vec<u8>, bool)>,
    waiting_bytes: usize,
}

impl<W: Write> Bundle<W> {
    pub fn begin(out: W, network: &Network, question: &Question, permit: Permit) -> Self {
        let network = Network { directory: Vec::new(), witnesses: None, ..network.clone() };
        let (Question { scope, policy, tolerance, requires_echo }, permit) = (question.clone(), Some(permit));
        let header = Some(Header { bundle: FORMAT, network, scope, policy, tolerance, requires_echo, permit });
        Self { out, chain: Chain::START, borders: BTreeSet::new(), header, waiting: Vec::new(), waiting_bytes: 0 }
    }

    /// Adds an exported line, which names this border set.
    pub fn add(&mut self, line: Vec<u8>, is_receipt: bool, borders: Hash) -> io::Result<()> {
        self.borders.insert(borders);
        self.waiting_bytes += line.len();
        self.waiting.push((line, is_receipt));
        if self.waiting_bytes < WAITING_BYTES { Ok(()) } else { self.write_waiting(FORMAT) }
    }

    /// Also returns the bundle's fingerprint.
    pub fn seal(mut self, report: &Report, editor: &Identity) -> io::Result<(W, Hash)> {
        let is_small = self.header.is_some() && self.waiting.iter().filter(|line| line.1).count() <= MOST_UNPACKED;
        self.write_waiting(if is_small { WITHOUT_PACKS } else { FORMAT })?;
        for set in std::mem::take(&mut self.borders).into_iter().filter_map(BorderSet::of) {
            self.write(&set)?;
        }
        self.write(&Summary { report: report.clone(), not_shown: NOT_SHOWN.map(String::from).into() })?;
        self.write(&Seal { sealed_by: editor.public(), signature: editor.sign(SEAL_PURPOSE, &self.chain.0.0) })?;
        Ok((self.out, self.chain.hash()))
    }

    fn write_waiting(&mut self, format: u32) -> io::Result<()> {
        if let Some(header) = self.header.take() {
            self.write(&Header { bundle: format, ..header })?;
        }
        let (packed, plain): (Vec<_>, Vec<_>) = self.waiting.drain(..).partition(|line| line.1 && format == FORMAT);
        self.waiting_bytes = 0;
        plain.iter().try_for_each(|(line, _)| self.write_bytes(line))?;
        let lines = || packed.iter().map(|(line, _)| &line[..]);
        let ((), packs) = rayon::join(|| lines().for_each(|line| self.chain.add(line)), || pack::pack(lines()));
        packs.iter().try_for_each(|pack| writeln!(self.out, "{pack}"))
    }

    fn write(&mut self, line: &impl Serialize) -> io::Result<()> {
        self.write_bytes(&serde_json::to_vec(line)?)
    }

    fn write_bytes(&mut self, line: &[u8]) -> io::Result<()> {
        self.chain.add(line);
        self.out.write_all(line)?;
        self.out.write_all(b"\n")
    }
}
