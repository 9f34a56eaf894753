//! How long a shard that is down keeps a run, on virtual time. The connections are real, and their far ends only answer.

use std::future::{pending, ready};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use alibi_base::{Identity, Peer};
use alibi_directory::calls::{Feed, Follow};
use alibi_directory::{FOLLOW_WAIT, View};
use alibi_proof::{Borders, Disc, Policy, Timing};
use alibi_records::credential::Admission;
use alibi_records::receipts::{Anchor, Basis, Hop, Link, Session};
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::CircuitKey;
use alibi_records::witness::WitnessSet;
use alibi_records::{DirectoryReplica, Network};

use super::*;
use crate::calls::{Open, Opened, Trial};

fn bind() -> Node {
    Node::bind(&Identity::generate(), ([127, 0, 0, 1], 0).into()).unwrap()
}

/// It counts the runs that it saves.
fn saving_replica(runs: &Arc<AtomicUsize>) -> Node {
    let (node, runs) = (bind(), runs.clone());
    let save = move |call: Submit| {
        runs.fetch_add(call.runs.len(), Relaxed);
        call.runs.iter().map(|run| Ok(Saved::committed(run.id(), Default::default()))).collect()
    };
    let (open, witnesses) = (save.clone(), WitnessSet::found(&Identity::generate(), Vec::new(), 7));
    let opened = move |runs| Opened { answers: open(runs), bookmarks: Vec::new(), witnesses: witnesses.clone() };
    node.serve(|_| true, move |_, call: Submit| ready(Ok(save(call))));
    node.serve(|_| true, move |_, call: Open| ready(Ok(opened(call.runs))));
    node.serve(|_| true, |_, _: Trial| ready(Ok(Ok(()))));
    node
}

/// Returns a directory that lists these, and a submitter that follows it.
async fn start(client: PublicKey, shards: &[[Node; 3]], full: Option<u16>) -> (Node, Submitter) {
    let (mut roster, signer) = (Roster::default(), Identity::generate());
    for (shard, replicas) in (0..).zip(shards) {
        for Peer { key, address } in replicas.iter().map(Node::peer) {
            let role = Role::Log { shard, address, full: full == Some(shard), started: true };
            roster.insert(Member { key, name: address.to_string(), role });
        }
    }
    let (directory, endpoint, view) = (bind(), bind(), View { position: 1, roster: roster.into(), ..View::default() });
    let feed = async |view, Follow { wait, .. }| {
        sleep(FOLLOW_WAIT * u32::from(wait)).await;
        Ok((Feed::Whole(Box::new(view)), Default::default()))
    };
    directory.serve(|_| true, move |_, follow: Follow| feed(view.clone(), follow));
    let Peer { key, address } = directory.peer();
    let network = Network {
        format: 1,
        name: "test".into(),
        operator_keys: Vec::new(),
        snapshot_keys: vec![signer.public()],
        log_keys: Vec::new(),
        directory: vec![DirectoryReplica { key, address, registry: address }],
        witnesses: Some(WitnessSet::first(&Identity::generate(), Vec::new())),
        retired: Vec::new(),
    };
    let follower = Follower::start(&endpoint, &network);
    follower.ready().await;
    follower.admit(&client, Some(Admission::issue(&client, 0, &signer).credential)).unwrap();
    (directory, Submitter::new(endpoint.clone(), follower, Witnesses::new(&endpoint, &network).unwrap()))
}

fn context(client: PublicKey) -> Context {
    let disc = Disc::new("48.9,2.4".parse().unwrap(), 1000);
    Context {
        session: Session {
            client,
            nonce: [0; 16],
            shard: 0,
            story: None,
            item: None,
            first_day: None,
            waived: Default::default(),
        },
        policy: Policy::new(["RU".parse().unwrap()], false),
        borders: Borders::current().hash(),
        endpoint_name: "paris".into(),
        endpoint: Anchor { key: PublicKey([0; 32]), circuit_key: CircuitKey([0; 32]), disc },
        hops: [1, 2, 3].map(|key| Hop::Volunteer(PublicKey([key; 32]))).into(),
        basis: Basis::Stages { timing: Timing::Own, link: Link::Udp },
    }
}

/// The paused clock leaps to the next timer even if a packet waits, so one is always due in a millisecond.
fn tick() {
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(1)).await;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn another_shard_saves_the_runs_of_one_that_is_down_within_three_seconds() {
    tick();
    let hang = |node: &Node| {
        node.serve(|_| true, |_, _: Submit| pending());
        node.serve(|_| true, |_, _: Open| pending());
        node.serve(|_| true, |_, _: Trial| pending());
    };
    let lag = |node: &Node| {
        node.serve(|_| true, |_, call: Submit| ready(Ok(vec![Err(NotSaved::Lagging); call.runs.len()])));
        // Only the trial that vouches for a claim is an opening, and that names no snapshot.
        node.serve(|_| true, |_, trial: Trial| ready(Ok(trial.opening.then_some(()).ok_or(NotSaved::Lagging))));
    };
    for fail in [Node::close, hang, lag] {
        let (client, shards) =
            (Identity::generate(), [(); 2].map(|()| [(); 3].map(|()| saving_replica(&Arc::default()))));
        let ((_directory, submitter), context) =
            (start(client.public(), &shards, None).await, context(client.public()));
        let (hash, context) = (context.hash(), Arc::new(context));
        let save = async |run| submitter.submit(context.clone(), run).await.unwrap();
        save(Run::open(&client, hash, 0)).await;

        shards[0].iter().for_each(fail);
        let died = Instant::now();
        // Openings have a queue of their own, which must not find out afresh.
        for run in [Run::close(&client, hash, 1), Run::open(&client, hash, 1), Run::close(&client, hash, 2)] {
            save(run).await;
        }
        assert!(died.elapsed() < Duration::from_secs(3), "{:?}", died.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_shard_gets_no_run_until_the_open_one_is_down() {
    tick();
    let (client, counts) = (Identity::generate(), <[Arc<AtomicUsize>; 2]>::default());
    let shards = counts.each_ref().map(|runs| [(); 3].map(|()| saving_replica(runs)));
    let ((_directory, submitter), context) = (start(client.public(), &shards, Some(0)).await, context(client.public()));
    let (hash, context) = (context.hash(), Arc::new(context));
    let save_both_kinds = async |count| {
        for run in [Run::open(&client, hash, 0), Run::close(&client, hash, count)] {
            submitter.submit(context.clone(), run).await.unwrap();
        }
    };
    // The first run leaves before the open shard has passed its trial.
    save_both_kinds(0).await;
    counts[0].store(0, Relaxed);
    sleep(SHARD_SILENCE).await;
    for count in 1..50 {
        save_both_kinds(count).await;
        sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(counts[0].load(Relaxed), 0);
    shards[1].iter().for_each(Node::close);
    save_both_kinds(50).await;
    assert!(counts[0].load(Relaxed) >= 2);
}

#[tokio::test(start_paused = true)]
async fn no_claim_is_called_saved_by_hosts_that_may_have_been_replaced_while_their_clocks_stood_still() {
    tick();
    let (client, shards) = (Identity::generate(), [[(); 3].map(|()| saving_replica(&Arc::default()))]);
    let ((directory, submitter), context) = (start(client.public(), &shards, None).await, context(client.public()));
    let (hash, context) = (context.hash(), Arc::new(context));
    let save = async |count| submitter.submit(context.clone(), Run::close(&client, hash, count)).await;
    directory.close();
    save(1).await.unwrap();
    shards[0].iter().for_each(|node| node.serve(|_| true, |_, _: Trial| ready(Ok(Err(NotSaved::Unwitnessed)))));
    assert_eq!(save(2).await.err(), Some(NotSaved::Unwitnessed));
}

#[tokio::test(start_paused = true)]
async fn an_endpoint_learns_of_new_witnesses_from_the_log() {
    tick();
    let (client, shards) = (Identity::generate(), [[(); 3].map(|()| saving_replica(&Arc::default()))]);
    let ((_directory, submitter), context) = (start(client.public(), &shards, None).await, context(client.public()));
    let opening = Run::open(&client, context.hash(), 0);
    submitter.submit(context.into(), opening).await.unwrap();
    assert_eq!(submitter.0.lines.witnesses.set().founded, Some(7));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_lags_only_on_a_credential_fails_its_trials_until_it_takes_that() {
    tick();
    let (client, shards) = (Identity::generate(), [(); 2].map(|()| [(); 3].map(|()| saving_replica(&Arc::default()))));
    let ((_directory, submitter), context) = (start(client.public(), &shards, None).await, context(client.public()));
    for node in &shards[0] {
        node.serve(|_| true, |_, call: Submit| ready(Ok(vec![Err(NotSaved::Lagging); call.runs.len()])));
        node.serve(|_| true, |_, trial: Trial| ready(Ok(trial.client.map_or(Ok(()), |_| Err(NotSaved::Lagging)))));
    }
    let run = Run::close(&client, context.hash(), 0);
    submitter.submit(context.into(), run).await.unwrap();
    assert_eq!(submitter.try_saving(0, Duration::from_secs(3)).await, Err(NotSaved::Lagging));
    shards[0].iter().for_each(|node| node.serve(|_| true, |_, _: Trial| ready(Ok(Ok(())))));
    assert_eq!(submitter.try_saving(0, Duration::from_secs(3)).await, Ok(()));
}
