//! The directory's replicas check a bureau's clock.

use std::io::Write;
use std::net::TcpListener;
use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::ENDPOINT;
use crate::common::{DIRECTORY_PORTS, Ran, eventually};
use crate::switch::start_with;

#[test]
fn a_bureau_whose_clocks_were_stopped_ends_its_circuits_and_a_proof_waits_for_the_check() {
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    let (network, switch) = start_with(service.local_addr().unwrap());
    // It returns how long after the service had the message she was done.
    let send = |meanwhile: &dyn Fn()| {
        let mut send = network.command(&["send", "--home", "ana", "--service", "echo", "hello"]);
        let send = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (mut arrived, _) = service.accept().unwrap();
        let message = std::io::read_to_string(&arrived).unwrap();
        let taken = Instant::now();
        meanwhile();
        arrived.write_all(message.as_bytes()).unwrap();
        drop(arrived);
        (Ran::from(send.wait_with_output().unwrap()), taken.elapsed())
    };

    let (sent, took) = send(&|| switch.cut(&DIRECTORY_PORTS, &[ENDPOINT]));
    assert!(sent.code == Some(0) && took > Duration::from_secs(1), "{sent:?} after {took:?}");
    switch.heal();
    network.await_status("saves to 1 of 1 shards");

    let (sent, _) = send(&|| {
        switch.stop_clocks(ENDPOINT, 1_000);
        let log = || Some(network.log_of("endpoint-7400")).filter(|log| log.contains("clocks were stopped"));
        eventually("it finds the stop", || log().ok_or(()));
        std::thread::sleep(Duration::from_secs(1));
    });
    // On a circuit that lasted, the reply would have been too slow. Her retry may fail, since this process runs on while
    // its clocks stand, and finds that several times.
    assert!(sent.err.contains("did not come in time"), "{sent:?}");
    network.run(&["position", "--home", "ana"]).ok();
}
