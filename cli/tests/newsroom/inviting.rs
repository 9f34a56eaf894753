//! An invitation that has no room for every bureau.

use alibi_protocol::Invitation;

use crate::common::{BUREAU, FAR, Network, PLACE, echo_service, eventually};
use crate::losses::add_endpoint;

#[test]
fn she_can_join_for_a_bureau_that_her_invitation_leaves_out_and_a_mistyped_one_does_not_waste_it() {
    let (mut network, names) = (Network::start(), ["arles", "brest", "caen", BUREAU]);
    for name in &names[..3] {
        add_endpoint(&mut network, name, &format!("services.echo.address = \"{}\"", echo_service()));
    }
    let join = |home: &str, text: &str, bureau| {
        network.run(&["join", text, "--home", home, "--at", PLACE, "--never", FAR, "--bureau", bureau])
    };
    // A stall may keep her from learning the others, and then any name is taken.
    let mut tries = 0..;
    let (home, text) = eventually("a mistyped name is refused", || {
        let home = format!("ana-{}", tries.next().unwrap());
        let text = network.invite(&home);
        let ran = join(&home, &text, "nowhere");
        if ran.code == Some(2) && ran.err.contains(&names.join(", ")) { Ok((home, text)) } else { Err(ran) }
    });
    let named = alibi_client::bureau_names(&text.parse::<Invitation>().unwrap().contacts.bureaus);
    let left_out = names.into_iter().find(|name| !named.iter().any(|it| it == name)).unwrap();
    eventually("she joins", || Some(join(&home, &text, left_out)).filter(|ran| ran.code == Some(0)).ok_or(()));
    assert_eq!(network.prove(&home, "harbour", "hello"), "hello");
}
