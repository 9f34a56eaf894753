//! The operator's connection to the running network.

use alibi_base::BadInput;
use alibi_directory::{Admin, Follower, View};
use alibi_records::roster::Member;
use alibi_rpc::Node;
use anyhow::Context;

use crate::Folder;

/// Fewer hex digits than this are not taken for a key.
pub const SHORT_KEY_DIGITS: usize = 12;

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

    /// The roster and the newest snapshot, as of now.
    pub async fn view(&self) -> anyhow::Result<View> {
        self.follower.refresh().await.context("cannot read the directory; `alibi status` says why")?;
        Ok(self.follower.view().clone())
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

pub fn names_key(text: &str, key: &alibi_base::PublicKey) -> bool {
    text.len() >= SHORT_KEY_DIGITS && key.to_string().starts_with(text)
}
