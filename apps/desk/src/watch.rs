//! Following the log, for a live view of each story and for alerts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::time::{Duration, SystemTime};

use alibi_base::{Hash, PublicKey};
use alibi_log::Shards;
use alibi_log::activity::{Activity, ReadActivity, Sign, Suspense};
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Circuits, ClaimId, Day};
use anyhow::{Context, anyhow};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize, Serializer};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep, timeout};

use crate::alerts::{Alerts, Sighting};
use crate::desk::{newsroom, read_json, write_json};
use crate::stories::{Reporter, Stories};
use crate::{Alert, Desk};

const FILE: &str = "alerts.json";
const ASK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_TIME: Duration = Duration::from_secs(10);
/// An alert goes out without its sender's name after this long.
const NAME_TIME: Duration = Duration::from_secs(1);
/// New and restored shards are found this often.
const FIND_EVERY: Duration = Duration::from_secs(60);
/// The waits before each try at the editor's program.
const TRIES_S: [u64; 3] = [0, 1, 4];

pub struct Watch {
    desk: Desk,
    pub state: Sender<State>,
    /// Rings when there may be a new item to fetch.
    pub delivered: Notify,
    geometry: Circuits,
}

#[derive(Default)]
pub struct State {
    kept: Kept,
    stories: Stories,
    names: BTreeMap<PublicKey, String>,
    current: Current,
    troubles: BTreeMap<Part, String>,
}

/// When each shard that answers was last asked, and read to its end.
#[derive(Default)]
struct Current(BTreeMap<u16, u64>);

impl Current {
    /// Takes a reply, and returns whether all that it tells of is new. A desk that was paused, or asleep, was not watching.
    fn hear(&mut self, shard: u16, is_last: bool, asked_ms: u64, now_ms: u64) -> bool {
        let is_recent = |at_ms: &u64| Duration::from_millis(now_ms.abs_diff(*at_ms)) < 2 * ANSWER_TIME;
        let is_live = self.0.get(&shard).is_some_and(is_recent);
        self.0.extend(is_last.then_some((shard, asked_ms)));
        is_live
    }
}

/// All are written together, so a desk that was stopped misses no alert.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    /// For each shard, its epoch and where to read on.
    read: BTreeMap<u16, (String, u64)>,
    /// The tree in which that place was taken. Release 0.7.0 kept none.
    #[serde(default)]
    seen: BTreeMap<u16, Option<TreeHead>>,
    /// The day on which each was last read to its end. A shard that is restored or new is read from there.
    #[serde(default)]
    read_on: BTreeMap<u16, Day>,
    #[serde(default)]
    suspense: Suspense<Alert>,
    alerts: Alerts,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Finding,
    Shard(u16),
    Disk,
    Program,
}

/// What the page is told.
impl Serialize for State {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let open = self.kept.alerts.0.iter().filter(|kept| !kept.is_cleared).map(|kept| &kept.alert);
        let told = serde_json::json!({
            "is_watching": !self.current.0.is_empty() && !self.troubles.keys().any(|part| matches!(part, Part::Shard(_))),
            "alerts": Vec::from_iter(open),
            "stories": self.stories,
            "troubles": Vec::from_iter(self.troubles.values()),
        });
        told.serialize(to)
    }
}

pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl Watch {
    pub fn open(desk: &Desk) -> anyhow::Result<Self> {
        let kept = read_json(&desk.data.join(FILE)).context("remove this file to start without the earlier alerts")?;
        let state = Sender::new(State { kept: kept.unwrap_or_default(), ..State::default() });
        Ok(Self { desk: desk.clone(), state, delivered: Notify::new(), geometry: Circuits::default() })
    }

    /// Reads every shard for ever. One that fails holds up no other.
    pub async fn follow(&self) {
        let mut shards = self.find().await;
        loop {
            self.state.send_modify(|State { kept, .. }| {
                if let Some(&earliest) = kept.read_on.values().min() {
                    shards.numbers().for_each(|shard| _ = kept.read_on.entry(shard).or_insert(earliest));
                }
            });
            let reads = join_all(shards.numbers().map(|shard| self.follow_shard(&shards, shard)));
            let found = tokio::select! {
                _ = reads, if !shards.numbers().is_empty() => unreachable!("each goes on for ever"),
                found = async { sleep(FIND_EVERY).await; self.find().await } => found,
            };
            shards = found;
            self.save();
        }
    }

    async fn find(&self) -> Shards {
        loop {
            let found = async { Shards::find(&self.desk.reopened()?.network, &self.desk.identity).await }.await;
            if let Some(shards) = self.note(Part::Finding, found.context("The log cannot be found")) {
                return shards;
            }
            self.raise_due(None, unix_ms(SystemTime::now()));
            sleep(ASK_EVERY).await;
        }
    }

    async fn follow_shard(&self, shards: &Shards, shard: u16) {
        // A restored shard has other records at the same places.
        let epoch = shards.register(shard).map(|held| held.epoch.to_string()).unwrap_or_default();
        let since = self.state.borrow().kept.read_on.get(&shard).copied();
        loop {
            let (began, read) = (Instant::now(), self.state.borrow().kept.read.get(&shard).cloned());
            let from = read.filter(|(read_in, _)| *read_in == epoch).map(|(_, from)| from);
            let seen = from.and(self.state.borrow().kept.seen.get(&shard).copied().flatten());
            let asked_ms = unix_ms(SystemTime::now());
            let told = timeout(ANSWER_TIME, shards.read(shard, &ReadActivity { from, seen, since })).await;
            let told = told.unwrap_or_else(|_| Err(anyhow!("log shard {shard} does not answer")));
            match self.note(Part::Shard(shard), told.context("Alerts will be late")) {
                Some(activity) => {
                    self.learn_names(shards, &activity).await;
                    self.take(shard, &epoch, &activity, asked_ms);
                    if !activity.is_last {
                        continue;
                    }
                }
                None => self.state.send_modify(|state| _ = state.current.0.remove(&shard)),
            }
            self.raise_due(Some(shard), asked_ms);
            tokio::time::sleep_until(began + ASK_EVERY).await;
        }
    }

    async fn learn_names(&self, shards: &Shards, activity: &Activity) {
        let keys = activity.signs.iter().map(|(context, ..)| context.session.client);
        let keys = keys.chain(activity.latest.keys().map(|(_, key)| *key));
        let unknown = BTreeSet::from_iter(keys.filter(|key| !self.state.borrow().names.contains_key(key)));
        if !unknown.is_empty()
            && let Ok(Ok(told)) = timeout(NAME_TIME, newsroom(shards, unknown.into_iter().collect())).await
        {
            self.state.send_modify(|state| state.names.extend(told.reporters));
        }
    }

    fn take(&self, shard: u16, epoch: &str, activity: &Activity, asked_ms: u64) {
        // A record that is merged into an alert would make its own if it were read again.
        let (now_ms, mut has_news) = (unix_ms(SystemTime::now()), !activity.signs.is_empty());
        has_news |= !activity.cleared.is_empty();
        self.state.send_modify(|State { kept, stories, names, current, .. }| {
            let name = |key: &PublicKey| names.get(key).cloned().unwrap_or_else(|| format!("reporter {key:.12}"));
            if activity.is_anew {
                current.0.remove(&shard);
            }
            let is_live = current.hear(shard, activity.is_last, asked_ms, now_ms);
            for (context, day, sign) in &activity.signs {
                let sender = &name(&context.session.client);
                let seen = Sighting { context, day: *day, sender, seen_ms: now_ms, is_live };
                match sign {
                    Sign::Shift(shift) => _ = kept.alerts.add(seen.shift(shift)),
                    Sign::Outage { seq } => _ = kept.alerts.add(seen.outage(*seq)),
                    Sign::Unproved(receipts) => receipts.iter().for_each(|(claim, reason)| {
                        let id = ClaimId { session: context.session.id(), seq: claim.seq };
                        let alert = Some(seen.unproved(claim, *reason, &self.geometry));
                        if let Some(alert) = alert.filter(|alert| kept.alerts.may_be_news(alert)) {
                            kept.suspense.unproved(shard, id, now_ms, alert);
                        }
                    }),
                }
            }
            kept.suspense.clear(activity.cleared.iter().flatten().copied());
            if is_live {
                for (story, counts) in &activity.counts {
                    stories.count(story, *counts, activity.waived.get(story), now_ms);
                }
                for ((story, key), (context, times_us)) in &activity.latest {
                    stories.show(story, Reporter::new(name(key), context, times_us, &self.geometry, now_ms));
                }
            }
            if let Some(today) = activity.today.filter(|_| activity.is_last) {
                has_news |= kept.read_on.insert(shard, today) != Some(today);
            }
            kept.read.insert(shard, (epoch.into(), activity.next));
            kept.seen.insert(shard, activity.tree);
        });
        if activity.has_delivery {
            self.delivered.notify_one();
        }
        if has_news {
            self.save();
        }
    }

    /// Raises an alert for each Unproved round trip that had no all-clear by the time of a reading, even one that failed.
    fn raise_due(&self, shard: Option<u16>, asked_ms: u64) {
        let is_changed = self.state.send_if_modified(|State { kept, .. }| {
            let due = kept.suspense.take_due(shard, asked_ms);
            let has_any = !due.is_empty();
            kept.alerts.add_unproved(due);
            has_any
        });
        if is_changed {
            self.save();
        }
    }

    /// Tells of each alert for ever, and hands it to her program. One that was cut short is announced again at the next start.
    pub async fn announce(&self, program: Option<&Path>, mut tell: impl FnMut(&Alert)) {
        let (mut changes, mut told, (queue, due)) = (self.state.subscribe(), BTreeSet::new(), unbounded_channel());
        let telling = async {
            loop {
                let waiting = |state: &State| {
                    Vec::from_iter(
                        state.kept.alerts.0.iter().rev().filter(|it| !it.is_announced).map(|it| it.alert.clone()),
                    )
                };
                let waiting = waiting(&changes.borrow_and_update());
                let before = std::mem::replace(&mut told, waiting.iter().map(|alert| alert.id).collect());
                for alert in waiting.into_iter().filter(|alert| !before.contains(&alert.id)) {
                    tell(&alert);
                    queue.send(alert).ok();
                }
                changes.changed().await.expect("the sender is ours");
            }
        };
        tokio::join!(telling, self.hand_over(program, due));
    }

    /// The alert with the fewest tries goes next, so that one on which her program hangs keeps a new one waiting for one try at most.
    async fn hand_over(&self, program: Option<&Path>, mut new: UnboundedReceiver<Alert>) {
        let mut failed = VecDeque::new();
        loop {
            let next = failed.pop_front_if(|_| new.is_empty());
            let (alert, tries) = match next {
                Some(again) => again,
                None => (new.recv().await.expect("alerts are told for ever"), 0),
            };
            if let Some(program) = program {
                sleep(Duration::from_secs(TRIES_S[tries])).await;
                let handed = alert.hand_to(program).await.with_context(|| format!("{} failed", program.display()));
                if self.note(Part::Program, handed).is_none() && tries + 1 < TRIES_S.len() {
                    failed.push_back((alert, tries + 1));
                    continue;
                }
            }
            self.state.send_modify(|state| state.kept.alerts.change(alert.id, |kept| kept.is_announced = true));
            self.save();
        }
    }

    pub fn clear(&self, ids: &[Hash]) {
        let clear = |alerts: &mut Alerts| ids.iter().for_each(|id| alerts.change(*id, |kept| kept.is_cleared = true));
        self.state.send_modify(|state| clear(&mut state.kept.alerts));
        self.save();
    }

    fn save(&self) {
        let saved = write_json(&self.desk.data.join(FILE), &self.state.borrow().kept);
        self.note(Part::Disk, saved.context("Alerts cannot be kept"));
    }

    /// Shows a part's trouble until that part next works.
    fn note<T>(&self, part: Part, outcome: anyhow::Result<T>) -> Option<T> {
        self.state.send_if_modified(|state| match &outcome {
            Ok(_) => state.troubles.remove(&part).is_some(),
            Err(why) => {
                let is_new = state.troubles.insert(part, format!("{why:#}")).is_none();
                is_new.then(|| tracing::warn!("{why:#}"));
                true
            }
        });
        outcome.ok()
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Home, Identity, files};
    use alibi_proof::{Disc, Timing};
    use alibi_records::Network;
    use alibi_records::receipts::{self, Anchor, Basis, Link, Session, Shift};
    use alibi_records::snapshot::CircuitKey;

    use super::*;

    fn shift(number: u64) -> Activity {
        let (key, disc) = (PublicKey([1; 32]), Disc::new("52.23,21.01".parse().unwrap(), 1000));
        let context = receipts::Context {
            session: Session::start(key, [3; 16], &[0], None),
            policy: Default::default(),
            borders: Hash::ZERO,
            endpoint_name: "warsaw".into(),
            endpoint: Anchor { key, circuit_key: CircuitKey([2; 32]), disc },
            hops: Vec::new(),
            basis: Basis::Stages { timing: Timing::Own, link: Link::Udp },
        };
        let shift = Shift { stage: 0, before_us: 1, during_us: 2, seqs: number..number + 1 };
        let signs = vec![(context, Day(1), Sign::Shift(shift))];
        Activity { signs, next: number + 1, is_last: true, ..Activity::default() }
    }

    #[test]
    fn a_desk_that_restarts_reads_on_after_the_shifts_that_it_merged() {
        let scratch = tempfile::tempdir().unwrap();
        let home = Home::new(scratch.path());
        let (name, [operator_keys, snapshot_keys, log_keys], directory, witnesses) = Default::default();
        let network = Network {
            format: Network::FORMAT,
            name,
            operator_keys,
            snapshot_keys,
            log_keys,
            directory,
            witnesses,
            retired: Vec::new(),
        };
        files::write_toml(&home.network_path(), &network).unwrap();
        files::write_durably(&scratch.path().join("identity.key"), Identity::generate().key_file().as_bytes()).unwrap();
        let desk = Desk::open(&home).unwrap();
        alibi_parcel::make_folder(&desk.data).unwrap();
        let watch = Watch::open(&desk).unwrap();
        for activity in [Activity { is_last: true, ..Activity::default() }, shift(0), shift(1)] {
            watch.take(0, "", &activity, unix_ms(SystemTime::now()));
        }
        let restarted = Watch::open(&desk).unwrap();
        let kept = &restarted.state.borrow().kept;
        assert_eq!((kept.alerts.0.len(), kept.read[&0].1), (1, 2));
    }

    #[test]
    fn the_reply_after_one_that_waited_through_a_pause_is_not_live() {
        let mut current = Current::default();
        let asked_and_handled_s = [(0, 0), (1, 1), (2, 90), (90, 90), (91, 91)];
        let live = asked_and_handled_s.map(|(asked_s, now_s)| current.hear(0, true, 1_000 * asked_s, 1_000 * now_s));
        assert_eq!(live, [false, true, false, false, true]);
    }
}
