//! Reading the log after a run, as an editor would.

use std::collections::BTreeSet;
use std::path::PathBuf;

use alibi_audit::{Editor, Filter, Item, Memory, Output};
use alibi_base::{Hash, Home, PublicKey};
use alibi_judge::{Disc, Judge, Receipt, Terms, Timing};
use alibi_proof::{Country, SPEED_M_PER_S, Verdict};
use alibi_records::receipts::{Basis, Circuit, Claim, ClaimId, Context, SNAPSHOT_LOST, SessionId};
use alibi_records::roster::{Member, Role};
use alibi_replica::{GroupError, Unavailable};
use alibi_rpc::Error;
use alibi_world::{Action, Countries, Node, Place, Policy};

use super::recorder::trip_id;
use crate::stage::Stage;
use crate::stage::cast::Part;

/// Gives the judge all the receipts of this host's clients, and exports those of the clients that are `kept`.
/// After a resume, only the `sessions` since then count: the record of the earlier ones died with the host.
pub fn read_back(
    stage: &Stage,
    judge: &mut Judge,
    kept: &[bool],
    sessions: Option<BTreeSet<SessionId>>,
    export: PathBuf,
) -> anyhow::Result<()> {
    let own = stage.cast.on_host(stage.host).filter_map(|(_, member)| match member.part {
        Part::Client(client) => Some((member.key, kept[client])),
        _ => None,
    });
    let is_kept: foldhash::HashMap<PublicKey, bool> = own.collect();
    if is_kept.is_empty() {
        return Ok(());
    }
    let clients = (is_kept.len() < stage.world.clients.len()).then(|| is_kept.keys().copied().collect());
    let (filter, home) = (Filter { clients, sessions, ..Filter::default() }, tempfile::tempdir()?);
    let (mut reader, mut export) = (Reader::default(), Output::create(export)?);
    let take = |items: &[Item]| {
        for item in items {
            let Some((claim, verdict)) = item.receipt else { continue };
            reader.tell(judge, &item.entry().circuit, claim, verdict);
        }
        let is_exported = |item: &&Item| is_kept.get(&item.entry().circuit.context().session.client) == Some(&true);
        let exported = Vec::from_iter(items.iter().filter(is_exported).copied());
        Item::export(&exported, &Item::lines(&exported)?, &mut export).map(drop)
    };
    let report = stage.runtime.block_on(async {
        confirm_members(stage).await?;
        let memory = Memory::of(&Home::new(home.path()))?;
        let editor = Editor::connect(stage.network.clone(), stage.cast.identity(stage.cast.runner(stage.host))).await?;
        editor.audit(editor.begin(&filter).await?, Default::default(), memory, take).await
    })?;
    export.without_outranked(&report.outranked)?.finish()?;
    Ok(())
}

/// Whether reading failed only for want of answers. Any other failure may be how a loss shows.
pub fn is_silence(why: &anyhow::Error) -> bool {
    let is_group_silent = |why: &GroupError| {
        matches!(
            why,
            GroupError::Rpc(Error::TimedOut | Error::Unreachable(_)) | GroupError::Unavailable(Unavailable::NoQuorum)
        )
    };
    why.is::<alibi_witness::Error>() || why.downcast_ref().is_some_and(is_group_silent)
}

/// A directory that has gone back with its witnesses lets nobody read. A run gives no orders for it to lose, so where the
/// world did that, its operator says so. In any other world a closed directory fails the run.
async fn confirm_members(stage: &Stage) -> anyhow::Result<()> {
    if stage.world.events.iter().any(|event| matches!(event.action, Action::Rollback(Node::Witnesses))) {
        while stage.admin.is_closed().await? {
            stage.admin.confirm_members(stage.admin.ledger().await?.0.turn).await?;
        }
        let key = stage.cast.identity(stage.cast.runner(stage.host)).public();
        stage.admin.enrol(vec![Member { key, name: "runner".into(), role: Role::auditor(None) }]).await?;
    }
    Ok(())
}

/// Puts receipts into the judge's words. It remembers each circuit's terms.
#[derive(Default)]
pub struct Reader(foldhash::HashMap<Hash, Terms>);

impl Reader {
    pub fn tell(&mut self, judge: &mut Judge, circuit: &Circuit, claim: &Claim, verdict: Verdict) {
        let (id, timings) = (trip_id(ClaimId { session: circuit.session(), seq: claim.seq }), claim.measured.ok());
        if verdict == SNAPSHOT_LOST {
            return judge.receipt_without_snapshot(id);
        }
        judge.receipt(&Receipt {
            id,
            proved: verdict.is_proved(),
            terms: self.0.entry(circuit.hash()).or_insert_with(|| terms(circuit.context())),
            snapshot: claim.snapshot.number,
            age_ms: claim.lease_age_ms,
            timing: match circuit.context().basis {
                Basis::Stages { timing: alibi_proof::Timing::Echo, .. } => Timing::Echo,
                _ => Timing::Own,
            },
            rtt_us: timings.map(|timings| timings.rtt_us()),
            stage_rtt_us: timings.as_ref().map_or(&[], |timings| timings.stages()),
        });
    }
}

fn terms(context: &Context) -> Terms {
    let disc = |disc: alibi_proof::Disc| Disc {
        centre: Place::new(disc.centre.lat(), disc.centre.lon()),
        radius_m: disc.radius_m,
    };
    let policy = &context.policy;
    Terms {
        landmarks: context.hops.iter().map(|hop| hop.landmark().map(|anchor| disc(anchor.disc))).collect(),
        endpoint: disc(context.endpoint.disc),
        policy: Policy { never: countries(&policy.never), never_twice: policy.never_twice },
        waived: crate::load::reporter::as_policy(&context.session.waived),
        alliances: policy.alliances.iter().map(|alliance| countries(&alliance.members)).collect(),
        margin_ppm: policy.margin_ppm,
        speed_m_per_s: SPEED_M_PER_S,
    }
}

fn countries(codes: &BTreeSet<Country>) -> Countries {
    let codes: Vec<_> = codes.iter().map(Country::to_string).collect();
    codes.join(" ").parse().expect("the lab's clients name only countries of the world's")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_want_of_answers_is_silence() {
        let witnesses = alibi_witness::Error { answered: 0, needed: 3, failures: Vec::new() };
        let of_group = |why: GroupError| anyhow::Error::from(why).context("cannot read log shard 0");
        assert!(is_silence(&anyhow::Error::from(witnesses).context("cannot read the witnesses")));
        assert!(is_silence(&of_group(Error::TimedOut.into())));
        assert!(!is_silence(&of_group(Unavailable::NoWitnesses.into())));
        assert!(!is_silence(&anyhow::anyhow!("the log has rewritten history")));
    }
}
