//! A relay's questions about the listed addresses, and the directory's answers.

use std::net::{Ipv4Addr, SocketAddr};

use alibi_base::codec;
use alibi_records::addresses::{Answer, Cursor, Log, PAGE, Question};
use alibi_relay::NextHops;

/// The input is some datagrams. A replica gets each as a question, and a relay gets it as an answer.
pub fn follow(input: &[u8]) -> bool {
    let Some(datagrams) = crate::values::<Vec<u8>>(input) else { return false };
    // The input cannot name an edition that is its own hash.
    let log = log(u64::from_le_bytes(*alibi_base::Hash::of_parts(&[input]).0.first_chunk().unwrap()));
    let (mut relay, mut is_read) = (NextHops::new(0), false);
    for datagram in datagrams {
        if let Some(question) = Question::decode(&datagram) {
            assert!(log.answer(question).encode().len() <= datagram.len());
            is_read = true;
        }
        questions(&mut relay);
        is_read |= relay.receive(&datagram);
    }
    for _ in 0..2 {
        for question in questions(&mut relay) {
            assert!(relay.receive(&log.answer(question).encode()));
        }
    }
    assert!(listed().all(|address| relay.contains(address)) && !relay.contains(address(0)));
    is_read
}

pub fn seeds() -> Vec<Vec<u8>> {
    let from = Cursor { edition: 1, offset: 0 };
    let answer = Answer { nonce: 1, from, changes: vec![(address(0).into(), true)], left: 1 };
    vec![codec::encode(&Question { nonce: 1, from }.encode()), codec::encode(&answer.encode())]
}

fn questions(relay: &mut NextHops) -> Vec<Question> {
    relay.poll(relay.deadline(), &[address(0)]).iter().map(|(_, bytes)| Question::decode(bytes).unwrap()).collect()
}

fn log(edition: u64) -> Log {
    let mut log = Log::new(edition);
    log.follow(listed());
    log
}

fn listed() -> impl Iterator<Item = SocketAddr> {
    (1..).map(address).take(PAGE + 1)
}

fn address(port: u16) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, 1), port).into()
}
