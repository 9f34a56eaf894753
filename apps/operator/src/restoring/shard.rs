//! What the operator is told of a shard's restore, and what her folder keeps of it.

use alibi_base::plural::counted;
use alibi_log::Plan;

use crate::Folder;
use crate::retention::ADVICE_ON_LOST_HOLDS;

/// An empty file. It says that some copy of a shard may have a hold which this folder never knew.
const LOST_HOLDS: &str = "lost-holds";

impl Folder {
    pub(super) fn has_lost_holds(&self) -> std::io::Result<bool> {
        self.home().path().join(LOST_HOLDS).try_exists()
    }

    pub(super) fn note_lost_holds(&self, plan: &Plan) -> std::io::Result<()> {
        if plan.lacks_a_hold {
            alibi_base::files::write_durably(&self.home().path().join(LOST_HOLDS), &[])
        } else {
            Ok(())
        }
    }
}

/// Each follows the shard's name.
pub(super) fn notes(plan: &Plan) -> impl Iterator<Item = String> {
    let lacking =
        format!("had a hold placed or released that the copy and this folder may both lack. {ADVICE_ON_LOST_HOLDS}.");
    let kept = plan.kept_holds.iter().map(|name| {
        format!("keeps the hold {name:?}, on which the copy and this folder differ: release it if it has ended.")
    });
    let doubtful = plan.doubtful_days.iter().map(|day| {
        format!("leaves out a pruning of {day} that the copy has, and that may never have taken effect: prune again.")
    });
    let unpruned = plan.unpruned_days.iter().map(|day| {
        format!(
            "keeps a whole segment of {day}, which was pruned, for a held receipt that may have been lost before that. \
             Pruned receipts may be back with it: prune again once the hold is released."
        )
    });
    let elsewhere = plan.pruned_elsewhere.map(|day| {
        format!("keeps receipts of {day} or earlier, which may have been pruned after another restore: prune again.")
    });
    let archived = plan.taken_back.iter().flat_map(|taken| {
        let unseen = "has an archive, in which this machine sees nothing. If a store has what came after the copy, put its files \
                      into the folder `archive` within the copy, and restore again before you start the replicas.";
        let left = |(first, last)| {
            format!(
                "cannot take back {} that the archive has, of {first} to {last}. Unless those days were pruned, or an \
                 earlier restore left more than this one can save again, mend the stores, and restore again before you \
                 start the replicas.",
                counted(taken.left.len() as u64, "segment")
            )
        };
        [
            (taken.receipts > 0).then(|| format!("takes back {} from the archive.", counted(taken.receipts, "receipt"))),
            taken.left.iter().min().zip(taken.left.iter().max()).map(left),
            (!taken.unlisted.is_empty()).then(|| format!("may have more in {}, which cannot be listed.", taken.unlisted.join(" or "))),
            (taken.receipts == 0 && !taken.saw_a_store).then(|| unseen.to_owned()),
        ]
    });
    archived
        .flatten()
        .chain(plan.lacks_a_hold.then_some(lacking))
        .chain(kept)
        .chain(doubtful)
        .chain(unpruned)
        .chain(elsewhere)
}
