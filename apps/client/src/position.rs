//! The client's position, and the events after which it can no longer be trusted.
//!
//! A reporter who travels on with her old position could be Proved from inside a forbidden region. So a position
//! holds only until something suggests that the machine may have moved, and only she can renew it. Many moves show
//! in nothing, so unless she has marked it fixed, her disc also grows as fast as an airliner flies.

use std::net::IpAddr;
use std::time::Duration;

use alibi_base::{Private, Stamp};
use alibi_proof::{Disc, Point};
use serde::{Deserialize, Serialize};

use crate::Link;
use crate::confirmation::sightings::{Floors, Told};

/// How long the position of a machine that is not marked fixed holds.
pub const LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A client's disc has 5 km to spare, which is this long by road in a city.
pub const LONG_SUSPEND: Duration = Duration::from_secs(5 * 60);
/// So soon after a router was seen, the kernel's forgetting it is no sign of a move. An idle client looks twice as often.
const RELEARNING: Duration = Duration::from_secs(60);
/// A router that is missed is asked for, and has this long to answer.
const ASKING: Duration = Duration::from_secs(3);
const KM_PER_HOUR: u64 = 1_000;
/// A disc grows by this much at a time, or by an eighth of its growth so far if that is more. Each step costs a new
/// receipt context, and a day has under 60 of them.
const LEAST_STEP_KM: u32 = 10;

/// A place that the reporter confirmed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Position {
    /// The coarse disc that held her then.
    pub disc: Private<Disc>,
    /// The machine never moves, so its disc does not grow, and does not expire with age alone.
    ///
    /// She then proves as much as just after confirming, for good. It is off because a move that the client cannot see
    /// would give false proofs. Turn it on for a desktop or server only. See `journal/moving-reporters.md`.
    pub fixed: bool,
    /// The network that the machine was on when she confirmed it.
    pub link: Link,
    /// How long ago that was.
    pub age: Duration,
    /// The wall clock at that moment, if it is known.
    pub date: Option<Duration>,
    /// What the network's clocks read then. `None` if the program that confirmed it takes them from the first that it hears.
    pub floors: Option<Floors>,
    /// Tells one confirmation from the next, so that an expiry on disk ends the right one.
    pub serial: u64,
    /// Set if it expired before the client was given it.
    pub expired: Option<Expiry>,
}

/// Why a position no longer holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Expiry {
    #[error("this machine is on another network")]
    NetworkChanged,
    #[error("this machine was asleep or off")]
    Suspended,
    #[error("a round trip was faster than light allows from there")]
    Contradicted,
    #[error("it is over a day old")]
    TooOld,
    #[error("none of the network's clocks shows how old it is")]
    #[serde(alias = "WrongDate")]
    Undated,
    #[error("its file is gone or damaged")]
    Unreadable,
}

impl Position {
    /// An exact place, confirmed just now by a machine with this address.
    pub fn exact(place: Point, address: IpAddr) -> Self {
        Self {
            disc: Disc::coarse(place).into(),
            fixed: false,
            link: address.into(),
            age: Duration::ZERO,
            date: None,
            floors: None,
            serial: 0,
            expired: None,
        }
    }

    /// A disc that holds her now, wherever she has gone.
    pub fn disc_now(&self) -> Disc {
        self.disc_at(self.age)
    }

    fn disc_at(&self, age: Duration) -> Disc {
        let growth_km = if self.fixed { 0 } else { growth_km(age) };
        Disc::new(self.disc.centre, self.disc.radius_m.saturating_add(growth_km.saturating_mul(1000)))
    }

    /// The radius in km at this age, if confirming would make it smaller.
    fn grown_km_at(&self, age: Duration) -> Option<u32> {
        let disc = self.disc_at(age);
        (disc != self.disc_at(Duration::ZERO)).then(|| disc.radius_m.div_ceil(1000))
    }

    /// The present radius in km, if confirming would make it smaller.
    pub fn grown_km(&self) -> Option<u32> {
        self.grown_km_at(self.age)
    }
}

/// The first step that lies beyond the farthest that she can have gone.
fn growth_km(age: Duration) -> u32 {
    let gone_km = (age.min(LIFETIME).as_secs() + 1) * KM_PER_HOUR / 3600;
    let mut steps = std::iter::successors(Some(LEAST_STEP_KM), |km| Some(km + LEAST_STEP_KM.max(km / 8)));
    steps.find(|&km| u64::from(km) > gone_km).expect("the steps have no end")
}

/// A position under watch. Once it has expired, nothing but a new confirmation brings it back.
#[derive(Debug)]
pub(crate) struct Watch {
    position: Position,
    since: Stamp,
    last_look: Stamp,
    /// The position's age at the last look.
    age: Duration,
    /// An endpoint knew no clock that has run since the confirmation, so it could hide a stop of hers.
    undated: bool,
    expired: Option<Expiry>,
    /// Since when every look has missed the network that it was confirmed on.
    missed_since: Option<Stamp>,
    /// When a look last found that network whole.
    recognised: Option<Stamp>,
    /// The first look after that.
    asked_since: Option<Stamp>,
}

impl Watch {
    pub fn new(position: Position, now: Stamp) -> Self {
        Self {
            age: position.age,
            position,
            since: now,
            last_look: now,
            undated: false,
            expired: None,
            missed_since: None,
            recognised: None,
            asked_since: None,
        }
    }

    pub fn position(&self) -> &Position {
        &self.position
    }

    /// The disc that held her at the last look.
    pub fn disc(&self) -> Disc {
        self.position.disc_at(self.age)
    }

    pub fn grown_km(&self) -> Option<u32> {
        self.position.grown_km_at(self.age)
    }

    /// Returns whether this is another network. So is one that carries packets, and shows nothing to recognise it by.
    pub fn see_link(&mut self, link: &Link, last_heard: Stamp, now: Stamp) -> bool {
        let home = &self.position.link;
        let is_missed = home.is_missed_in(link);
        self.recognised = if is_missed { self.recognised } else { Some(now) };
        self.asked_since = is_missed.then(|| self.asked_since.unwrap_or(now));
        // Packets come in without the router's address.
        let is_within = |since: Option<Stamp>, limit| since.is_some_and(|since| now.at_most_since(since) < limit);
        let is_relearning =
            home.is_routed_as(link) && is_within(self.recognised, RELEARNING) && is_within(self.asked_since, ASKING);
        self.missed_since = (is_missed && !is_relearning).then(|| self.missed_since.unwrap_or(now));
        home.is_left_for(link) || self.missed_since.is_some_and(|since| since < last_heard)
    }

    /// A virtual machine's clocks may all stop while its host sleeps, and then only a date shows the time that has
    /// passed. It can add to the position's age, and never take from it.
    pub fn see_date(&mut self, date: Duration, now: Stamp) {
        let by_date = self.position.date.map_or(Duration::ZERO, |then| date.saturating_sub(then));
        self.age_to(by_date, now);
    }

    /// The machine's own date may never be set right, but the network's clocks have run on.
    pub fn see_clocks(&mut self, told: Told<'_>, now: Stamp) {
        let age = self.age_at(now);
        let shown = self.position.floors.get_or_insert_with(|| Floors::before(told, age)).age(told);
        self.undated |= shown.is_none();
        self.age_to(shown.unwrap_or_default(), now);
    }

    fn age_to(&mut self, age: Duration, now: Stamp) {
        if age > self.age_at(now) {
            (self.position.age, self.since) = (age, now);
        }
    }

    fn age_at(&self, now: Stamp) -> Duration {
        self.position.age + now.at_most_since(self.since)
    }

    pub fn expired(&self) -> Option<Expiry> {
        self.expired
    }

    /// Returns whether this ended the position.
    pub fn expire(&mut self, cause: Expiry) -> bool {
        let held = self.expired.is_none();
        self.expired.get_or_insert(cause);
        held
    }

    /// What the clocks say against the position. A client looks at least twice a minute, so the slew between two
    /// looks is seconds at most, and a larger gap between the clocks is a suspend.
    pub fn look(&mut self, now: Stamp) -> Option<Expiry> {
        let before = std::mem::replace(&mut self.last_look, now);
        if now.at_most_since(before) - now.at_least_since(before) >= LONG_SUSPEND {
            return Some(Expiry::Suspended);
        }
        self.age = self.age.max(self.age_at(now));
        let cause = (self.age >= LIFETIME).then_some(Expiry::TooOld).or(self.undated.then_some(Expiry::Undated));
        cause.filter(|_| !self.position.fixed)
    }

    /// How long after the last look it grows too old, unless it is fixed or has expired.
    pub fn time_left(&self) -> Option<Duration> {
        LIFETIME.checked_sub(self.age).filter(|_| !self.position.fixed && self.expired().is_none())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::{IpAddr, Ipv4Addr};

    use alibi_base::Private;

    use super::*;
    use crate::link::Way;

    fn warsaw() -> Position {
        Position::exact("52.23,21.01".parse().unwrap(), [10, 0, 0, 1].into())
    }

    #[test]
    fn the_disc_is_always_ahead_of_an_airliner_in_few_steps_and_never_far_ahead() {
        let mut steps = BTreeSet::new();
        for ms in (0..LIFETIME.as_millis() as u64).step_by(997) {
            let (km, gone_km) = (growth_km(Duration::from_millis(ms)), ms as f64 / 3600.0);
            assert!((gone_km..gone_km * 1.125 + 10.5).contains(&km.into()), "{km} km after {ms} ms");
            steps.insert(km);
        }
        assert!(steps.len() < 60, "{}", steps.len());
    }

    #[test]
    fn a_date_that_leaps_ahead_ages_a_position_and_one_set_back_does_not_renew_it() {
        let (hour, now) = (Duration::from_secs(3600), Stamp::default());
        let mut watch = Watch::new(Position { date: Some(100 * hour), ..warsaw() }, now);
        for date in [102 * hour, 50 * hour] {
            watch.see_date(date, now);
            watch.look(now);
            assert!(watch.disc().radius_m > 2_000_000);
        }
    }

    #[test]
    fn a_router_that_is_missed_is_another_network_once_packets_get_through() {
        let (bare, at) = (warsaw().link, |seconds| Stamp::default() + Duration::from_secs(seconds));
        let link = Link { router: Some([1; 6].into()), ..bare.clone() };
        let mut watch = Watch::new(Position { link: link.clone(), ..warsaw() }, at(0));
        let looks = [(&bare, 1, 2), (&bare, 1, 3), (&link, 4, 5), (&bare, 6, 7), (&bare, 8, 9)];
        let moved = looks.map(|(link, heard, now)| watch.see_link(link, at(heard), at(now)));
        assert_eq!(moved, [false, false, false, false, true]);
    }

    #[test]
    fn a_router_that_was_just_seen_may_be_relearned_while_packets_come_in() {
        let forgotten = Link { uplink: warsaw().link.source, ..warsaw().link };
        let [home, other] = [1, 2].map(|byte| Link { router: Some([byte; 6].into()), ..forgotten.clone() });
        let has_moved = |looks: &[(&Link, u64)]| {
            let at = |seconds| Stamp::default() + Duration::from_secs(seconds);
            let mut watch = Watch::new(Position { link: home.clone(), ..warsaw() }, at(0));
            looks.iter().any(|&(link, now)| watch.see_link(link, at(now), at(now)))
        };
        assert!(!has_moved(&[(&home, 1), (&forgotten, 2), (&forgotten, 3), (&home, 4)]));
        assert!(has_moved(&[(&home, 1), (&forgotten, 2), (&other, 3)]));
        assert!(has_moved(&[(&home, 1), (&forgotten, 61), (&forgotten, 62)]));
        assert!(has_moved(&[(&forgotten, 1), (&forgotten, 2)]));
    }

    /// Whether looks at these seconds show a move, under a VPN with two links beneath it, while packets come in.
    fn has_moved_under_vpn(looks: &[(&[Way], u64)]) -> bool {
        let link =
            |ways: &[Way]| Link { uplink: WIFI.address, router: ways[0].router, ways: ways.into(), ..warsaw().link };
        let at = |seconds| Stamp::default() + Duration::from_secs(seconds);
        let mut watch = Watch::new(Position { link: link(&[WIFI, SIDE]), ..warsaw() }, at(0));
        looks.iter().any(|&(ways, now)| watch.see_link(&link(ways), at(now), at(now)))
    }

    const WIFI: Way = way(1);
    const SIDE: Way = way(49);

    const fn way(net: u8) -> Way {
        Way { address: Some(Private(IpAddr::V4(Ipv4Addr::new(192, 168, net, 2)))), router: Some(Private([net; 6])) }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_side_link_that_blinks_under_a_running_client_expires_nothing() {
        assert!(!has_moved_under_vpn(&[(&[WIFI, SIDE], 1), (&[WIFI, SIDE], 2)]));
        assert!(!has_moved_under_vpn(&[(&[WIFI], 1), (&[WIFI], 2), (&[WIFI, SIDE], 3)]), "a known issue");
    }

    #[test]
    fn a_router_that_falls_silent_under_a_vpn_is_missed_within_seconds() {
        let (home, silent) = ([WIFI, SIDE], [Way { router: None, ..WIFI }, SIDE]);
        assert!(!has_moved_under_vpn(&[
            (&home, 1),
            (&silent, 10),
            (&silent, 12),
            (&home, 13),
            (&silent, 14),
            (&silent, 15)
        ]));
        assert!(has_moved_under_vpn(&[(&home, 1), (&silent, 10), (&silent, 13), (&silent, 14)]));
    }
}
