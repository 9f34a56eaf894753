//! Every endpoint that there has been, and what the former ones have left.
//!
//! No audit asks an endpoint that the directory has forgotten or revoked, and it may be the only node that knows of lost
//! receipts. So it leaves its bookmarks, which their shards have signed. Until it has, audits of its days name it.
//!
//! All this is a set of [`Fact`]s that only grows. The directory and the witnesses both keep it, and each mends the other's.

pub(crate) mod keeper;

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::{Identity, PublicKey, Signature, codec};
use alibi_records::Network;
use alibi_records::receipts::Day;
use alibi_records::roster::{Role, Roster};
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

const PURPOSE: &str = "alibi shard bookmark";
/// Of one endpoint and shard. An honest one has no more than it had calls under way.
const MOST_DEPOSITS: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Deposit {
    pub shard: u16,
    pub bookmark: Vec<u8>,
    pub signature: Signature,
}

impl Deposit {
    /// For a shard that gives an endpoint a bookmark. No other key can deposit it.
    pub fn sign(shard: u16, endpoint: PublicKey, bookmark: &[u8], log_key: &Identity) -> Signature {
        log_key.sign(PURPOSE, &codec::encode(&(shard, endpoint, bookmark)))
    }

    fn signer<'a>(&self, endpoint: PublicKey, log_keys: &'a [PublicKey]) -> Option<&'a PublicKey> {
        let text = codec::encode(&(self.shard, endpoint, &self.bookmark));
        log_keys.iter().rfind(|key| key.verifies(PURPOSE, &text, &self.signature))
    }
}

/// The log's way to make a bookmark speak of no later day. `None` for what is no bookmark.
pub type Limit = fn(&[u8], Day) -> Option<Vec<u8>>;

/// From an endpoint that the directory refuses.
#[derive(Serialize, Deserialize)]
pub(crate) enum Leave {
    Bookmark(Deposit),
    /// The directory has taken each of its bookmarks.
    Done,
}

impl Call for Leave {
    const NAME: &'static str = "directory.leave";
    const MAX_REQUEST: usize = alibi_witness::MAX_NOTE;
    /// Whether the directory has it.
    type Reply = Result<bool, Unavailable>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetFormer(pub u16);

impl Call for GetFormer {
    const NAME: &'static str = "directory.former";
    const MAX_REPLY: usize = 64 << 20;
    type Reply = Result<Former, Unavailable>;
}

/// What an audit of one shard must know of the former endpoints.
#[derive(Serialize, Deserialize)]
pub struct Former<Bookmark = Vec<u8>> {
    /// Each with its shard, which is that one or one that the directory has forgotten.
    pub bookmarks: Vec<(u16, Bookmark)>,
    /// The bureaus of those that have not left theirs, each with its last day. `None` stands for today.
    pub unheard: Vec<(String, Option<Day>)>,
}

/// A deposit whose signature has been checked.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kept {
    shard: u16,
    pub(crate) endpoint: PublicKey,
    bookmark: Vec<u8>,
}

/// An endpoint's key, and how often that had been enrolled before.
type Stint = (PublicKey, u32);

/// The witnesses store one by its place in this list.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    /// In this bureau.
    Enrolled(Stint, String),
    /// It served on no day after this.
    Left(Stint, Day),
    /// It has left all its bookmarks.
    Heard(Stint),
    Deposit(Kept),
    /// Only the witnesses keep this: each endpoint's [marks](crate::marks) are with them, or else a doubt.
    HasMarks,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bureaus(pub BTreeSet<Fact>);

pub(crate) fn bureau_of<'a>(endpoint: &PublicKey, roster: &'a Roster) -> Option<&'a String> {
    roster.get(endpoint).filter(|member| matches!(member.role, Role::Endpoint { .. })).map(|member| &member.name)
}

impl Bureaus {
    /// Each endpoint's last stint, and its bureau then.
    pub(crate) fn endpoints(&self) -> BTreeMap<PublicKey, (Stint, &String)> {
        let stints = self.0.iter().map_while(|fact| match fact {
            Fact::Enrolled(stint, bureau) => Some((stint.0, (*stint, bureau))),
            _ => None,
        });
        stints.collect()
    }

    fn last_day(&self, stint: Stint) -> Option<Day> {
        match self.0.range(Fact::Left(stint, Day(0))..=Fact::Left(stint, Day(u16::MAX))).next_back()? {
            Fact::Left(_, day) => Some(*day),
            _ => None,
        }
    }

    pub(crate) fn deposits(&self) -> impl Iterator<Item = &Kept> {
        self.0.iter().filter_map(|fact| if let Fact::Deposit(kept) = fact { Some(kept) } else { None })
    }

    /// The stints that have ended, and have no last day yet.
    pub(crate) fn undated(&self, roster: &Roster) -> Vec<Stint> {
        let gone =
            self.endpoints().into_values().map(|(stint, _)| stint).filter(|it| bureau_of(&it.0, roster).is_none());
        gone.filter(|stint| self.last_day(*stint).is_none()).collect()
    }

    /// Notes who has come, and if the date is known, who has gone.
    pub(crate) fn follow(&mut self, roster: &Roster, today: impl Into<Option<Day>>) {
        let (known, mut news) = (self.endpoints(), Vec::new());
        for (key, bureau) in roster.nodes().filter_map(|node| Some((node.key, bureau_of(&node.key, roster)?))) {
            let has_ended = |stint: Stint| self.last_day(stint).is_some() || self.0.contains(&Fact::Heard(stint));
            match known.get(&key) {
                Some((stint, was)) if *was == bureau && !has_ended(*stint) => {}
                last => news.push(Fact::Enrolled((key, last.map_or(0, |(stint, _)| stint.1 + 1)), bureau.clone())),
            }
        }
        if let Some(today) = today.into() {
            news.extend(self.undated(roster).into_iter().map(|stint| Fact::Left(stint, today)));
        }
        self.0.extend(news);
    }

    /// An enrolled endpoint, and the former instances of its bureau, for whose items it answers too.
    pub(crate) fn accounts_of(&self, endpoint: &PublicKey, roster: &Roster) -> Option<Vec<PublicKey>> {
        let (own, known) = (bureau_of(endpoint, roster)?, self.endpoints().into_iter());
        let former = known.filter(|(key, (_, bureau))| *bureau == own && bureau_of(key, roster).is_none());
        Some([*endpoint].into_iter().chain(former.map(|(key, _)| key)).collect())
    }

    /// What this call shows, if anything. An enrolled endpoint is asked before each audit.
    ///
    /// Whoever has a retired key can sign any bookmark. So that counts only from an endpoint that has yet to be heard.
    pub(crate) fn left(
        &self,
        caller: PublicKey,
        call: Leave,
        roster: &Roster,
        network: &Network,
        limit: Limit,
    ) -> Option<Fact> {
        match call {
            _ if roster.is_node(&caller) => None,
            Leave::Done => self.endpoints().get(&caller).map(|(stint, _)| Fact::Heard(*stint)),
            Leave::Bookmark(deposit) => {
                let alike = self.deposits().filter(|old| (old.shard, old.endpoint) == (deposit.shard, caller));
                let signer = deposit.signer(caller, &network.log_keys).filter(|_| alike.count() < MOST_DEPOSITS)?;
                let is_owed = || self.endpoints().get(&caller).is_some_and(|it| !self.0.contains(&Fact::Heard(it.0)));
                let kept = |bookmark| Fact::Deposit(Kept { shard: deposit.shard, endpoint: caller, bookmark });
                match network.last_day_of(signer) {
                    None => Some(kept(deposit.bookmark.clone())),
                    Some(last) => {
                        limit(&deposit.bookmark, last).map(kept).filter(|it| is_owed() || self.0.contains(it))
                    }
                }
            }
        }
    }

    pub(crate) fn former(&self, shard: u16, roster: &Roster) -> Former {
        let wanted = self.deposits().filter(|kept| kept.shard == shard || kept.shard >= roster.log_shards());
        let is_unheard = |stint: Stint| bureau_of(&stint.0, roster).is_none() && !self.0.contains(&Fact::Heard(stint));
        let unheard = self.endpoints().into_values().filter(|(stint, _)| is_unheard(*stint));
        Former {
            bookmarks: wanted.map(|kept| (kept.shard, kept.bookmark.clone())).collect(),
            unheard: unheard.map(|(stint, bureau)| (bureau.clone(), self.last_day(stint))).collect(),
        }
    }

    /// For a former endpoint that an earlier release knew of. That one left all its bookmarks at once, if any.
    pub(crate) fn inherit(&mut self, endpoint: PublicKey, bureau: &str) {
        let is_heard = self.deposits().any(|kept| kept.endpoint == endpoint);
        self.0.insert(Fact::Enrolled((endpoint, 0), bureau.into()));
        self.0.extend(is_heard.then_some(Fact::Heard((endpoint, 0))));
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use alibi_records::roster::Member;

    use super::*;

    const OLD: PublicKey = PublicKey([1; 32]);
    const NEW: PublicKey = PublicKey([2; 32]);
    const OTHER: PublicKey = PublicKey([3; 32]);

    pub fn endpoint(key: PublicKey, bureau: &str) -> Member {
        let surveyed = alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000);
        Member { key, name: bureau.into(), role: Role::Endpoint { surveyed, steady: true } }
    }

    fn roster(members: impl IntoIterator<Item = Member>) -> Roster {
        let mut roster = Roster::default();
        members.into_iter().for_each(|member| roster.insert(member));
        roster
    }

    pub fn deposit(shard: u16, bookmark: &[u8], key: &Identity) -> Deposit {
        Deposit { shard, bookmark: bookmark.into(), signature: Deposit::sign(shard, OLD, bookmark, key) }
    }

    pub(super) fn network(log_keys: &[&Identity]) -> Network {
        let (name, [operator_keys, snapshot_keys], directory, witnesses, retired) = Default::default();
        let log_keys = log_keys.iter().map(|key| key.public()).collect();
        Network { format: 1, name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired }
    }

    /// Here a bookmark is a list of days.
    pub(super) fn limit(days: &[u8], last: Day) -> Option<Vec<u8>> {
        Some(days.iter().map(|day| last.0.min((*day).into()) as u8).collect())
    }

    #[test]
    fn a_retired_keys_deposit_counts_up_to_its_last_day_and_only_from_an_endpoint_that_is_yet_to_be_heard() {
        let (key, nobody, mut bureaus) = (Identity::generate(), Roster::default(), Bureaus::default());
        let mut network = network(&[&key]);
        network.succeed(NEW, alibi_records::succession::NewKeys { directory: NEW, log: NEW, last_day: Day(5) });
        let left = |bureaus: &Bureaus, days: &[u8]| {
            bureaus.left(OLD, Leave::Bookmark(deposit(0, days, &key)), &nobody, &network, limit)
        };
        assert_eq!(left(&bureaus, &[4, 9]), None);
        bureaus.follow(&roster([endpoint(OLD, "paris")]), Day(1));
        bureaus.0.extend(left(&bureaus, &[4, 9]));
        assert_eq!(bureaus.former(0, &nobody).bookmarks, [(0, vec![4, 5])]);
        bureaus.0.extend(bureaus.left(OLD, Leave::Done, &nobody, &network, limit));
        assert!(left(&bureaus, &[4, 9]).is_some() && left(&bureaus, &[3]).is_none());
    }

    #[test]
    fn a_deposit_holds_only_as_the_log_gave_it() {
        let key = Identity::generate();
        let sound = || deposit(0, b"one", &key);
        let is_taken = |caller, deposit| {
            Bureaus::default()
                .left(caller, Leave::Bookmark(deposit), &Roster::default(), &network(&[&key]), limit)
                .is_some()
        };
        assert!(is_taken(OLD, sound()) && !is_taken(NEW, sound()));
        assert!(!is_taken(OLD, Deposit { shard: 1, ..sound() }));
        assert!(!is_taken(OLD, Deposit { bookmark: b"two".into(), ..sound() }));
        assert!(!is_taken(OLD, deposit(0, b"one", &Identity::generate())));
    }

    #[test]
    fn an_audit_gets_each_bookmark_once_of_its_own_shard_and_of_forgotten_ones() {
        let (key, mut bureaus) = (Identity::generate(), Bureaus::default());
        let role = |shard| Role::Log { shard, address: ([192, 0, 2, 1], 1).into(), full: false, started: true };
        let roster =
            roster([(NEW, 0), (OTHER, 1)].map(|(key, shard)| Member { key, name: "log".into(), role: role(shard) }));
        for shard in [0u8, 0, 1, 2] {
            let call = Leave::Bookmark(deposit(shard.into(), &[shard], &key));
            bureaus.0.extend(bureaus.left(OLD, call, &roster, &network(&[&key]), limit));
        }
        assert_eq!(bureaus.former(0, &roster).bookmarks, [(0, vec![0]), (2, vec![2])]);
    }

    #[test]
    fn a_former_endpoint_is_named_until_it_is_heard_after_its_last_stint() {
        let (with, without, mut bureaus) = (roster([endpoint(OLD, "paris")]), Roster::default(), Bureaus::default());
        for day in [Day(5), Day(9)] {
            bureaus.follow(&with, Day(1));
            assert_eq!(
                (bureaus.former(0, &with).unheard, bureaus.left(OLD, Leave::Done, &with, &network(&[]), limit)),
                (vec![], None)
            );
            assert_eq!(bureaus.former(0, &without).unheard, [("paris".into(), None)]);
            [day, Day(20)].into_iter().for_each(|today| bureaus.follow(&without, today));
            assert_eq!(bureaus.former(0, &without).unheard, [("paris".into(), Some(day))]);
            bureaus.0.extend(bureaus.left(OLD, Leave::Done, &without, &network(&[]), limit));
            assert_eq!(bureaus.former(0, &without).unheard, []);
        }
    }

    #[test]
    fn a_former_endpoints_items_pass_to_its_own_bureau() {
        let (members, mut bureaus) = ([(OLD, "paris"), (NEW, "paris"), (OTHER, "rome")], Bureaus::default());
        let [all, later] = [0, 1].map(|gone| roster(members[gone..].iter().map(|(key, name)| endpoint(*key, name))));
        bureaus.follow(&all, Day(1));
        let accounts = |roster| [OLD, NEW, OTHER].map(|key| bureaus.accounts_of(&key, roster));
        assert_eq!(accounts(&all), [Some(vec![OLD]), Some(vec![NEW]), Some(vec![OTHER])]);
        assert_eq!(accounts(&later), [None, Some(vec![NEW, OLD]), Some(vec![OTHER])]);
    }
}
