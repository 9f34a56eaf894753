//! Openings and orders wait for a quorum of the witnesses. Claims never do.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn with_no_quorum_of_witnesses_claims_are_saved_and_nothing_else_is_confirmed() {
    let mut room = Newsroom::start().await;
    room.rig.home("operator", &room.rig.operator).unwrap();
    let (mut open, late) = (room.reporter("open", never(&["RU"])).await, room.reporter("late", never(&["RU"])).await);
    room.rig.witnesses.remove(&0);
    room.save(&open.open()).await;
    room.alibi("retention hold first --home operator --story open", 0);

    room.rig.witnesses.remove(&1);
    let mut hold = room
        .rig
        .command()
        .args("retention hold second --home operator --story late --unseen".split(' '))
        .spawn()
        .unwrap();
    let opening = late.open();
    // The second time, the shard has it already.
    for _ in 0..2 {
        let claims = open.run(room.snapshot, [true; 2]);
        let answer = async || match room.submit(&opening).await {
            Ok(_) => panic!("an opening was confirmed by two witnesses of four"),
            Err(why) => (why == NotSaved::Unwitnessed).then_some(()),
        };
        let (unwitnessed, ()) = tokio::join!(eventually("the log's answer", answer), room.save(&claims));
        unwitnessed.unwrap();
    }
    room.save(&open.close()).await;
    assert_says(&room.alibi("audit --home editor --story open", 1), "cannot read the witnesses");
    assert_eq!(hold.try_wait().unwrap(), None, "an order was confirmed by two witnesses of four");

    // The first has missed all that since, and is in the only quorum.
    room.rig.start_witness(0).unwrap();
    room.save(&opening).await;
    assert!(hold.wait().unwrap().success());
    assert_says(&room.alibi("audit --home editor --story open", 0), "4 Proved");
}

/// A closing count takes the same path as an opening, but for the witnesses.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "prints what the witnesses add to an opening"]
async fn measure() {
    let room = Newsroom::start().await;
    let (client, mut times) = (room.rig.enrol("reporter", Role::Client).await.unwrap(), [Vec::new(), Vec::new()]);
    for _ in 0..200 {
        let session = room.session(client.clone(), 0, "story", never(&["RU"]));
        for (run, times) in [session.open(), session.close()].iter().zip(&mut times) {
            // No batch is then gathering.
            tokio::time::sleep(std::time::Duration::from_millis(35)).await;
            let began = std::time::Instant::now();
            room.save(run).await;
            times.push(began.elapsed());
        }
    }
    for (kind, mut times) in ["opening", "closing"].into_iter().zip(times) {
        times.sort();
        println!("{kind}: median {:.1?}, 90th percentile {:.1?}, worst {:.1?}", times[100], times[180], times[199]);
    }
}
