//! The log's users. Nothing saved may be lost in silence, and the checkpoints of one origin must be consistent.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use alibi_audit::{Editor, Filter, Item, Memory};
use alibi_base::{Home, Identity, Peer, PublicKey};
use alibi_directory::Follower;
use alibi_log::Submitter;
use alibi_log::calls::{Consistency, Latest, Refusal};
use alibi_logbench::{Reporter, Signed};
use alibi_proof::{Disc, Policy};
use alibi_records::receipts::{Hop, RunId, Session, SessionId};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use alibi_rpc::Node;
use alibi_verify::{Fault, Question, Report};
use anyhow::{Context, ensure};

use super::steward::{STORIES, of_story, today};
use super::{CALL_TIME, User, any_of, caller, network};
use crate::hosts::Role;
use crate::kernel;
use crate::operator::EDITOR;
use crate::record::{RECORD, Saved, count, is_keeping, promise};

const TRIES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(300);

/// Saves a reporter's sessions. No snapshot lists her anchors, so her claims are Unproved, which the log keeps alike.
pub struct Bureau {
    directory: Follower,
    submitter: Submitter,
    reporter: Reporter,
}

impl Bureau {
    pub fn new(identity: Identity) -> Self {
        let home = Role::Endpoint.issued(1);
        let node = caller(&home);
        let directory = Follower::of_home(&node, &network(), &home).expect("it needs only a thread");
        let surveyed = Disc::new("48.86,2.35".parse().expect("it is a place"), 1000);
        let kind = Kind::Endpoint { name: "bureau".into(), surveyed, steady: true, root: None };
        let Peer { key, address } = node.peer();
        let endpoint = Entry { key, address, circuit_key: CircuitKey([0; 32]), operator: key, capacity: 0, kind };
        let kind = Kind::Landmark { surveyed, steady: true, root: None };
        let landmark = Hop::of(&Entry { key: PublicKey([2; 32]), kind, ..endpoint.clone() });
        let hops = vec![Hop::Volunteer(PublicKey([1; 32])), landmark, Hop::Volunteer(PublicKey([3; 32]))];
        let (client, nonce) = (identity.public(), Default::default());
        let session =
            Session { client, nonce, shard: 0, story: None, item: None, first_day: None, waived: Default::default() };
        let policy = Policy::new("RU".parse().ok(), false);
        let reporter = Reporter::new(identity, session, policy, hops, &endpoint).expect("Paris is far from Russia");
        let witnesses = alibi_log::Witnesses::new(&node, &network()).expect("the network has some");
        Self { submitter: Submitter::new(node, directory.clone(), witnesses), directory, reporter }
    }

    async fn save(&self, Signed { context, run, .. }: Signed) -> anyhow::Result<()> {
        let (mut tries, sent, first_day) = (1.., kernel::now(), today());
        while let Err(why) = self.submitter.submit(context.clone(), run.clone()).await {
            ensure!(tries.next() < Some(TRIES), "{why}");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        let (at, story) = (kernel::now(), STORIES.iter().position(|it| context.session.story.as_deref() == Some(it)));
        let saved = Saved {
            run: run.id(),
            session: context.session.id(),
            is_opening: run.is_opening(),
            story: story.expect("it is one of those"),
            sent,
            was_sent_once: tries.next() == Some(1) && at < sent + alibi_log::SHARD_SILENCE,
            at,
            days: (first_day, today()),
        };
        RECORD.lock().saved.push(saved);
        count("records saved");
        Ok(())
    }
}

impl User for Bureau {
    const JOB: &str = "sessions";
    const LONGEST_REST: Duration = Duration::from_millis(400);

    async fn work(&mut self) -> anyhow::Result<()> {
        let mut reporter = self.reporter.clone();
        reporter.change(|context| {
            (context.session.nonce, context.session.story) = (rand::random(), Some(STORIES[any_story()].into()));
            context.session.shard = (is_keeping() && rand::random()).into();
        });
        self.save(reporter.open()).await?;
        for _ in 0..rand::random_range(1..8) {
            let snapshot = self.directory.view().snapshot().context("there is no snapshot yet")?;
            self.save(reporter.run(snapshot, [true])).await?;
            tokio::time::sleep(Self::LONGEST_REST.mul_f64(rand::random())).await;
        }
        self.save(reporter.close()).await
    }
}

fn any_story() -> usize {
    if is_keeping() { rand::random_range(0..STORIES.len()) } else { 0 }
}

/// Audits a story, and looks for every record that was saved before she began, and for none that was pruned.
pub struct Auditor;

impl Auditor {
    async fn audit(
        editor: &Editor,
        story: usize,
        session: Option<SessionId>,
    ) -> anyhow::Result<(Report, HashSet<RunId>)> {
        let sessions = session.map(|session| [session].into());
        let (memory, mut found) = (Memory::of(&Home::new(EDITOR))?, HashSet::new());
        let reading = editor.begin(&Filter { sessions, ..of_story(story) }).await?;
        let note = |items: &[Item]| {
            found.extend(items.iter().map(|item| item.entry().record.run.id()));
            Ok(())
        };
        let report = editor.audit(reading, Question::default(), memory, note).await?;
        Ok((report, found))
    }
}

impl User for Auditor {
    const JOB: &str = "audits";
    const LONGEST_REST: Duration = Duration::from_secs(6);

    async fn work(&mut self) -> anyhow::Result<()> {
        let (saved, story, began) = (RECORD.lock().saved.clone(), any_story(), kernel::now());
        let editor = Editor::connect(network(), Home::new(EDITOR).identity()?).await?;
        let (report, found) = Self::audit(&editor, story, None).await?;
        let fails_for = |report: &Report, faults: &[Fault]| faults.iter().any(|it| report.faults.contains_key(it));
        let (is_restored, rewritten) = (fails_for(&report, &[Fault::Restored]), report.faults.get(&Fault::Rewritten));
        promise!(is_restored || rewritten.is_none(), "the log went back on a checkpoint: {rewritten:?}");
        let (mut last_lost, prunes) = (None, RECORD.lock().prunes.clone());
        let may_be_pruned = |saved: &Saved| prunes.iter().any(|prune| prune.may_take(saved));
        promise!(story != 1 || !fails_for(&report, &[Fault::Pruned]), "the audit of a held story fails for a prune");
        for pruned in
            saved.iter().filter(|saved| saved.story == story && prunes.iter().any(|it| it.has_taken(saved, began)))
        {
            promise!(!found.contains(&pruned.run), "a record of {:.3?} was pruned, and can be read", pruned.at);
            promise!(
                is_restored || !pruned.is_opening || fails_for(&report, &[Fault::Pruned]),
                "an audit is not told of a prune"
            );
            count("checks that a pruned record stays away");
        }
        let is_missing = |saved: &Saved| saved.story == story && !found.contains(&saved.run) && !may_be_pruned(saved);
        for (place, lost) in saved.iter().enumerate().filter(|(_, saved)| is_missing(saved)) {
            if !(is_restored && place < RECORD.lock().before_restore) {
                promise!(!lost.is_opening, "an opening that was saved at {:.3?} is lost, with no restore", lost.at);
                promise!(place < RECORD.lock().before_loss, "a minority of disks took a claim of {:.3?}", lost.at);
                last_lost = Some(lost);
            }
        }
        // Other sessions are always under way, so only an audit of this one shows whether its loss is noticed.
        if let Some(lost) = last_lost {
            let (report, found) = Self::audit(&editor, story, Some(lost.session)).await?;
            let is_noticed = fails_for(&report, &[Fault::Gap, Fault::Unclosed, Fault::Restored]);
            let prunes = RECORD.lock().prunes.clone();
            let of_session = saved.iter().filter(|saved| saved.session == lost.session);
            let is_noticed =
                is_noticed || of_session.into_iter().any(|it| prunes.iter().any(|prune| prune.may_take(it)));
            promise!(is_noticed || found.contains(&lost.run), "no audit misses the lost claim of {:.3?}", lost.at);
            count("audits of a session that lost a claim");
        }
        Ok(())
    }
}

/// Asks one replica for a checkpoint, and for the proof that it extends the last one of its origin.
pub struct Monitor {
    node: Node,
    directory: Follower,
    replicas: BTreeSet<Peer>,
}

impl Monitor {
    pub fn new() -> Self {
        let (node, home) = (caller(&Home::new(EDITOR)), Role::Endpoint.issued(1));
        let directory = Follower::of_home(&node, &network(), &home).expect("it needs only a thread");
        Self { node, directory, replicas: BTreeSet::new() }
    }
}

impl User for Monitor {
    const JOB: &str = "checkpoints";
    const LONGEST_REST: Duration = Duration::from_millis(400);

    async fn work(&mut self) -> anyhow::Result<()> {
        let peer = any_of(&mut self.replicas, self.directory.view().roster.log_replicas(0))?;
        let checkpoint = self.node.call(peer, &Latest, CALL_TIME).await???;
        let (origin, tree) = (checkpoint.origin(), checkpoint.verify(&network(), 0)?);
        let last = *RECORD.lock().trees.entry(origin.into()).or_insert(tree);
        let mut extends = tree == last;
        if tree.size > last.size {
            extends = match self.node.call(peer, &Consistency { old: last.size, new: tree.size }, CALL_TIME).await?? {
                // The auditor's memory follows the whole tiles.
                Err(Refusal::Pruned(_)) if is_keeping() => true,
                proved => tree.extends(&last, &proved?.1),
            };
            let is_of_origin = extends || self.node.call(peer, &Latest, CALL_TIME).await???.origin() == origin;
            ensure!(is_of_origin, "the proof came after a restore");
        }
        promise!(extends, "{} signed {tree:?} after {last:?}, both as {origin}", peer.address);
        RECORD.lock().trees.insert(origin.into(), tree);
        Ok(())
    }
}
