//! Reading the log after a run, as an editor would.

use std::collections::BTreeSet;
use std::io::Write;

use alibi_audit::{Editor, Filter};
use alibi_base::{Hash, PublicKey};
use alibi_judge::{Disc, Judge, Receipt, Terms, Timing};
use alibi_proof::{Country, SPEED_M_PER_S, Verdict};
use alibi_records::receipts::{Basis, Circuit, Claim, ClaimId, Context, SessionId};
use alibi_records::registration::Standing;
use alibi_world::{Action, Countries, Event, Node, Place, Policy, Which, World};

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
        vouch_for_the_directory(stage).await?;
        let editor = Editor::connect(stage.network.clone(), stage.cast.identity(stage.cast.runner(stage.host))).await?;
        let mut reader = Reader::default();
        editor.scan(&all, |circuit, claim, verdict| reader.tell(judge, circuit, claim, verdict)).await?;
        if !is_idle(&sample) {
            editor.export(&sample, &mut export).await?;
        }
        Ok(export.flush()?)
    })
}

/// Nobody may read while the directory knows that it is on old disks. A run gives no orders for it to lose, so
/// where the world put it there, its operator can say so, by surveying an anchor.
async fn vouch_for_the_directory(stage: &Stage) -> anyhow::Result<()> {
    let standings = stage.admin.standings().await?;
    let forgotten = anchor_to_survey(&stage.world, &standings)?;
    let anchor = forgotten.and_then(|key| stage.directory.view().roster.get(&key).cloned());
    Ok(stage.admin.enrol(anchor.into_iter().collect()).await?)
}

/// In any other world the directory has lost what it confirmed, or its alarm is false, and either fails the run.
fn anchor_to_survey(world: &World, standings: &[(PublicKey, Standing)]) -> anyhow::Result<Option<PublicKey>> {
    let forgotten = standings.iter().find(|(_, standing)| *standing == Standing::Forgotten);
    anyhow::ensure!(
        forgotten.is_none() || rewinds_the_directory(world),
        "the directory says that it is on old disks, but this world does not take most of its replicas back"
    );
    Ok(forgotten.map(|&(key, _)| key))
}

/// Whether most of its replicas are put on old or empty disks at one moment.
fn rewinds_the_directory(world: &World) -> bool {
    let infrastructure = &world.settings.infrastructure;
    let taken_back = |event: &Event| match event.action {
        Action::Rollback(Node::Directory(which)) | Action::Wipe(Node::Directory(which)) => Some(which),
        _ => None,
    };
    let mut moments = world.events.chunk_by(|one, next| one.at_s == next.at_s);
    !infrastructure.keep_majority
        && moments.any(|events| {
            let struck: foldhash::HashSet<Which> = events.iter().filter_map(taken_back).collect();
            struck.contains(&Which::All) || 2 * struck.len() > infrastructure.replicas
        })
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

#[cfg(test)]
mod tests {
    use alibi_world::{Options, generate};

    use super::*;

    const ANCHOR: PublicKey = PublicKey([1; 32]);

    fn is_alarm_cleared(world: &World) -> bool {
        assert_eq!(anchor_to_survey(world, &[]).unwrap(), None);
        anchor_to_survey(world, &[(ANCHOR, Standing::Forgotten)]).is_ok_and(|anchor| anchor == Some(ANCHOR))
    }

    #[test]
    fn of_the_worlds_that_harm_disks_only_rewind_has_an_alarm_of_old_disks_cleared() {
        for name in ["demo", "replicas", "clients", "seeded", "rewind"] {
            let world = generate(name, &Options { scale: 0.004, short: true, ..Options::default() }).unwrap();
            assert_eq!(is_alarm_cleared(&world), name == "rewind", "{name}");
        }
    }

    #[test]
    fn most_replicas_must_go_back_at_once() {
        let back = |(at_s, number)| Event { at_s, action: Action::Rollback(Node::Directory(Which::Number(number))) };
        for (second, cleared) in [((5.0, 1), true), ((5.0, 0), false), ((9.0, 1), false)] {
            let mut world = World { events: [(5.0, 0), second].map(back).into(), ..World::default() };
            assert_eq!(is_alarm_cleared(&world), cleared, "{second:?}");
            world.settings.infrastructure.keep_majority = true;
            assert!(!is_alarm_cleared(&world));
        }
    }
}
