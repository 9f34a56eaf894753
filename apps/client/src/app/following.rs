//! How a program that runs for long follows her home: its keys, and whatever she has made stricter since it began.

use std::time::{Duration, SystemTime};

use alibi_base::{BadInput, Stamp};
use alibi_net::clock;
use alibi_proof::{Policy, Timing};
use alibi_protocol::advice::Purpose;
use alibi_records::Network;

use super::regions::forbid_also;
use super::reporter::saved_settings;
use crate::driver::{Follow, Word};
use crate::{Bureaus, Consent, Profile, Reporter, Settings};

/// Two changes of a file can get one time, so it is read this often even if it looks the same.
const READ_EVERY: Duration = Duration::from_millis(500);
/// A file's tag stands for its policy, so it cannot go on under another.
const OUTDATED: &str =
    "your policy has become stricter; end this command and give it again, to send the file anew under that";

impl Settings {
    /// Adds to a profile whatever is stricter in these than in those of `then`, even if an option of its command said less.
    ///
    /// The tag of one that `is_for_an_item` stands for its policy. So it only keeps out of the regions that are new.
    pub fn tighten(&self, profile: &mut Profile, then: &Settings, is_for_an_item: bool) {
        let added = self.policy.as_ref().map(|now| added(now, then.policy.as_ref())).unwrap_or_default();
        if added.never_once() && (is_for_an_item || profile.bounds.is_some()) {
            let mut bounds = profile.bounds().clone();
            forbid_also(&mut bounds, &added);
            profile.bounds = Some(bounds);
        }
        if !is_for_an_item && !profile.policy.covers(&added) {
            let policy = &mut profile.policy;
            forbid_also(policy, &added);
            policy.alliances.extend(added.alliances);
            policy.never_twice |= added.never_twice;
            policy.margin_ppm = policy.margin_ppm.max(added.margin_ppm);
            // She gave it for less.
            profile.anyway = Consent::None;
        }
        let lower = |own: Option<u32>, [now, then]: [Option<u32>; 2]| {
            own.into_iter().chain(now.filter(|&now| then.is_none_or(|then| now < then))).min()
        };
        profile.max_unproved = lower(profile.max_unproved, [self.max_unproved, then.max_unproved]);
        profile.stop_after = lower(profile.stop_after, [self.stop_after, then.stop_after]);
        profile.start_anywhere &= self.start_anywhere == Some(true) || then.start_anywhere != Some(true);
        if self.timing() == Timing::Echo && (self.steady, self.echo) != (then.steady, then.echo) {
            profile.timing = Timing::Echo;
        }
    }

    fn timing(&self) -> Timing {
        if self.echo == Some(true) { Timing::Echo } else { crate::timing(self.steady == Some(true)) }
    }
}

/// What one policy asks, and an earlier one did not.
fn added(now: &Policy, then: Option<&Policy>) -> Policy {
    let (mut added, Some(then)) = (now.clone(), then) else { return now.clone() };
    added.never.retain(|country| !then.never.contains(country));
    added.areas.retain(|area| !then.areas.contains(area));
    added.alliances.retain(|new| !then.alliances.iter().any(|old| old.members.is_superset(&new.members)));
    added.never_twice &= !then.never_twice || !added.alliances.is_empty();
    if now.margin_ppm <= then.margin_ppm {
        added.margin_ppm = Policy::default().margin_ppm;
    }
    added
}

/// Without those that her settings allowed `then`, and do not `now`.
fn narrowed(own: &Bureaus, [now, then]: [Bureaus; 2]) -> Bureaus {
    match own {
        Bureaus::Any if then == Bureaus::Any => now,
        Bureaus::Any => Bureaus::Any,
        Bureaus::Named(names) => {
            Bureaus::Named(names.iter().filter(|name| now.allows(name) || !then.allows(name)).cloned().collect())
        }
    }
}

/// Reads her home for one client.
pub(super) struct Follower {
    /// With her settings as they were when the profile was made.
    reporter: Reporter,
    profile: Profile,
    /// When the files were last read, and each one's size and time just before.
    read: Option<(Stamp, [(u64, SystemTime); 2])>,
    told: Option<(Settings, Network)>,
}

impl Follower {
    pub fn new(reporter: Reporter, profile: Profile) -> Self {
        Self { reporter, profile, read: None, told: None }
    }

    pub fn word(&mut self) -> Result<Word, BadInput> {
        self.told = None;
        Ok(self.read()?.expect("all is news to one that was told nothing"))
    }

    fn read(&mut self) -> Result<Option<Word>, BadInput> {
        let Reporter { home, settings: then, .. } = &self.reporter;
        let latest = (saved_settings(home)?, Network::of(home)?);
        if self.told.as_ref() == Some(&latest) {
            return Ok(None);
        }
        let (mut profile, (now, network)) = (self.profile.clone(), &latest);
        let is_tagged = profile.item.is_some();
        now.tighten(&mut profile, then, is_tagged && self.profile.is_posted);
        if is_tagged && profile.policy != self.profile.policy {
            return Err(BadInput::new(OUTDATED));
        }
        if let Some(bounds) = profile.bounds.as_mut().filter(|_| !matches!(profile.purpose, Purpose::Forecast(_))) {
            let more = std::mem::replace(bounds, profile.policy.clone());
            forbid_also(bounds, &more);
        }
        // An item keeps to the bureau at which it began.
        if profile.item.is_none() && now.bureau != then.bureau {
            let known = self.reporter.bureaus();
            profile.bureaus = narrowed(&profile.bureaus, [now.bureaus(&known)?, then.bureaus(&known)?]);
        }
        let word = Word { profile, network: network.clone() };
        self.told = Some(latest);
        Ok(Some(word))
    }
}

impl Follow for Follower {
    fn news(&mut self) -> Result<Option<Word>, BadInput> {
        let (home, now) = (&self.reporter.home, clock::now());
        let look = |path: std::path::PathBuf| path.metadata().and_then(|it| Ok((it.len(), it.modified()?))).ok();
        let looks = look(home.config_path()).zip(look(home.network_path())).map(<[_; 2]>::from);
        if self.read.is_some_and(|(at, seen)| Some(seen) == looks && now < at + READ_EVERY) {
            return Ok(None);
        }
        self.read = None;
        self.read().inspect(|_| self.read = looks.map(|looks| (now, looks)))
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;

    fn never(codes: &[&str]) -> Policy {
        Policy::new(codes.iter().map(|code| code.parse().unwrap()), false)
    }

    /// Its options have replaced the saved countries, and raised the saved count.
    fn running(change: impl FnOnce(&mut Settings), is_for_an_item: bool) -> Profile {
        let (steady, start_anywhere, policy) = (Some(true), Some(true), Some(never(&["RU"])));
        let then = Settings { steady, start_anywhere, policy, stop_after: Some(5), ..Settings::default() };
        let mut profile = Profile {
            identity: Identity::from_seed([1; 32]),
            hint: None,
            timing: Timing::Own,
            bureaus: Bureaus::Any,
            contacts: Default::default(),
            policy: never(&["CN"]),
            bounds: None,
            is_posted: false,
            anyway: Consent::Regions,
            waived: Default::default(),
            start_anywhere: true,
            purpose: Purpose::Send,
            max_unproved: None,
            stop_after: Some(9),
            story: None,
            item: None,
            first_day: Default::default(),
            local_ip: None,
        };
        let mut now = then.clone();
        change(&mut now);
        now.tighten(&mut profile, &then, is_for_an_item);
        profile
    }

    #[test]
    fn only_what_she_has_made_stricter_overrules_a_commands_options() {
        let looser = running(|it| (it.stop_after, it.policy) = (Some(7), None), false);
        for same in [running(|_| {}, false), looser] {
            assert_eq!((&same.policy, same.stop_after, same.anyway), (&never(&["CN"]), Some(9), Consent::Regions));
            assert!(same.start_anywhere && same.timing == Timing::Own && same.bounds.is_none());
        }
        assert_eq!(running(|it| it.stop_after = Some(4), false).stop_after, Some(4));
        assert_eq!(running(|it| it.max_unproved = Some(1), true).max_unproved, Some(1));
        assert_eq!(running(|it| it.echo = Some(true), true).timing, Timing::Echo);
        assert!(!running(|it| it.start_anywhere = Some(false), true).start_anywhere);

        let more = Policy { never_twice: true, margin_ppm: 450_000, ..never(&["RU", "BY"]) };
        let stricter = running(|it| it.policy = Some(more.clone()), false);
        assert_eq!(stricter.policy, Policy { never: never(&["CN", "BY"]).never, ..more.clone() });
        assert_eq!(stricter.anyway, Consent::None);
        let item = running(|it| it.policy = Some(more), true);
        assert_eq!((&item.policy, item.bounds()), (&never(&["CN"]), &never(&["CN", "BY"])));
    }
}
