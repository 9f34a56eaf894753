//! Anyone can send a relay a reminder in the directory's name.

use std::time::Duration;

use alibi_base::{Identity, Stamp, codec};
use alibi_records::registration::{Answer, Descriptor, Endorsement, Registrar, Request, Standing, Ticket};
use alibi_records::snapshot::CircuitKey;
use alibi_records::{DirectoryReplica, Network};
use rand::SeedableRng;
use rand::rngs::StdRng;

#[test]
fn a_forged_reminder_draws_no_more_bytes_than_it_has() {
    let (node, registry) = (Identity::from_seed([1; 32]), ([192, 0, 2, 1], 7001).into());
    let (circuit_key, endorsement) = (CircuitKey([7; 32]), Endorsement::new(&node, &node.public()));
    let claimed = "1,2".parse().unwrap();
    let descriptor = Descriptor { port: 1, ipv6: None, circuit_key, claimed, capacity: 9, endorsement };
    let directory = vec![DirectoryReplica { key: node.public(), address: registry, registry }];
    let [operator_keys, snapshot_keys, log_keys] = Default::default();
    let network = Network {
        format: Network::FORMAT,
        name: String::new(),
        operator_keys,
        snapshot_keys,
        log_keys,
        directory,
        witnesses: None,
        retired: Vec::new(),
    };
    let mut registrar = Registrar::new(&network, node, descriptor, &mut StdRng::seed_from_u64(1));
    let at = |second| Stamp::default() + Duration::from_secs(second);
    let nonce = Request::decode(&registrar.poll(at(0))[0].1).unwrap().unwrap().nonce;
    registrar.handle(registry, &codec::encode(&Answer::Standing { nonce, standing: Standing::Volunteer }), at(0));
    assert_eq!(registrar.poll(at(2)), []);

    let ticket = Ticket { position: 1, seal: [2; 16] };
    let bare = codec::encode(&Answer::Reminder(ticket));
    for (second, forged, answers) in [(2, bare[..1].to_vec(), 0), (4, bare, 0), (6, Answer::reminder(ticket), 1)] {
        let mut drawn = Vec::from_iter((0..9).filter_map(|_| registrar.handle(registry, &forged, at(second))));
        drawn.extend(registrar.poll(at(second + 1)).into_iter().map(|(_, bytes)| bytes));
        assert_eq!(drawn.len(), answers);
        for bytes in drawn {
            let registration = Request::decode(&bytes).unwrap().unwrap().registration.unwrap();
            assert!(bytes.len() <= forged.len() && registration.is_signed() && registration.ticket == ticket);
        }
    }
}
