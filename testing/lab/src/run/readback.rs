//! Reading the log after a run, as an editor would.

use std::collections::BTreeSet;
use std::io::Write;

use alibi_audit::{Editor, Filter};
use alibi_base::{Hash, PublicKey};
use alibi_judge::{Disc, Judge, Receipt, Terms, Timing};
use alibi_proof::{Country, SPEED_M_PER_S, Verdict};
use alibi_records::receipts::{Basis, Circuit, Claim, ClaimId, Context, SessionId};
use alibi_records::roster::{Member, Role};
use alibi_world::{Action, Countries, Node, Place, Policy};

use super::output::Sink;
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
    mut export: Sink,
) -> anyhow::Result<()> {
    let filter = |wanted: &dyn Fn(usize) -> bool| {
        let own = stage.cast.on_host(stage.host).map(|(_, member)| member);
        let chosen = own.filter(|member| matches!(member.part, Part::Client(client) if wanted(client)));
        let clients: BTreeSet<PublicKey> = chosen.map(|member| member.key).collect();
        let clients = (clients.len() < stage.world.clients.len()).then_some(clients);
        Filter { clients, sessions: sessions.clone(), ..Filter::default() }
    };
    let (all, sample) = (filter(&|_| true), filter(&|client| kept[client]));
    let is_idle = |filter: &Filter| filter.clients.as_ref().is_some_and(BTreeSet::is_empty);
    if is_idle(&all) {
        return Ok(());
    }
    stage.runtime.block_on(async {
        confirm_members(stage).await?;
        let editor = Editor::connect(stage.network.clone(), stage.cast.identity(stage.cast.runner(stage.host))).await?;
        let mut reader = Reader::default();
        editor.scan(&all, |circuit, claim, verdict| reader.tell(judge, circuit, claim, verdict)).await?;
        if !is_idle(&sample) {
            editor.export(&sample, &mut export).await?;
        }
        Ok(export.flush()?)
    })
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
        let timings = claim.measured.ok();
        judge.receipt(&Receipt {
            id: trip_id(ClaimId { session: circuit.session(), seq: claim.seq }),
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
        alliances: policy.alliances.iter().map(|alliance| countries(&alliance.members)).collect(),
        margin_ppm: policy.margin_ppm,
        speed_m_per_s: SPEED_M_PER_S,
    }
}

fn countries(codes: &BTreeSet<Country>) -> Countries {
    let codes: Vec<_> = codes.iter().map(Country::to_string).collect();
    codes.join(" ").parse().expect("the lab's clients name only countries of the world's")
}
