//! A program of somebody else's, which uses `alibi-client`.

#[path = "../../../apps/client/examples/send.rs"]
#[allow(dead_code, reason = "its `main` only reads its arguments")]
mod example;

use alibi_client::{Error, Home};
use alibi_protocol::service::Failure;

use crate::common::{Network, eventually};

#[test]
fn the_example_gets_its_reply_and_a_receipt_that_an_audit_finds_or_a_typed_error() {
    assert!(include_str!("../../../apps/client/examples/send.rs").lines().count() < 30);
    let (network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    let send = |service| runtime.block_on(example::send(Home::new(network.path("ana")), service, "hello"));
    assert!(matches!(send("echo"), Err(Error::BadInput(why)) if why.0.contains("nobody has joined")));
    network.join("ana");
    network.add_editor("edna");

    let (reply, receipt) = eventually("it is Proved", || match send("echo") {
        Ok((reply, receipt)) if receipt.is_proved() => Ok((reply, receipt)),
        other => Err(other),
    });
    assert_eq!(reply, b"hello");
    eventually("the audit has it", || {
        let ran = network.run(&["audit", "--home", "edna", "--story", "example", "--export", "receipts"]);
        let export = std::fs::read_to_string(network.path("receipts")).unwrap_or_default();
        export.contains(&receipt.id.to_string()).then_some(()).ok_or(ran)
    });
    eventually("it is not delivered", || match send("nothing") {
        Err(Error::NotDelivered(Failure::Unlisted { listed })) if listed == ["echo"] => Ok(()),
        other => Err(other),
    });
}
