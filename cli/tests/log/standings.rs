//! The directory's standings, with no surveyor but the test.

use alibi_directory::surveys::{Boot, Dispatch, Progress};
use alibi_directory::{Fault, Finding, Follower};
use alibi_onion::NodeKeys;
use alibi_onion::survey::Pass;
use alibi_records::registration::Standing;
use alibi_records::roster::Member;
use alibi_records::snapshot::CircuitKey;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn any_anchor_s_survey_pardons_a_volunteer_that_was_found_misplaced() {
    let (Newsroom { rig, landmarks, .. }, volunteer) = (Newsroom::start().await, Identity::generate());
    let landmark = &landmarks[0];
    let key = volunteer.public();
    rig.register(&volunteer, point(BERLIN)).await.unwrap();
    let run = async || rig.directory.view().entries.get(&key).map(|entry| entry.circuit_key);
    let circuit_key = eventually("its listing", run).await.unwrap();
    rig.directory.report(vec![Finding { key, circuit_key, fault: Fault::Contradicted }]).await.unwrap();
    rig.enrol("reporter", Role::Client).await.unwrap();
    assert!(rig.admin().standings().await.unwrap().contains(&(key, Standing::Contradicted)));

    let surveyed = rig.directory.view().roster.get(&landmark.key).unwrap().clone();
    rig.admin().enrol(vec![surveyed]).await.unwrap();
    assert!(rig.admin().standings().await.unwrap().contains(&(key, Standing::Silent)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_whose_revocation_was_not_recorded_is_barred_by_the_old_snapshots() {
    let Newsroom { mut rig, endpoint: (identity, entry), .. } = Newsroom::start().await;
    // It leaves the roster as no node, so only the snapshots show what it was, as after a revocation by 0.5.0.
    rig.admin().enrol(vec![Member { key: entry.key, name: "was".into(), role: Role::Client }]).await.unwrap();
    rig.admin().remove(vec![entry.key]).await.unwrap();
    rig.directory.refresh().await.unwrap();
    rig.register(&identity, point(PARIS)).await.unwrap();
    rig.add_anchors(&[(None, point(BERLIN))]).await.unwrap();

    rig.directories.clear();
    rig.start_directory(0).unwrap();
    let is_dropped = async || (!rig.directory.view().entries.contains_key(&entry.key)).then_some(());
    eventually("its drop", is_dropped).await.unwrap();
    assert!(rig.register(&identity, point(PARIS)).await.unwrap_err().to_string().contains("revoked"));
    assert_eq!(rig.directory.view().anchors.count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_machine_with_an_anchor_s_identity_cannot_speak_for_its_listed_run() {
    let Newsroom { rig, endpoint: (identity, entry), .. } = Newsroom::start().await;
    let node = alibi_rpc::Node::caller(&identity, rig.network.directory[0].address).unwrap();
    let (directory, keys) = (Follower::start(&node, &rig.network), NodeKeys::new(&identity, &mut rand::rng()));
    let dispatch = |run| Dispatch {
        run,
        boot: Boot::new("a clone's", Default::default()),
        is_first_boot: true,
        pass: Pass::of(&keys),
        number: 0,
        progress: Progress::Tried,
        timings: Vec::new(),
        conflicts: Vec::new(),
    };
    let own = dispatch(CircuitKey(keys.circuit_key()));
    let surveys = eventually("its own word", async || directory.confer(&keys, &own).await.ok()).await.unwrap();
    assert_eq!(surveys.get(&entry.key).unwrap().run.unwrap().circuit_key, entry.circuit_key);
    assert!(directory.confer(&keys, &dispatch(entry.circuit_key)).await.is_err());
}
