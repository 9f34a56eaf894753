//! Which disc, if any, each anchor may be listed with. It has no I/O.
//!
//! A survey names one boot of one machine, and a steady machine cannot move within a boot. Any other boot gets only a
//! *proved disc*. A steady anchor in service has timed it, and no signal outruns light, so it is within that anchor's
//! disc widened by half the way that light goes in that time. By induction every disc holds its machine, if the survey at
//! its root does and its timers are steady. Delay can only widen a disc, and silence can only withhold one.
//!
//! Steadiness is a machine's, and so outlasts a reboot. Any other machine that holds the anchor's key is not steady.

mod machine;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use alibi_base::PublicKey;
use alibi_base::planted::{Fault, planted};
use alibi_onion::survey::Pass;
use alibi_proof::{Disc, Point};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Roster};
use alibi_records::snapshot::{CircuitKey, Root};
use machine::Machine;
pub use machine::{Boot, Host, Likeness};
use serde::{Deserialize, Serialize};

/// Half the way that light goes in a vacuum, which is 149.9 m, on a clock that is 200 ppm slow.
const METRES_PER_US: u32 = 150;
/// A new disc ends its anchor's circuits, so it must be narrower by one part in this many, and by this much.
const WORTH_A_PART_IN: u32 = 5;
const WORTH_M: u32 = 5_000;

/// The surveys of all anchors. The directory keeps it, and gives each anchor a copy.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Surveys {
    /// It rises with each order and each passed trial, and so numbers them.
    count: u64,
    anchors: BTreeMap<PublicKey, Anchor>,
    /// An anchor has none until a survey has named one of its boots.
    machines: BTreeMap<PublicKey, Machine>,
}

/// As release 0.7 saved them.
#[derive(Default, Deserialize)]
pub(crate) struct ReleasedSurveys(u64, BTreeMap<PublicKey, Anchor>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    surveyed: Disc,
    /// The operator's word on its machine. See [`Surveys::is_steady`].
    steady: bool,
    /// That of its survey. Surveys of one order share it.
    pub number: u64,
    /// Its surveys from this number on all stand. They differ only in their boots.
    since: u64,
    named: Named,
    /// The count at which its survey passed the trial.
    tried_at: Option<u64>,
    is_seasoned: bool,
    /// The anchor from which it was less far than their discs allow.
    pub stopped_by: Option<PublicKey>,
    /// The count at that stop. A later survey of another anchor outweighs this one's.
    stopped_at: u64,
    /// The one that registered last, and the last at another address. If both answer, two machines hold its key.
    pub run: Option<Run>,
    pub earlier_run: Option<Run>,
    proved: Option<(Boot, Place)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Named {
    /// A new anchor's, which has yet to be heard from.
    FirstBoot,
    Boot(Boot),
    Nothing,
}

/// One start of an anchor's process.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub address: SocketAddr,
    pub circuit_key: CircuitKey,
    claimed: Point,
    /// From its first [`Dispatch`].
    pub declared: Option<(Boot, Pass)>,
}

/// A disc that holds a machine, and what that rests on.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub disc: Disc,
    pub root: Root,
    pub is_proved: bool,
}

/// What one run of an anchor tells the directory, under its circuit key.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Dispatch {
    pub run: CircuitKey,
    pub boot: Boot,
    /// Whether its disk knows of no other boot.
    pub is_first_boot: bool,
    pub pass: Pass,
    /// The number of its survey, as it knew it. The next two fields count only under that one.
    pub number: u64,
    pub progress: Progress,
    pub timings: Vec<Timing>,
    pub conflicts: Vec<Conflict>,
}

/// How long a survey has gone uncontradicted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    Untried,
    /// It has timed the other anchors a few times, and may be listed.
    Tried,
    /// It has done so for minutes, and is no newcomer any more.
    Seasoned,
}

/// A time in which the holder of a circuit key answered.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub target: PublicKey,
    /// That of the target's survey.
    pub number: u64,
    pub run: CircuitKey,
    pub rtt_us: u32,
}

/// An answer that came sooner than light allows. It names no run, so it holds after any restart.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub target: PublicKey,
    /// The surveys at the roots of the timer's disc and of the target's.
    pub roots: [(PublicKey, u64); 2],
}

impl From<ReleasedSurveys> for Surveys {
    fn from(ReleasedSurveys(count, anchors): ReleasedSurveys) -> Self {
        let mut surveys = Self { count, anchors: anchors.clone(), machines: BTreeMap::new() };
        for (key, anchor) in anchors {
            if let Named::Boot(boot) = anchor.named {
                surveys.name_machine(key, boot);
            }
        }
        surveys
    }
}

impl Surveys {
    pub fn get(&self, key: &PublicKey) -> Option<&Anchor> {
        self.anchors.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PublicKey, &Anchor)> {
        self.anchors.iter()
    }

    /// Whether an anchor's latest run is on a machine that the operator has stated steady.
    pub fn is_steady(&self, key: &PublicKey) -> bool {
        self.latest_likeness(key) == Some(Likeness::Same) && self.anchors[key].steady
    }

    /// Whether a boot at an address is one of the machine that the operator's word on an anchor is about.
    pub fn likeness(&self, key: &PublicKey, boot: Boot, address: SocketAddr) -> Likeness {
        self.machines.get(key).map_or(Likeness::Unknown, |machine| machine.likeness(boot, address))
    }

    /// The same for its latest run, once that has declared its boot.
    pub fn latest_likeness(&self, key: &PublicKey) -> Option<Likeness> {
        let run = self.anchors.get(key)?.run?;
        Some(self.likeness(key, run.declared?.0, run.address))
    }

    /// Whether a survey or a proved disc names this stretch of a boot, and a later stretch has been heard of.
    pub fn has_ended(&self, key: &PublicKey, boot: Boot) -> bool {
        let is_placed = |it: &Anchor| it.names(boot) || it.proved.as_ref().is_some_and(|(its, _)| its.is(boot));
        let is_followed = |machine: &Machine| machine.boot.shares_id(boot) && !machine.boot.is(boot);
        self.anchors.get(key).is_some_and(is_placed) && self.machines.get(key).is_some_and(is_followed)
    }

    /// The place with which an anchor's latest run may be listed, or why it has none.
    pub fn place(&self, key: &PublicKey) -> Result<Place, Standing> {
        let anchor = self.anchors.get(key).ok_or(Standing::Unchecked)?;
        let stated = self.stated_place(key)?;
        if stated.is_proved || anchor.tried_at.is_some() {
            return Ok(stated);
        }
        anchor.proved_place().ok_or(Standing::Unchecked)
    }

    /// The same, but a survey counts before its trial.
    pub fn stated_place(&self, key: &PublicKey) -> Result<Place, Standing> {
        let is_stopped = self.anchors.get(key).is_some_and(|anchor| anchor.stopped_by.is_some());
        if is_stopped { Err(Standing::Contradicted) } else { self.contested_place(key) }
    }

    /// The same, but a survey counts after a stop too, since it may be the true one. It is what an answer can contradict.
    pub fn contested_place(&self, key: &PublicKey) -> Result<Place, Standing> {
        let anchor = self.anchors.get(key).ok_or(Standing::Unchecked)?;
        let (run, boot) = anchor.run.zip(anchor.boot()).ok_or(Standing::Unchecked)?;
        if anchor.surveyed.centre.distance(run.claimed).metres() > anchor.surveyed.radius_m.into() {
            return Err(Standing::NeedsSurvey);
        }
        if anchor.names(boot) {
            let root = Root { anchor: *key, survey: anchor.number, timers: Vec::new() };
            return Ok(Place { disc: anchor.surveyed, root, is_proved: false });
        }
        anchor.proved_place().ok_or(Standing::Unconfirmed)
    }

    /// Takes the operator's word on these members, with the boots that she found running.
    ///
    /// The survey of one that `is_new` is left open for its first boot. Without a boot, her word is about the same machine
    /// as before, and only a new place lifts a stop.
    pub fn order(&mut self, members: &[Member], boots: &[(PublicKey, Boot)], is_new: impl Fn(&PublicKey) -> bool) {
        let number = self.count + 1;
        for Member { key, role, .. } in members {
            let Some(terms) = role.surveyed().map(|disc| (disc, role.is_steady())) else { continue };
            let boot = boots.iter().find(|(named, _)| named == key).map(|&(_, boot)| boot);
            if let Some(boot) = boot {
                self.name_machine(*key, boot);
            }
            let is_open = self.anchors.get(key).map_or_else(|| is_new(key), |old| old.named == Named::FirstBoot);
            let named = boot.map_or(if is_open { Named::FirstBoot } else { Named::Nothing }, Named::Boot);
            let Some(old) = self.anchors.get_mut(key).filter(|old| old.terms() == terms && old.stopped_by.is_none())
            else {
                let unplaced = self.anchors.get(key).filter(|old| boot.is_none() && old.surveyed == terms.0);
                let stop = unplaced.map_or((None, 0), |old| (old.stopped_by, old.stopped_at));
                let new = self.survey_anew(*key, terms, named, number);
                (new.stopped_by, new.stopped_at) = stop;
                continue;
            };
            // The survey of the earlier boot was true of that boot, so the discs that it proved stand.
            if boot.is_some_and(|boot| !old.names(boot)) {
                (old.number, old.named, old.tried_at, old.is_seasoned) = (number, named, None, false);
                self.count = number;
            }
        }
    }

    /// Takes any other change of the roster, such as a restore's. That names no boot.
    pub fn follow(&mut self, roster: &Roster) {
        for gone in Vec::from_iter(self.anchors.keys().copied().filter(|key| roster.surveyed(key).is_none())) {
            self.anchors.remove(&gone);
            self.machines.remove(&gone);
            self.drop_discs_on(&gone);
        }
        for Member { key, role, .. } in roster.nodes() {
            let terms = role.surveyed().map(|disc| (disc, role.is_steady()));
            if let Some(terms) = terms.filter(|terms| self.anchors.get(key).map(Anchor::terms) != Some(*terms)) {
                let stopped_by = self.anchors.get(key).and_then(|old| old.stopped_by);
                self.survey_anew(*key, terms, Named::Nothing, self.count + 1).stopped_by = stopped_by;
            }
        }
    }

    /// Call this at a restore. What was lost may have held a first boot, a stop, a new machine, and any number below `count`.
    pub fn void(&mut self, count: u64) {
        let number = self.count.max(count) + 1;
        for (key, old) in self.anchors.clone() {
            self.survey_anew(key, old.terms(), Named::Nothing, number).stopped_by = old.stopped_by;
        }
        self.machines.values_mut().for_each(|machine| machine.is_in_doubt = true);
        self.count = number;
    }

    /// Takes a registration. It changes nothing for a node that is no anchor.
    pub fn register(&mut self, key: &PublicKey, address: SocketAddr, circuit_key: CircuitKey, claimed: Point) {
        let Some(anchor) = self.anchors.get_mut(key) else { return };
        let replaced = anchor.run.take_if(|run| run.circuit_key != circuit_key);
        let is_elsewhere = |run: &Run| run.address != address;
        anchor.earlier_run = replaced.filter(is_elsewhere).or(anchor.earlier_run.filter(is_elsewhere));
        anchor.run = Some(Run { address, circuit_key, claimed, declared: anchor.run.and_then(|run| run.declared) });
        self.keep_up_with_machine(key);
    }

    /// Takes a dispatch whose seal was checked. Its timings count only if the sender `is_listed`.
    pub fn hear(&mut self, key: &PublicKey, dispatch: &Dispatch, is_listed: bool) {
        dispatch.conflicts.iter().for_each(|conflict| _ = self.contradict(key, conflict));
        let Some(anchor) = self.anchors.get_mut(key) else { return };
        let Some(run) = anchor.run.as_mut().filter(|run| run.circuit_key == dispatch.run) else { return };
        let (boot, _) = *run.declared.get_or_insert((dispatch.boot, dispatch.pass));
        if anchor.named == Named::FirstBoot {
            anchor.named = Named::Nothing;
            if dispatch.is_first_boot || planted(Fault::AnyBootIsFirst) {
                anchor.named = Named::Boot(boot);
                self.name_machine(*key, boot);
            }
        }
        self.keep_up_with_machine(key);
        let Some(anchor) = self.anchors.get_mut(key) else { return };
        if dispatch.number != anchor.number || anchor.stopped_by.is_some() {
            return;
        }
        if dispatch.progress >= Progress::Tried && anchor.tried_at.is_none() && anchor.names(boot) {
            self.count += 1;
            anchor.tried_at = Some(self.count);
        }
        anchor.is_seasoned |= dispatch.progress == Progress::Seasoned && anchor.tried_at.is_some();
        for timing in dispatch.timings.iter().filter(|_| is_listed) {
            if let Some((place, target)) = self.proved_by(key, timing).zip(self.anchors.get_mut(&timing.target)) {
                target.proved = target.boot().map(|boot| (boot, place));
            }
        }
    }

    /// The disc that a timing proves, if its target needs one, and has none that is about as narrow.
    pub fn proved_by(&self, timer: &PublicKey, timing: &Timing) -> Option<Place> {
        let is_steady = || self.is_steady(timer) || planted(Fault::UnsteadyTimer);
        let own = self.place(timer).ok().filter(|_| is_steady() && *timer != timing.target)?;
        let target = self.anchors.get(&timing.target).filter(|target| target.number == timing.number)?;
        target.run.filter(|run| run.circuit_key == timing.run)?;
        let radius_m = timing.rtt_us.checked_mul(METRES_PER_US)?.checked_add(own.disc.radius_m)?;
        let is_wanted = match self.stated_place(&timing.target) {
            Ok(Place { disc: Disc { radius_m: old_m, .. }, is_proved, .. }) => {
                is_proved && radius_m < old_m.saturating_sub((old_m / WORTH_A_PART_IN).max(WORTH_M))
            }
            Err(standing) => standing == Standing::Unconfirmed,
        };
        let radius_m = if planted(Fault::ProvedDiscUnwidened) { own.disc.radius_m } else { radius_m };
        let disc = Disc { centre: own.disc.centre, radius_m };
        Some(Place { disc, root: own.root.through(timer)?, is_proved: true }).filter(|_| is_wanted)
    }

    /// Stops one side of a conflict, or both. Returns whether that is news.
    ///
    /// An anchor that is not steady may have moved, or lost time, so it takes the blame. Between steady ones, a survey at
    /// the root of one of the two discs is wrong. That is taken to be a newcomer's, if one is.
    pub fn contradict(&mut self, timer: &PublicKey, &Conflict { target, roots }: &Conflict) -> bool {
        let standing = |side: usize| {
            let is_heard = |anchor: &Anchor| anchor.stopped_by.is_none() || roots[1 - side].1 <= anchor.stopped_at;
            self.anchors.get(&roots[side].0).filter(|anchor| anchor.since <= roots[side].1 && is_heard(anchor))
        };
        let holders = [*timer, target];
        // A conflict outlasts a restart, so a run that has yet to declare its boot goes by the operator's word.
        let is_steady = |key| Some(self.anchors.get(key)?.steady && self.latest_likeness(key) != Some(Likeness::Other));
        let ([Some(own_is_steady), Some(other_is_steady)], [Some(own_root), Some(other_root)]) =
            (holders.each_ref().map(is_steady), [standing(0), standing(1)])
        else {
            return false;
        };
        let is_newcomer = |anchor: &Anchor, number, beside: &Anchor, its_number| {
            let was_there = its_number < beside.number || beside.tried_at.is_some_and(|tried_at| tried_at < number);
            number == anchor.number
                && !anchor.is_seasoned
                && its_number < number
                && was_there
                && !planted(Fault::NewcomerStopsOthers)
        };
        let (keys, blamed) = if own_is_steady && other_is_steady {
            let own_is_new = is_newcomer(own_root, roots[0].1, other_root, roots[1].1);
            let other_is_new = is_newcomer(other_root, roots[1].1, own_root, roots[0].1);
            (roots.map(|(key, _)| key), [!other_is_new, !own_is_new])
        } else {
            (holders, [!own_is_steady, !other_is_steady])
        };
        let mut is_news = false;
        for side in (0..2).filter(|&side| blamed[side]) {
            if let Some(anchor) = self.anchors.get_mut(&keys[side]).filter(|anchor| anchor.stopped_by.is_none()) {
                (anchor.stopped_by, anchor.stopped_at, anchor.proved) = (Some(keys[1 - side]), self.count, None);
                self.drop_discs_on(&keys[side]);
                is_news = true;
            }
        }
        is_news
    }

    fn name_machine(&mut self, key: PublicKey, boot: Boot) {
        let mut runs = self.anchors.get(&key).into_iter().flat_map(|it| [it.run, it.earlier_run]).flatten();
        let address = runs.find(|run| run.declared.is_some_and(|(its, _)| its == boot)).map(|run| run.address);
        let old = self.machines.insert(key, Machine { address, ..Machine::in_boot(boot) });
        // That boot was timed while nothing said that its machine stays put.
        if old.zip(address).is_none_or(|(old, address)| old.likeness(boot, address) != Likeness::Same) {
            self.anchors.entry(key).and_modify(|anchor| anchor.proved = None);
        }
    }

    /// Follows an anchor's machine through a reboot, or a change of address, but never through both at once.
    fn keep_up_with_machine(&mut self, key: &PublicKey) {
        if self.latest_likeness(key) == Some(Likeness::Same)
            && let Some(Run { address, declared: Some((boot, _)), .. }) = self.anchors[key].run
        {
            self.machines.insert(*key, Machine { address: Some(address), ..Machine::in_boot(boot) });
        }
    }

    /// Voids an anchor's surveys and its proved disc, and all that rests on them.
    fn survey_anew(&mut self, key: PublicKey, terms: (Disc, bool), named: Named, number: u64) -> &mut Anchor {
        self.count = number;
        self.drop_discs_on(&key);
        let (run, earlier_run) = self.anchors.remove(&key).map_or((None, None), |old| (old.run, old.earlier_run));
        self.anchors.entry(key).or_insert(Anchor {
            surveyed: terms.0,
            steady: terms.1,
            number,
            since: number,
            named,
            tried_at: None,
            is_seasoned: false,
            stopped_by: None,
            stopped_at: 0,
            run,
            earlier_run,
            proved: None,
        })
    }

    fn drop_discs_on(&mut self, key: &PublicKey) {
        for anchor in self.anchors.values_mut() {
            anchor.proved.take_if(|(_, place)| place.root.rests_on(key) && !planted(Fault::DiscOutlastsRoot));
        }
    }
}

impl Anchor {
    /// That of its latest run.
    pub fn boot(&self) -> Option<Boot> {
        Some(self.run?.declared?.0)
    }

    pub fn progress(&self) -> Progress {
        match (self.tried_at, self.is_seasoned) {
            (None, _) => Progress::Untried,
            (Some(_), false) => Progress::Tried,
            (Some(_), true) => Progress::Seasoned,
        }
    }

    fn terms(&self) -> (Disc, bool) {
        (self.surveyed, self.steady)
    }

    fn names(&self, boot: Boot) -> bool {
        matches!(self.named, Named::Boot(named) if named.is(boot))
    }

    fn proved_place(&self) -> Option<Place> {
        let (boot, place) = self.proved.as_ref()?;
        self.boot()?.is(*boot).then(|| place.clone())
    }
}
