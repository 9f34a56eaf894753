//! What a witness is asked. Any key may connect, since editors do, and a witness knows no roster.

use std::collections::BTreeSet;

use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_records::Network;
use alibi_records::witness::{Answer, Epoch, GroupName, Held, Move, Question, Register, Standing, WitnessSet};
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

const PASS: &str = "alibi writer of a register 1";
const MAX_REGISTERS: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub question: Question,
    /// A set to take up first, if it is newer than the witness's own and the operator has signed it.
    pub seal: Option<WitnessSet>,
}

impl Call for Read {
    const NAME: &'static str = "witness.read";
    const MAX_REPLY: usize = MAX_REGISTERS;
    type Reply = Answer;
}

/// Changes to one group's register. Those that are not allowed, or are for another epoch, are left out.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Write {
    pub group: GroupName,
    pub epoch: Epoch,
    pub moved: Option<Move>,
    pub pass: Option<Pass>,
    pub barred: BTreeSet<PublicKey>,
    pub swap: Option<Swap>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Swap {
    pub value: Register,
    pub turn: Turn,
    /// Values that the writer has found to be ancestors of its own.
    pub checked: Vec<Register>,
}

/// A place in one writer's series of values, each of which descends from those before it.
///
/// So a leader checks a witness's value once, and after that a swap takes one round trip.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub series: u64,
    pub number: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Written {
    pub standing: Standing,
    pub outcome: Outcome,
    pub held: Option<Held>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Outcome {
    Done,
    /// The witness holds a value that the writer has not checked.
    Unchecked,
    OtherEpoch,
    Denied,
}

impl Call for Write {
    const NAME: &'static str = "witness.write";
    const MAX_REQUEST: usize = 16 * crate::MAX_HEAD;
    const MAX_REPLY: usize = MAX_REGISTERS;
    type Reply = Written;
}

/// Shows that a node holds its group's signing key. One that the register does not name yet needs it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pass(Signature);

impl Pass {
    pub fn new(signer: &Identity, group: GroupName, node: PublicKey) -> Self {
        Self(signer.sign(PASS, &codec::encode(&(group, node))))
    }

    /// Only the newest keys count, so that one that was changed for having leaked can stop no group.
    pub fn is_good(&self, network: &Network, group: GroupName, node: PublicKey) -> bool {
        let signers = if group == GroupName::Directory { &network.snapshot_keys } else { &network.log_keys };
        // The last is the spare, and the one before it is in use.
        signers.iter().rev().take(2).any(|signer| signer.verifies(PASS, &codec::encode(&(group, node)), &self.0))
    }
}
