//! A bundle: one audit in one file, with all that rechecking it needs.
//!
//! Its lines are a [`Header`], the receipts and closing counts, the [`BorderSet`]s that they name, the [`Summary`],
//! and the [`Seal`]. Each receipt stands by its own evidence. The seal adds the editor's word that none was left out.

use std::collections::BTreeSet;
use std::io::{self, Write};

use alibi_base::{Hash, Identity, PublicKey, Signature};
use alibi_log::Filter;
use alibi_proof::Borders;
use alibi_records::Network;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use crate::{Item, NOT_SHOWN, Report};

pub const FORMAT: u32 = 1;
const SEAL_PURPOSE: &str = "alibi bundle 1";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub bundle: u32,
    /// Only the name and the keys: a bundle may be published, and the directory's addresses are no part of a proof.
    pub network: Network,
    pub scope: Filter,
    pub policy: Option<alibi_proof::Policy>,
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

/// A short name for the keys on which receipts rest. With it, a bundle's own copy of them can be trusted.
pub fn fingerprint(network: &Network) -> Hash {
    Hash::of("alibi network keys 1", &(&network.name, &network.snapshot_keys, &network.log_keys))
}

/// A bundle being written.
pub struct Bundle<W> {
    out: W,
    chain: Chain,
    borders: BTreeSet<Hash>,
}

impl<W: Write> Bundle<W> {
    pub fn begin(out: W, network: &Network, scope: &Filter, policy: Option<&alibi_proof::Policy>) -> io::Result<Self> {
        let mut bundle = Self { out, chain: Chain::START, borders: BTreeSet::new() };
        let network = Network { directory: Vec::new(), ..network.clone() };
        bundle.write(&Header { bundle: FORMAT, network, scope: scope.clone(), policy: policy.cloned() })?;
        Ok(bundle)
    }

    /// `lines` are these items' [`Item::lines`].
    pub fn add(&mut self, items: &[Item], lines: &[Vec<u8>]) -> io::Result<()> {
        self.borders.extend(items.iter().map(|item| item.entry().circuit.context().borders));
        lines.iter().try_for_each(|line| self.write_bytes(line))
    }

    pub fn seal(mut self, report: &Report, editor: &Identity) -> io::Result<W> {
        for set in std::mem::take(&mut self.borders).into_iter().filter_map(BorderSet::of) {
            self.write(&set)?;
        }
        self.write(&Summary { report: report.clone(), not_shown: NOT_SHOWN.map(String::from).into() })?;
        self.write(&Seal { sealed_by: editor.public(), signature: editor.sign(SEAL_PURPOSE, &self.chain.0.0) })?;
        Ok(self.out)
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
