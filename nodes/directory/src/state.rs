//! The state that the replicas agree on, and the commands that change it.

mod command;
mod released;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, Peer, PublicKey, codec};
use alibi_records::credential::{Amendment, Revocations};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::Delta;
use alibi_replica::{Files, Machine};
pub use command::Command;
use serde::Deserialize;

use crate::bureaus::{Bureaus, Fact};
use crate::calls::Feed;
use crate::head::Head;
use crate::history::History;
use crate::joinings::Joinings;
use crate::listing::Listing;
use crate::marks::released::{Marks, Newest};
use crate::reporters::Reporters;
use crate::retention::{self, Body, Entry};
use crate::succession::{RosterPart, Succession};
use crate::surveys::{Boot, ReleasedSurveys, Surveys};
use crate::trail::Trail;
use crate::view::Event;
use crate::{Ledger, Order, View, key_changes};

/// Format 7 has deposits in place of the bureaus, and no retention. Format 6 also differs in its surveys and has no deposits, and those before it are [`released`].
const FORMAT: u8 = 8;
/// A follower that has missed more events than this gets the whole view.
const RECENT_EVENTS: usize = 256;
/// More than one node can have seen beyond another. The date covers a node that was down for months.
const LEAP: u64 = 1 << 24;

/// For a directory that lacks a position or a snapshot which another node has `reached`.
pub fn closing_above(reached: u64) -> Command {
    Command::GoneBack((reached + LEAP).max(alibi_net::clock::wall().as_millis() as u64))
}

pub struct State {
    pub view: View,
    pub reporters: Reporters,
    pub files: Files,
    pub listing: Listing,
    pub history: History,
    /// Whether the founding members were enrolled.
    pub founded: bool,
    /// Where the last restore had snapshots count on from.
    pub leapt_to: u64,
    pub ledger: Ledger,
    pub trail: Trail,
    /// The newest order but for changes of keys, which the register has apart.
    pub last_order: Option<u64>,
    /// An earlier release's, until the witnesses have them.
    pub marks: Marks,
    pub joinings: Joinings,
    /// Whether it may have lost an order, and so serves only the operator until she has confirmed the members.
    pub is_closed: bool,
    /// Snapshots below this number may have been signed on old disks, in the place of newer ones.
    pub sound_from: u64,
    pub released_marks: released::ShardMarks,
    /// The witnessed position before the last leap. `None` if the operator has answered for all before it.
    pub leapt_from: Option<u64>,
    pub bureaus: Arc<Bureaus>,
    /// The `sound_from` of the last [`Command::Vouch`].
    pub vouched: Option<u64>,
    pub retention: retention::Ledger,
    /// The events that led to the view, the newest last.
    recent: VecDeque<Event>,
}

/// What [`State::save`] writes before the bureaus, in this order.
#[derive(Default, Deserialize)]
pub struct Saved<S = Surveys> {
    pub view: View,
    pub reporters: Reporters,
    pub listing: Listing,
    pub founded: bool,
    pub leapt_to: u64,
    pub ledger: Ledger,
    pub trail: Trail,
    pub last_order: Option<u64>,
    pub unheard: BTreeSet<PublicKey>,
    pub surveys: S,
    pub revoked: BTreeSet<PublicKey>,
    pub marks: Marks,
    pub joinings: Joinings,
    pub is_closed: bool,
    pub sound_from: u64,
    pub released_marks: released::ShardMarks,
    pub leapt_from: Option<u64>,
}

impl Machine for State {
    type Config = ();
    type Command = Command;
    /// The applicants' standings, for [`Command::Register`].
    type Outcome = Vec<Option<Standing>>;

    fn open((): &(), saved: Option<&[u8]>, files: Files) -> io::Result<Self> {
        match saved {
            None => Self::of::<Surveys>(Saved::default(), files),
            Some([FORMAT, state @ ..]) => {
                let (saved, bureaus, vouched, retention) = codec::decode(state).map_err(io::Error::other)?;
                Ok(Self { bureaus, vouched, retention, ..Self::of::<Surveys>(saved, files)? })
            }
            Some([7, state @ ..]) => {
                let (saved, deposits): (_, released::Deposits) = codec::decode(state).map_err(io::Error::other)?;
                let bureaus = Bureaus(deposits.into_keys().map(Fact::Deposit).collect()).into();
                Ok(Self { bureaus, ..Self::of::<Surveys>(saved, files)? })
            }
            Some([6, state @ ..]) => {
                Self::of::<ReleasedSurveys>(codec::decode(state).map_err(io::Error::other)?, files)
            }
            Some([format @ 1..6, state @ ..]) => Self::of(released::open(*format, state)?, files),
            Some(_) => Err(io::Error::other(format!("the directory's state is not in format {FORMAT}"))),
        }
    }

    fn apply(&mut self, command: Command) -> io::Result<Self::Outcome> {
        match command {
            Command::Found(enrolled) if !self.founded => {
                self.listing.change_surveys().order(&enrolled, &[], |_| true);
                self.found(enrolled);
            }
            Command::Found(_) => {}
            Command::Order(order, boots) => self.order(order, &boots),
            Command::RecallOrders(ids) => self.ledger.recall(ids),
            Command::RecallJoinings(ids) => {
                ids.into_iter()
                    .filter(|id| self.reporters.note_joining(*id))
                    .for_each(|_| self.ledger.recall_joining());
            }
            Command::Join { invitation, client } => {
                let has_joined = self.join(invitation, client);
                self.tell_of_joining(has_joined, invitation, client);
            }
            Command::Rejoin { invitation, client } => {
                let has_joined = self.rejoin(invitation, client);
                self.tell_of_joining(has_joined, invitation, client);
            }
            Command::WereAnchors(keys) => {
                keys.into_iter().filter(|key| !self.view.roster.is_node(key)).for_each(|key| self.listing.revoke(key));
            }
            Command::Register(applications) => {
                return Ok(applications.into_iter().map(|one| self.listing.register(one, &self.view.roster)).collect());
            }
            Command::Report(findings) => findings.into_iter().for_each(|finding| self.listing.note(finding)),
            Command::Publish(delta) => self.publish(delta.into(), false),
            Command::Dispatch(anchor, dispatch) => {
                if let Some(surveys) = self.listing.surveys_after(&anchor, &dispatch, &self.view.roster) {
                    *self.listing.change_surveys() = surveys;
                    // Every anchor asks for the surveys after a change of the roster, even an empty one.
                    self.record(Event::enrolling(Vec::new()));
                }
            }
            Command::SetFull { replica, full } => self.set_full(&replica, full),
            Command::SetApart { editor, spare } => self.set_apart(&editor, &spare),
            Command::ReleasedMarks(endpoint, change) => self.marks.change(&endpoint, change, &self.view.roster),
            Command::Recall(part) => self.recall_roster(part),
            Command::Succeed(succession) => self.succeed(succession),
            Command::GoneBack(start) if !self.is_closed => {
                self.close();
                self.count_on_from(start);
                self.sound_from = self.leapt_to;
                self.pass_on_marks(None, self.leapt_to);
                self.trail.extend(&start);
            }
            Command::GoneBack(_) => {}
            Command::Confirm(order) => {
                let before = self.trail.end();
                self.order(order, &[]);
                self.is_closed &= self.trail.end() == before;
            }
            Command::Deposit(deposit) => _ = Arc::make_mut(&mut self.bureaus).0.insert(Fact::Deposit(deposit)),
            Command::Learn(facts) => Arc::make_mut(&mut self.bureaus).0.extend(facts),
            Command::Vouch(sound_from) => (self.vouched, self.marks) = (Some(sound_from), Marks::default()),
            Command::Enter(entry, holds) => self.enter(entry, holds),
            Command::Merge(entries) => self.merge(entries),
            Command::Withdraw(id) => self.retention.withdraw(id),
            Command::ReleasedTidemark(change) => self.released_marks.change(change),
            Command::KeepReleasedMark(shard, mark) => _ = self.released_marks.endpoints.insert((shard, mark)),
            Command::ReleasedLeap(start) => self.released_leap(start),
            Command::ReleasedFound(enrolled) => self.found(enrolled),
            Command::Roster { enrolled, removed } => self.change_members(enrolled, removed, Amendment::default()),
            Command::ReleasedOrder(order) => self.released_order(order),
            Command::Redeem { invitation, client } => _ = self.redeem(invitation, client),
            Command::ReleasedJoin { invitation, client } => self.released_join(invitation, client),
            Command::ReleasedPublish(delta) => self.publish(delta.into(), true),
            Command::ReleasedRemember(_)
            | Command::ReleasedAccuse(_)
            | Command::ReleasedWord(_)
            | Command::ReleasedDoubt
            | Command::ReleasedTestify(_)
            | Command::ReleasedGoneBack(_)
            | Command::ReleasedAnswered(_)
            | Command::ReleasedCallRoll
            | Command::ReleasedAttend(_) => {}
        }
        Ok(Vec::new())
    }

    fn save(&self) -> Vec<u8> {
        let Self { view, listing, founded, leapt_to, ledger, trail, last_order, marks, .. } = self;
        let (reporters, trail) = (&self.reporters, trail.without_filed());
        let apart = (listing.unheard(), listing.surveys(), listing.revoked());
        let rest = (
            &self.joinings,
            self.is_closed,
            self.sound_from,
            &self.released_marks,
            self.leapt_from,
            (&self.bureaus, self.vouched),
        );
        codec::encode(&(
            FORMAT,
            view,
            reporters,
            listing,
            founded,
            leapt_to,
            ledger,
            trail,
            last_order,
            apart,
            marks,
            rest,
            &self.retention,
        ))
    }

    fn head(&self) -> Vec<u8> {
        // Until the first `Vouch`, the witnesses' notes may lack those that release 0.8 kept.
        Head::of(self).encode(self.bureaus.deposits().filter(|_| self.vouched.is_none()))
    }

    fn descends_from(&self, head: &[u8]) -> io::Result<bool> {
        Head::decode(head)?.0.is_ancestor_of(self)
    }

    fn own_up(&self, head: &[u8]) -> io::Result<Option<Command>> {
        let (head, _) = Head::decode(head)?;
        let reached = head.position.max(head.snapshot.map_or(0, |(number, _)| number));
        let is_news = !self.is_closed && reached >= self.sound_from && !head.is_ancestor_of(self)?;
        Ok(is_news.then(|| closing_above(reached.max(self.view.position))))
    }
}

impl Head {
    pub fn of(state: &State) -> Self {
        Self {
            position: state.view.position,
            snapshot: state.view.head.map(|signed| (signed.head.number, signed.head.hash())),
            trail: state.trail.end(),
            last_order: state.last_order,
            key_changes: key_changes::among(&state.ledger.done),
            joinings: state.joinings.clone(),
            marks: state.marks.newest(),
            is_closed: state.is_closed,
        }
    }

    /// Snapshots and the trail are hash chains, so a state that has the end of each has all that came before.
    pub fn is_ancestor_of(&self, state: &State) -> io::Result<bool> {
        let has_snapshot = match self.snapshot {
            None => true,
            Some((number, hash)) if number >= state.view.number() => hash == state.view.head_hash(),
            Some((number, hash)) => state.history.head(number)?.is_some_and(|signed| signed.head.hash() == hash),
        };
        Ok(has_snapshot && state.trail.has(self.trail))
    }
}

impl State {
    fn of<S: Into<Surveys>>(saved: Saved<S>, files: Files) -> io::Result<Self> {
        let Saved { view, listing, founded, leapt_to, ledger, trail, last_order, unheard, .. } = saved;
        let Saved { revoked, marks, joinings, is_closed, sound_from, released_marks, leapt_from, .. } = saved;
        let mut surveys = saved.surveys.into();
        surveys.follow(&view.roster);
        let listing = listing.with(unheard, surveys, revoked);
        let (reporters, trail) = (saved.reporters.with_pages(&files)?, trail.with_filed(&files)?);
        let (history, recent) = (History::open(files.clone(), view.anchors.clone())?, VecDeque::new());
        Ok(Self {
            view,
            reporters,
            files,
            listing,
            founded,
            leapt_to,
            ledger,
            trail,
            last_order,
            marks,
            joinings,
            is_closed,
            sound_from,
            released_marks,
            leapt_from,
            bureaus: Arc::default(),
            vouched: None,
            retention: retention::Ledger::default(),
            history,
            recent,
        })
    }

    /// The number of the next snapshot.
    pub fn next_number(&self) -> u64 {
        self.leapt_to.max(self.view.number() + 1)
    }

    /// Whether it was restored, and has published nothing since. Its newest snapshot is then older than clients have used.
    pub fn is_stale(&self) -> bool {
        self.view.number() < self.leapt_to
    }

    pub fn member(&self, key: &PublicKey) -> Option<Member> {
        self.view.roster.get(key).cloned().or_else(|| self.reporters.table().get(key))
    }

    pub fn is_client(&self, key: &PublicKey) -> bool {
        self.member(key).is_some_and(|member| member.role == Role::Client)
    }

    fn found(&mut self, enrolled: Vec<Member>) {
        if !std::mem::replace(&mut self.founded, true) {
            enrolled.iter().for_each(|member| self.listing.forget(member.key));
            let enrolled = self.take_reporters(enrolled);
            self.record(Event::enrolling(enrolled));
            self.listing.change_surveys().follow(&self.view.roster);
        }
    }

    fn order(&mut self, order: Order, boots: &[(PublicKey, Boot)]) {
        if !self.ledger.admit(&order, &self.view.roster, self.reporters.table()) {
            return;
        }
        self.trail.extend(&order.id);
        let is_empty = order.enrolled.is_empty() && order.removed.is_empty();
        if !(is_empty && key_changes::among(&self.ledger.done).contains(&order.id)) {
            (self.last_order, self.joinings) = (Some(order.id), Joinings::default());
        }
        let returning =
            Vec::from_iter(order.enrolled.iter().map(|it| it.key).filter(|key| self.listing.is_revoked(key)));
        self.listing.change_surveys().order(&order.enrolled, boots, |key| !returning.contains(key));
        let amendment = self.amendment(&order);
        self.change_members(order.enrolled, order.removed, amendment);
        self.seal_full_page();
    }

    /// An entry is an order. A closed directory may have lost a hold, so it takes no prune.
    fn enter(&mut self, entry: Arc<Entry>, holds: Hash) {
        let is_barred = self.is_closed && matches!(entry.body, Body::Prune(_));
        if !is_barred && holds == self.retention.holds_mark() && self.ledger.done.insert(entry.id) {
            (self.last_order, self.joinings) = (Some(entry.id), Joinings::default());
            self.merge(vec![entry]);
        }
    }

    fn merge(&mut self, mut entries: Vec<Arc<Entry>>) {
        entries.retain(|entry| !self.retention.has(entry.id));
        if !entries.is_empty() {
            self.trail.extend(&Vec::from_iter(entries.iter().map(|entry| entry.id)));
            self.retention.add(entries);
            // That wakes the followers, and has the witnesses hear of it before any is told.
            self.record(Event::enrolling(Vec::new()));
        }
    }

    /// A reporter's key that is given any other role is revoked as hers.
    fn amendment(&self, Order { enrolled, removed, .. }: &Order) -> Amendment {
        let enrolled = enrolled.iter().map(|member| (member.key, member.role == Role::Client));
        let mut amendment = Amendment::default();
        for (key, is_hers) in BTreeMap::from_iter(removed.iter().map(|key| (*key, false)).chain(enrolled)) {
            amendment.revoked.extend((!is_hers && self.is_client(&key)).then_some(key));
            amendment.readmitted.extend((is_hers && self.view.revocations.has(&key)).then_some(key));
        }
        amendment
    }

    fn seal_full_page(&mut self) {
        if self.reporters.seal_if_full(&self.files) {
            self.trail.file(&self.files);
        }
    }

    /// Enrols those who belong in the table of reporters, and returns those who belong in the roster.
    fn take_reporters(&mut self, enrolled: Vec<Member>) -> Vec<Member> {
        let last_word = BTreeMap::from_iter(enrolled.into_iter().map(|member| (member.key, member))).into_values();
        let (reporters, others): (Vec<_>, Vec<_>) = last_word.partition(|member| member.role.is_reporter());
        others.iter().for_each(|member| _ = self.reporters.remove(member.key));
        reporters.into_iter().for_each(|member| self.reporters.insert(member));
        others
    }

    fn change_members(&mut self, enrolled: Vec<Member>, mut removed: Vec<PublicKey>, amendment: Amendment) {
        // Followers that are told only of nodes must see it go.
        removed.extend(enrolled.iter().filter(|it| matches!(it.role, Role::Disowned { .. })).map(|it| it.key));
        // Any anchor may have been a volunteer's surveyor, and wrongly placed itself.
        if enrolled.iter().map(|it| &it.key).chain(&removed).any(|key| self.view.roster.surveyed(key).is_some()) {
            self.listing.pardon_volunteers(&self.view.roster);
        }
        removed.iter().filter(|key| self.view.roster.is_node(key)).for_each(|key| self.listing.revoke(*key));
        let new_nodes = enrolled.iter().filter(|it| it.role.is_node() && !self.view.roster.is_node(&it.key));
        new_nodes.for_each(|member| self.listing.forget(member.key));
        enrolled.iter().for_each(|member| self.listing.enrolled(member));
        removed.retain(|key| !self.reporters.remove(*key));
        let leaves_roster = |it: &&Member| it.role.is_reporter() && self.view.roster.get(&it.key).is_some();
        removed.extend(enrolled.iter().filter(leaves_roster).map(|member| member.key));
        let enrolled = self.take_reporters(enrolled);
        self.record(Event::Roster { enrolled, removed, amendment });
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
        self.record(Event::enrolling(enrolled));
    }

    fn set_apart(&mut self, caller: &PublicKey, spare: &PublicKey) {
        let Some(mut spare) = self.view.roster.get(spare).cloned() else { return };
        if let Role::Spare { editor, is_apart: is_apart @ false, .. } = &mut spare.role
            && editor == caller
        {
            *is_apart = true;
            self.record(Event::enrolling(vec![spare]));
        }
    }

    fn succeed(&mut self, Succession { start, reached, last_order, key_changes, joinings, marks, closes }: Succession) {
        self.pass_on_marks(reached.map(|_| marks), start);
        let invitations = self.reporters.table().members().filter(|member| member.role == Role::Invitation);
        let used = BTreeSet::from_iter(invitations.filter_map(|it| Some((it.key, joinings.by(&it.key)?))));
        used.into_iter()
            .for_each(|(invitation, client)| _ = self.join(invitation, client) || self.rejoin(invitation, client));
        (self.is_closed, self.leapt_from) = (false, reached);
        if closes {
            self.close();
        }
        self.ledger.done.extend(key_changes);
        (self.last_order, self.joinings) = (last_order, joinings);
        self.seal_full_page();
        self.leap(start);
    }

    fn pass_on_marks(&mut self, newest: Option<Newest>, start: u64) {
        if self.vouched.is_none() {
            self.marks.succeed(newest, start, &self.view.roster);
        }
    }

    /// A lost order may have revoked anyone. An editor could read the most, so the operator must name each again.
    fn close(&mut self) {
        let mut enrolled = Vec::from_iter(self.view.roster.members().filter(|it| it.role.stories().is_some()).cloned());
        for member in &mut enrolled {
            match &mut member.role {
                Role::Spare { stories, .. } => *stories = Some(Vec::new()),
                role => *role = Role::auditor(Some(Vec::new())),
            }
        }
        self.record(Event::enrolling(enrolled));
        (self.is_closed, self.leapt_from) = (true, None);
    }

    /// Begins an epoch.
    fn leap(&mut self, start: u64) {
        self.count_on_from(start);
        self.trail = Trail::from(self.leapt_to);
    }

    /// This voids every survey, every credential, and every order that is on its way.
    fn count_on_from(&mut self, start: u64) {
        self.leapt_to = start.max(self.view.position + 1);
        self.view.position = self.leapt_to;
        self.view.revocations = Revocations::since(self.leapt_to).into();
        self.ledger.leap(self.leapt_to);
        self.listing.restored(&self.view.roster, self.leapt_to);
        self.recent.clear();
    }

    /// As [`Self::redeem`], and it is noted.
    fn join(&mut self, invitation: PublicKey, client: PublicKey) -> bool {
        let has_joined = self.redeem(invitation, client);
        has_joined.then(|| self.note_joining(invitation, client)).is_some()
    }

    /// Whether that is a reporter already, and the invitation is still to be used.
    pub fn may_rejoin(&self, invitation: &PublicKey, client: &PublicKey) -> bool {
        self.is_client(client) && self.member(invitation).is_some_and(|member| member.role == Role::Invitation)
    }

    fn rejoin(&mut self, invitation: PublicKey, client: PublicKey) -> bool {
        let may_rejoin = self.may_rejoin(&invitation, &client);
        if may_rejoin {
            self.reporters.remove(invitation);
            self.record(Event::Joining);
            self.note_joining(invitation, client);
        }
        may_rejoin
    }

    fn note_joining(&mut self, invitation: PublicKey, client: PublicKey) {
        self.reporters.note_joining(Ledger::id_of_joining(&invitation));
        self.trail.extend(&(invitation, client));
    }

    fn tell_of_joining(&mut self, has_joined: bool, invitation: PublicKey, client: PublicKey) {
        // The first order stands for all who joined before it.
        if has_joined && self.last_order.is_some() {
            self.joinings.note(&invitation, &client);
        }
        self.seal_full_page();
    }

    fn recall_roster(&mut self, part: RosterPart) {
        let (position, roster) = (self.view.position, &self.view.roster);
        if position >= part.position && !self.ledger.lacked_an_order() {
            return;
        }
        let part = self.ledger.spare_later_orders(part, |key| self.member(key));
        let kept: BTreeSet<_> = part.members.iter().map(|member| member.key).collect();
        let is_gone = |key: &PublicKey| part.covers(key) && !kept.contains(key);
        let firsts = (0..=u8::MAX).filter(|first| part.covers(&PublicKey([*first; 32])));
        let reporters = firsts.flat_map(|first| self.reporters.table().starting_with(first, |key, _| is_gone(key)));
        let removed = roster.members().map(|member| member.key).filter(is_gone).chain(reporters.map(|it| it.key));
        // The roster has no order of its own, and every replica must do the same.
        let removed = BTreeSet::from_iter(removed).into_iter().collect();
        let changed = part.members.into_iter().filter(|member| self.member(&member.key).as_ref() != Some(member));
        // The restore ends by voiding every credential, so no key needs to be listed.
        self.change_members(changed.collect(), removed, Amendment::default());
        // The other parts are compared with the same position.
        (self.view.position, self.founded) = (position, true);
    }

    /// Returns whether the invitation was still to be used.
    fn redeem(&mut self, invitation: PublicKey, client: PublicKey) -> bool {
        let (Some(Member { role: Role::Invitation, name, .. }), None) =
            (self.member(&invitation), self.member(&client))
        else {
            return false;
        };
        self.reporters.remove(invitation);
        self.reporters.insert(Member { key: client, name, role: Role::Client });
        if self.view.revocations.has(&client) {
            let amendment = Amendment { revoked: Vec::new(), readmitted: vec![client] };
            self.record(Event::Roster { enrolled: Vec::new(), removed: Vec::new(), amendment });
        } else {
            self.record(Event::Joining);
        }
        true
    }

    fn publish(&mut self, delta: Arc<Delta>, in_whole: bool) {
        if self.view.is_followed_by(&delta) {
            self.record(Event::Snapshot(delta.clone()));
            self.history.append(&delta, &self.view.anchors, in_whole);
        }
    }

    fn record(&mut self, event: Event) {
        self.view.apply(&event);
        if self.recent.len() == RECENT_EVENTS {
            self.recent.pop_front();
        }
        self.recent.push_back(event);
    }

    /// How many of the recent events a follower at this position has had. `None` if it needs the whole view.
    fn seen_at(&self, position: u64) -> Option<usize> {
        let missed = self.view.position.checked_sub(position).filter(|_| position > 0)?;
        self.recent.len().checked_sub(usize::try_from(missed).ok()?)
    }

    /// Whether a follower at this position should be woken. Waking all for each joining would cost their product.
    pub fn has_news(&self, after: u64) -> bool {
        let is_news = |event: &Event| !matches!(event, Event::Joining);
        after != self.view.position && self.seen_at(after).is_none_or(|seen| self.recent.range(seen..).any(is_news))
    }

    /// What brings a follower from a position to the present.
    pub fn feed(&self, after: u64, with_people: bool) -> Feed {
        match self.seen_at(after) {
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
        pub node: Node,
        pub replica: Replica<State>,
        pub identity: Identity,
        pub folder: tempfile::TempDir,
        pub witness: alibi_witness::Server,
        pub witnesses: Witnesses,
    }

    impl Lone {
        pub async fn start() -> Self {
            let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::from_seed([0; 32]));
            let node = Node::bind(&identity, ([127, 0, 0, 1], 0).into()).unwrap();
            let (witness, network) = alibi_witness::trial(&folder.path().join("witness"), &identity).await.unwrap();
            let witnesses = Witnesses::new(&node, &network).unwrap();
            let options = Options {
                data: folder.path().into(),
                members: vec![node.peer()],
                operator: identity.public(),
                group: GroupName::Directory,
                witnesses: witnesses.clone(),
                signer: identity.clone(),
            };
            alibi_replica::create(&options.data, &options.members).unwrap();
            let tuning = Tuning { save_after_bytes: 1, ..Tuning::default() };
            let replica = Replica::start_tuned(&node, options, tuning, ()).await.unwrap();
            until(|| replica.leading().is_ok()).await;
            Self { node, replica, identity, folder, witness, witnesses }
        }
    }

    pub async fn until(holds: impl Fn() -> bool) {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// A new directory's state, and the folder of its files.
    pub fn blank() -> (State, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let founder = Peer { key: PublicKey([1; 32]), address: ([192, 0, 2, 1], 1).into() };
        alibi_replica::create(folder.path(), &[founder]).unwrap();
        (alibi_replica::replay(folder.path(), &()).unwrap(), folder)
    }
}
