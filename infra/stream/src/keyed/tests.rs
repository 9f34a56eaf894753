use alibi_base::codec;
use rand::prelude::*;

use super::*;

fn read(frame: &[u8]) -> Piece {
    codec::decode(&frame[4..]).unwrap()
}

#[test]
fn all_arrives_in_any_order_of_verdicts_and_no_key_that_leaves_opens_an_unproved_piece() {
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let text = Vec::from_iter((&mut random).random_iter::<u8>().take(300_000));
        let (mut sealer, mut opener, mut unsent) = (Sealer::default(), Opener::default(), text.clone());
        let (mut flying, mut arrived, mut keys, mut unproved) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        while !unsent.is_empty() || !sealer.is_idle() {
            let room = 400 << random.random_range(0..7);
            let wanted = sealer.wanted(unsent.len(), room);
            if wanted > 0 && (flying.is_empty() || random.random_bool(0.55)) {
                let (frame, ticket) = sealer.seal(&mut unsent, wanted);
                assert!(frame.len() <= wanted && wanted <= room, "seed {seed}");
                arrived.extend(opener.take(read(&frame)).unwrap());
                keys.extend(read(&frame).keys);
                flying.extend(ticket.map(|ticket| (ticket, read(&frame))));
            } else {
                let (ticket, piece) = flying.swap_remove(random.random_range(0..flying.len()));
                let is_proved = random.random_bool(0.7);
                sealer.judge(ticket, is_proved);
                unproved.extend((!is_proved).then_some(piece));
            }
        }
        assert!(arrived == text && opener.held_bytes() == 0 && !unproved.is_empty(), "seed {seed}");
        for (piece, (_, key)) in unproved.iter().flat_map(|piece| keys.iter().map(move |key| (piece, key))) {
            let Some(mut start) = piece.sealed.first_chunk::<16>().copied() else { continue };
            key.apply(0, &mut start);
            assert!(!text[piece.offset as usize..].starts_with(&start), "seed {seed}");
        }
    }
}

#[test]
fn one_piece_without_a_verdict_holds_up_only_a_window_and_pieces_fill_their_room() {
    let (mut sealer, mut opener, room) = (Sealer::default(), Opener::default(), crate::PIECE_BYTES);
    let mut send = |sealer: &mut Sealer| {
        let (frame, ticket) = sealer.seal(&mut vec![0; room], room);
        (frame.len(), opener.take(read(&frame)).unwrap().len(), ticket)
    };
    let (first, mut short_frames) = (send(&mut sealer).2.unwrap(), 0);
    while sealer.wanted(room, room) > 0 {
        let (size, readable, ticket) = send(&mut sealer);
        assert_eq!(readable, 0);
        short_frames += usize::from(size < room);
        ticket.into_iter().for_each(|ticket| sealer.judge(ticket, true));
    }
    sealer.judge(first, true);
    assert_eq!((send(&mut sealer).1 as u64, short_frames), (WINDOW_BYTES, 1));
}

#[test]
fn overlaps_keys_without_pieces_and_pieces_past_the_window_are_refused() {
    let piece = |offset| Piece { offset, sealed: vec![0; 10], ..Piece::default() };
    let key = |offset| Piece { keys: vec![(offset, Key::fresh())], ..Piece::default() };
    for bad in [piece(9), piece(11), piece(20), piece(29), piece(WINDOW_BYTES + 1), piece(u64::MAX), key(0), key(20)] {
        let mut opener = Opener::default();
        assert!([piece(0), key(0), piece(20), key(20)].into_iter().all(|good| opener.take(good).is_some()));
        assert!(opener.take(bad).is_none());
    }
}
