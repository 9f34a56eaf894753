//! The metrics port, which any command may have.

mod common;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use common::{Network, eventually};

fn running() -> (Network, String) {
    let mut network = Network::empty(common::own_ip(), common::THIS_BUILD.into());
    let (inbox, metrics) = (network.address(7800), network.address(9100));
    network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", &inbox, "--metrics", &metrics]);
    eventually("the port is open", || TcpStream::connect(&metrics));
    (network, metrics)
}

#[test]
fn a_message_that_is_meant_for_a_service_gets_no_answer() {
    let (_network, metrics) = running();
    let ask = |message: &str| {
        let (mut connection, mut answer) = (TcpStream::connect(&metrics).unwrap(), String::new());
        connection.write_all(message.as_bytes()).unwrap();
        connection.shutdown(Shutdown::Write).unwrap();
        connection.read_to_string(&mut answer).unwrap();
        answer
    };
    assert_eq!(["the minister, at nine", "GET the papers today\n"].map(ask), ["", ""]);
    assert_eq!(ask("POST /notes HTTP/1.1\r\nHost: here\r\nContent-Length: 4\r\n\r\nnine"), "");
    assert!(ask("GET /health HTTP/1.1\r\nHost: here\r\n\r\n").ends_with("\r\n\r\nOK"));
}

#[test]
fn idle_connections_to_the_metrics_port_take_few_descriptors_and_keep_no_scraper_out() {
    let (_network, metrics) = running();
    let idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(&metrics).unwrap()));

    let (mut scraper, mut answer) = (TcpStream::connect(&metrics).unwrap(), String::new());
    scraper.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    scraper.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("200 OK") && answer.contains("text/plain"), "{answer}");

    idle.iter().for_each(|connection| connection.set_nonblocking(true).unwrap());
    let open = idle.iter().filter(|connection| connection.peek(&mut [0]).is_err()).count();
    assert!(open <= 32, "{open} are still open");
}
