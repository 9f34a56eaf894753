//! The rules of release 0.9, by which the search shows that it can find a breach.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_directory::clocks::{ClockId, Logbook, Reading};
use alibi_directory::surveys::{Boot, Dispatch};
use rand::rngs::StdRng;

use super::model::{Machine, Model, Present, Replica, Rules};
use crate::timekeeping::Left;

/// The time that it has lost, and by address the last uptime that agreed with its clock.
type Kept = (Duration, BTreeMap<u16, Reading>);

pub struct Released {
    lost: Duration,
    agreed: BTreeMap<u16, Reading>,
    gains: BTreeMap<u16, Duration>,
}

fn gain(now: Reading, earlier: Reading) -> Option<Duration> {
    let before_ms = if now.clock == earlier.clock { earlier.ms } else { 0 };
    let passed_ms = now.ms.checked_sub(before_ms)? as i64;
    let gain_ms = passed_ms - (now.heard_ms as i64 - earlier.asked_ms as i64);
    (gain_ms > 5_000 + passed_ms / 1_000).then(|| Duration::from_millis(gain_ms as u64))
}

impl Released {
    fn hear(&mut self, from: u16, reading: Reading) {
        let earlier = self.agreed.get(&from).copied();
        if let Some(gain) = earlier.and_then(|earlier| gain(reading, earlier)) {
            self.gains.insert(from, gain);
            return;
        }
        self.agreed.insert(from, reading);
        if earlier.is_some_and(|earlier| earlier.clock == reading.clock) {
            std::mem::take(&mut self.gains).keys().for_each(|replica| _ = self.agreed.remove(replica));
        }
    }
}

impl Rules for Released {
    type File = Kept;
    const DIRECTORY_REMEMBERS: bool = false;

    fn start(machine: &Machine<Kept>) -> Self {
        let (lost, agreed) = machine.file.clone().unwrap_or_default();
        Self { lost, agreed, gains: BTreeMap::new() }
    }

    fn ask(&mut self, machine: &mut Machine<Kept>, replicas: &mut [Replica], _: &mut StdRng) -> bool {
        for replica in replicas.iter().filter(|replica| !replica.is_silent()) {
            let (uptime, now_ms) = (replica.uptime(), machine.now_ms);
            let reading = Reading { clock: ClockId(uptime.run), ms: uptime.ms, asked_ms: now_ms, heard_ms: now_ms };
            self.hear(replica.address, reading);
            if let Some(lost) = self.gains.values().max().filter(|_| self.gains.len() >= 2) {
                machine.file = Some((self.lost + *lost, BTreeMap::new()));
                return true;
            }
        }
        if self.gains.is_empty() {
            machine.file = Some((self.lost, self.agreed.clone()));
        }
        false
    }

    fn endorse(&self, dispatch: &Dispatch) -> Option<Dispatch> {
        self.gains.is_empty().then(|| Dispatch { boot: dispatch.boot.after_sleep(self.lost), ..dispatch.clone() })
    }

    fn adopt(&mut self, _: Boot) {}
}

impl Model<Released> {
    pub fn upgraded(self) -> Model<Present> {
        self.upgraded_after_asking_for(0)
    }

    /// Each of its last readings came only after so long.
    pub fn upgraded_after_asking_for(self, ms: u64) -> Model<Present> {
        self.with_files(|&Machine { clock, boot, ref file, .. }| {
            let (lost, agreed) = file.clone().unwrap_or_default();
            let ties = Vec::from_iter(agreed.into_values().map(|it| Reading { asked_ms: it.asked_ms - ms, ..it }));
            let name = boot.after_sleep(lost);
            let (is_first, replicas) = (lost.is_zero(), ties.len());
            Left::Released(Logbook {
                clock,
                boot,
                name,
                is_first,
                ties,
                latest: Vec::new(),
                replicas,
                is_one_machine: false,
                jumps: Vec::new(),
                count: None,
            })
        })
    }
}
