//! Every `join` that succeeds uses up its invitation, and may be repeated.

mod common;

use common::{FAR, Network, PLACE};

#[test]
fn a_reporter_who_joins_again_uses_up_the_invitation_and_may_repeat_either_join() {
    let network = Network::start();
    let join =
        |home, invitation, never| network.run(&["join", invitation, "--home", home, "--at", PLACE, "--never", never]);
    let key = || std::fs::read(network.path("ana/identity.key")).unwrap();
    let (first, second) = (network.invite("Ana"), network.invite("Ana again"));
    join("ana", &first, FAR).ok();
    let own = key();
    for invitation in [&first, &second, &second] {
        assert!(join("ana", invitation, FAR).ok().contains("already joined"));
    }
    join("ana", &first, "IS").fails(2, "`alibi settings` changes your settings");
    join("stranger", &second, FAR).fails(1, "already used");
    assert!(key() == own && !network.run(&["admin", "members"]).ok().contains("Ana again"));
    network.prove("ana", "harbour", "hello");
}
