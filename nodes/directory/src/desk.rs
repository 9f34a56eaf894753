//! What the directory does for a newsroom: it says who edits a story, and it is an editor's way to the bureaus.
//!
//! An endpoint has no port for calls, so a replica passes hers on, once a confirmed read has shown that she still edits the story.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_protocol::mail::{Answer, Ask, Failure, MAX_ANSWER_BYTES, MAX_ASK_BYTES};
use alibi_records::masthead::SignedMasthead;
use alibi_records::roster::{Member, Role, Roster};
use alibi_replica::Unavailable;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};

use crate::reporters::Table;

/// From an endpoint, for a reporter on one of its circuits. The reply is `None` if she is not enrolled.
#[derive(Serialize, Deserialize)]
pub struct GetMasthead {
    pub reporter: PublicKey,
    pub story: String,
    pub nonce: [u8; 16],
}

impl Call for GetMasthead {
    const NAME: &'static str = "directory.masthead";
    type Reply = Result<Option<SignedMasthead>, Unavailable>;
}

/// From an editor, who wants the names of these reporters. The reply is `None` for any other caller.
#[derive(Serialize, Deserialize)]
pub struct GetNewsroom(pub Vec<PublicKey>);

impl Call for GetNewsroom {
    const NAME: &'static str = "directory.newsroom";
    const MAX_REQUEST: usize = 4 << 20;
    const MAX_REPLY: usize = 32 << 20;
    type Reply = Result<Option<Newsroom>, Unavailable>;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Newsroom {
    pub editor: Member,
    /// The instances of each bureau, whether or not they are running.
    pub bureaus: BTreeMap<String, Vec<PublicKey>>,
    /// Those asked for who are still enrolled.
    pub reporters: BTreeMap<PublicKey, String>,
}

impl GetNewsroom {
    pub(crate) fn answer(self, roster: &Roster, reporters: &Table, caller: &PublicKey) -> Option<Newsroom> {
        let editor = roster.get(caller).filter(|member| matches!(member.role, Role::Editor { .. }))?.clone();
        let mut bureaus = BTreeMap::<_, Vec<_>>::new();
        for instance in roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })) {
            bureaus.entry(instance.name.clone()).or_default().push(instance.key);
        }
        let enrolled = self.0.iter().filter_map(|key| reporters.get(key)).filter(|member| member.role == Role::Client);
        Some(Newsroom { editor, bureaus, reporters: enrolled.map(|it| (it.key, it.name)).collect() })
    }
}

/// From an editor to a replica, and on to the endpoint. The reply is `None` if that replica cannot reach it.
#[derive(Serialize, Deserialize)]
pub struct AskInbox {
    pub endpoint: PublicKey,
    pub ask: Ask,
}

impl Call for AskInbox {
    const NAME: &'static str = "directory.inbox.2";
    const MAX_REQUEST: usize = MAX_ASK_BYTES as usize;
    const MAX_REPLY: usize = MAX_ANSWER_BYTES as usize;
    type Reply = Result<Option<Answer>, Unavailable>;
}

impl AskInbox {
    /// Enough for an inbox to read the largest parcel through, and copy it to its other stores.
    pub const TIMEOUT: Duration = Duration::from_secs(900);

    /// The endpoint takes a replica's word that the ask is allowed.
    pub(crate) async fn pass_on(self, node: Node, caller: Option<Role>) -> <Self as Call>::Reply {
        if !matches!(caller, Some(Role::Editor { stories, .. }) if self.ask.is_for_editor_of(stories.as_deref())) {
            return Ok(Some(Answer::Failed(Failure::NotYours)));
        }
        let Some(endpoint) = node.connected(self.endpoint) else { return Ok(None) };
        node.call(endpoint, &self, Self::TIMEOUT).await.unwrap_or(Ok(None))
    }
}
