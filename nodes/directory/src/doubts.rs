//! What a directory that has lost its latest history cannot vouch for, and how it finds out again.
//!
//! It may have forgotten any anchor's suspension. The anchors know better. Each
//! speaks for itself, but its disk may be old, or it may have been cut off before its suspension, so it needs most anchors' word.

use std::collections::{BTreeMap, BTreeSet};

use alibi_base::PublicKey;
use alibi_records::snapshot::SignedHead;
use serde::{Deserialize, Serialize};

use crate::View;

/// The last that an anchor saw of the directory before a gap in what it followed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Testimony {
    pub head: SignedHead,
    pub position: u64,
    /// Those in that snapshot.
    pub anchors: BTreeSet<PublicKey>,
    /// Present if the run that saw the snapshot is the one in it. Only releases up to 0.6 put times in it.
    pub rtts_us: Option<Vec<(PublicKey, u32)>>,
    /// Whether an earlier run left this.
    pub from_disk: bool,
}

impl Testimony {
    /// Whether it has seen more changes of the roster than this view has. Positions count snapshots too, so those of a
    /// directory on old disks soon pass any.
    pub(crate) fn is_ahead_of(&self, view: &View) -> bool {
        let changes = self.position.saturating_sub(self.head.head.number);
        view.position < self.position || view.position.saturating_sub(view.number()) < changes
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Doubts {
    /// Those not surveyed since the loss.
    anchors: BTreeMap<PublicKey, Evidence>,
    /// Of the anchors at the restore, those that have testified and those that have not.
    heard: usize,
    unheard: BTreeSet<PublicKey>,
    /// Volunteers that are listed as the copy had them, and have not registered since.
    pub volunteers: BTreeSet<PublicKey>,
    /// The positions, and links of its trail, from which it is known to have gone back without a restore.
    gone_back_from: BTreeSet<u64>,
}

/// The newest snapshots that had an anchor by its own word, and that lacked it by anyone's.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Evidence {
    listed_in: u64,
    missing_from: u64,
    from_disk: bool,
}

impl Doubts {
    pub fn restored(anchors: impl Iterator<Item = PublicKey>, volunteers: BTreeSet<PublicKey>) -> Self {
        let (unheard, anchors) = anchors.map(|key| (key, (key, Evidence::default()))).unzip();
        Self { anchors, unheard, volunteers, ..Self::default() }
    }

    /// No testimony clears these, since the operator's orders may be lost too.
    pub fn gone_back(&mut self, from: u64, anchors: impl Iterator<Item = PublicKey>) {
        if self.gone_back_from.insert(from) {
            self.anchors =
                anchors.map(|key| (key, Evidence { missing_from: u64::MAX, ..Evidence::default() })).collect();
        }
    }

    pub fn knows_of(&self, loss: u64) -> bool {
        self.gone_back_from.contains(&loss)
    }

    /// Whether it has gone back without a restore, and the operator has surveyed none of these since. She can do so only
    /// if it has all that her folder has.
    pub fn may_lack_orders(&self, mut anchors: impl Iterator<Item = PublicKey>) -> bool {
        !self.gone_back_from.is_empty() && anchors.all(|anchor| self.anchors.contains_key(&anchor))
    }

    pub fn suspends(&self, anchor: &PublicKey) -> bool {
        self.anchors
            .get(anchor)
            .is_some_and(|evidence| evidence.listed_in <= evidence.missing_from || self.heard <= self.unheard.len())
    }

    /// Those that have not been surveyed since the loss, whether they are cleared or not.
    pub fn anchors(&self) -> BTreeSet<PublicKey> {
        self.anchors.keys().copied().collect()
    }

    pub fn surveyed(&mut self, anchor: &PublicKey) {
        self.anchors.remove(anchor);
    }

    /// Takes a testimony from before the restore.
    pub fn hear(&mut self, anchor: &PublicKey, testimony: Testimony) {
        let (number, from_disk) = (testimony.head.head.number, testimony.from_disk);
        self.heard += usize::from(self.unheard.remove(anchor));
        for (_, evidence) in self.anchors.iter_mut().filter(|(key, _)| !testimony.anchors.contains(key)) {
            evidence.missing_from = evidence.missing_from.max(number);
        }
        let is_news = |evidence: &&mut Evidence| testimony.rtts_us.is_some() && evidence.listed_in < number;
        if let Some(evidence) = self.anchors.get_mut(anchor).filter(is_news) {
            (evidence.listed_in, evidence.from_disk) = (number, from_disk);
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::{Hash, Identity};
    use alibi_records::snapshot::Head;

    use super::*;

    const KEYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn saw(number: u64, anchors: &[PublicKey], same_run: bool) -> Testimony {
        let (previous, anchors_root, relays_root) = (Hash::ZERO, Hash::ZERO, Hash::ZERO);
        let head = Head { number, previous, anchors_root, anchor_count: 0, relays_root };
        let (anchors, rtts_us) = (anchors.iter().copied().collect(), same_run.then(|| KEYS.map(|key| (key, 9)).into()));
        Testimony {
            head: head.sign(&Identity::from_seed([1; 32])),
            position: number,
            anchors,
            rtts_us,
            from_disk: false,
        }
    }

    #[test]
    fn only_its_own_word_clears_an_anchor_and_any_later_word_against_it_wins() {
        let [a, b, c] = KEYS;
        for newest_first in [false, true] {
            let mut doubts = Doubts::restored(KEYS.into_iter(), BTreeSet::new());
            // The first was cut off before its suspension, and the last was not yet listed after a restart.
            let mut said = [(a, saw(5, &[a, c], true)), (b, saw(7, &[b, c], true)), (c, saw(7, &[b, c], false))];
            said.rotate_left(usize::from(newest_first));
            said.into_iter().for_each(|(anchor, testimony)| doubts.hear(&anchor, testimony));
            assert_eq!(KEYS.map(|key| doubts.suspends(&key)), [true, false, true]);
        }
    }

    #[test]
    fn a_disk_clears_an_anchor_only_once_most_have_had_their_say() {
        let [a, b, _] = KEYS;
        for (newest, suspended) in [(&[a, b][..], false), (&[b], true)] {
            let mut doubts = Doubts::restored(KEYS.into_iter(), BTreeSet::new());
            for _ in 0..2 {
                doubts.hear(&a, Testimony { from_disk: true, ..saw(5, &KEYS, true) });
                assert!(doubts.suspends(&a));
            }
            doubts.hear(&b, Testimony { from_disk: true, ..saw(7, newest, true) });
            assert_eq!(KEYS.map(|key| doubts.suspends(&key)), [suspended, false, true]);
        }
    }

    #[test]
    fn a_running_anchor_that_may_have_missed_its_suspension_waits_for_the_others_too() {
        let ([a, b, _], mut doubts) = (KEYS, Doubts::restored(KEYS.into_iter(), BTreeSet::new()));
        doubts.hear(&a, saw(5, &KEYS, true));
        assert!(doubts.suspends(&a));
        doubts.hear(&b, saw(5, &KEYS, true));
        assert!(!doubts.suspends(&a));
    }

    /// The directory hears just the same from one that was cut off before its suspension.
    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_an_anchor_that_kept_running_returns_although_most_are_down() {
        let mut doubts = Doubts::restored(KEYS.into_iter(), BTreeSet::new());
        doubts.hear(&KEYS[0], saw(5, &KEYS, true));
        assert!(!doubts.suspends(&KEYS[0]), "a known issue");
    }

    #[test]
    fn no_later_snapshots_hide_a_lost_change_of_the_roster() {
        let testimony = Testimony { position: 8, ..saw(5, &KEYS, true) };
        let view = |number, position| View { head: Some(saw(number, &KEYS, true).head), position, ..View::default() };
        let views = [view(5, 8), view(50, 53), view(5, 9), view(5, 7), view(50, 52)];
        assert_eq!(views.map(|view| testimony.is_ahead_of(&view)), [false, false, false, true, true]);
    }

    #[test]
    fn a_survey_outlasts_late_word_of_the_same_loss() {
        let ([a, b, _], mut doubts) = (KEYS, Doubts::default());
        doubts.gone_back(7, KEYS.into_iter());
        assert!(doubts.may_lack_orders(KEYS.into_iter()));
        doubts.surveyed(&a);
        doubts.gone_back(7, KEYS.into_iter());
        assert!(!doubts.may_lack_orders(KEYS.into_iter()));
        doubts.hear(&b, saw(7, &[b], true));
        assert_eq!(KEYS.map(|key| doubts.suspends(&key)), [false, true, true]);
    }
}
