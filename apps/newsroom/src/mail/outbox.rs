//! The outbox. An item stays in it, sealed, until an editor has it and [two keys](super::keeping) can open it.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use alibi_base::BadInput;
use alibi_parcel::{Packable, Parcel, ids_in};
use alibi_protocol::mail::{Held, ItemId, MOST_SOUGHT, Search};
use alibi_records::Disowned;
use alibi_records::verdict::Testimony;
use anyhow::Context;
use foldhash::HashMap;
use tokio::task::spawn_blocking;

use super::asking::{Counter, Spent, Unjudged, attempts, has_no_inbox, in_session, masthead};
use super::counting::Counting;
use super::entry::{self, Entry, TURN_POLL, UNASKED};
use super::keeping::{Opens, Stored};
use super::record::may_ask;
use super::round::Round;
use super::sending::Attempt;
use super::{
    Facts, Fetched, Host, Interrupted, Item, Keeping, Mailbox, News, Record, Shown, State, Stuck, pause, roster,
    set_mark, unless_stopped,
};
use crate::disownings;
use crate::transfer::Line;
use alibi_client::{Bureaus, Hiding, Profile, Refusal, Reporter, Settings};

pub(super) const FIRST_WAIT: Duration = Duration::from_secs(1);
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// While every item is stored, and waits only for an editor.
const LONGEST_IDLE_WAIT: Duration = Duration::from_secs(600);

pub struct Outbox<'a> {
    pub(super) reporter: &'a Reporter,
    pub(super) folder: PathBuf,
    pub(super) takes_turns: bool,
    /// The items that were posted through this very value, and not tried since. During a wait, a copy of her home may send one.
    posted: parking_lot::Mutex<BTreeSet<ItemId>>,
}

#[derive(Debug, Default)]
pub struct Listing {
    /// Those that no editor has yet, the oldest first.
    pub items: Vec<Item>,
    /// Those that an editor has, and of which she [keeps](Item::keeping) her copy.
    pub kept: Vec<Item>,
    /// One holds up no other.
    pub damaged: Vec<Unreadable>,
    /// To [show](Item::state_to_show) them by.
    pub disowned: Option<Disowned>,
}

impl Listing {
    fn all(self) -> impl Iterator<Item = Item> {
        self.kept.into_iter().chain(self.items)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the entry of the item {id:.8} is damaged, or is of a later release, so it cannot go: {why}")]
pub struct Unreadable {
    pub id: ItemId,
    why: BadInput,
}

/// What a bureau has said about some items.
#[derive(Default)]
struct Standing {
    /// Those that an editor has.
    fetched: BTreeSet<ItemId>,
    /// Of those whose last parcels it has.
    opens: HashMap<ItemId, Opens>,
    /// Those whose parcels it removed on purpose after an editor had them.
    removed: BTreeSet<ItemId>,
    /// Whether it is not the items' own, and so can tell only which were fetched.
    is_another: bool,
    /// What the log has of those whose anchors she lacked.
    counted: HashMap<ItemId, Testimony>,
    has_no_inbox: bool,
}

impl<'a> Outbox<'a> {
    pub fn of(reporter: &'a Reporter) -> Self {
        Self { reporter, folder: reporter.home.path().join("outbox"), takes_turns: false, posted: Default::default() }
    }

    /// Has it wait for an item that another program is sending, where it would pass that over.
    pub fn taking_turns(self, takes_turns: bool) -> Self {
        Self { takes_turns, ..self }
    }

    /// Seals an item for the profile's story, under its policy. It blocks until that is on disk, and uses no network.
    pub fn post(&self, sources: impl Packable, profile: &Profile) -> anyhow::Result<Item> {
        Entry::create(&self.folder, self.reporter, profile, sources)
            .inspect(|item| _ = self.posted.lock().insert(item.id))
    }

    pub fn list(&self) -> anyhow::Result<Listing> {
        Ok(Listing { disowned: disownings::known(self.reporter)?, ..self.entries()? })
    }

    /// The same with no list of disowned anchors, for work that shows no verdict. That work can mend a damaged list.
    pub(super) fn entries(&self) -> anyhow::Result<Listing> {
        let mut listing = Listing::default();
        for id in self.ids()? {
            let folder = self.folder.join(id.to_string());
            match Item::read(&folder) {
                Ok(item) => listing.items.push(item),
                Err(why) => listing.damaged.extend(folder.exists().then_some(Unreadable { id, why })),
            }
        }
        listing.items.sort_by_key(|item| (item.posted_ms, item.id));
        listing.kept = listing.items.extract_if(.., |item| item.keeping().is_some()).collect();
        Ok(listing)
    }

    /// All that her usual policy forbids, and all that any item's does.
    pub fn hidden_from(&self) -> anyhow::Result<Option<Hiding>> {
        let mut hiding = Mailbox::of(self.reporter).settings()?.hidden_from();
        if let Some(Hiding { policy, .. }) = &mut hiding {
            self.entries()?.all().filter_map(|item| item.terms.policy).for_each(|own| super::forbid_also(policy, &own));
            policy.check().context("your policy and those of your items are too large together")?;
        }
        Ok(hiding)
    }

    /// From inside the item's seal.
    pub fn message(&self, id: ItemId) -> anyhow::Result<String> {
        Ok(entry::contents(&self.folder.join(id.to_string()), self.reporter)?.message)
    }

    /// Opened with her own key. It can be read on while the item is sent or removed.
    pub fn parcel(&self, id: ItemId) -> anyhow::Result<Parcel<File>> {
        let folder = self.folder.join(id.to_string());
        anyhow::ensure!(folder.exists(), "it is no longer in your outbox");
        entry::own_parcel(&folder, self.reporter)
    }

    /// Whether the asking after an item has been stopped at her `--stop-after`.
    pub fn has_stopped_asking(&self) -> anyhow::Result<bool> {
        Ok(self.entries()?.all().any(|item| item.is_unasked))
    }

    /// Lets the items go on that stopped at her `--stop-after`, and the asking after those that are stored.
    ///
    /// Whatever changes an item blocks until any program that is sending it has let go.
    pub fn resume(&self) -> anyhow::Result<()> {
        self.ids()?.into_iter().try_for_each(|id| self.resume_one(id))
    }

    pub fn resume_one(&self, id: ItemId) -> anyhow::Result<()> {
        let folder = self.folder.join(id.to_string());
        self.mark(id, UNASKED, false)?;
        if Item::read(&folder).is_ok_and(|item| item.state == State::Stopped)
            && let Some(mut entry) = Entry::seize(&self.folder, id)?.filter(|it| it.item().state == State::Stopped)
        {
            entry.change(|item| item.state = State::Waiting { trouble: None })?;
        }
        Ok(())
    }

    /// Gives her consent to waive what cannot be proved of the policy of the item whose id starts so.
    pub fn send_anyway(&self, typed: &str) -> anyhow::Result<ItemId> {
        let id = ItemId::pick(typed, BTreeSet::from_iter(self.ids()?), "in the outbox")?;
        let mut entry = Entry::seize(&self.folder, id)?.context("it is no longer in your outbox")?;
        entry.change(|item| item.anyway = true).map(|()| id)
    }

    /// Refuses a name that is no bureau's. It asks the network only about one that she has not heard of.
    pub async fn check_names(&self, bureaus: &Bureaus, host: &impl Host) -> anyhow::Result<()> {
        let (mut known, host) = (self.reporter.known_bureaus()?, &Counting::new(host));
        if !bureaus.are_among(&known)
            && let Some(latest) = self.entries()?.all().last()
        {
            let profile = latest.profile(self.reporter, None)?;
            let unknown = format!("you know of no bureau {bureaus}, and the network cannot be asked");
            known = roster::learn(self.reporter, profile, host).await.context(unknown)?.names();
        }
        anyhow::ensure!(bureaus.are_among(&known), BadInput::new(Refusal::UnknownBureau { known }));
        Ok(())
    }

    /// Asks after the stored items that a [redirection](Self::redirect) would send again, since their bureau may have removed
    /// them. One whose bureau does not answer can still go.
    pub async fn ask_before_leaving(&self, bureaus: &Bureaus, host: &impl Host) -> anyhow::Result<()> {
        self.ask_after_all(|_, bureau| !bureaus.allows(bureau), &Counting::new(host)).await.map(drop)
    }

    /// Has every item go to these bureaus, also one that is stored at another, unless that has removed it on purpose.
    pub fn redirect(&self, bureaus: &Bureaus) -> anyhow::Result<()> {
        self.change_all(|item| {
            item.terms.bureau = Some(bureaus.to_string());
            item.begun_at.take_if(|bureau| !bureaus.allows(bureau));
            let is_elsewhere = matches!(&item.state, State::Stored { bureau, .. } if !bureaus.allows(bureau));
            if is_elsewhere && item.keeping() != Some(Keeping::Removed) {
                item.state = State::Waiting { trouble: None };
            }
        })
    }

    /// Keeps trying until the item is stored, or is [`Stuck`]. `None` if another command has removed it.
    pub async fn deliver(&self, mut id: ItemId, host: &impl Host) -> anyhow::Result<Option<Facts>> {
        let (mut wait, host) = (FIRST_WAIT, &Counting::new(host));
        while let Some(mut entry) = self.follow(&mut id, host).await? {
            if entry.item().state == State::Stopped {
                return Err(Stuck::Stopped.into());
            }
            if let State::Stored { .. } = entry.item().state
                && let Shown::Stored { facts, .. } =
                    entry.item().state_to_show(disownings::known(self.reporter)?.as_ref())
            {
                return Ok(Some(facts));
            }
            let reporter = self.reporter_now();
            let mut attempt = self.attempt(&mut entry, &reporter, host);
            let sent = async {
                let (line, profile) = attempt.connect().await?;
                attempt.send(line, profile).await
            };
            match sent.await {
                Ok(Some(sent)) => return Ok(Some(sent.facts())),
                Ok(None) => {}
                Err(why) if why.is::<Stuck>() || why.is::<Interrupted>() || why.is::<BadInput>() => return Err(why),
                Err(why) if matches!(why.downcast_ref(), Some(Refusal::UnknownBureau { .. })) => return Err(why),
                Err(why) => host.tell(entry.item(), News::Delayed(&why)),
            }
            id = entry.item().id;
            drop(entry);
            pause(host, wait).await?;
            wait = LONGEST_WAIT.min(2 * wait);
        }
        // Another program may have had it stored, and an editor have fetched it, during one pause. Its facts went with it.
        Ok(Fetched::of(self.reporter).ids()?.contains(&id).then_some(Facts::default()))
    }

    /// Asks after the items that are stored, and sends those that wait, in one [`Round`]. Returns whether nothing was
    /// delayed, but for items that are [`Stuck`].
    pub async fn tend(&self, but_for: Option<ItemId>, host: &impl Host) -> anyhow::Result<bool> {
        let host = &Counting::new(host);
        Round::new(self, host).run(self.ask_after_all(|item, _| Some(item.id) != but_for, host)).await
    }

    /// Returns whether it had an answer about each that is meant, given its bureau.
    async fn ask_after_all(&self, is_meant: impl Fn(&Item, &str) -> bool, host: &impl Host) -> anyhow::Result<bool> {
        let (mut groups, mut is_well) = (Vec::<(String, Vec<Item>)>::new(), true);
        for item in self.entries()?.all().filter(|it| it.keeping() != Some(Keeping::Removed)) {
            let State::Stored { bureau, .. } = &item.state else { continue };
            match groups.iter_mut().find(|(at, items)| at == bureau && items[0].is_asked_after_like(&item)) {
                _ if !is_meant(&item, bureau) => {}
                Some((_, items)) => items.push(item),
                None => groups.push((bureau.clone(), vec![item])),
            }
        }
        for (bureau, mut items) in groups {
            items.retain(|item| !super::forbids(&self.folder.join(item.id.to_string()).join(UNASKED)));
            if items.is_empty() {
                continue;
            }
            let asked = self.ask_after(&bureau, &items, host).await;
            asked.iter().for_each(|()| host.tell_asked(&items, None));
            if let Err(why) = asked {
                if why.is::<Spent>() {
                    self.stop_asking()?;
                }
                let unfetched = items.iter().find(|item| item.keeping().is_none());
                let why = why.context(format!("cannot ask whether the bureau {bureau} still has it"));
                if why.is::<Interrupted>() {
                    return Err(why);
                }
                host.tell_asked(&items, Some(&why));
                host.tell(unfetched.unwrap_or(&items[0]), News::Delayed(&why));
                is_well = false;
            }
        }
        Ok(is_well)
    }

    /// Tends it until editors have all but the items that have stopped, and with `until_released`, until her copies have gone too.
    pub async fn watch(&self, until_released: bool, host: &impl Host) -> anyhow::Result<()> {
        let (mut wait, mut before, host) = (FIRST_WAIT, Vec::new(), &Counting::new(host));
        loop {
            let known = self.ids()?;
            let (is_well, Listing { mut items, kept, .. }) = (self.tend(None, host).await?, self.entries()?);
            items.extend(kept.into_iter().filter(|item| until_released && item.keeping() != Some(Keeping::Removed)));
            let has_stopped = |item: &Item| item.state == State::Stopped || item.is_unasked;
            if items.iter().all(has_stopped) {
                return Ok(());
            }
            // Those that she resumes, or posts from now on, have their whole count.
            if items.iter().filter(|item| self.is_limited(item)).all(has_stopped) {
                host.allowance().begin_again();
            }
            let longest = if is_well { LONGEST_IDLE_WAIT } else { LONGEST_WAIT };
            wait = if known == before { longest.min(2 * wait) } else { FIRST_WAIT };
            // An item that is posted meanwhile ends the wait.
            for _ in 0..wait.as_secs() {
                if self.ids()?.iter().all(|id| known.binary_search(id).is_ok()) {
                    tokio::select! {
                        paused = pause(host, Duration::from_secs(1)) => paused?,
                        () = host.hurried() => break,
                    }
                }
            }
            before = known;
        }
    }

    /// An outbox may run for days, so each session starts from her home as it is then. One that cannot be read gives no consent.
    pub(super) fn reporter_now(&self) -> Reporter {
        Reporter::open_with(self.reporter.home.clone(), Some(self.reporter.identity.clone())).unwrap_or_else(|_| {
            let settings = Settings { steady: None, start_anywhere: None, ..self.reporter.settings.clone() };
            Reporter { settings, ..self.reporter.clone() }
        })
    }

    /// Waits for an item, to which another program may give a new id meanwhile. `None` if it has left the outbox.
    async fn follow(&self, id: &mut ItemId, host: &impl Host) -> anyhow::Result<Option<Entry>> {
        let former = *id;
        loop {
            if let Some(entry) = self.take(*id, host).await? {
                (*id != former).then(|| host.tell(entry.item(), News::Renamed(former)));
                return Ok(Some(entry));
            }
            let Some(renamed) = entry::renamed(&self.folder, *id)? else { return Ok(None) };
            *id = renamed;
        }
    }

    /// Waits until no other program has it. `None` if it has left the outbox.
    async fn take(&self, id: ItemId, host: &impl Host) -> anyhow::Result<Option<Entry>> {
        loop {
            match Entry::take(&self.folder, id)? {
                None if self.folder.join(id.to_string()).try_exists()? => pause(host, TURN_POLL).await?,
                entry => return Ok(entry),
            }
        }
    }

    pub(super) fn attempt<'b, H>(&self, entry: &'b mut Entry, reporter: &'b Reporter, host: &'b H) -> Attempt<'b, H> {
        Attempt { has_made_tag: self.posted.lock().remove(&entry.item().id), entry, reporter, host }
    }

    /// The items must have been stored before this call, and be asked after alike.
    async fn ask_after(&self, bureau: &str, items: &[Item], host: &impl Host) -> anyhow::Result<()> {
        let reporter = &self.reporter_now();
        let why = match self.ask_its_own(reporter, bureau, items, host).await {
            Ok(standing) => return self.heed(items, &standing, host).await,
            Err(stop) if stop.is::<Spent>() || stop.is::<Interrupted>() => return Err(stop),
            Err(why) => why,
        };
        // Editors leave their word at every bureau, so another can tell of that, if of nothing else.
        let profile = items[0].profile(reporter, None)?;
        let mut others = BTreeSet::from_iter(roster::Roster::known_to(reporter)?.outside(&profile.policy));
        others.remove(bureau);
        let items = &Vec::from_iter(items.iter().filter(|item| item.keeping().is_none()).cloned());
        if others.is_empty() || items.is_empty() {
            return Err(why);
        }
        let standing =
            match self.ask(reporter, Profile { bureaus: Bureaus::Named(others), ..profile }, items, host).await {
                Err(stop) if stop.is::<Spent>() || stop.is::<Interrupted>() => return Err(stop),
                standing => Standing { is_another: true, ..standing.unwrap_or_default() },
            };
        let fetched = Vec::from_iter(items.iter().filter(|item| standing.fetched.contains(&item.id)).cloned());
        self.heed(&fetched, &standing, host).await?;
        if fetched.len() == items.len() { Ok(()) } else { Err(why) }
    }

    async fn ask_its_own(
        &self,
        reporter: &Reporter,
        bureau: &str,
        items: &[Item],
        host: &impl Host,
    ) -> anyhow::Result<Standing> {
        let profile = items[0].profile(reporter, Some(bureau))?;
        match self.ask(reporter, profile.clone(), items, host).await {
            Err(why) if has_no_inbox(&why) => Ok(Standing { has_no_inbox: true, ..Standing::default() }),
            Err(why) if roster::may_have_left(&why) => match roster::learn(reporter, profile, host).await {
                Ok(known) if !known.contains(bureau) => Ok(Standing::default()),
                Err(stop) if stop.is::<Spent>() => Err(stop),
                _ => Err(why),
            },
            standing => standing,
        }
    }

    async fn ask(
        &self,
        reporter: &Reporter,
        profile: Profile,
        items: &[Item],
        host: &impl Host,
    ) -> anyhow::Result<Standing> {
        let terms = profile.clone();
        let ask = |line: Line| async move {
            let (standing, record) = (self.standing(&line, items).await, Record::of(self.reporter));
            if let Ok(Standing { fetched, .. }) = &standing {
                // She may have destroyed the record of one that an editor was known to have.
                let mut fetched = items.iter().filter(|item| fetched.contains(&item.id) && item.keeping().is_none());
                fetched.try_for_each(|item| record.note(item, &self.folder.join(item.id.to_string())))?;
                record
                    .certify(&line, |it| items.iter().any(|item| item.id == it.id) || may_ask(&terms, it, false))
                    .await
                    .ok();
            }
            // She may end the program while it waits for the log.
            if line.is_spent() {
                self.stop_asking()?;
            }
            standing
        };
        in_session(reporter, profile, host, ask).await
    }

    async fn heed(&self, items: &[Item], standing: &Standing, host: &impl Host) -> anyhow::Result<()> {
        let disowned = disownings::known(self.reporter)?;
        for item in items {
            let item = &self.with_count(item, standing)?;
            // Her note speaks for one that an editor has.
            match item.fall(disowned.as_ref()).filter(|_| item.keeping().is_none()) {
                Some(_) if item.final_testimony().is_none() => host.tell(item, News::Delayed(&Unjudged.into())),
                Some(fall) => host.tell(item, News::Disowned(fall)),
                None => {}
            }
            let news = match (standing.fetched.contains(&item.id), standing.opens.get(&item.id)) {
                (true, Some(Opens::TwoKeys)) => News::Fetched,
                (true, Some(Opens::Unfetched)) => News::Kept(Keeping::Unfetched),
                (true, Some(Opens::OneKey | Opens::Nobody)) => News::Kept(Keeping::OneKey),
                (true, _) if standing.is_another => News::Kept(Keeping::Unconfirmed),
                (true, None) if standing.removed.contains(&item.id) => News::Kept(Keeping::Removed),
                (_, None) => News::Lost,
                (_, Some(Opens::Nobody | Opens::NoEditor)) => News::Orphaned,
                (false, _) if self.went_damaged(item, host).await? => News::Lost,
                (false, _) => continue,
            };
            if matches!(news, News::Kept(why) if item.keeping() == Some(why) && !standing.counted.contains_key(&item.id))
            {
                continue;
            }
            let Some(mut entry) = Entry::take(&self.folder, item.id)?.filter(|it| it.item() == item) else { continue };
            match news {
                News::Fetched => {
                    Fetched::of(self.reporter).note(item)?;
                    entry.remove()?
                }
                News::Kept(why) => {
                    Fetched::of(self.reporter).note(item)?;
                    entry.change(|item| {
                        if let State::Stored { keeping, .. } = &mut item.state {
                            *keeping = Some(why);
                        }
                    })?
                }
                _ => entry.change(|item| {
                    let why = match news {
                        News::Lost => "its bureau no longer has it, so it goes again",
                        _ => "no present editor of its story can open it, so it goes again",
                    };
                    item.state = State::Waiting { trouble: Some(why.into()) };
                    item.begun_at.take_if(|_| standing.has_no_inbox);
                })?,
            }
            host.tell(item, news);
        }
        Ok(())
    }

    /// Keeps what the log has said of an item, if it has, and returns the item as it then is.
    fn with_count(&self, item: &Item, standing: &Standing) -> anyhow::Result<Item> {
        let Some(testimony) = standing.counted.get(&item.id).cloned() else { return Ok(item.clone()) };
        let Some(mut entry) = Entry::take(&self.folder, item.id)?.filter(|it| it.item() == item) else {
            return Ok(item.clone());
        };
        entry.change(|item| item.hear(testimony))?;
        Ok(entry.item().clone())
    }

    /// Of every stored item that has a limit, since a session for the next would meet the same trouble.
    fn stop_asking(&self) -> anyhow::Result<()> {
        let must_stop = |item: &Item| matches!(item.state, State::Stored { .. }) && self.is_limited(item);
        self.entries()?.all().filter(must_stop).try_for_each(|item| self.mark(item.id, UNASKED, true))
    }

    /// By its own `--stop-after`, or one that she has saved since.
    fn is_limited(&self, item: &Item) -> bool {
        item.profile(&self.reporter_now(), None).map_or(true, |profile| profile.stop_after.is_some())
    }

    fn mark(&self, id: ItemId, mark: &str, is_set: bool) -> anyhow::Result<()> {
        set_mark(&self.folder.join(id.to_string()).join(mark), is_set)
    }

    /// Release 0.7.0 sent an item without reading it through. That is made up for once.
    async fn went_damaged(&self, item: &Item, host: &impl Host) -> anyhow::Result<bool> {
        let entry = Entry::take(&self.folder, item.id)?.filter(|it| it.item() == item && !it.is_checked());
        let Some(entry) = entry else { return Ok(false) };
        let reporter = self.reporter.clone();
        unless_stopped(host, async { Ok(spawn_blocking(move || entry.went_damaged(&reporter)).await?) }).await
    }

    async fn standing(&self, line: &Line, items: &[Item]) -> anyhow::Result<Standing> {
        let (mut standing, mut editors) = (Standing::default(), HashMap::default());
        let mut listed = HashMap::<_, Vec<Held>>::from_iter(items.iter().map(|item| (item.id, Vec::new())));
        let list = async |counter: &mut Counter| {
            for some in items.chunks(MOST_SOUGHT) {
                let held = counter.list(Search::Items(some.iter().map(|item| item.id).collect())).await?;
                held.into_iter().for_each(|held| listed.entry(held.label.id).or_default().push(held));
            }
            for item in items {
                let (held, word) = (&listed[&item.id], item.fetched_label(self.reporter));
                let has_word = held.iter().any(|held| held.label == word);
                if item.keeping().is_none() && !has_word {
                    continue;
                }
                standing.fetched.insert(item.id);
                // A bureau that knows nothing of the word has gone back to before the fetch. The item may have come again since.
                if let Some(gone) = item.stored_as.filter(|parcel| held.iter().all(|held| held.file != *parcel))
                    && counter.has_removed(gone).await?
                    && (has_word || counter.has_removed(word.empty_file_under(item.label().shelf)).await?)
                {
                    standing.removed.insert(item.id);
                }
            }
            Ok(())
        };
        Counter::visit(line, list).await?;
        disownings::learn(self.reporter, roster::ask(line).await?.disowned)?;
        for item in items.iter().filter(|item| item.final_testimony().is_none()) {
            let Some(counted) = attempts(line, item.tag, item.first_day()).await else { break };
            standing.counted.insert(item.id, counted);
        }
        for item in items {
            let held = &listed[&item.id];
            let Some(&parcel) = held.iter().find(|held| Some(held.file) == item.stored_as) else { continue };
            if !editors.contains_key(&item.story) {
                editors.insert(&item.story, masthead(line, self.reporter, &item.story).await?.holders);
            }
            let folder = self.folder.join(item.id.to_string());
            let stored = Stored { item, parcel, folder: &folder, reporter: self.reporter };
            standing.opens.insert(item.id, stored.hand_over(line, &editors[&item.story], held).await);
        }
        Ok(standing)
    }

    fn change_all(&self, change: impl Fn(&mut Item)) -> anyhow::Result<()> {
        for item in self.entries()?.all() {
            let mut changed = item.clone();
            change(&mut changed);
            if changed != item
                && let Some(mut entry) = Entry::seize(&self.folder, item.id)?
            {
                entry.change(&change)?;
            }
        }
        Ok(())
    }

    /// In order.
    pub(super) fn ids(&self) -> anyhow::Result<Vec<ItemId>> {
        let mut ids = ids_in(&self.folder, "").with_context(|| self.folder.display().to_string())?;
        ids.sort();
        Ok(ids)
    }
}
