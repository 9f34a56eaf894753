//! The rule that makes an old or empty disk safe. A replica cannot tell that it has one, so every start follows it.
//!
//! Unless it can [rejoin through a leader](crate::rejoining), a replica reads its group's register, and asks *all* the
//! other voters that it names for their term and last log id. Then:
//!
//! - It adopts the highest term with its vote spent. Whoever it voted for or followed still knows that term, so it
//!   cannot vote twice in it, help a deposed leader, or lead again in a term of its own.
//! - It votes for no log, its own included, that is behind the highest reported. Whoever counted its copy of an entry
//!   still holds that entry, so no leader can be elected without it.
//! - It does not go on at all if no log reaches the register's entry, since most disks have then gone back.
//! - Nor does it if the group has had a register and now has none, since nothing could then show that they have.
//!
//! A majority of answers is not enough: the one peer that counted the forgotten vote or entry may be outside it.
//!
//! Nor are answers from any moments enough. That peer could pass what it knows to those that have answered, and then
//! lose its own disk. So all the answers must follow one moment, and come from processes that already ran then. At that
//! moment a majority of disks was sound, and a running process forgets no term and no committed entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_records::witness::Held;
use alibi_rpc::{Line, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::raft::{self, LogId};
use crate::report::{Ask, Report};
use crate::roll::{Roll, Sighting};
use crate::{Epoch, Phase};

pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const ASK_AGAIN: Duration = Duration::from_millis(100);

/// A peer's latest report.
struct Answer {
    report: Report,
    asked: Instant,
    /// The process that gave it was running by this time.
    running_since: Instant,
}

/// The group's epoch, and what the register and all the others reported of it: the highest term and log, and how many
/// are sound.
pub(crate) struct Survey {
    pub epoch: Epoch,
    pub term: u64,
    pub last: Option<LogId>,
    pub sound: usize,
}

/// Who must be heard in an epoch.
pub(crate) struct Electorate {
    /// The register's sets of voters, barred ones too.
    pub sets: Vec<Vec<Peer>>,
    /// Their members and those of any later change, but for the barred.
    pub voters: BTreeSet<Peer>,
    /// The register's entry.
    pub floor: Option<LogId>,
}

impl Roll {
    /// Until a group has a register, the newest committed members that any report names stand in for it.
    pub fn electorate(&self, held: &Held, reports: &[&Report]) -> Electorate {
        let reports = reports.iter().filter(|report| report.epoch == Some(held.epoch));
        let floor = held.committed().map(raft::log_id_of);
        let (sets, since) = match reports.clone().map(|report| &report.committed).max_by_key(|members| members.log_id())
        {
            Some(members) if held.now.is_empty() => (raft::sets(members), *members.log_id()),
            _ => (held.sets().map(Vec::from).collect(), floor),
        };
        let changes = reports.flat_map(|report| [&report.committed, &report.newest]).filter(|it| *it.log_id() > since);
        let voters = sets.iter().flatten().copied().chain(changes.flat_map(raft::voters));
        let voters = voters.filter(|voter| !self.is_barred(held.epoch, &voter.key)).collect();
        Electorate { sets, voters, floor }
    }

    /// Asks until every other voter has answered, and the disks allow the group to go on. It keeps asking those that
    /// have answered, since their answers may prove too early, and the register may drop a dead peer.
    pub async fn survey(&self, node: &Node, own: impl Fn() -> Report) -> Survey {
        let (begun, mut answers) = (Instant::now(), BTreeMap::<PublicKey, Answer>::new());
        // The line that each peer last answered by, and when it first did.
        let mut lines = BTreeMap::<Peer, (Line, Instant)>::new();
        let (mut asking, mut tried, mut calls) = (BTreeSet::new(), BTreeSet::new(), FuturesUnordered::new());
        let ask = async |peer, pause| {
            tokio::time::sleep(pause).await;
            (peer, Instant::now(), node.call_with_line(peer, &Ask, ASK_TIMEOUT).await)
        };
        loop {
            let new = self.everyone().into_iter().filter(|peer| asking.insert(*peer));
            calls.extend(new.map(|peer| ask(peer, Duration::ZERO)));
            let has_register = |sighting: &Sighting| sighting.held.as_ref().is_some_and(|held| !held.now.is_empty());
            // With no register, any that the settings name may know of later members than this disk.
            if let Some(sighting) =
                self.sighting().filter(|it| it.asked >= begun && (has_register(it) || tried == asking))
            {
                match self.decide(&sighting, &own(), &answers) {
                    Ok(survey) => return survey,
                    Err(phase) => self.set_phase(phase),
                }
            }
            let Ok(Some((peer, asked, reply))) = tokio::time::timeout(ASK_AGAIN, calls.next()).await else {
                tokio::time::sleep(if calls.is_empty() { ASK_AGAIN / 4 } else { Duration::ZERO }).await;
                continue;
            };
            tried.insert(peer);
            if let Ok((report, line)) = reply {
                self.hear(&report);
                let same_run = lines.get(&peer).filter(|(known, _)| *known == line);
                let running_since = same_run.map_or_else(Instant::now, |(_, since)| *since);
                lines.insert(peer, (line, running_since));
                answers.insert(peer.key, Answer { report, asked, running_since });
            }
            calls.push(ask(peer, ASK_AGAIN));
        }
    }

    /// Without a register, the disks of an earlier release may be of several restores, and the commonest goes on.
    fn decide(
        &self,
        sighting: &Sighting,
        own: &Report,
        answers: &BTreeMap<PublicKey, Answer>,
    ) -> Result<Survey, Phase> {
        let epochs =
            Vec::from_iter(answers.values().map(|it| &it.report).chain([own]).filter_map(|report| report.epoch));
        let commonest = epochs.iter().max_by_key(|epoch| (epochs.iter().filter(|it| it == epoch).count(), **epoch));
        let held = sighting.held.clone().or(commonest.map(|&epoch| Held { epoch, ..Held::default() }));
        let held = held.ok_or(Phase::Recovering { waiting_for: Vec::new() })?;
        let (epoch, barred) = (held.epoch, self.barred(held.epoch));
        if barred.contains(&self.own) {
            return Err(Phase::Removed);
        }
        let heard = answers.iter().filter(|(key, _)| !barred.contains(key)).map(|(_, answer)| &answer.report);
        let Electorate { sets, voters, floor } = self.electorate(&held, &Vec::from_iter(heard.chain([own])));

        let others = || voters.iter().filter(|voter| voter.key != self.own);
        let all_ran = others().filter_map(|peer| answers.get(&peer.key)).map(|answer| answer.running_since).max();
        let counts = |answer: &Answer| {
            Some(answer.asked) > all_ran
                && (answer.report.epoch != Some(epoch) || answer.report.barred.is_superset(&barred))
        };
        let waiting_for = Vec::from_iter(others().filter(|peer| !answers.get(&peer.key).is_some_and(counts)).copied());
        let is_member = own.epoch == Some(epoch) || voters.iter().any(|voter| voter.key == self.own);
        if !waiting_for.is_empty() || Some(sighting.asked) <= all_ran || sets.is_empty() || !is_member {
            return Err(Phase::Recovering { waiting_for });
        }

        let report_of =
            |peer: &Peer| if peer.key == self.own { Some(own) } else { Some(&answers.get(&peer.key)?.report) };
        let disk_of =
            |peer: &Peer| report_of(peer).filter(|report| report.epoch == Some(epoch) && voters.contains(peer));
        // Half of a group has all that any majority of it confirmed.
        let is_held = |set: &Vec<Peer>| 2 * set.iter().filter_map(disk_of).count() >= set.len();
        if !sets.iter().all(is_held) {
            return Err(Phase::Divided);
        }
        if held.now.is_empty() && voters.iter().filter_map(report_of).any(|report| report.was_registered) {
            return Err(Phase::Forgotten);
        }
        let log_of = |peer: &Peer| disk_of(peer).filter(|report| report.may_stand(&peer.key))?.last;
        if voters.iter().map(log_of).all(|last| last < floor) {
            return Err(Phase::Behind);
        }
        let reports = || others().filter_map(disk_of);
        Ok(Survey {
            epoch,
            term: reports().map(|report| report.term).chain(floor.map(raft::term_of)).max().unwrap_or(0),
            last: others().filter_map(log_of).max().max(floor),
            sound: reports().filter(|report| report.is_sound).count(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::Arc;

    use alibi_base::Identity;
    use alibi_records::witness::Register;
    use tokio::sync::watch;

    use super::*;

    /// A peer that says what it is told to.
    struct Script {
        term: u64,
        may_answer: usize,
        answered: usize,
    }

    /// Waits for the port, which a closed node gives up a moment later.
    async fn node(seed: u8, address: SocketAddr) -> Node {
        loop {
            match Node::bind(&Identity::from_seed([seed; 32]), address) {
                Err(why) if why.kind() == std::io::ErrorKind::AddrInUse => tokio::time::sleep(ASK_AGAIN).await,
                bound => return bound.unwrap(),
            }
        }
    }

    fn sound(term: u64) -> Report {
        Report { epoch: Some(Epoch::default()), term, is_sound: true, ..Report::default() }
    }

    fn play(node: &Node, term: u64, may_answer: usize) -> Arc<watch::Sender<Script>> {
        let script = Arc::new(watch::Sender::new(Script { term, may_answer, answered: 0 }));
        let shared = script.clone();
        let answer = async move |script: Arc<watch::Sender<Script>>| {
            let term = script.subscribe().wait_for(|it| it.answered < it.may_answer).await.unwrap().term;
            script.send_modify(|it| it.answered += 1);
            sound(term)
        };
        node.serve(|_| true, move |_, Ask| answer(shared.clone()));
        script
    }

    fn registered(voters: &[Peer]) -> Sighting {
        let (epoch, voters) = (Epoch::default(), voters.into());
        let now = vec![Register { epoch, voters, next: Vec::new(), committed: None, head: Vec::new() }];
        Sighting { asked: Instant::now(), held: Some(Held { now, ..Held::default() }) }
    }

    /// How many the first of a group waits for, if its disk and its settings name the others, and its register some.
    fn awaited(on_disk: &[u8], named: u8, in_register: Option<&[u8]>) -> usize {
        let peer = |number| Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 1).into() };
        let peers = |numbers: &[u8]| Vec::from_iter(numbers.iter().copied().map(peer));
        let roll = Roll::new(peer(on_disk[0]).key, Some(Epoch::default()), (0..named).map(peer).collect());
        let members = crate::backup::founders(Some(raft::log_id(0, 0)), &peers(on_disk)).unwrap();
        let own = Report { committed: members.clone(), newest: members, ..sound(0) };
        let sighting = in_register.map_or(Sighting { asked: Instant::now(), held: None }, |it| registered(&peers(it)));
        match roll.decide(&sighting, &own, &BTreeMap::new()) {
            Err(Phase::Recovering { waiting_for }) => waiting_for.len(),
            other => other.map(|_| 0).unwrap(),
        }
    }

    #[test]
    fn none_is_awaited_that_an_old_release_removed() {
        assert_eq!([awaited(&[3, 4, 5], 6, None), awaited(&[2], 3, None), awaited(&[0, 4], 5, None)], [2, 0, 1]);
        assert_eq!(awaited(&[0, 1, 2], 6, None), 2);
    }

    #[test]
    fn every_voter_that_the_register_names_is_awaited_whatever_the_disk_and_the_settings_name() {
        let all = [0, 1, 2, 3, 4, 5, 6];
        let founders = |on_disk: usize, size: usize| awaited(&all[..on_disk], on_disk as u8, Some(&all[..size]));
        assert_eq!([founders(1, 2), founders(2, 4), founders(2, 5), founders(3, 7), founders(3, 5)], [1, 3, 4, 6, 4]);
    }

    #[test]
    fn the_log_of_a_replica_that_is_about_to_get_its_vote_sets_no_floor() {
        let peers = [0, 1, 2, 3].map(|it| Peer { key: PublicKey([it; 32]), address: ([192, 0, 2, it], 1).into() });
        let members = crate::backup::founders(Some(raft::log_id(0, 0)), &peers[..3]).unwrap();
        let report = |index| Report {
            last: Some(raft::log_id(1, index)),
            committed: members.clone(),
            newest: members.clone(),
            ..sound(1)
        };
        let running_since = Instant::now() - ASK_AGAIN;
        let answer = |(peer, index): (&Peer, u64)| {
            (peer.key, Answer { report: report(index), asked: Instant::now(), running_since })
        };
        let answers = peers[1..].iter().zip([5, 6, 7]).map(answer).collect();
        let survey = Roll::new(peers[0].key, Some(Epoch::default()), Vec::new()).decide(
            &registered(&peers),
            &report(5),
            &answers,
        );
        assert_eq!(survey.unwrap().last, Some(raft::log_id(1, 6)));
    }

    #[tokio::test]
    async fn answers_from_before_another_peers_restart_do_not_count() {
        // No other test takes a port on this address.
        let any = SocketAddr::from(([127, 251, rand::random(), 1], 0));
        let [own, steady, restarting] = [node(0, any).await, node(1, any).await, node(2, any).await];
        let voters = [&own, &steady, &restarting].map(Node::peer);
        let roll = Roll::new(own.peer().key, Some(Epoch::default()), Vec::new());
        let witnesses = async {
            loop {
                roll.see(Some(registered(&voters)));
                tokio::time::sleep(ASK_AGAIN).await;
            }
        };

        let (steady, before) = (play(&steady, 1, usize::MAX), play(&restarting, 1, 1));
        let events = async {
            before.subscribe().wait_for(|it| it.answered == 1).await.unwrap();
            let so_far = steady.borrow().answered;
            steady.subscribe().wait_for(|it| it.answered > so_far + 2).await.unwrap();
            // The other peer passes a new term on to the steady one, which is then cut off, and comes back empty.
            steady.send_modify(|it| (it.term, it.may_answer) = (2, 0));
            let address = restarting.peer().address;
            drop(restarting);
            let restarted = node(2, address).await;
            let after = play(&restarted, 0, usize::MAX);
            after.subscribe().wait_for(|it| it.answered > 2).await.unwrap();
            steady.send_modify(|it| it.may_answer = usize::MAX);
            std::future::pending().await
        };
        tokio::select! {
            survey = roll.survey(&own, || sound(0)) => assert_eq!(survey.term, 2),
            () = events => {}
            () = witnesses => {}
        }
    }
}
