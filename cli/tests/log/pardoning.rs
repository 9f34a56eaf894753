//! The directory's standings, with no surveyor but the test.

use alibi_directory::{Fault, Finding};
use alibi_records::registration::Standing;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn any_anchor_s_survey_pardons_a_volunteer_that_was_found_misplaced() {
    let (Newsroom { rig, landmark, .. }, volunteer) = (Newsroom::start().await, Identity::generate());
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
