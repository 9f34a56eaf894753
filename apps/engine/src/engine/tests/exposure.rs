//! What a forbidden country gets to see of an upload, by the detours that its cells truly took.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::codec;
use alibi_protocol::service::{Exchange, Request, Step, Token};
use alibi_stream::keyed::{Key, Opener, Sealer};
use rand::prelude::*;

use super::sim::{LINK, Sim};
use super::{TIMINGS, working_with};
use crate::Event;

/// Light in glass takes longer from anywhere near Berlin or Paris to China and back.
const THROUGH_CHINA: Duration = Duration::from_millis(42);
const ROOM: usize = 2_000;

/// A frame, as anyone reads it who has broken the circuit's encryption: keys by offset, an offset, and bytes.
type Seen = (Vec<(u64, Key)>, u64, Vec<u8>);

/// Sends the text with a key for each piece. Returns each frame, by the tag of its round trip.
fn upload(sim: &mut Sim, text: &[u8], waits_for_proof: bool) -> BTreeMap<u64, Vec<u8>> {
    let (mut sealer, mut unsent, mut seen) = (Sealer::default(), text.to_vec(), sim.events.len());
    let (mut frames, mut tickets) = (BTreeMap::new(), BTreeMap::new());
    for _ in 0..100_000 {
        if tickets.len() < 8 && sealer.wanted(unsent.len(), ROOM) > 0 {
            let ((frame, ticket), token) = (sealer.seal(&mut unsent, ROOM), Token::default());
            let bytes = frame.clone();
            let exchange =
                Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 100 };
            let tag = sim.offer_request(Request::Stream { id: 1, step: Step::Exchange(exchange) });
            frames.insert(tag, frame);
            tickets.extend(ticket.map(|ticket| (tag, ticket)));
        }
        sim.run(LINK);
        for (_, event) in &sim.events[std::mem::replace(&mut seen, sim.events.len())..] {
            let (tag, is_proved) = match event {
                Event::Ended { tag, verdict, .. } => (tag, verdict.is_proved() || !waits_for_proof),
                Event::Refused { tag, .. } => (tag, false),
                _ => continue,
            };
            tickets.remove(tag).into_iter().for_each(|ticket| sealer.judge(ticket, is_proved));
        }
        if unsent.is_empty() && sealer.is_idle() {
            return frames;
        }
    }
    panic!("it never ended");
}

/// How many pieces passed through China, and how many of those any key opens that ever left, by whatever way.
fn exposed(seed: u64, timing: alibi_proof::Timing, waits_for_proof: bool) -> (usize, usize) {
    let mut sim = working_with(seed, |profile| (profile.timing, profile.max_unproved) = (timing, Some(1_000)));
    let mut random = StdRng::seed_from_u64(seed);
    let text = Vec::from_iter((&mut random).random_iter::<u8>().take(400_000));
    (sim.bureau.answers_streams, sim.last_mile.0) = (true, 0.005);
    sim.detour =
        Box::new(move |_, _, is_payload| Some(THROUGH_CHINA * u32::from(is_payload && random.random_bool(0.01))));
    let frames = upload(&mut sim, &text, waits_for_proof);

    let mut opener = Opener::default();
    let arrived = frames.values().flat_map(|frame| opener.take(codec::decode(&frame[4..]).unwrap()).unwrap());
    assert!(Vec::from_iter(arrived) == text);
    let read = |frame: &Vec<u8>| codec::decode::<Seen>(&frame[4..]).unwrap();
    let keys = Vec::from_iter(frames.values().flat_map(|frame| read(frame).0));
    let passed = sim.detoured.iter().filter_map(|tag| frames.get(tag)).map(read);
    let starts =
        BTreeSet::from_iter(passed.filter_map(|(_, offset, bytes)| Some((offset, *bytes.first_chunk::<16>()?))));
    let is_opened = |&&(offset, start): &&(u64, [u8; 16])| {
        keys.iter().any(|(_, key)| {
            let mut start = start;
            key.apply(0, &mut start);
            text[offset as usize..].starts_with(&start)
        })
    };
    (starts.len(), starts.iter().filter(is_opened).count())
}

#[test]
fn no_key_ever_leaves_for_a_piece_that_truly_crossed_the_forbidden_country() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..4).map(move |seed| (timing, seed))) {
        let (crossed, opened) = exposed(seed, timing, true);
        assert!(crossed >= 10 && opened == 0, "{timing:?}, seed {seed}: {opened} of {crossed}");
    }
}

#[test]
fn that_check_finds_every_such_piece_of_a_sender_who_does_not_heed_the_verdict() {
    let (crossed, opened) = exposed(0, TIMINGS[0], false);
    assert!(crossed >= 10 && opened == crossed, "{opened} of {crossed}");
}
