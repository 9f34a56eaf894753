//! The operator's connection to the running network.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Identity, PublicKey};
use alibi_directory::calls::Extract;
use alibi_directory::surveys::Boot;
use alibi_directory::{Admin, Ledger, Order, View};
use alibi_records::roster::{Member, Role, Roster, is_called};
use alibi_rpc::Node;
use anyhow::{Context, ensure};

use crate::Folder;
use crate::orders::Orders;

pub(crate) const UNREAD: &str = "cannot read the directory; `alibi status` says why";
const RETIRED: &str = "another copy of this folder has changed the keys, and retired this one's: copy its `keys` here. If \
                       that copy is lost, run `alibi admin change-keys --only-spares`";
const READ_TIME: Duration = Duration::from_secs(10);
/// Each order that another has overtaken lengthens the next pause by up to this much.
const BACK_OFF: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
#[error(
    "the directory is on disks older than your last command, and may have forgotten orders: \
     stop its replicas, and run `alibi admin restore` on the folder of one"
)]
pub(crate) struct GoneBack;

/// The directory obeys another key. Such an error is bad input too.
#[derive(Debug, thiserror::Error)]
#[error("the directory refuses this folder's key")]
pub(crate) struct Denied;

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
}

impl Session {
    /// Needs a tokio runtime. No call is made yet.
    pub fn open(folder: Folder) -> anyhow::Result<Self> {
        ensure!(!folder.is_retired()?, BadInput::new(RETIRED));
        let operator = folder.home().identity()?;
        Self::with_key(folder, &operator)
    }

    pub(crate) fn with_key(folder: Folder, operator: &Identity) -> anyhow::Result<Self> {
        let toward = folder.network.directory.first().ok_or(BadInput::new("network.toml lists no directory"))?;
        let node = Node::caller(operator, toward.address)?;
        let directory = Admin::new(&node, &folder.network);
        Ok(Self { folder, node, directory })
    }

    /// The roster and the newest snapshot, as of now. The folder keeps all members, for a restore.
    pub async fn view(&self) -> anyhow::Result<View> {
        Ok(self.read_and_record().await?.0)
    }

    pub(crate) async fn read_and_record(&self) -> anyhow::Result<(View, Ledger)> {
        self.extract().await.map(|extract| (extract.view, extract.ledger))
    }

    /// Reads the directory, and has the folder keep what it says.
    pub(crate) async fn extract(&self) -> anyhow::Result<Extract> {
        let orders @ Orders { leapt_to, .. } = self.folder.orders()?;
        let extract = self.read(orders).await?;
        self.keep(&extract, leapt_to).await.map(|()| extract)
    }

    /// `leapt_to` is the folder's from before the read. A restore ends the directory's epoch, leaps, and then reads the
    /// folder. An extract that came after that could hold an order which the restored directory will never have.
    pub(crate) async fn keep(&self, extract: &Extract, leapt_to: u64) -> anyhow::Result<()> {
        self.keep_pages(&extract.book).await?;
        let kept = self.folder.record(|orders| (orders.leapt_to == leapt_to).then(|| orders.see(extract)))?;
        kept.context("a restore has overtaken this command: run it again")
    }

    /// A directory that lacks anything of what was last seen is refused.
    pub(crate) async fn read(&self, Orders { directory: last, book, .. }: Orders) -> anyhow::Result<Extract> {
        let extract = tokio::time::timeout(READ_TIME, self.directory.extract(book.open.joinings)).await;
        let extract = extract.context(UNREAD)?.map_err(|why| self.refusal(why))?;
        let Extract { view, ledger, restored_at, has_joinings, .. } = &extract;
        let mut gone_back = view.position < last.position || !last.orders.is_subset(&ledger.done) || !has_joinings;
        // A restore keeps the snapshots and pages of its copy, whichever those were.
        if *restored_at <= last.position {
            gone_back |= !extract.book.sealed.starts_with(&book.sealed);
            if let Some(id) = last.snapshot {
                let same_number = self.directory.head(id.number).await?;
                gone_back |= view.number() < id.number || same_number.is_some_and(|signed| !id.names(&signed.head));
            }
        }
        ensure!(!gone_back, GoneBack);
        Ok(extract)
    }

    /// What to tell the operator of a call to the directory that has failed.
    pub(crate) fn refusal(&self, why: alibi_directory::Error) -> anyhow::Error {
        match why {
            alibi_directory::Error::Rpc(alibi_rpc::Error::Denied) => {
                anyhow::Error::new(self.folder.why_denied()).context(Denied)
            }
            other => anyhow::Error::new(other).context(UNREAD),
        }
    }

    /// Makes the change that `plan` works out from the directory. If another order, or a reporter's joining, has come
    /// between, the directory refuses it and `plan` is asked again.
    pub(crate) async fn order<T>(&self, plan: impl FnMut(&View) -> anyhow::Result<(Change, T)>) -> anyhow::Result<T> {
        self.order_about(None, plan).await
    }

    /// The same, with the reporters whom `who` names added to the view's roster.
    pub(crate) async fn order_about<T>(
        &self,
        who: Option<&str>,
        mut plan: impl FnMut(&View) -> anyhow::Result<(Change, T)>,
    ) -> anyhow::Result<T> {
        let mut longest_pause = Duration::ZERO;
        loop {
            let (mut view, ledger) = self.read_and_record().await?;
            if let Some(who) = who {
                let found = self.directory.find_reporters(who).await.context(UNREAD)?;
                found.into_iter().for_each(|reporter| Arc::make_mut(&mut view.roster).insert(reporter));
            }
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
    let is_called = is_called(who);
    let named = |member: &&Member| is_called(&member.key, &member.name);
    // No other command may undo a disowning, or a change of keys.
    let present =
        roster.members().filter(|member| !matches!(member.role, Role::Disowned { .. } | Role::Operator { .. }));
    let found: Vec<Member> = present.filter(named).cloned().collect();
    if found.is_empty() {
        return Err(BadInput(format!("nobody is called {who:?}; `alibi admin members` lists them")));
    }
    Ok(found)
}
