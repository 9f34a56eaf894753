//! One attempt to have a bureau store one item, in a session of its own.

mod looking;
mod shunning;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use alibi_proof::Waiver;
use alibi_protocol::advice;
use alibi_protocol::mail::Held;
use alibi_records::receipts::{Day, ItemTag, Session};
use anyhow::{Context, anyhow};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::shunning::Shunned;
use super::asking::{CLOSE_PATIENCE, Editors, Seen, Spent, hang_up, is_delivered, masthead, seen};
use super::entry::Entry;
use super::keeping::Stored;
use super::{Facts, Host, Interrupted, Mailbox, News, Record, State, roster, unless_stopped};
use crate::transfer::upload::{Guard, Progress, Upload, earlier_day, is_too_early, waiver_after};
use crate::transfer::{Account, Line, Tally};
use alibi_client::{Bureaus, Profile, Refusal, Reporter, Unfinished};

/// How long a new item waits for an inbox's first word, if it may go to another bureau.
const FIRST_WORD: Duration = Duration::from_secs(15);
const BLAME_PATIENCE: Duration = Duration::from_secs(10);
const CERTIFIED: &str = "An editor may have this item and its certificate, so it goes again only under the same policy. \
                         To send it with more waived, post it anew with --anyway";

/// An attempt that ended with the item in a majority of its bureau's stores.
pub struct Sent {
    pub bureau: String,
    /// This attempt's round trips.
    pub tally: Tally,
    pub closed: Result<(), Unfinished>,
    pub account: Account,
}

/// Why an item will not go until somebody acts.
#[derive(Debug, thiserror::Error)]
pub enum Stuck {
    #[error("the story {0:?} has no editor; check its spelling, or have the operator give it to one")]
    NoEditor(String),
    #[error("the operator has yet to sign the keys of the story's editors, with `alibi admin sign-editors`")]
    Unsigned,
    #[error("it has stopped at your --stop-after, so it goes on only with `alibi outbox --resume`")]
    Stopped,
    #[error("its copy in your outbox is damaged, so no editor could open it; post it again, and remove this one")]
    Damaged,
    #[error("the network has no bureau {chosen}; `alibi outbox --bureau` sends it to another of: {}", known.join(", "))]
    NoBureau { chosen: String, known: Vec<String> },
}

#[derive(Debug, thiserror::Error)]
#[error("you are changing or removing it")]
pub struct Wanted;

impl Sent {
    pub fn facts(&self) -> Facts {
        self.account.facts
    }
}

/// What an attempt knows once the item is sealed to its editors.
struct Addressed {
    editors: Arc<Editors>,
    bureau: String,
    /// No other attempt has used its tag.
    is_first: bool,
    /// It is new, and may go to another bureau.
    is_hasty: bool,
}

pub struct Attempt<'a, H> {
    pub entry: &'a mut Entry,
    pub reporter: &'a Reporter,
    pub host: &'a H,
    /// Whether the item's tag was made for this very attempt.
    pub has_made_tag: bool,
}

impl<H: Host> Attempt<'_, H> {
    /// If all the bureaus that she chose for it have left the network, it goes to those that she has saved since.
    /// If its policy cannot be proved and she has consented, it gets a tag that waives more, until it can connect.
    pub async fn connect(&mut self) -> anyhow::Result<(Line, Profile)> {
        let connected = loop {
            let connected = match self.connect_as_chosen().await {
                Err(why) if roster::may_have_left(&why) => self.connect_elsewhere(why).await,
                connected => connected,
            };
            let step = match (connected, self.entry.item().tag_to_spoil()) {
                (Ok((line, _)), Some(former)) => self.spoil(former, &line).await,
                (Ok(connected), None) => break Ok(connected),
                (Err(why), _) => self.waive_after(why).await,
            };
            if let Err(why) = step {
                break Err(why);
            }
        };
        if connected.as_ref().is_err_and(|why| why.is::<Spent>()) {
            self.entry.change(|item| item.state = State::Stopped)?;
            return Err(Stuck::Stopped.into());
        }
        connected.inspect_err(|why| self.entry.note(why))
    }

    /// Has the log save this session, which has an earlier tag and the present waiver. If her home is put back to that tag,
    /// it can then neither pass for Proved nor be replaced again.
    async fn spoil(&mut self, former: ItemTag, line: &Line) -> anyhow::Result<()> {
        // No round trip leaves before its session's opening is saved.
        let ask = async {
            roster::ask(line).await?;
            // Until that moment, a copy of her home could have it certified under that tag.
            anyhow::ensure!(!is_delivered(line, former).await?, CERTIFIED);
            Ok(())
        };
        let asked = unless_stopped(self.host, unless_wanted(self.entry.wanted(), ask)).await;
        let noted = asked.and_then(|()| self.entry.change(|item| item.note_spoiled(former)));
        line.client().hush();
        line.close(CLOSE_PATIENCE).await.1.ok();
        anyhow::ensure!(!line.is_spent(), Spent);
        noted
    }

    /// Gives it a tag that gets past the refusal that is `why`, or fails.
    ///
    /// A certificate counts only the attempts under its own tag. So an item that an editor may have keeps its tag for good.
    async fn waive_after(&mut self, why: anyhow::Error) -> anyhow::Result<()> {
        let item = self.entry.item();
        let profile = item.profile(self.reporter, None).map(|it| Profile { waived: item.waived(), ..it });
        let more = profile.ok().and_then(|it| Some((waiver_after(&it, &why)?, it)));
        let seen = match more.clone().filter(|_| !self.has_made_tag && !self.entry.may_have_arrived()) {
            Some((waived, profile)) => self.ask_the_log(Profile { waived, ..profile }).await?,
            None => Seen::Never,
        };
        if seen == Seen::GoneOn {
            self.entry.note_arrival().await?;
        }
        if let Some(Refusal::Plan(refusal)) = why.downcast_ref()
            && refusal.waiver.is_some()
            && self.entry.may_have_arrived()
        {
            anyhow::bail!("{}. {CERTIFIED}", advice::Refusal { waiver: None, ..refusal.clone() });
        }
        let (more, profile) = more.ok_or(why)?;
        let has_left = item.has_left() || seen == Seen::Begun;
        let first_day = if has_left { item.first_day().max(Session::ANY_DAY) } else { Day::of(SystemTime::now()) };
        self.make_tag(&profile, &more, first_day, has_left)
    }

    /// Her home may have been put back from a copy that is older than some attempts, or than a later tag.
    async fn ask_the_log(&self, profile: Profile) -> anyhow::Result<Seen> {
        let item = self.entry.item();
        let line = unless_wanted(self.entry.wanted(), self.host.connect(self.reporter, profile));
        let line = unless_stopped(self.host, line).await?;
        let told = unless_wanted(self.entry.wanted(), seen(&line, item));
        let told = unless_stopped(self.host, told).await;
        hang_up(&line, self.host).await.and(told)
    }

    fn make_tag(&mut self, profile: &Profile, more: &Waiver, first_day: Day, has_left: bool) -> anyhow::Result<()> {
        let former = self.entry.item().id;
        self.entry.make_tag(self.reporter, &profile.policy, more, first_day, has_left)?;
        self.has_made_tag = true;
        self.host.tell(self.entry.item(), News::Renamed(former));
        Ok(())
    }

    async fn connect_elsewhere(&mut self, why: anyhow::Error) -> anyhow::Result<(Line, Profile)> {
        let profile = self.entry.item().profile(self.reporter, None)?;
        let Bureaus::Named(chosen) = profile.bureaus.clone() else { return Err(why) };
        let known = match unless_wanted(self.entry.wanted(), roster::learn(self.reporter, profile, self.host)).await {
            Ok(known) if !chosen.iter().any(|name| known.contains(name)) => known.names(),
            Err(stop) if stop.is::<Interrupted>() || stop.is::<Wanted>() || stop.is::<Spent>() => return Err(stop),
            _ => return Err(why),
        };
        let saved = Bureaus::parse(self.reporter.settings.bureau.as_deref().unwrap_or("any"), &known)?;
        // A name that was never a bureau's is a slip, and says nothing of where she would have it go.
        let is_slip =
            !self.entry.item().has_left() && matches!(why.downcast_ref(), Some(Refusal::UnknownBureau { .. }));
        if is_slip || !known.iter().any(|name| saved.allows(name)) {
            return Err(Stuck::NoBureau { chosen: Bureaus::Named(chosen).to_string(), known }.into());
        }
        self.entry.change(|item| (item.terms.bureau, item.begun_at) = (Some(saved.to_string()), None))?;
        self.connect_as_chosen().await
    }

    /// To the bureau at which the item began, or else to any that she chose. Those whose inboxes have failed it come last.
    ///
    /// The session has its tag, unless an earlier one is yet to be [spoiled](Self::spoil).
    async fn connect_as_chosen(&self) -> anyhow::Result<(Line, Profile)> {
        let item = self.entry.item();
        let connect = async |profile| {
            let story = Some(item.story.clone());
            let (tag, first_day) =
                item.tag_to_spoil().map_or((item.tag, item.first_day()), |former| (former, Session::RETIRING_DAY));
            let profile = Profile { story, item: Some(tag), first_day, waived: item.waived(), ..profile };
            let line = unless_wanted(self.entry.wanted(), self.host.connect(self.reporter, profile.clone()));
            unless_stopped(self.host, line).await.map(|line| (line, profile))
        };
        let chosen = item.profile(self.reporter, None)?;
        anyhow::ensure!(item.is_tagged_for(&chosen.policy), Stuck::Damaged);
        let begun_at = item.begun_at.as_deref().filter(|_| !chosen.bureaus.is_one());
        let (shunned, mut first) = (Shunned::by(self.entry), Vec::new());
        first.extend(begun_at.filter(|it| !shunned.names.contains(*it)).map(Bureaus::one));
        first.extend(shunned.names.first().and_then(|_| shunned.others(self.reporter, &chosen)));
        for bureaus in first {
            match connect(Profile { bureaus, ..chosen.clone() }).await {
                Err(why) if !why.is::<Wanted>() && !why.is::<Interrupted>() => {}
                connected => return connected,
            }
        }
        connect(chosen).await.inspect(|_| shunned.forget())
    }

    fn may_leave(&self, bureau: &str) -> bool {
        let (chosen, shunned) = (self.entry.item().profile(self.reporter, None), Shunned::by(self.entry).and(bureau));
        chosen.is_ok_and(|chosen| shunned.others(self.reporter, &chosen).is_some())
    }

    /// A failure is the inbox's if its bureau still answers. Her own link's, or the log's, must not cost her what she has uploaded.
    async fn blame_inbox(&self, line: &Line) {
        let has_choice = self.entry.item().profile(self.reporter, None).is_ok_and(|it| !it.bureaus.is_one());
        let Some(bureau) = line.client().last_bureau().filter(|_| has_choice && !line.is_log_late()) else { return };
        let answer = unless_stopped(self.host, unless_wanted(self.entry.wanted(), roster::ask(line)));
        if let Ok(Ok(_)) = timeout(BLAME_PATIENCE, answer).await {
            Shunned::by(self.entry).and(&bureau).save();
        }
    }

    /// If the log refuses the item's first day, and none of it has left, it gets a new tag and is tried again at once.
    ///
    /// `None` if the bureau has had it before, and has removed it on purpose.
    pub async fn send(mut self, mut line: Line, mut profile: Profile) -> anyhow::Result<Option<Sent>> {
        if self.is_removed(&line).await? {
            return Ok(None);
        }
        loop {
            let first_day = match self.send_once(line, profile.clone()).await? {
                Ok(sent) => return Ok(Some(sent)),
                Err(first_day) => first_day,
            };
            self.make_tag(&profile, &Waiver::default(), first_day, false)?;
            (line, profile) = self.connect().await?;
        }
    }

    /// The entry says "stored" last, so a crash before the log has heard of the delivery leads to another attempt.
    async fn send_once(&mut self, line: Line, profile: Profile) -> anyhow::Result<Result<Sent, Day>> {
        let host = self.host;
        let stored = match self.address(&line, &profile).await {
            Ok(addressed) => unless_wanted(self.entry.wanted(), self.upload(&line, profile, addressed)).await,
            Err(why) => Err(why),
        };
        let (mut earlier, mut first_day) = (None, None);
        match &stored {
            Ok((upload, _)) => {
                line.client().note_delivery();
                host.tell(self.entry.item(), News::Arrived(&line));
                earlier = unless_stopped(host, async { Ok(upload.earlier(&line).await) }).await.ok().flatten();
            }
            Err(why) if is_too_early(why) && !self.entry.item().has_left() => {
                first_day = unless_stopped(host, earlier_day(&line, self.entry.item().first_day())).await.ok();
            }
            Err(_) => {}
        }
        line.client().hush();
        let has_stopped = || stored.is_err() && line.is_spent();
        // She may end the program while it waits for the log.
        if has_stopped() {
            self.entry.change(|item| item.state = State::Stopped).ok();
        }
        let (tally, closed) = line.close(CLOSE_PATIENCE).await;
        if has_stopped() {
            self.entry.change(|item| item.state = State::Stopped)?;
            return Err(Stuck::Stopped.into());
        }
        if let Some(first_day) = first_day {
            return Ok(Err(first_day));
        }
        let (upload, bureau) = stored.inspect_err(|why| self.entry.note(why))?;
        let stored_as = Some(upload.id());
        self.entry.note_checked();
        let (is_closed, earlier) = (closed.is_ok(), earlier.as_ref());
        let testimony = upload.testimony(&tally, is_closed, earlier);
        // Testimony that waits for her last receipts, or for a bureau, is asked for again.
        let has_no_doubt = testimony.attempts.doubt.is_none() && !testimony.attempts.is_exposed;
        let is_final = earlier.is_some_and(|it| !it.attempts.awaits_a_bureau()) && (is_closed || has_no_doubt);
        let state = State::Stored { bureau: bureau.clone(), testimony, is_final, keeping: None };
        self.entry.apart(move |entry| entry.change(|item| (item.state, item.stored_as) = (state, stored_as))).await?;
        Record::of(self.reporter).reopen(self.entry.item())?;
        let sent = Sent { account: upload.settle(&tally, is_closed, earlier), bureau, tally, closed };
        host.tell(self.entry.item(), News::Stored(&sent));
        Ok(Ok(sent))
    }

    /// Every attempt asks who the editors are, and again just before the cover goes, so nothing leaves that a revoked one could open.
    async fn address(&mut self, line: &Line, profile: &Profile) -> anyhow::Result<Addressed> {
        let is_first = self.entry.begin_attempt()? && self.has_made_tag;
        Record::of(self.reporter).reopen(self.entry.item())?;
        let editors = unless_stopped(self.host, editors(line, self.reporter, &self.entry.item().story));
        let editors = Arc::new(unless_wanted(self.entry.wanted(), editors).await?);
        let bureau = line.client().last_bureau().context("no bureau has answered")?;
        line.client().keep_to(bureau.clone());
        let is_hasty = self.entry.item().begun_at.is_none() && self.may_leave(&bureau);
        let (reporter, policy, to, at) =
            (self.reporter.clone(), profile.policy.clone(), editors.clone(), bureau.clone());
        let address = move |entry: &mut Entry| {
            let mailbox = Mailbox::of(&reporter);
            mailbox.expect_replies_at(&at, &policy)?;
            entry.address(&reporter, &to, mailbox.key().shelf())?;
            entry.change(|item| item.begun_at = Some(at))
        };
        self.entry.apart(address).await.map(|()| Addressed { editors, bureau, is_first, is_hasty })
    }

    async fn upload(&self, line: &Line, profile: Profile, addressed: Addressed) -> anyhow::Result<(Upload, String)> {
        let Addressed { editors, bureau, is_first, is_hasty } = addressed;
        let (parcel, reporter) = (self.entry.parcel(), self.reporter.clone());
        let (check, past) = (self.entry.checker(reporter.clone()), self.entry.item().past());
        // Damage from before the hashing fails the check, and any since then fails the inbox's.
        let prepare = move || {
            let upload = Upload::of_item(parcel, &reporter, &profile, is_first, past)?;
            check().map(|()| upload)
        };
        let upload = unless_stopped(self.host, async { spawn_blocking(prepare).await? }).await?;
        let item = self.entry.item();
        self.host.tell(item, News::Leaving(&editors.masthead, upload.manifest().size));
        let holders = parking_lot::Mutex::new(editors.holders.clone());
        let are_editors_still = || async {
            let (editors, ()) =
                tokio::try_join!(masthead(line, self.reporter, &item.story), self.entry.note_arrival())?;
            let now = editors.holders;
            let keys = now.keys();
            *holders.lock() = now;
            let remain = item.sealed_to.iter().all(|key| keys.contains(key));
            anyhow::ensure!(remain, "an editor has left its story, so it is sealed afresh");
            Ok(())
        };
        let heard = Notify::new();
        let tell = |progress| {
            if !matches!(progress, Progress::Waiting(_)) {
                heard.notify_one();
            }
            self.host.tell(item, News::Progress(progress, line))
        };
        let guard = Guard { from: item.body_bytes, check: are_editors_still };
        let sent = tokio::select! {
            biased;
            sent = unless_stopped(self.host, upload.send_guarded(line, guard, tell)) => sent,
            Err(_) = timeout(FIRST_WORD, heard.notified()), if is_hasty => {
                Err(anyhow!("no answer comes from the inbox of {bureau}"))
            }
        };
        if sent.is_err() {
            self.blame_inbox(line).await;
        }
        if sent.is_err() && upload.may_have_arrived() {
            self.host.tell(item, News::MayHaveArrived);
        }
        sent?;
        // Whatever this leaves undone is done when the item is next asked after.
        let parcel = Held { label: item.label(), file: upload.id(), size: upload.manifest().size };
        let (stored, holders) =
            (Stored { item, parcel, folder: self.entry.folder(), reporter: self.reporter }, holders.into_inner());
        unless_stopped(self.host, async { Ok(stored.hand_over(line, &holders, &[]).await) }).await.ok();
        Ok((upload, bureau))
    }
}

async fn editors(line: &Line, reporter: &Reporter, story: &str) -> anyhow::Result<Editors> {
    let editors = masthead(line, reporter, story).await?;
    if editors.masthead.editors.is_empty() {
        return Err(if editors.masthead.unsigned > 0 { Stuck::Unsigned } else { Stuck::NoEditor(story.into()) }.into());
    }
    Ok(editors)
}

async fn unless_wanted<T>(
    wanted: impl Future<Output = ()>,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        done = work => done,
        () = wanted => Err(Wanted.into()),
    }
}
