//! The one memory of a bureau's stored items that is off its site.
//!
//! An item's *mark* is eight bytes of a hash of its name, which is random. So it tells nothing of content or sender.
//! The witnesses keep each endpoint's *account* of marks for ever, as [`Note`]s. An endpoint reads them there, and adds to
//! them through the directory, which knows who is enrolled.

pub(crate) mod released;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Identity, PublicKey, Signature};
use alibi_records::Network;
use alibi_records::witness::WitnessSet;
use alibi_replica::{Group, Unavailable, Witnesses};
use alibi_rpc::Node;
use alibi_witness::{Reader, Topic};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
pub use released::sum_of;
use serde::{Deserialize, Serialize};

use crate::calls::{AddMarks, GetAccounts};
use crate::{Error, Follower};

const PURPOSE: &str = "alibi marks 1";
const TIMEOUT: Duration = Duration::from_secs(10);
/// The first read fetches every mark. One that is cut short is not begun again.
const READ_TIME: Duration = Duration::from_secs(30);
pub(crate) const NOTES_A_CALL: usize = 4096;

pub type Mark = [u8; 8];

/// The witnesses store one by its place in this list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Note {
    Stored(Item),
    /// The operator has accepted its loss. Another note of the same mark says that it is back.
    GivenUp(Item),
    Doubt(Doubt),
    Settled(Doubt),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    pub mark: Mark,
    /// It tells apart the notes of one mark. It is 0 only for a mark that the directory of an earlier release had.
    pub tag: u32,
    /// How many of the endpoint's inboxes had it.
    pub inboxes: u8,
}

/// The account may lack some items.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Doubt {
    /// It tells one occasion from another.
    pub id: u64,
    /// The [sum](sum_of) of their marks, if an earlier release knew it.
    pub unnamed: Option<Mark>,
    /// If not, they are older than all that it has.
    pub has_gap: bool,
}

impl Item {
    pub fn new(mark: Mark, inboxes: u8) -> Self {
        Self { mark, tag: rand::random_range(1..=u32::MAX), inboxes }
    }
}

/// An endpoint's word that a caller speaks for it. A command on its host calls under a key of its own, since the
/// directory calls an endpoint back on the newest connection that has the endpoint's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Warrant {
    endpoint: PublicKey,
    signature: Signature,
}

impl Warrant {
    pub fn new(endpoint: &Identity, caller: &PublicKey) -> Self {
        Self { endpoint: endpoint.public(), signature: endpoint.sign(PURPOSE, &caller.0) }
    }

    pub fn endpoint_of(&self, caller: &PublicKey) -> Option<PublicKey> {
        self.endpoint.verifies(PURPOSE, &caller.0, &self.signature).then_some(self.endpoint)
    }
}

/// The endpoints for whose items one answers, and the witnesses that have their marks.
#[derive(Serialize, Deserialize)]
pub struct Accounts {
    pub(crate) endpoints: Vec<PublicKey>,
    pub(crate) witnesses: WitnessSet,
}

/// An endpoint's line to its marks.
pub struct Marker {
    directory: Box<dyn Fn() -> Group + Send + Sync>,
    witnesses: Witnesses,
    warrant: Warrant,
    readers: Mutex<BTreeMap<PublicKey, Arc<Reader<Note>>>>,
}

impl Marker {
    /// For the endpoint's own process.
    pub fn of(endpoint: &Identity, witnesses: Witnesses, follower: Follower) -> Self {
        Self::new(endpoint, endpoint.public(), witnesses, move || follower.group())
    }

    /// For a command on its host, whose `node` has another key.
    pub fn for_command(endpoint: &Identity, node: &Node, network: &Network) -> Result<Self, BadInput> {
        let group = Group::new(node, &network.directory_peers());
        Ok(Self::new(endpoint, node.peer().key, Witnesses::new(node, network)?, move || group.clone()))
    }

    fn new(
        endpoint: &Identity,
        caller: PublicKey,
        witnesses: Witnesses,
        directory: impl Fn() -> Group + Send + Sync + 'static,
    ) -> Self {
        let warrant = Warrant::new(endpoint, &caller);
        Self { directory: Box::new(directory), witnesses, warrant, readers: Mutex::default() }
    }

    pub fn endpoint(&self) -> PublicKey {
        self.warrant.endpoint
    }

    /// Its own account, and those of its bureau's former instances.
    pub async fn read(&self) -> Result<Vec<(PublicKey, Arc<BTreeSet<Note>>)>, Error> {
        let accounts = (self.directory)().call_soonest(&GetAccounts(self.warrant.clone()), TIMEOUT).await?;
        let Accounts { endpoints, witnesses } = accounts.ok_or(alibi_rpc::Error::Denied)?;
        let founded = witnesses.founded;
        self.witnesses.learn(witnesses);
        let read = async |endpoint| {
            let new = || Reader::new(&self.witnesses, Topic::Marks(endpoint)).into();
            let reader = self.readers.lock().entry(endpoint).or_insert_with(new).clone();
            reader.read(READ_TIME).await.map(|notes| (endpoint, notes))
        };
        let accounts = try_join_all(endpoints.into_iter().map(read)).await;
        // The directory has yet to tell new witnesses what they may lack.
        Ok(accounts.ok().filter(|_| self.witnesses.set().founded == founded).ok_or(Unavailable::NoWitnesses)?)
    }

    /// Returns once a quorum of the witnesses has them.
    pub async fn add(&self, account: PublicKey, notes: &[Note]) -> Result<(), Error> {
        for notes in notes.chunks(NOTES_A_CALL) {
            let call = AddMarks { warrant: self.warrant.clone(), account, notes: notes.into() };
            (self.directory)().call_soonest(&call, TIMEOUT).await?.then_some(()).ok_or(alibi_rpc::Error::Denied)?;
        }
        Ok(())
    }
}
