//! A replica's clock, by which anchors find out whether their own have stood still, and the logbooks that they leave with it.
//!
//! None of this is replicated, and a replica forgets the logbooks when it stops. That can end a survey, but never keep one.

mod released;

use std::collections::BTreeMap;
use std::time::Duration;
use std::{env, io};

use alibi_base::{Hash, PublicKey};
use alibi_net::clock;
use alibi_net::counter::Count;
use alibi_records::registration::Uptime;
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use self::released::LastCalls;
pub use self::released::{Mark, UNREAD_FOR_MS};
use crate::surveys::Boot;

/// A test sets this to have a process pass for a later boot. It is added to the truth, so it can hide nothing.
pub const REBOOTS_VARIABLE: &str = "ALIBI_REBOOTS";
const TIMEOUT: Duration = Duration::from_secs(2);
/// How long the other replicas are waited for, once most have answered.
const GRACE: Duration = Duration::from_millis(500);

/// Names a raw clock, which runs from a machine's boot to its shutdown.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockId(pub u64);

/// A replica's clock, and an anchor's own before it asked for that and after it came.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub clock: ClockId,
    pub ms: u64,
    pub asked_ms: u64,
    pub heard_ms: u64,
}

/// What an anchor knows of one stretch in which its clock has not stood still.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Logbook {
    pub clock: ClockId,
    /// As the kernel tells it.
    pub boot: Boot,
    /// The stretch, as surveys and proved discs name it.
    pub name: Boot,
    /// Whether no other is known to have come before it in that boot.
    pub is_first: bool,
    /// For each clock, the newest reading that is known to lie within the stretch.
    pub ties: Vec<Reading>,
    /// Those of the last round, which may lie beyond its end.
    pub latest: Vec<Reading>,
    /// How many replicas the directory had when the newest ties were read.
    pub replicas: usize,
    /// Whether they all had one clock.
    pub is_one_machine: bool,
    /// The last reading of each clock that was found to have jumped ahead.
    pub jumps: Vec<Reading>,
    /// Of its machine's own counter, within the stretch.
    pub count: Option<Count>,
}

/// From an anchor.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadClock {
    /// It takes the place of the one that the caller left before.
    pub logbook: Option<Logbook>,
    pub wants_logbooks: bool,
}

impl Call for ReadClock {
    const NAME: &'static str = "directory.read-clock";
    const MAX_REQUEST: usize = 8 << 10;
    const MAX_REPLY: usize = 32 << 20;
    type Reply = Told;
}

#[derive(Serialize, Deserialize)]
pub struct Told {
    clock: ClockId,
    ms: u64,
    uptime: Uptime,
    logbooks: BTreeMap<PublicKey, Logbook>,
    released_call_ms: Option<u64>,
}

/// What the replicas have answered to one [`ReadClock`].
#[derive(Debug, Default)]
pub struct Round {
    /// The anchor's clock before it asked any.
    pub asked_ms: u64,
    /// Each with the uptime at that moment.
    pub readings: Vec<(Reading, Uptime)>,
    pub silent: usize,
    pub logbooks: Vec<(PublicKey, Logbook)>,
    /// What a replica's clock read when it last heard from this anchor's process of release 0.9.
    pub released_calls: Vec<(ClockId, u64)>,
}

/// The clock of one process of a replica.
#[derive(Clone)]
pub(crate) struct Clock {
    id: ClockId,
    run: u64,
    started_ms: u64,
    released_calls: LastCalls,
}

pub fn boot_id() -> io::Result<String> {
    Ok(clock::boot_id()? + &env::var(REBOOTS_VARIABLE).unwrap_or_default())
}

/// An anchor's own clock.
fn now_ms() -> u64 {
    clock::raw_ns() / 1_000_000
}

/// The clock that a replica tells. It runs on through each suspend that the kernel has counted.
pub(crate) fn told_ms() -> u64 {
    now_ms() + clock::asleep_since_boot().as_millis() as u64
}

impl ClockId {
    pub fn own() -> io::Result<Self> {
        let hash = Hash::of("alibi clock 1", &boot_id()?);
        Ok(Self(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))))
    }
}

impl Clock {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            id: ClockId::own()?,
            run: rand::random(),
            started_ms: told_ms(),
            released_calls: LastCalls::default(),
        })
    }

    pub fn uptime(&self, now_ms: u64) -> Uptime {
        Uptime { run: self.run, ms: now_ms.saturating_sub(self.started_ms) }
    }

    pub fn note_call(&self, follower: PublicKey, mark: Mark) {
        let ms = told_ms();
        self.released_calls.note(follower, mark, ms, self.uptime(ms).ms);
    }

    /// It needs no quorum, since a replica speaks only of itself.
    pub fn serve(self, node: &Node, is_anchor: impl Fn(&PublicKey) -> bool + Send + Sync + 'static) {
        let left = Mutex::new(BTreeMap::new());
        node.serve(is_anchor, move |anchor, ReadClock { logbook, wants_logbooks }| {
            let (mut left, ms) = (left.lock(), told_ms());
            left.extend(logbook.map(|logbook| (anchor, logbook)));
            let logbooks = if wants_logbooks { left.clone() } else { BTreeMap::new() };
            let released_call_ms = self.released_calls.of(&anchor);
            std::future::ready(Told { clock: self.id, ms, uptime: self.uptime(ms), logbooks, released_call_ms })
        });
    }
}

impl Round {
    pub(crate) async fn ask(node: &Node, replicas: Vec<alibi_base::Peer>, call: ReadClock) -> Self {
        let mut round = Self { asked_ms: now_ms(), silent: replicas.len(), ..Self::default() };
        let mut calls = JoinSet::from_iter(replicas.into_iter().map(|replica| {
            let (node, call) = (node.clone(), call.clone());
            async move { (now_ms(), node.call(replica, &call, TIMEOUT).await, now_ms()) }
        }));
        let mut deadline = Instant::now() + TIMEOUT;
        while let Ok(Some(ended)) = timeout_at(deadline, calls.join_next()).await {
            let Ok((asked_ms, Ok(told), heard_ms)) = ended else { continue };
            let Told { clock, ms, uptime, logbooks, released_call_ms } = told;
            // A process that was stopped meanwhile cannot say when that clock was read.
            if u128::from(heard_ms.saturating_sub(asked_ms)) <= TIMEOUT.as_millis() {
                round.readings.push((Reading { clock, ms, asked_ms, heard_ms }, uptime));
                round.logbooks.extend(logbooks);
                round.released_calls.extend(released_call_ms.map(|ms| (clock, ms)));
                round.silent -= 1;
            }
            if round.has_majority() {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        round
    }

    pub fn replicas(&self) -> usize {
        self.readings.len() + self.silent
    }

    pub fn has_majority(&self) -> bool {
        self.readings.len() > self.silent
    }
}
