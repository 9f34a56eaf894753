//! The operator's connection to the running network.

use alibi_base::{BadInput, PublicKey};
use alibi_directory::{Admin, Follower, View};
use alibi_records::roster::Member;
use alibi_rpc::Node;
use anyhow::{Context, ensure};

use crate::Folder;

/// Fewer hex digits than this are not taken for a key.
pub const SHORT_KEY_DIGITS: usize = 12;

#[derive(Debug, thiserror::Error)]
#[error(
    "the directory is on disks older than your last command, and may have forgotten orders: \
     stop its replicas, and run `alibi admin restore` on the folder of one"
)]
pub(crate) struct GoneBack;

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
        let last = self.folder.orders()?.directory;
        self.follower.refresh().await.context("cannot read the directory; `alibi status` says why")?;
        let view = self.follower.view().clone();
        let mut gone_back = view.position < last.position;
        if let Some(id) = last.snapshot {
            let same_number = self.follower.snapshot(id.number).await?;
            gone_back |= view.number() < id.number || same_number.is_some_and(|(signed, _)| !id.names(&signed.head));
        }
        ensure!(!gone_back, GoneBack);
        self.folder.record(|orders| orders.see(&view))?;
        Ok(view)
    }

    /// Adds members to the roster, or replaces those with the same keys.
    pub(crate) async fn enrol(&self, members: Vec<Member>) -> anyhow::Result<()> {
        self.directory.enrol(members).await?;
        self.view().await.map(drop)
    }

    pub(crate) async fn remove(&self, keys: Vec<PublicKey>) -> anyhow::Result<()> {
        self.directory.remove(keys).await?;
        self.view().await.map(drop)
    }

    /// The members with this name, or whose keys start so: at least one.
    pub(crate) async fn find(&self, who: &str) -> anyhow::Result<Vec<Member>> {
        let named = |member: &&Member| member.name == who || names_key(who, &member.key);
        let found: Vec<Member> = self.view().await?.roster.members().filter(named).cloned().collect();
        if found.is_empty() {
            return Err(BadInput(format!("nobody is called {who:?}; `alibi admin members` lists them")).into());
        }
        Ok(found)
    }
}

pub fn names_key(text: &str, key: &PublicKey) -> bool {
    text.len() >= SHORT_KEY_DIGITS && key.to_string().starts_with(text)
}
