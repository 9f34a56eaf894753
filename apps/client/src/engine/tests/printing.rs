//! What could identify a reporter never prints.

use alibi_base::{Private, codec};
use alibi_protocol::advice::{Goal, Request};

use super::*;
use crate::{Link, Settings};

#[test]
fn no_address_position_or_policy_shows_in_what_a_client_or_a_node_holds() {
    let sim = working(1);
    let Profile { position, policy, local_ip, identity, .. } = &sim.profile;
    let request = Request::new(Goal { client: position.disc, endpoint: identity.public(), policy: policy.clone() });
    let settings = Settings { policy: Some(policy.clone()), ..Settings::default() };
    let link = Link { router: Some(Private([201; 6])), ..position.link.clone() };
    let printed = format!("{:?}", (&sim.profile, &request, settings, link, &sim.events, &sim.bureau.contexts));

    let (address, centre) = (local_ip.unwrap().0.to_string(), format!("{:?}", position.disc.centre));
    assert!(printed.contains("Context { session") && printed.contains("[private]"));
    for secret in [&address, &centre, &format!("{:?}", policy.never), "201, 201"] {
        assert!(!printed.contains(secret), "{secret} is in {printed}");
    }
    assert_eq!(codec::encode(&position.disc), codec::encode(&*position.disc), "stored bytes must not change");
}
