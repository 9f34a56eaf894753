//! The operator's connection to the running network.

use std::time::Duration;

use alibi_base::{BadInput, PublicKey};
use alibi_directory::surveys::Boot;
use alibi_directory::{Admin, Follower, Ledger, Order, Seen, View};
use alibi_records::roster::{Member, Role, Roster};
use alibi_rpc::Node;
use anyhow::{Context, ensure};

use crate::Folder;

/// Fewer hex digits than this are not taken for a key.
pub const SHORT_KEY_DIGITS: usize = 12;
pub(crate) const UNREAD: &str = "cannot read the directory; `alibi status` says why";
const READ_TIME: Duration = Duration::from_secs(10);
/// Each order that another has overtaken lengthens the next pause by up to this much.
const BACK_OFF: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
#[error(
    "the directory is on disks older than your last command, and may have forgotten orders: \
     stop its replicas, and run `alibi admin restore` on the folder of one"
)]
pub(crate) struct GoneBack;

/// What an order does to the roster.
#[derive(Default)]
pub(crate) struct Change {
    pub enrolled: Vec<Member>,
    pub removed: Vec<PublicKey>,
}

impl Change {
    pub fn enrol(enrolled: Vec<Member>) -> Self {
        Self { enrolled, ..Self::default() }
    }

    pub fn remove(removed: Vec<PublicKey>) -> Self {
        Self { removed, ..Self::default() }
    }
}

pub struct Session {
    pub(crate) folder: Folder,
    pub(crate) node: Node,
    pub(crate) directory: Admin,
    follower: Follower,
}

impl Session {
    /// Needs a tokio runtime. No call is made yet.
    pub fn open(folder: Folder) -> anyhow::Result<Self> {
        let toward = folder.network.directory.first().ok_or(BadInput::new("network.toml lists no directory"))?;
        let node = Node::caller(&folder.home().identity()?, toward.address)?;
        let (directory, follower) = (Admin::new(&node, &folder.network), Follower::start(&node, &folder.network));
        Ok(Self { folder, node, directory, follower })
    }

    /// The roster and the newest snapshot, as of now. The folder keeps the roster, for a restore.
    pub async fn view(&self) -> anyhow::Result<View> {
        Ok(self.read_and_record().await?.0)
    }

    pub(crate) async fn read_and_record(&self) -> anyhow::Result<(View, Ledger)> {
        let (view, ledger) = self.read(self.folder.orders()?.directory).await?;
        self.folder.record(|orders| orders.see(&view, &ledger.done))?;
        Ok((view, ledger))
    }

    /// The view is at least as new as the ledger. A directory that lacks anything of what was `last` seen is refused.
    pub(crate) async fn read(&self, last: Seen) -> anyhow::Result<(View, Ledger)> {
        let ledger = tokio::time::timeout(READ_TIME, self.directory.ledger()).await;
        let (ledger, restored_at) = ledger.context(UNREAD)?.context(UNREAD)?;
        self.follower.refresh().await.context(UNREAD)?;
        let view = self.follower.view().clone();
        let mut gone_back = view.position < last.position || !last.orders.is_subset(&ledger.done);
        // A restore keeps the snapshots of its copy, whichever those were.
        if let Some(id) = last.snapshot.filter(|_| restored_at <= last.position) {
            let same_number = self.follower.snapshot(id.number).await?;
            gone_back |= view.number() < id.number || same_number.is_some_and(|(signed, _)| !id.names(&signed.head));
        }
        ensure!(!gone_back, GoneBack);
        Ok((view, ledger))
    }

    /// Makes the change that `plan` works out from the directory. If another order, or a reporter's joining, has come
    /// between, the directory refuses it and `plan` is asked again.
    pub(crate) async fn order<T>(
        &self,
        mut plan: impl FnMut(&View) -> anyhow::Result<(Change, T)>,
    ) -> anyhow::Result<T> {
        let mut longest_pause = Duration::ZERO;
        loop {
            let (view, ledger) = self.read_and_record().await?;
            let (Change { enrolled, removed }, result) = plan(&view)?;
            if enrolled.is_empty() && removed.is_empty() {
                return Ok(result);
            }
            if self.give(Order { id: rand::random(), turn: Some(ledger.turn), enrolled, removed }).await? {
                return Ok(result);
            }
            longest_pause += BACK_OFF;
            tokio::time::sleep(longest_pause.mul_f64(rand::random())).await;
        }
    }

    /// Returns whether the order was carried out. If so, the folder has it.
    pub(crate) async fn give(&self, order: Order) -> anyhow::Result<bool> {
        self.give_with(order, Vec::new()).await
    }

    /// The same, for an order whose surveys name these boots.
    pub(crate) async fn give_with(&self, order: Order, boots: Vec<(PublicKey, Boot)>) -> anyhow::Result<bool> {
        let unsure = "the directory did not confirm the order, but may have carried it out: run the command again";
        let done = self.directory.resurvey(order.clone(), boots).await.context(unsure)?;
        if done {
            let unrecorded =
                "the order was carried out, but a restore could undo it until `alibi admin members` succeeds";
            let (_, ledger) = self.read_and_record().await.context(unrecorded)?;
            ensure!(ledger.done.contains(&order.id), GoneBack);
        }
        Ok(done)
    }
}

/// The members with this name, or whose keys start so: at least one.
pub(crate) fn find(roster: &Roster, who: &str) -> Result<Vec<Member>, BadInput> {
    let named = |member: &&Member| member.name == who || names_key(who, &member.key);
    // No other command may undo a disowning.
    let present = roster.members().filter(|member| !matches!(member.role, Role::Disowned { .. }));
    let found: Vec<Member> = present.filter(named).cloned().collect();
    if found.is_empty() {
        return Err(BadInput(format!("nobody is called {who:?}; `alibi admin members` lists them")));
    }
    Ok(found)
}

pub fn names_key(text: &str, key: &PublicKey) -> bool {
    text.len() >= SHORT_KEY_DIGITS && key.to_string().starts_with(text)
}
