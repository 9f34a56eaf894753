//! The state that the replicas agree on, and the commands that change it.

mod roll_call;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use alibi_base::{Peer, PublicKey, codec};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::Delta;
use alibi_replica::{Files, Machine};
use serde::{Deserialize, Serialize};

use self::roll_call::RollCall;
use crate::calls::Feed;
use crate::history::History;
use crate::listing::{Application, Listing, anchors_of};
use crate::restoring::RosterPart;
use crate::surveys::{Boot, Dispatch, Surveys};
use crate::tidemarks::{SetTidemark, Tidemarks};
use crate::trail::Trail;
use crate::view::Event;
use crate::{Fault, Finding, Ledger, Order, Testimony, View, released};

/// Format 5 lacks the surveys, 4 the ledger, revoked keys, tidemarks, roll and trail too, 3 the doubts, and 2 all that
/// restores leave. Formats 2 to 5 also hold what is [`released`].
const FORMAT: u8 = 6;
/// A follower that has missed more events than this gets the whole view.
const RECENT_EVENTS: usize = 256;

pub struct State {
    pub view: View,
    pub listing: Listing,
    pub history: History,
    /// Whether the founding members were enrolled.
    pub founded: bool,
    /// Where the last restore had snapshots count on from.
    pub leapt_to: u64,
    pub ledger: Ledger,
    pub tidemarks: Tidemarks,
    pub roll_call: RollCall,
    pub trail: Trail,
    /// Anchors that the operator knew at a restore to have been surveyed or unlisted since the copy. They wait for a survey.
    doubted: BTreeSet<PublicKey>,
    /// The events that led to the view, the newest last.
    recent: VecDeque<Event>,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// A [`Command::Found`] of a release up to 0.6, which leaves no survey open.
    ReleasedFound(Vec<Member>),
    Roster {
        enrolled: Vec<Member>,
        removed: Vec<PublicKey>,
    },
    /// A [`Command::Join`] that the ledger does not note, as earlier releases logged it.
    Redeem {
        invitation: PublicKey,
        client: PublicKey,
    },
    Register(Vec<Application>),
    Report(Vec<Finding>),
    /// Signed by the leader. It counts only if it follows the newest snapshot.
    Publish(Box<Delta>),
    ReleasedRemember(released::Remember),
    /// Written by a restore. It counts only if the directory is older than it, or lacked an order.
    Recall(RosterPart),
    /// Ends a restore: positions and snapshots count on from here.
    Leap {
        start: u64,
    },
    /// Marks every replica of this one's shard, which has thus started.
    SetFull {
        replica: PublicKey,
        full: bool,
    },
    /// Follows [`Command::Leap`].
    Doubt,
    Testify {
        anchor: PublicKey,
        testimony: Box<Testimony>,
    },
    /// An anchor has seen this position or link of the trail, and the directory has lost it without a restore.
    GoneBack(u64),
    /// The same for a [`Command::Order`].
    ReleasedOrder(Order),
    /// Written by a restore, before [`Command::Recall`]: the ids of orders that were carried out.
    RecallOrders(Vec<u64>),
    ReleasedAccuse(released::Accuse),
    ReleasedWord(released::Word),
    Tidemark {
        shard: u16,
        set: SetTidemark,
    },
    Join {
        invitation: PublicKey,
        client: PublicKey,
    },
    /// Keys that were once anchors'. Those that are no nodes' any more were revoked.
    WereAnchors(Vec<PublicKey>),
    /// Most replicas have been down together, and may be on old disks.
    CallRoll,
    /// What this anchor remembers has been compared with the directory.
    Attend(PublicKey),
    /// Enrols the first members, once.
    Found(Vec<Member>),
    /// Becomes a [`Command::Roster`] if the ledger admits it. The surveys of the anchors in it name these boots.
    Order(Order, Vec<(PublicKey, Boot)>),
    Dispatch(PublicKey, Box<Dispatch>),
}

impl Machine for State {
    type Config = ();
    type Command = Command;
    /// The applicants' standings, for [`Command::Register`].
    type Outcome = Vec<Option<Standing>>;

    fn open((): &(), saved: Option<&[u8]>, files: Files) -> io::Result<Self> {
        let (mut doubts, mut ledger, mut surveys) = Default::default();
        let ((mut revoked, mut tidemarks), mut roll_call) = (Default::default(), RollCall::default());
        roll_call.is_inherited = matches!(saved, None | Some([4, ..]));
        let mut trail = None;
        let forget = |(first, _, restores): (_, released::Memory, _)| (first, restores);
        let decoded = match saved {
            None => Ok(Default::default()),
            Some([FORMAT, state @ ..]) => codec::decode(state).map(|(older, saved)| {
                let kept;
                (doubts, ledger, revoked, tidemarks, roll_call, kept, surveys) = saved;
                trail = Some(kept);
                older
            }),
            Some([5, state @ ..]) => codec::decode(state).map(|(older, saved)| {
                let (kept, _charges, _marks): (_, released::Charges, released::Marks);
                (doubts, ledger, (_charges, revoked), _marks, tidemarks, roll_call, kept) = saved;
                trail = Some(kept);
                forget(older)
            }),
            Some([4, state @ ..]) => codec::decode(state).map(|(older, saved)| {
                doubts = saved;
                forget(older)
            }),
            Some([3, state @ ..]) => codec::decode(state).map(forget),
            Some([2, state @ ..]) => {
                codec::decode(state).map(|(first, memory)| forget((first, memory, Default::default())))
            }
            Some([1, state @ ..]) => codec::decode(state).map(|first| (first, Default::default())),
            Some(_) => return Err(io::Error::other(format!("the directory's state is not in format {FORMAT}"))),
        };
        let ((view, listing, founded), (leapt_to, doubted)): ((View, _, _), _) = decoded.map_err(io::Error::other)?;
        Surveys::follow(&mut surveys, &view.roster);
        let listing = Listing::with(listing, doubts, surveys, revoked);
        // An earlier release's restore ends a trail too: that of an upgrade from which it went back.
        let trail = trail.unwrap_or_else(|| Trail::from(leapt_to));
        let (history, recent) = (History::open(files)?, VecDeque::new());
        Ok(Self { view, listing, founded, leapt_to, ledger, tidemarks, roll_call, trail, doubted, history, recent })
    }

    fn apply(&mut self, command: Command) -> io::Result<Self::Outcome> {
        match command {
            Command::Found(enrolled) if !self.founded => {
                self.listing.change_surveys().order(&enrolled, &[], |_| true);
                return self.apply(Command::ReleasedFound(enrolled));
            }
            Command::ReleasedFound(enrolled) if !self.founded => {
                self.founded = true;
                enrolled.iter().for_each(|member| self.listing.forget(member.key));
                self.record(Event::Roster { enrolled, removed: Vec::new() });
                self.listing.change_surveys().follow(&self.view.roster);
            }
            Command::Found(_) | Command::ReleasedFound(_) => {}
            Command::Roster { enrolled, removed } => {
                for key in enrolled.iter().map(|member| &member.key).chain(&removed) {
                    self.doubted.remove(key);
                    self.listing.surveyed(key);
                }
                self.change_roster(enrolled, removed);
            }
            Command::Order(order, boots) => return self.order(order, Some(&boots)),
            Command::ReleasedOrder(order) => return self.order(order, None),
            Command::RecallOrders(ids) => self.ledger.recall(ids),
            Command::Redeem { invitation, client } => _ = self.redeem(invitation, client),
            Command::Join { invitation, client } => {
                if self.redeem(invitation, client) {
                    self.ledger.joined(&invitation);
                    self.trail.extend(&(invitation, client));
                }
            }
            Command::WereAnchors(keys) => {
                keys.into_iter().filter(|key| !self.view.roster.is_node(key)).for_each(|key| self.listing.revoke(key));
            }
            Command::Register(applications) => {
                return Ok(applications.into_iter().map(|one| self.register(one)).collect());
            }
            Command::Report(findings) => findings.into_iter().for_each(|finding| self.listing.note(finding)),
            Command::Publish(delta) => self.publish(Arc::from(delta)),
            Command::Dispatch(anchor, dispatch) => {
                if let Some(surveys) = self.listing.surveys_after(&anchor, &dispatch, &self.view.roster) {
                    *self.listing.change_surveys() = surveys;
                    // Every anchor asks for the surveys after a change of the roster, even an empty one.
                    self.record(Event::Roster { enrolled: Vec::new(), removed: Vec::new() });
                }
            }
            Command::ReleasedRemember(_) | Command::ReleasedAccuse(_) | Command::ReleasedWord(_) => {}
            Command::SetFull { replica, full } => self.set_full(&replica, full),
            Command::Tidemark { shard, set } => self.tidemarks.set(shard, set),
            Command::Recall(part) => self.recall_roster(part),
            Command::Leap { start } => {
                self.take_shards_for_started();
                self.leapt_to = start.max(self.view.position + 1);
                self.view.position = self.leapt_to;
                self.ledger.leap(self.leapt_to);
                self.listing.change_surveys().after_loss(self.leapt_to);
                self.trail = Trail::from(self.leapt_to);
                self.recent.clear();
            }
            Command::Doubt => {
                // Each anchor now waits for the others' word by itself, or for its own survey.
                self.roll_call = RollCall::default();
                self.listing.restored(&self.view.roster);
            }
            Command::CallRoll => self.roll_call.begin(self.view.anchors.entries().map(|entry| entry.key)),
            Command::Attend(anchor) if self.view.roster.surveyed(&anchor).is_some() => self.roll_call.hear(anchor),
            Command::Attend(_) => {}
            Command::Testify { anchor, testimony } => self.listing.change_doubts().hear(&anchor, *testimony),
            Command::GoneBack(from) => {
                self.listing.change_doubts().gone_back(from, anchors_of(&self.view.roster));
                self.listing.change_surveys().after_loss(0);
            }
        }
        Ok(Vec::new())
    }

    fn save(&self) -> Vec<u8> {
        let Self { view, listing, founded, leapt_to, doubted, .. } = self;
        let newest =
            (&self.ledger, listing.revoked(), &self.tidemarks, &self.roll_call, &self.trail, listing.surveys());
        codec::encode(&(FORMAT, view, listing, founded, leapt_to, doubted, listing.doubts(), newest))
    }
}

impl State {
    /// The number of the next snapshot.
    pub fn next_number(&self) -> u64 {
        self.leapt_to.max(self.view.number() + 1)
    }

    /// Whether it was restored, and has published nothing since. Its newest snapshot is then older than clients have used.
    pub fn is_stale(&self) -> bool {
        self.is_before_restore(self.view.number())
    }

    pub fn may_lack_orders(&self) -> bool {
        self.listing.doubts().may_lack_orders(anchors_of(&self.view.roster))
    }

    pub fn is_before_restore(&self, snapshot: u64) -> bool {
        snapshot < self.leapt_to
    }

    /// An earlier release's order has no `boots`, and leaves no survey open.
    fn order(&mut self, order: Order, boots: Option<&[(PublicKey, Boot)]>) -> io::Result<Vec<Option<Standing>>> {
        if !self.ledger.admit(&order, &self.view.roster) {
            return Ok(Vec::new());
        }
        self.trail.extend(&order.id);
        if let Some(boots) = boots {
            let returning =
                Vec::from_iter(order.enrolled.iter().map(|it| it.key).filter(|key| self.listing.is_revoked(key)));
            self.listing.change_surveys().order(&order.enrolled, boots, |key| !returning.contains(key));
        }
        self.apply(Command::Roster { enrolled: order.enrolled, removed: order.removed })
    }

    fn register(&mut self, application: Application) -> Option<Standing> {
        let key = application.key;
        let standing = self.listing.register(application, &self.view.roster)?;
        Some(if self.suspend_if_doubted(key) { Standing::Contradicted } else { standing })
    }

    fn suspend_if_doubted(&mut self, key: PublicKey) -> bool {
        let run = self.listing.last_run(&key).filter(|_| self.doubted.contains(&key));
        run.inspect(|&(_, circuit_key)| self.listing.note(Finding { key, circuit_key, fault: Fault::Contradicted }))
            .is_some()
    }

    fn change_roster(&mut self, enrolled: Vec<Member>, mut removed: Vec<PublicKey>) {
        // Followers that are told only of nodes must see it go.
        removed.extend(enrolled.iter().filter(|it| matches!(it.role, Role::Disowned { .. })).map(|it| it.key));
        self.survey(&enrolled, &removed);
        removed.iter().filter(|key| self.view.roster.is_node(key)).for_each(|key| self.listing.revoke(*key));
        let new_nodes = enrolled.iter().filter(|it| it.role.is_node() && !self.view.roster.is_node(&it.key));
        new_nodes.for_each(|member| self.listing.forget(member.key));
        enrolled.iter().for_each(|member| self.listing.enrolled(member));
        self.record(Event::Roster { enrolled, removed });
        self.listing.change_surveys().follow(&self.view.roster);
    }

    fn set_full(&mut self, replica: &PublicKey, full: bool) {
        let Some(&Role::Log { shard, .. }) = self.view.roster.role(replica) else { return };
        let mark = |Peer { key, address }| {
            Some(Member {
                role: Role::Log { shard, address, full, started: true },
                ..self.view.roster.get(&key)?.clone()
            })
        };
        let enrolled = self.view.roster.log_replicas(shard).into_iter().filter_map(mark).collect();
        self.record(Event::Roster { enrolled, removed: Vec::new() });
    }

    /// Any shard may have started since the copy that is being restored.
    fn take_shards_for_started(&mut self) {
        let unstarted = self.view.roster.nodes().filter(|node| matches!(node.role, Role::Log { started: false, .. }));
        Vec::from_iter(unstarted.map(|node| node.key)).iter().for_each(|replica| self.set_full(replica, false));
    }

    fn recall_roster(&mut self, part: RosterPart) {
        let (position, roster) = (self.view.position, &self.view.roster);
        if position >= part.position && !self.ledger.lacked_an_order() {
            return;
        }
        let part = self.ledger.spare_later_orders(part, roster);
        let kept: BTreeSet<_> = part.members.iter().map(|member| member.key).collect();
        let removed = roster.members().map(|member| member.key).filter(|key| part.covers(key) && !kept.contains(key));
        // The roster has no order of its own, and every replica must do the same.
        let removed = BTreeSet::from_iter(removed).into_iter().collect();
        let changed = part.members.into_iter().filter(|member| roster.get(&member.key) != Some(member));
        // The copy does not know which boot a later survey named.
        let (surveyed, others): (Vec<_>, Vec<_>) =
            changed.partition(|member| member.role.surveyed() != roster.surveyed(&member.key));
        let doubted: Vec<_> = surveyed.iter().map(|member| member.key).chain(part.unlisted).collect();
        self.change_roster(surveyed, removed);
        self.record(Event::Roster { enrolled: others, removed: Vec::new() });
        self.listing.change_surveys().follow(&self.view.roster);
        for key in doubted {
            self.doubted.insert(key);
            self.suspend_if_doubted(key);
        }
        // The other parts are compared with the same position.
        (self.view.position, self.founded) = (position, true);
    }

    /// Clears the anchors that are surveyed or removed, and no other.
    fn survey(&mut self, enrolled: &[Member], removed: &[PublicKey]) {
        let places = enrolled.iter().map(|member| (&member.key, member.role.surveyed()));
        let places = places.chain(removed.iter().map(|key| (key, None)));
        let surveys = Vec::from_iter(places.filter(|(key, _)| self.view.roster.surveyed(key).is_some()));
        for &(anchor, new) in &surveys {
            match new {
                Some(_) => self.roll_call.excuse(anchor),
                None => self.roll_call.remove(anchor),
            }
        }
        // Any of them may have been the surveyor, and wrongly placed itself.
        if !surveys.is_empty() {
            self.listing.pardon_volunteers(&self.view.roster);
        }
    }

    /// Returns whether the invitation was still to be used.
    fn redeem(&mut self, invitation: PublicKey, client: PublicKey) -> bool {
        let roster = &self.view.roster;
        if let (Some(Member { role: Role::Invitation, name, .. }), None) =
            (roster.get(&invitation), roster.get(&client))
        {
            let member = Member { key: client, name: name.clone(), role: Role::Client };
            self.record(Event::Roster { enrolled: vec![member], removed: vec![invitation] });
            return true;
        }
        false
    }

    fn publish(&mut self, delta: Arc<Delta>) {
        if self.view.is_followed_by(&delta) {
            self.record(Event::Snapshot(delta.clone()));
            self.history.append(&delta, &self.view.anchors);
        }
    }

    fn record(&mut self, event: Event) {
        self.view.apply(&event);
        if self.recent.len() == RECENT_EVENTS {
            self.recent.pop_front();
        }
        self.recent.push_back(event);
    }

    /// What brings a follower from a position to the present.
    pub fn feed(&self, after: u64, with_people: bool) -> Feed {
        let missed = self.view.position.checked_sub(after).filter(|_| after > 0);
        match missed.and_then(|missed| self.recent.len().checked_sub(usize::try_from(missed).ok()?)) {
            Some(seen) if with_people => Feed::Events(self.recent.range(seen..).cloned().collect()),
            Some(seen) => Feed::Events(self.recent.range(seen..).map(Event::without_people).collect()),
            None if with_people => Feed::Whole(Box::new(self.view.clone())),
            None => Feed::Whole(Box::new(self.view.without_people())),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use alibi_base::Identity;
    use alibi_replica::{GroupName, Options, Replica, Tuning, Witnesses};
    use alibi_rpc::Node;

    use super::*;

    /// A group of one in this process, which saves after every command.
    pub struct Lone {
        pub replica: Replica<State>,
        pub identity: Identity,
        pub folder: tempfile::TempDir,
        pub witness: alibi_witness::Server,
    }

    impl Lone {
        pub async fn start() -> Self {
            let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([0; 32]));
            let node = Node::bind(&identity, ([127, 0, 0, 1], 0).into()).unwrap();
            let (witness, network) = alibi_witness::trial(&folder.path().join("witness"), &identity).await.unwrap();
            let options = Options {
                data: folder.path().into(),
                members: vec![node.peer()],
                operator: identity.public(),
                group: GroupName::Directory,
                witnesses: Witnesses::new(&node, &network).unwrap(),
                signer: identity.clone(),
            };
            alibi_replica::create(&options.data, &options.members).unwrap();
            let tuning = Tuning { save_after_bytes: 1, ..Tuning::default() };
            let replica = Replica::start_tuned(&node, options, tuning, ()).await.unwrap();
            until(|| replica.leading().is_ok()).await;
            Self { replica, identity, folder, witness }
        }
    }

    pub async fn until(holds: impl Fn() -> bool) {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// The trail of a save of 0.5.0, whose last restore counted on from the given position.
    struct Upgraded(Trail);

    impl Machine for Upgraded {
        type Config = u64;
        type Command = ();
        type Outcome = ();

        fn open(leapt_to: &u64, _: Option<&[u8]>, files: Files) -> io::Result<Self> {
            let State { view, listing, doubted, .. } = State::open(&(), None, files.clone())?;
            let saved = codec::encode(&(
                4_u8,
                view,
                &listing,
                true,
                released::Memory::default(),
                leapt_to,
                doubted,
                listing.doubts(),
            ));
            Ok(Self(State::open(&(), Some(&saved), files)?.trail))
        }

        fn apply(&mut self, (): ()) -> io::Result<()> {
            unreachable!("it has no commands")
        }

        fn save(&self) -> Vec<u8> {
            unreachable!("it is only opened")
        }
    }

    #[test]
    fn an_earlier_releases_restore_makes_up_for_the_orders_of_an_upgrade_and_its_old_disks_do_not() {
        let folder = tempfile::tempdir().unwrap();
        let founder = Peer { key: PublicKey([1; 32]), address: ([192, 0, 2, 1], 1).into() };
        alibi_replica::create(folder.path(), &[founder]).unwrap();
        let upgraded = |leapt_to| alibi_replica::replay::<Upgraded>(folder.path(), &leapt_to).unwrap().0;
        let mut first = upgraded(5);
        first.extend(&"an order");
        assert_eq!([0, 5, 9].map(|leapt_to| upgraded(leapt_to).loss_of(first.end()).is_some()), [true, true, false]);
    }
}
