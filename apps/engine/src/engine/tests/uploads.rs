//! An upload's steps, offered in the order in which `send-file` offers them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_proof::Timing;
use alibi_protocol::service::{Exchange, Failure, Reply, Request, Step, Token, UPLOAD_PORT};
use alibi_records::receipts::ItemTag;

use super::sim::{ENDPOINT, LINK, Sim};
use super::{TIMINGS, working_with};
use crate::Event;
use crate::retrying::FIRST_WAIT;

/// Offers so many copies of a step at once, and each again until it has a reply. Returns the last reply.
fn persist(sim: &mut Sim, id: u64, step: &Step, copies: usize) -> Reply {
    let offer = |sim: &mut Sim| sim.offer_request(Request::Stream { id, step: step.clone() });
    let (mut seen, mut waiting) = (sim.events.len(), BTreeSet::from_iter((0..copies).map(|_| offer(sim))));
    for _ in 0..10_000 {
        sim.run(LINK);
        let events = sim.events[std::mem::replace(&mut seen, sim.events.len())..].to_vec();
        for (_, event) in events {
            match event {
                Event::Replied { tag, reply } if waiting.remove(&tag) && waiting.is_empty() => return reply,
                Event::Ended { tag, .. } if waiting.remove(&tag) => _ = waiting.insert(offer(sim)),
                Event::Refused { cause, .. } => panic!("{cause}"),
                _ => {}
            }
        }
    }
    panic!("no reply came");
}

#[test]
fn an_upload_goes_on_at_another_instance_within_three_seconds() {
    let (open, token) = (Step::Open { host: "inbox".into(), port: UPLOAD_PORT }, Token::default());
    let bytes = vec![0; 8_000];
    let piece =
        Step::Exchange(Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 100 });
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..4).map(move |seed| (timing, seed))) {
        let mut sim = working_with(seed, |profile| (profile.timing, profile.max_unproved) = (timing, None));
        sim.bureau.answers_streams = true;
        assert_eq!(persist(&mut sim, 1, &open, 1), Reply::Opened(token));
        let sibling = sim.list_sibling();
        (0..20).for_each(|_| assert_eq!(persist(&mut sim, 1, &piece, 8), Reply::Done));

        sim.fail_over(sibling);
        let died = sim.now;
        assert_eq!(persist(&mut sim, 1, &piece, 8), Reply::Failed(Failure::StreamGone));
        persist(&mut sim, 1, &Step::Close { clean: false }, 1);
        sim.run(FIRST_WAIT);
        assert_eq!(persist(&mut sim, 2, &open, 1), Reply::Opened(token));
        // It asks what the inbox lacks, and then sends twenty pieces.
        for copies in [1, 4, 8, 8] {
            assert_eq!(persist(&mut sim, 2, &piece, copies), Reply::Done);
        }
        let took = sim.now.at_most_since(died);
        println!("{timing:?}, seed {seed}: {took:?}");
        assert!(took < Duration::from_secs(3), "{timing:?}, seed {seed}: {took:?}");

        sim.run_s(10);
        let (mut lost, mut unproved) = (BTreeSet::new(), BTreeSet::new());
        for (_, event) in &sim.events {
            match *event {
                Event::Sent { tag, .. } => lost.insert(tag),
                Event::Replied { tag, .. } => lost.remove(&tag),
                Event::Saved { tag: Some(tag), verdict, .. } if !verdict.is_proved() => unproved.insert(tag),
                _ => continue,
            };
        }
        assert!(lost.is_subset(&unproved), "{timing:?}, seed {seed}");
        // Under echo, nothing leaves for an instance that gives no cue.
        assert!(timing == Timing::Echo || !lost.is_empty(), "seed {seed}");
    }
}

#[test]
fn claims_that_keys_wait_for_are_saved_promptly_and_still_share_their_runs() {
    let (open, token) = (Step::Open { host: "inbox".into(), port: UPLOAD_PORT }, Token::default());
    let bytes = vec![0; 500];
    let piece =
        Step::Exchange(Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 100 });
    // The longest time from a verdict to its saving, and the claims saved at once, on average.
    let steady_upload = |item| {
        let mut sim = working_with(1, |profile| profile.item = item);
        sim.bureau.answers_streams = true;
        assert_eq!(persist(&mut sim, 1, &open, 1), Reply::Opened(token));
        sim.run_s(3);
        sim.events.clear();
        for _ in 0..600 {
            sim.offer_request(Request::Stream { id: 1, step: piece.clone() });
            sim.run(Duration::from_millis(10));
        }
        sim.run_s(5);
        let (mut ended, mut savings, mut longest) = (BTreeMap::new(), BTreeSet::new(), Duration::ZERO);
        for (at, event) in &sim.events {
            match *event {
                Event::Ended { tag, .. } => _ = ended.insert(tag, *at),
                Event::Saved { tag: Some(tag), .. } => {
                    longest = longest.max(at.at_most_since(ended[&tag]));
                    savings.insert(*at);
                }
                _ => {}
            }
        }
        (longest, ended.len() / savings.len())
    };
    let (gathered, prompt) = (steady_upload(None), steady_upload(Some(ItemTag([1; 16]))));
    println!("{gathered:?}, and for an item {prompt:?}");
    assert!(
        prompt.0 < Duration::from_millis(300) && 2 * prompt.0 < gathered.0 && prompt.1 >= 4,
        "{gathered:?} {prompt:?}"
    );
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_upload_leaves_an_instance_that_says_it_is_ailing() {
    let (open, token) = (Step::Open { host: "inbox".into(), port: UPLOAD_PORT }, Token::default());
    let bytes = vec![0; 2_000];
    let piece =
        Step::Exchange(Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 100 });
    let mut sim = working_with(1, |_| {});
    sim.bureau.answers_streams = true;
    let keys = sim.list_sibling();
    sim.run_beside(keys);
    assert_eq!(persist(&mut sim, 1, &open, 1), Reply::Opened(token));
    let has_left = (0..30).any(|_| {
        sim.run_s(1);
        sim.core.prospects.ails(sim.bureau.listed[ENDPOINT].key, true, sim.now);
        persist(&mut sim, 1, &piece, 4) == Reply::Failed(Failure::StreamGone)
    });
    assert!(has_left, "a known issue");
}
