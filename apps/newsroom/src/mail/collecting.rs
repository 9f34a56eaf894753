//! Fetching replies from every bureau of the network that is outside her forbidden regions.
//!
//! Her home cannot know which have some: it may have been put back from a copy, and an editor's desk moves a reply whose
//! bureau has left. So any bureau that is down is a failure. What her home knows only decides whether one is
//! to which she can prove no way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use alibi_base::system::open_private;
use alibi_parcel::{Unopened, make_folder};
use alibi_proof::Waiver;
use alibi_protocol::mail::{self, Answer, Ask, Held, ItemId, SPAN_BYTES, Search};
use alibi_protocol::service::Failure;
use alibi_protocol::upload::UploadId;
use alibi_records::Network;
use alibi_stream::StreamError;
use anyhow::{Context, anyhow};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::asking::{CLOSE_PATIENCE, Counter, READ_PATIENCE, Spent, has_no_inbox};
use super::counting::Counting;
use super::entry::TURN_POLL;
use super::mailbox::open;
use super::proved::Unbrought;
use super::record::may_ask;
use super::{Fetched, Host, Interrupted, Mailbox, Record, pause, roster, unless_stopped};
use crate::transfer::{Line, Tally};
use alibi_client::{Bureaus, Consent, Profile, Refusal, Reporter, Settings};

/// Spans that are asked for before the one in hand has come.
const SPANS_AHEAD: usize = 3;
const LIST_EVERY: Duration = Duration::from_secs(30);
const TURN_PATIENCE: Duration = Duration::from_secs(10);
const INBOX_WAITS_MS: [u64; 4] = [500, 1_000, 2_000, 4_000];

#[derive(Debug, Default)]
pub struct Collected {
    pub new: Vec<ItemId>,
    /// Each bureau's round trips. What came by an Unproved one was dropped, and fetched again.
    pub tallies: Vec<Tally>,
    /// Those of the bureaus at which she expected nothing, and which had nothing for her.
    pub idle_tallies: Vec<Tally>,
    /// Whether that dropping may not have kept an Unproved round trip from exposing something.
    pub may_be_exposed: bool,
    /// All that any of those round trips left unproved.
    pub waived: Waiver,
    /// Whether a session reached her `--stop-after`, so that no other began.
    pub has_stopped: bool,
    pub asked: Vec<String>,
    /// Why there may be more.
    pub troubles: Vec<anyhow::Error>,
    /// Why it is not known whether a disowned anchor timed an item that an editor has.
    pub unjudged: Option<anyhow::Error>,
    /// Why each other bureau is of no use to her.
    pub passed_over: Vec<anyhow::Error>,
    roster: Option<roster::Roster>,
    /// The bureaus at which she has reason to expect a reply, or which have listed one that she lacks.
    expected: Vec<String>,
    /// The bureaus that have replies which were left, each with the size of the smallest.
    left: BTreeMap<String, u64>,
    /// Those of the expected bureaus that answered when they were last asked.
    answered: BTreeSet<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Errand {
    /// Only notes whether the bureau has a reply that she lacks.
    Look,
    /// Leaves any reply of over one span until the other bureaus have been asked.
    FetchShort,
    Fetch,
}

impl Collected {
    /// What her consent would waive, if a bureau could not be asked for want of it.
    pub fn would_waive(&self) -> Waiver {
        let waivers = self.troubles.iter().filter_map(|why| match why.downcast_ref() {
            Some(Refusal::Plan(refusal)) => refusal.waiver.as_ref().filter(|waiver| !waiver.never_twice),
            _ => None,
        });
        waivers.fold(Waiver::default(), |all, waiver| all.and(waiver))
    }

    fn has_left(&self, bureau: &str) -> bool {
        self.roster.as_ref().is_some_and(|roster| !roster.contains(bureau))
    }
}

impl Mailbox<'_> {
    /// Fetches the replies that she lacks, from every bureau unless she has `chosen` some.
    ///
    /// The policy is the chosen one, or else [her usual one](Self::settings). With `anyway`, what cannot be proved is waived
    /// toward the bureaus at which she expects a reply, or toward all if she knows of none.
    pub async fn collect(
        &self,
        chosen: Settings,
        story: Option<String>,
        anyway: bool,
        host: &impl Host,
    ) -> anyhow::Result<Collected> {
        let has_chosen = chosen.bureau.is_some();
        let chosen = if chosen.policy.is_some() { chosen } else { chosen.over(&self.settings()?) };
        let profile = Profile { anyway: anyway.into(), ..self.reporter.profile(chosen, story)? };
        let host = &Counting::new(host);
        host.allowance().limit_to(profile.stop_after);
        let (mut expected, asks_all) = (self.posted_to(), !has_chosen || profile.bureaus == Bureaus::Any);
        if let Bureaus::Named(names) = &profile.bureaus
            && (has_chosen || expected.is_empty())
        {
            expected = names.iter().cloned().collect();
        }
        make_folder(&self.folder)?;
        self.resume().ok();
        let (known, mut collected) = (roster::Roster::known_to(self.reporter)?, Collected::default());
        let forbidden =
            Vec::from_iter(expected.extract_if(.., |name| asks_all && known.forbids(name, &profile.policy)));
        collected.troubles = self.note_damaged_covers()?;

        let (mut due, mut failed) = (VecDeque::from(expected.clone()), Vec::new());
        let mut has_rest = asks_all;
        collected.expected.clone_from(&expected);
        loop {
            while let Some(name) = due.pop_front().filter(|_| !collected.has_stopped) {
                if asks_all && collected.has_left(&name) {
                    continue;
                }
                // A story's audit must not depend on a bureau that its items never went to, unless a reply comes from there.
                let looks_first =
                    profile.story.is_some() && !has_chosen && !expected.is_empty() && !expected.contains(&name);
                let (profile, mut outcome) = (Profile { bureaus: Bureaus::one(&name), ..profile.clone() }, Ok(()));
                collected.asked.push(name.clone());
                if looks_first {
                    outcome = self
                        .keep_collecting(Profile { story: None, ..profile.clone() }, Errand::Look, &mut collected, host)
                        .await;
                }
                if !looks_first || collected.expected.contains(&name) && !collected.has_stopped {
                    let is_last = due.is_empty() && collected.left.is_empty() && !(has_rest && known.names().len() > 1);
                    let errand = if is_last { Errand::Fetch } else { Errand::FetchShort };
                    outcome = self.keep_collecting(profile, errand, &mut collected, host).await;
                }
                failed.extend(outcome.err().map(|why| (name, why)));
            }
            // What keeps her from each of her own bureaus, such as being offline, would keep her from the rest.
            let is_cut_off = !failed.is_empty() && failed.len() == expected.len();
            if !std::mem::take(&mut has_rest)
                || collected.has_stopped
                || is_cut_off && failed.iter().all(|(_, why)| is_her_own(why))
            {
                break;
            }
            if collected.roster.is_none() {
                let learned = roster::learn(self.reporter, profile.clone(), host).await;
                collected.has_stopped = learned.as_ref().is_err_and(|why| why.is::<Spent>());
                collected.roster = learned.map_err(|why| collected.troubles.push(why)).ok();
            }
            let allowed = collected.roster.iter().flat_map(|roster| roster.outside(&profile.policy));
            due.extend(allowed.filter(|name| !expected.contains(name)));
        }
        for (_, name) in BTreeSet::from_iter(collected.left.iter().map(|(name, size)| (*size, name.clone()))) {
            if !collected.has_stopped {
                let profile = Profile { bureaus: Bureaus::one(&name), ..profile.clone() };
                let outcome = self.keep_collecting(profile, Errand::Fetch, &mut collected, host).await;
                failed.extend(outcome.err().map(|why| (name, why)));
            }
        }
        // Desks move replies from a bureau that has given up its inbox. That helps only if she can ask another.
        let has_another = asks_all && collected.asked.iter().any(|name| failed.iter().all(|(it, _)| it != name));
        let closed = failed.iter().filter(|(_, why)| has_another && has_no_inbox(why));
        let closed = BTreeSet::from_iter(closed.map(|(name, _)| name.clone()));
        let may_be_anywhere = has_chosen
            || expected.is_empty()
            || expected.iter().any(|name| collected.has_left(name) || closed.contains(name));
        for (name, why) in failed {
            let has_left = asks_all && collected.has_left(&name);
            let is_saved = profile.bureaus != Bureaus::Any && profile.bureaus.allows(&name);
            let is_expected = collected.expected.contains(&name) && !closed.contains(&name)
                || (may_be_anywhere || is_saved || is_outage(&why)) && could_post_there(&why);
            let why = why.context(format!("cannot ask the bureau {name}"));
            match is_expected || why.is::<Interrupted>() {
                _ if has_left => collected.asked.retain(|it| *it != name),
                true => collected.troubles.push(why),
                false => {
                    collected.asked.retain(|it| *it != name);
                    collected.passed_over.push(why);
                }
            }
        }
        for name in
            forbidden.iter().filter(|name| collected.roster.as_ref().is_none_or(|it| it.forbids(name, &profile.policy)))
        {
            collected.passed_over.push(anyhow!(
                "the bureau {name} is in a region that you forbid, so a reply that waits there cannot come; its editor can \
                 give it again with --bureau"
            ));
        }
        for id in self.damaged()? {
            let mark = self.damage_mark(id);
            let why = anyhow!("no bureau has given it again; to give it up, remove {}", mark.display());
            collected.troubles.insert(0, why.context(format!("the reply {id} is damaged in your home")));
        }
        if !collected.has_stopped && !collected.answered.is_empty() {
            let stop = Record::of(self.reporter).certify_the_rest(&profile, host).await.err();
            collected.has_stopped = stop.as_ref().is_some_and(|why| why.is::<Spent>());
            collected.troubles.extend(stop.filter(|_| !collected.has_stopped));
        }
        if let Some(list) = collected.roster.as_ref().and_then(|roster| roster.disowned.clone())
            && !collected.has_stopped
        {
            collected.unjudged = Fetched::of(self.reporter).heed(list, profile, host).await.err();
            collected.has_stopped = collected.unjudged.as_ref().is_some_and(|why| why.is::<Spent>());
        }
        if collected.has_stopped {
            collected.troubles.extend(self.note_stop().err());
            collected
                .troubles
                .push(anyhow!("the asking has stopped at your --stop-after, and goes on only when you ask again"));
        }
        Ok(collected)
    }

    /// An instance may die, or learn that its inbox is down from a request that fails. A new session then goes to another.
    async fn keep_collecting(
        &self,
        profile: Profile,
        errand: Errand,
        collected: &mut Collected,
        host: &impl Host,
    ) -> anyhow::Result<()> {
        for wait_ms in INBOX_WAITS_MS {
            match self.collect_by(profile.clone(), errand, collected, host).await {
                Err(why) if is_broken_off(&why) && !collected.has_stopped => {
                    pause(host, Duration::from_millis(wait_ms)).await?
                }
                outcome => return outcome,
            }
        }
        self.collect_by(profile, errand, collected, host).await
    }

    async fn collect_by(
        &self,
        profile: Profile,
        errand: Errand,
        collected: &mut Collected,
        host: &impl Host,
    ) -> anyhow::Result<()> {
        let never_twice = profile.policy.never_twice;
        let name = profile.bureaus.to_string();
        let has_left = |name: &String| collected.has_left(name);
        let is_expected = collected.expected.contains(&name) || collected.expected.iter().all(has_left);
        let anyway = if is_expected { profile.anyway } else { Consent::None };
        let line = unless_stopped(host, host.connect(self.reporter, Profile { anyway, ..profile.clone() })).await?;
        let terms = Profile { anyway, ..profile.clone() };
        let outcome = self.fetch_all(&line, profile, errand, collected, host).await;
        if outcome.is_ok() && is_expected {
            let certify =
                async { Record::of(self.reporter).certify(&line, |item| may_ask(&terms, item, item.anyway)).await };
            unless_stopped(host, certify).await.ok();
        }
        line.client().hush();
        // She may end the program while it waits for the log.
        if line.is_spent() {
            self.note_stop().ok();
        }
        let (tally, closed) = line.close(CLOSE_PATIENCE).await;
        collected.has_stopped |= line.is_spent();
        collected.waived = collected.waived.and(&line.client().waived());
        if !collected.expected.contains(&name) && !collected.expected.is_empty() {
            collected.idle_tallies.push(tally);
            return outcome.map(drop);
        }
        collected.may_be_exposed |= tally.may_expose(never_twice);
        collected.tallies.push(tally);
        outcome.and(closed.map_err(Into::into))
    }

    /// A long download gives way to any shorter reply that has come meanwhile, here or at a bureau that has answered.
    async fn fetch_all(
        &self,
        line: &Line,
        profile: Profile,
        errand: Errand,
        collected: &mut Collected,
        host: &impl Host,
    ) -> anyhow::Result<()> {
        let (name, mut tried) = (profile.bureaus.to_string(), BTreeSet::new());
        loop {
            let mut roster = collected.roster.take();
            let learn = async {
                if roster.is_none() {
                    roster = roster::ask(line).await.ok();
                }
                Ok(())
            };
            let talk =
                async |counter: &mut Counter| self.fetch_some(counter, &name, errand, &mut tried, collected).await;
            let outcome = unless_stopped(host, async { tokio::try_join!(learn, Counter::visit(line, talk)) }).await;
            collected.roster = roster;
            if outcome?.1 {
                collected.answered.extend(collected.expected.contains(&name).then_some(name));
                return Ok(());
            }
            if errand != Errand::Fetch {
                continue;
            }
            // The download waits for these, so that it makes none of their round trips late.
            for other in Vec::from_iter(collected.answered.extract_if(.., |other| *other != name)) {
                anyhow::ensure!(!line.is_spent(), Spent);
                let profile = Profile { bureaus: Bureaus::one(&other), ..profile.clone() };
                if let Err(why) = Box::pin(self.keep_collecting(profile, Errand::FetchShort, collected, host)).await {
                    anyhow::ensure!(!why.is::<Interrupted>(), Interrupted);
                    collected.troubles.push(why.context(format!("cannot ask the bureau {other} again")));
                }
                anyhow::ensure!(!collected.has_stopped, Spent);
            }
        }
    }

    /// Fetches the shortest first, and returns whether it is done. A long download makes it return before that.
    async fn fetch_some(
        &self,
        counter: &mut Counter,
        name: &str,
        errand: Errand,
        tried: &mut BTreeSet<UploadId>,
        collected: &mut Collected,
    ) -> anyhow::Result<bool> {
        let mut all = counter.list(Search::Mailbox(self.key())).await?;
        all.retain(|held| self.lacks(held.label.id));
        while let Some(held) = &all.iter().filter(|it| !tried.contains(&it.file)).min_by_key(|it| it.size).copied() {
            tried.insert(held.file);
            collected.expected.push(name.into());
            if errand == Errand::Look {
                break;
            }
            if errand == Errand::FetchShort && held.size > SPAN_BYTES {
                collected.left.insert(name.into(), held.size);
                break;
            }
            let Some(_turn) = self.take_turn(held.label.id).await? else {
                let id = held.label.id;
                collected.troubles.push(anyhow!("your app or another command is still fetching the reply {id}"));
                continue;
            };
            if !self.lacks(held.label.id) {
                collected.new.push(held.label.id);
                continue;
            }
            if self.fetch_spans(counter, held, LIST_EVERY).await?.metadata()?.len() < held.size {
                tried.remove(&held.file);
                return Ok(false);
            }
            let mut opened = self.download(counter, held).await?;
            if matches!(opened, Err(Unopened::Damaged)) {
                counter.ask(&Ask::Inspect(held.file)).await?;
                counter.answer(READ_PATIENCE).await?;
                if counter.list(Search::Mailbox(self.key())).await?.contains(held) {
                    opened = self.download(counter, held).await?;
                }
            }
            match opened.with_context(|| format!("the reply {} does not open", held.label.id)) {
                Ok(()) => collected.new.push(held.label.id),
                Err(why) => collected.troubles.push(why),
            }
        }
        Ok(true)
    }

    /// `None` if another program goes on fetching that reply.
    async fn take_turn(&self, id: ItemId) -> anyhow::Result<Option<File>> {
        let lock = open_private(File::options().write(true).create(true), self.folder.join(format!("{id}.lock")))?;
        let give_up = Instant::now() + TURN_PATIENCE;
        while Instant::now() < give_up {
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => sleep(TURN_POLL).await,
                taken => return Ok(taken.map(|()| Some(lock))?),
            }
        }
        Ok(None)
    }

    fn partial_path(&self, held: &Held) -> PathBuf {
        self.folder.join(format!("{}.partial", held.file))
    }

    /// Goes on from what an earlier command fetched, for about so long.
    async fn fetch_spans(&self, counter: &mut Counter, held: &Held, time: Duration) -> anyhow::Result<File> {
        let (path, id, began, mut asked) = (self.partial_path(held), held.label.id, Instant::now(), 0);
        let mut partial = open_private(File::options().append(true).create(true), &path)?;
        let offsets = (partial.metadata()?.len()..held.size).step_by(SPAN_BYTES as usize);
        let mut asks = offsets.clone().map(|offset| Ask::Read { file: held.file, offset });
        for (number, offset) in offsets.enumerate() {
            for ask in asks.by_ref().take(if number == 0 { SPANS_AHEAD } else { (began.elapsed() < time).into() }) {
                counter.ask(&ask).await?;
                asked += 1;
            }
            if asked == number {
                break;
            }
            match counter.answer(READ_PATIENCE).await? {
                Answer::Bytes(bytes) if bytes.len() as u64 == SPAN_BYTES.min(held.size - offset) => {
                    // Nothing can leave a home whose disk is full.
                    let written = partial.write_all(&bytes).inspect_err(|_| _ = fs::remove_file(&path));
                    written.with_context(|| format!("cannot write the reply {id}, of {} bytes", held.size))?
                }
                other => return Err(other.into_failure().into()),
            }
        }
        Ok(partial)
    }

    /// Fetches the rest, and keeps the reply only if all of it opens.
    async fn download(&self, counter: &mut Counter, held: &Held) -> anyhow::Result<Result<(), Unopened>> {
        let (partial, path, id) =
            (self.fetch_spans(counter, held, Duration::MAX).await?, self.partial_path(held), held.label.id);
        // The keys may have changed during the download.
        let reporter = Reporter { network: Network::of(&self.reporter.home)?, ..self.reporter.clone() };
        let (kept, mark, held) = (self.path_of(id), self.damage_mark(id), *held);
        let keep = move || {
            let (_, sha256) = alibi_protocol::upload::measure(File::open(&path)?)?;
            let opened = open(&path, id, &reporter).and_then(|(mut parcel, reply)| {
                parcel.check()?;
                held.is_from_editor_of(&reply.story, sha256).then_some(()).ok_or(Unopened::Forged)
            });
            // A second sync would not report what the first has lost.
            let opened = opened.and_then(|()| Ok(partial.sync_all()?));
            match opened {
                Ok(()) => fs::rename(path, kept).map(|()| _ = fs::remove_file(mark)),
                Err(_) => fs::remove_file(path),
            }
            .map(|()| opened)
        };
        Ok(spawn_blocking(keep).await??)
    }
}

fn is_her_own(why: &anyhow::Error) -> bool {
    why.is::<Interrupted>() || why.downcast_ref().is_some_and(Refusal::is_silence) && !roster::may_have_left(why)
}

/// False of a bureau that her policy rules out, or that has no inbox.
fn could_post_there(why: &anyhow::Error) -> bool {
    !matches!(why.downcast_ref(), Some(Refusal::Plan(refusal)) if refusal.cause.rules_out_proof()) && !has_no_inbox(why)
}

/// False if a planner found no way to prove, which may never change.
fn is_outage(why: &anyhow::Error) -> bool {
    use alibi_protocol::advice::Cause::{Busy, NoPlanner, OverShare, UnknownEndpoint};
    match why.downcast_ref() {
        Some(Refusal::Plan(refusal)) => matches!(refusal.cause, UnknownEndpoint | Busy | NoPlanner | OverShare),
        _ => true,
    }
}

fn is_broken_off(why: &anyhow::Error) -> bool {
    use StreamError::{Endpoint, ServiceReset};
    let of_stream = why.downcast_ref::<StreamError<Unbrought>>();
    matches!(of_stream, Some(Endpoint(Failure::Unreachable | Failure::StreamGone) | ServiceReset))
        || matches!(why.downcast_ref(), Some(mail::Failure::Garbled))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropping_what_came_unproved_does_not_answer_for_an_overruled_verdict_or_for_never_twice() {
        let mut tally = Tally::default();
        assert!(!tally.may_expose(true));
        tally.unproved.trips = 1;
        assert!(!tally.may_expose(false) && tally.may_expose(true));
        assert!(Tally { is_overruled: true, ..tally }.may_expose(false));
    }
}
