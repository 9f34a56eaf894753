//! Open bugs of registration. Each test asks for what should hold, and is expected to fail.

use std::time::Duration;

use alibi_base::{Identity, Stamp, codec};
use alibi_records::registration::{Answer, Descriptor, Endorsement, Registrar, Request, Standing};
use alibi_records::snapshot::CircuitKey;
use alibi_records::{DirectoryReplica, Network};
use rand::SeedableRng;
use rand::rngs::StdRng;

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_forged_reminder_draws_no_more_bytes_than_it_has() {
    let (node, registry) = (Identity::from_seed([1; 32]), ([192, 0, 2, 1], 7001).into());
    let (circuit_key, endorsement) = (CircuitKey([7; 32]), Endorsement::new(&node, &node.public()));
    let claimed = "1,2".parse().unwrap();
    let descriptor = Descriptor { port: 1, ipv6: None, circuit_key, claimed, capacity: 9, endorsement };
    let directory = vec![DirectoryReplica { key: node.public(), address: registry, registry }];
    let [operator_keys, snapshot_keys, log_keys] = Default::default();
    let network =
        Network { format: Network::FORMAT, name: String::new(), operator_keys, snapshot_keys, log_keys, directory };
    let mut registrar = Registrar::new(&network, node, descriptor, &mut StdRng::seed_from_u64(1));
    let at = |second| Stamp::default() + Duration::from_secs(second);
    let nonce = Request::decode(&registrar.poll(at(0))[0].1).unwrap().unwrap().nonce;
    registrar.handle(registry, &codec::encode(&Answer::Standing { nonce, standing: Standing::Volunteer }), at(0));
    assert_eq!(registrar.poll(at(2)), []);

    let forged = codec::encode(&Answer::Again);
    registrar.handle(registry, &forged, at(2));
    let drawn: usize = registrar.poll(at(3)).iter().map(|(_, bytes)| bytes.len()).sum();
    assert!(drawn <= forged.len(), "a known issue: {drawn} bytes for {}", forged.len());
}
