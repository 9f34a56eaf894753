//! What could identify a reporter never prints.

use alibi_base::codec;
use alibi_protocol::advice::{Goal, Request};

use super::*;

#[test]
fn no_address_position_or_policy_shows_in_what_a_client_or_a_node_holds() {
    let sim = working(1);
    let Profile { hint, policy, local_ip, identity, .. } = &sim.profile;
    let request =
        Request::new(Goal { town: hint.map(|hint| *hint).into(), endpoint: identity.public(), policy: policy.clone() });
    let printed = format!("{:?}", (&sim.profile, &request, &sim.events, &sim.bureau.contexts));

    let (address, centre) = (local_ip.unwrap().0.to_string(), format!("{:?}", hint.unwrap().0));
    assert!(printed.contains("Context { session") && printed.contains("[private]"));
    for secret in [&address, &centre, &format!("{:?}", policy.never)] {
        assert!(!printed.contains(secret), "{secret} is in {printed}");
    }
    assert_eq!(codec::encode(&hint.unwrap()), codec::encode(&*hint.unwrap()), "stored bytes must not change");
}
