//! What the log takes, from whom, and with which verdict.

use std::time::Duration;

use alibi_log::calls::{Cursor, GetStatus, Latest, Read, Retain, Submit};
use alibi_proof::{LEASE_MS, Reason};
use alibi_records::receipts::{Anchor, Body, Claim, Context};
use alibi_records::snapshot::CircuitKey;
use alibi_rpc::Node;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn only_a_fast_fresh_round_trip_between_listed_anchors_is_proved() {
    let room = Newsroom::start().await;
    let mut honest = room.reporter("story", never(&["RU"])).await;
    let (fresh, _) = honest.claim(room.snapshot, true);
    let stale = (Claim { lease_age_ms: LEASE_MS + 1, ..fresh }, Verdict::Unproved(Reason::StaleLease));
    room.save(&honest.sign([stale])).await;
    let limits = honest.run(room.snapshot, [true, false]);
    room.save(&limits).await;

    let landmark = Anchor::of(&room.landmarks[0]).unwrap();
    let lies: [&dyn Fn(&mut Context); 6] = [
        &|it| it.hops[1] = Hop::SteadyLandmark(Anchor { disc: Disc { radius_m: 0, ..landmark.disc }, ..landmark }),
        &|it| it.hops[1] = Hop::SteadyLandmark(Anchor { circuit_key: CircuitKey([9; 32]), ..landmark }),
        &|it| it.hops[0] = Hop::SteadyLandmark(Anchor { key: it.hops[0].key(), ..landmark }),
        &|it| it.hops[1] = Hop::SteadyLandmark(it.endpoint),
        &|it| it.endpoint.disc.centre = point("48.8,2.3"),
        &|it| it.endpoint_name = "lisbon".into(),
    ];
    let unlisted = Verdict::Unproved(Reason::AnchorsNotInSnapshot);
    for lie in lies {
        let (claim, _) = honest.claim(room.snapshot, true);
        let mut liar = honest.clone();
        liar.change(lie);
        room.save(&liar.sign([(claim, unlisted)])).await;
    }

    // Once the endpoint has restarted, its old circuit key proves under the old snapshot only.
    room.rig.register(&room.endpoint.0, point(PARIS)).await.unwrap();
    room.rig.directory.refresh().await.unwrap();
    let newer = async || room.rig.directory.view().snapshot().filter(|newest| *newest > room.snapshot);
    let newer = eventually("a snapshot", newer).await.unwrap();
    let claims = [honest.claim(room.snapshot, true), (honest.claim(newer, true).0, unlisted)];
    room.save(&honest.sign(claims)).await;
    let unpublished = SnapshotId { number: newer.number + 1, ..newer };
    assert_eq!(room.submit(&honest.run(unpublished, [true])).await, Err(NotSaved::Lagging));

    room.save(&limits).await;
    let receipts = room.read(&room.editor, &Filter::default()).await.unwrap();
    assert_eq!((receipts.len(), receipts.values().filter(|verdict| verdict.is_proved()).count()), (11, 2));
    room.alibi("audit --home editor --export all.jsonl", 1);
    assert_says(&room.alibi("verify all.jsonl --network editor/network.toml", 0), "2 Proved, 9 Unproved");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_run_is_refused_and_spoils_no_other_in_its_batch() {
    let room = Newsroom::start().await;
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    let good = reporter.run(room.snapshot, [true]);
    room.save(&good).await;

    let mut forged = reporter.run(room.snapshot, [false]);
    forged.run.body = Body::Claims(vec![reporter.claim(room.snapshot, true).0].into());
    let mut repeating = reporter.run(room.snapshot, [true]);
    repeating.run.body = Body::Claims(vec![repeating.run.claims()[0]; 2].into());
    let changed = |change: fn(&mut Context)| {
        let mut other = reporter.clone();
        other.change(change);
        other.run(room.snapshot, [true])
    };
    let cases = [
        (forged, Err(NotSaved::BadSignature)),
        (repeating, Err(NotSaved::Malformed)),
        (changed(|it| it.session.story = Some("x".repeat(65))), Err(NotSaved::Malformed)),
        (changed(|it| it.session.shard = 1), Err(NotSaved::WrongShard)),
        (changed(|it| it.borders.0[0] ^= 1), Err(NotSaved::UnknownBorders)),
        (
            room.session(Identity::generate(), 0, "story", never(&["RU"])).run(room.snapshot, [true]),
            Err(NotSaved::NotEnrolled),
        ),
        (
            room.session(room.editor.clone(), 0, "story", never(&["RU"])).run(room.snapshot, [true]),
            Err(NotSaved::NotEnrolled),
        ),
        (reporter.run(SnapshotId { number: 0, ..room.snapshot }, [true]), Err(NotSaved::Malformed)),
        (reporter.run(room.snapshot, [true]), Ok(())),
        (good, Ok(())),
    ];
    let (contexts, runs) = cases.iter().map(|(signed, _)| (signed.context.clone(), signed.run.clone())).unzip();
    let leader = room.rig.log_peer(0, room.rig.leader(0).await.unwrap()).unwrap();
    let node = Node::caller(&room.endpoint.0, leader.address).unwrap();
    let client = reporter.identity.public();
    let credential = room.rig.directory.credential(client).await.unwrap().unwrap();
    let submit = Submit { contexts, credentials: vec![(client, credential)], runs };
    let answers = node.call(leader, &submit, Duration::from_secs(30)).await.unwrap().unwrap();
    let answers: Vec<_> = answers.into_iter().map(|answer| answer.map(drop)).collect();
    assert_eq!(answers, cases.each_ref().map(|(_, answer)| *answer));

    let operator = Node::caller(&room.rig.operator, leader.address).unwrap();
    let totals = operator.call(leader, &GetStatus, Duration::from_secs(30)).await.unwrap().unwrap().totals;
    assert_eq!((totals.runs, totals.proved, totals.retries), (2, 2, 1));

    let crowd = Submit { runs: vec![cases[9].0.run.clone(); Submit::MOST + 1], ..Submit::default() };
    assert!(node.call(leader, &crowd, Duration::from_secs(30)).await.unwrap().is_err());
    room.rig.admin().remove(vec![reporter.identity.public()]).await.unwrap();
    let revoked = async || room.submit(&reporter.run(room.snapshot, [true])).await.err();
    assert_eq!(eventually("the revocation", revoked).await.unwrap(), NotSaved::NotEnrolled);
    // The log refuses her by itself too, though her credential's signature still holds.
    let last = async || node.call(leader, &submit, Duration::from_secs(30)).await.ok()?.ok()?.pop()?.err();
    assert_eq!(eventually("the log's refusal", last).await.unwrap(), NotSaved::NotEnrolled);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trial_passes_only_for_a_client_that_the_log_knows() {
    let room = Newsroom::start().await;
    let known = room.reporter("story", never(&["RU"])).await.identity.public();
    let stranger = Identity::generate().public();
    eventually("a trial to pass", async || room.submitter.would_save(known).await.ok()).await.unwrap();
    let refused = async || {
        let outcome = room.submitter.would_save(stranger).await;
        matches!(outcome, Ok(()) | Err(NotSaved::NotEnrolled)).then_some(outcome)
    };
    assert_eq!(eventually("the log's answer", refused).await.unwrap(), Err(NotSaved::NotEnrolled));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_key_may_do_its_own_job_and_no_other() {
    let room = Newsroom::start().await;
    let given = Role::auditor(Some(vec!["harbour".into()]));
    let desk = room.rig.enrol("desk", given).await.unwrap();
    let ada = room.save_session(room.reporter("harbour", never(&["RU"])).await, 2).await;
    let bo = room.save_session(room.reporter("mine", never(&["RU"])).await, 3).await;

    let story = |label: &str| Filter { stories: Some([label.into()].into()), ..Filter::default() };
    let by_bo = Filter { clients: Some([bo.identity.public()].into()), ..Filter::default() };
    let count = async |reader, filter| room.read(reader, &filter).await.map(|receipts| receipts.len()).ok();
    assert_eq!(count(&room.editor, Filter::default()).await, Some(5));
    assert_eq!(count(&desk, Filter::default()).await, Some(2));
    assert_eq!(count(&desk, by_bo.clone()).await, Some(0));
    assert_eq!(count(&desk, story("mine")).await, None);
    assert_eq!(count(&bo.identity, Filter::default()).await, Some(3));
    assert_eq!(count(&ada.identity, story("mine")).await, Some(0));
    assert_eq!(count(&ada.identity, by_bo).await, None);

    let (stranger, wait) = (Identity::generate(), Duration::from_secs(30));
    let replica = room.rig.log_peer(0, 0).unwrap();
    for (key, may) in [
        (&stranger, [false, false, false, false]),
        (&room.endpoint.0, [true, true, false, false]),
        (&desk, [false, true, true, false]),
        (&ada.identity, [false, true, true, false]),
        (&room.rig.operator, [false, false, false, true]),
    ] {
        let node = Node::caller(key, replica.address).unwrap();
        let read = Read { filter: Default::default(), size: 1, cursor: Cursor::default() };
        let answered = [
            node.call(replica, &Submit::default(), wait).await.is_ok(),
            node.call(replica, &Latest, wait).await.is_ok(),
            node.call(replica, &read, wait).await.is_ok(),
            node.call(replica, &Retain::Look, wait).await.is_ok(),
        ];
        assert_eq!(answered, may);
    }
}
