//! What the directory does for a newsroom: it says who edits a story, and it is an editor's way to the bureaus.
//!
//! An endpoint has no port for calls, so a replica passes hers on, once a confirmed read has shown that she still edits the story.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_protocol::mail::{Answer, Ask, Failure, MAX_ANSWER_BYTES, MAX_ASK_BYTES};
use alibi_records::keyholders::{Keepers, Keyholders, Keyring, Spare};
use alibi_records::receipts::{same_story, story_key};
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::succession::Succession;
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
    type Reply = Result<Option<Keyring>, Unavailable>;
}

/// From an editor or a spare, for one of its stories. The reply is `None` for any other.
#[derive(Serialize, Deserialize)]
pub struct GetKeyholders(pub String);

impl Call for GetKeyholders {
    const NAME: &'static str = "directory.keyholders";
    const MAX_REPLY: usize = 1 << 20;
    type Reply = Result<Option<Keyholders>, Unavailable>;
}

impl GetKeyholders {
    pub(crate) fn answer(self, roster: &Roster, caller: &PublicKey) -> Option<Keyholders> {
        has_story(roster.role(caller)?, &self.0).then(|| Keyholders::of(roster, &self.0))
    }
}

fn has_story(role: &Role, story: &str) -> bool {
    role.stories().is_some_and(|all| all.is_none_or(|all| all.iter().any(|it| same_story(it, story))))
}

/// The roles by which a key may ask: its own, and for an editor her spare's, which she keeps.
pub(crate) fn roles_of(roster: &Roster, caller: &PublicKey) -> Vec<Role> {
    let keys = [*caller].into_iter().chain(spare_of(roster, caller).map(|spare| spare.key));
    keys.filter_map(|key| roster.role(&key).cloned()).collect()
}

/// From any who can reach a story's locks. The reply is `None` for any other.
#[derive(Serialize, Deserialize)]
pub struct GetKeepers(pub String);

impl Call for GetKeepers {
    const NAME: &'static str = "directory.keepers";
    const MAX_REPLY: usize = 8 << 20;
    type Reply = Result<Option<Keepers>, Unavailable>;
}

impl GetKeepers {
    pub(crate) fn answer(self, roster: &Roster, caller: &PublicKey) -> Option<Keepers> {
        let may_ask = roles_of(roster, caller).iter().any(|role| has_story(role, &self.0));
        may_ask.then(|| Keepers::of(roster, |story| same_story(story, &self.0)))
    }
}

/// From an editor or the operator: whether this key was enrolled, and is no longer.
#[derive(Serialize, Deserialize)]
pub struct WasRevoked(pub PublicKey);

impl Call for WasRevoked {
    const NAME: &'static str = "directory.was-revoked";
    type Reply = Result<bool, Unavailable>;
}

/// From an editor: this spare of hers has left her home. The reply says whether it is her spare.
#[derive(Serialize, Deserialize)]
pub struct SetApart(pub PublicKey);

impl Call for SetApart {
    const NAME: &'static str = "directory.set-apart";
    type Reply = Result<bool, Unavailable>;
}

/// Her spare, if she has one.
pub(crate) fn spare_of(roster: &Roster, editor: &PublicKey) -> Option<Spare> {
    roster.members().filter_map(Member::as_spare).find(|spare| spare.editor == *editor)
}

/// From an editor, who wants the names of these reporters, or from a spare. The reply is `None` for any other caller.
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
    pub spare: Option<Spare>,
    pub successions: Vec<Succession>,
    /// Hers among [those of the roster](Roster::stories_with_one_key).
    pub stories_with_one_key: Vec<Option<String>>,
}

impl GetNewsroom {
    pub(crate) fn answer(self, roster: &Roster, reporters: &Table, caller: &PublicKey) -> Option<Newsroom> {
        let editor = roster.get(caller).filter(|member| member.role.stories().is_some())?.clone();
        let mut bureaus = BTreeMap::<_, Vec<_>>::new();
        for instance in roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. })) {
            bureaus.entry(instance.name.clone()).or_default().push(instance.key);
        }
        let enrolled = self.0.iter().filter_map(|key| reporters.get(key)).filter(|member| member.role == Role::Client);
        let reporters = enrolled.filter(|_| editor.as_spare().is_none()).map(|it| (it.key, it.name)).collect();
        let mut stories_with_one_key = roster.stories_with_one_key();
        if let Some(hers) = editor.role.stories().flatten() {
            let hers = BTreeSet::from_iter(hers.iter().map(|label| story_key(label)));
            stories_with_one_key.retain(|story| story.as_deref().is_some_and(|story| hers.contains(&story_key(story))));
        }
        Some(Newsroom {
            editor,
            bureaus,
            reporters,
            spare: spare_of(roster, caller),
            successions: roster.successions(),
            stories_with_one_key,
        })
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

    pub(crate) fn is_for(&self, role: &Role) -> bool {
        match role {
            Role::Editor { stories, .. } => self.ask.is_for_editor_of(stories.as_deref()),
            Role::Spare { stories, .. } => self.ask.is_for_spare_of(stories.as_deref()),
            _ => false,
        }
    }

    /// The endpoint takes a replica's word that the ask is allowed.
    pub(crate) async fn pass_on(self, node: Node, is_allowed: bool) -> <Self as Call>::Reply {
        if !is_allowed {
            return Ok(Some(Answer::Failed(Failure::NotYours)));
        }
        let Some(endpoint) = node.connected(self.endpoint) else { return Ok(None) };
        node.call(endpoint, &self, Self::TIMEOUT).await.unwrap_or(Ok(None))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use alibi_base::Identity;

    use super::*;

    /// To compare each story with every other would take minutes, in which the replica answers nobody.
    #[test]
    fn an_editor_of_many_stories_is_soon_told_which_of_hers_have_one_key() {
        let [operator, edna, otto] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        let hers = Vec::from_iter((0..30_000).map(|number| format!("Harbour  contracts, part {number}")));
        let mut roster = Roster::default();
        roster.insert(Member::editor(edna.public(), "edna".into(), Some(hers), &operator));
        roster.insert(Member::editor(otto.public(), "otto".into(), Some(vec!["sport".into()]), &operator));
        let told = |editor: &Identity| {
            GetNewsroom(Vec::new()).answer(&roster, &Table::default(), &editor.public()).unwrap().stories_with_one_key
        };
        let began = Instant::now();
        assert_eq!((told(&edna).len(), told(&otto)), (30_000, vec![Some("sport".into())]));
        assert!(began.elapsed() < Duration::from_secs(30));
    }
}
