use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alibi_base::{Identity, Peer};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::{GetRelease, Node, frame, transport};

const PATIENCE: Duration = Duration::from_secs(60);

fn identity(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

/// It admits the key of seed 2 while `is_open`, and sends only to `node`.
async fn start(node: SocketAddr, is_open: Arc<AtomicBool>) -> (Peer, JoinHandle<()>) {
    let (listener, key) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), identity(2).public());
    let gateway = Gateway::new(&identity(1), move |it| *it == key && is_open.load(Relaxed), move |it| *it == node);
    (Peer { key: identity(1).public(), address: listener.local_addr().unwrap() }, tokio::spawn(gateway.serve(listener)))
}

async fn enter(gateway: Peer, seed: u8) -> io::Result<TlsStream<TcpStream>> {
    let connector = TlsConnector::from(Arc::new(alibi_net::tls::client(Some(&identity(seed)), gateway.key)));
    let mut stream = connector.connect(gateway.address.ip().into(), TcpStream::connect(gateway.address).await?).await?;
    read(&mut stream, PATIENCE).await.map(|_| stream)
}

#[tokio::test]
async fn a_gateway_carries_packets_only_between_keys_and_nodes_that_it_knows() {
    let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (node, other, is_open) = (bind().await, bind().await, Arc::new(AtomicBool::new(true)));
    let (gateway, _) = start(node.local_addr().unwrap(), is_open.clone()).await;
    assert!(enter(gateway, 3).await.is_err());

    let mut idle = Vec::new();
    for _ in 0..100 {
        idle.push(TcpStream::connect(gateway.address).await.unwrap());
    }
    let (mut reader, mut writer) = tokio::io::split(enter(gateway, 2).await.unwrap());
    let (packets, mut unsent) = mpsc::channel(2);
    tokio::spawn(async move { write_all(&mut writer, &mut unsent).await });
    for to in [&other, &node] {
        packets.send(Packet { node: mapped(to.local_addr().unwrap()), bytes: b"ask".into() }).await.unwrap();
    }
    let (length, tunnel) = node.recv_from(&mut [0; 9]).await.unwrap();
    other.send_to(b"unasked", tunnel).await.unwrap();
    node.send_to(b"answer", tunnel).await.unwrap();
    let answer = loop {
        if let Some(packet) = read(&mut reader, PATIENCE).await.unwrap() {
            break packet;
        }
    };
    assert_eq!((length, answer.node, &answer.bytes[..]), (3, mapped(node.local_addr().unwrap()), &b"answer"[..]));
    assert!(other.into_std().unwrap().recv(&mut [0; 9]).is_err());

    is_open.store(false, Relaxed);
    timeout(PATIENCE, async { while read(&mut reader, PATIENCE).await.is_ok() {} }).await.unwrap();
}

#[tokio::test]
async fn a_frame_of_an_impossible_length_is_refused() {
    for length in [1, ADDRESS_BYTES - 1, ADDRESS_BYTES + LONGEST_PACKET + 1] {
        let frame = [&(length as u16).to_be_bytes()[..], &vec![0; length]].concat();
        assert!(read(&mut &frame[..], PATIENCE).await.is_err_and(|why| why.kind() == io::ErrorKind::InvalidData));
    }
}

#[tokio::test]
async fn a_connection_outlives_its_gateway() {
    let server = Node::bind(&identity(4), ([127, 0, 0, 1], 0).into()).unwrap();
    server.serve(|_| true, |_, GetRelease| async { "here".to_owned() });
    let (Peer { key, address }, is_second_open) = (server.peer(), Arc::new(AtomicBool::new(false)));
    let (first, running) = start(address, AtomicBool::new(true).into()).await;
    let (second, _) = start(address, is_second_open.clone()).await;
    let mut config = quinn::ClientConfig::new(crate::tls::client(&identity(2), key));
    config.transport_config(transport::settings(true, 0));
    let tunnel = Tunnel::open(identity(2), vec![first], vec![first, second]).unwrap();
    let connection = tunnel.connect_with(config, address, "alibi").unwrap().await.unwrap();
    let call = async || {
        let (mut sending, mut receiving) = connection.open_bi().await.unwrap();
        frame::write(&mut sending, &frame::tag::<GetRelease>(), frame::encode(&GetRelease, 99).unwrap().into()).await;
        frame::decode::<String>(frame::read(&mut receiving, 99).await.unwrap()).unwrap()
    };
    assert_eq!(call().await, "here");
    running.abort();
    running.await.unwrap_err();
    is_second_open.store(true, Relaxed);
    assert_eq!(call().await, "here");
}

#[tokio::test]
async fn a_gateway_that_answers_first_but_is_cut_off_keeps_her_from_no_node() {
    // The node's listed address passes on all packets but her own.
    let (front, server) =
        (UdpSocket::bind("127.0.0.1:0").await.unwrap(), Node::bind(&identity(4), ([127, 0, 0, 1], 0).into()).unwrap());
    server.serve(|_| true, |_, GetRelease| async { "here".to_owned() });
    let her = Node::bind(&identity(2), ([127, 0, 0, 1], 0).into()).unwrap();
    let (address, inner, own) = (front.local_addr().unwrap(), server.peer().address, her.peer().address);
    tokio::spawn(async move {
        let (mut bytes, mut outer) = ([0; LONGEST_PACKET], inner);
        loop {
            let (length, from) = front.recv_from(&mut bytes).await.unwrap();
            if from == inner {
                front.send_to(&bytes[..length], outer).await.unwrap();
            } else if from != own {
                outer = from;
                front.send_to(&bytes[..length], inner).await.unwrap();
            }
        }
    });

    // The sound one begins to answer only once the other has a packet of hers.
    let (has_packet, listener) = (Arc::new(Notify::new()), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (sound, told) =
        (Peer { key: identity(5).public(), address: listener.local_addr().unwrap() }, has_packet.clone());
    tokio::spawn(async move {
        has_packet.notified().await;
        Gateway::new(&identity(5), |_| true, move |it| *it == address).serve(listener).await;
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let cut_off = Peer { key: identity(1).public(), address: listener.local_addr().unwrap() };
    let loses = move |_: &SocketAddr| {
        told.notify_one();
        false
    };
    tokio::spawn(Gateway::new(&identity(1), |_| true, loses).serve(listener));

    her.fall_back_on(vec![cut_off, sound]).unwrap();
    let peer = Peer { address, ..server.peer() };
    timeout(PATIENCE, async { while her.call(peer, &GetRelease, PATIENCE).await.is_err() {} }).await.unwrap();
}
