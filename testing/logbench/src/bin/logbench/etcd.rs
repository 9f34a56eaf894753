//! Three etcd replicas with their default fsync, written to over gRPC at their leader.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;

use alibi_logbench::{Process, REPLICAS, eventually};
use anyhow::{Context, ensure};
use bytes::Bytes;
use h2::client::SendRequest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::drive::{Load, Measured, drive};

/// About one claim with its context and signature.
const VALUE_BYTES: usize = 300;
const CONNECTIONS: usize = 8;
const WINDOW_BYTES: u32 = 16 << 20;
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;

/// Puts to a request, the load, and how many records. 128 is the most that a transaction may hold by default.
pub const LOADS: [(usize, Load, usize); 4] = [
    (1, Load::Writers(1000), 300_000),
    (128, Load::Writers(32), 1_000_000),
    (1, Load::Rate(10_000.0), 100_000),
    (1, Load::Writers(1), 1000),
];

pub async fn measure(
    program: &Path,
    within: &Path,
    puts: usize,
    load: Load,
    records: usize,
) -> anyhow::Result<Measured> {
    let (folder, network) = (tempfile::TempDir::new_in(within)?, rand::random());
    let ips: [Ipv4Addr; REPLICAS] = std::array::from_fn(|number| Ipv4Addr::new(127, 252, network, number as u8 + 1));
    let cluster = ips.map(|ip| format!("{ip}=http://{ip}:{PEER_PORT}")).join(",");
    let start = |ip: &Ipv4Addr| {
        let (clients, peers) = (format!("http://{ip}:{CLIENT_PORT}"), format!("http://{ip}:{PEER_PORT}"));
        let mut command = Command::new(program);
        command.env_clear().current_dir(&folder).args(["--name", &ip.to_string(), "--initial-cluster", &cluster]);
        command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
        Process::start(command.arg("--quota-backend-bytes=8000000000"), &folder.path().join("output"))
    };
    let replicas = ips.iter().map(start).collect::<Result<Vec<_>, _>>().context("--etcd")?;
    let leader = eventually("an etcd leader", async || find_leader(&ips).await).await?;
    let mut connections = Vec::new();
    for _ in 0..CONNECTIONS {
        let stream = TcpStream::connect(leader).await?;
        stream.set_nodelay(true)?;
        let (connection, running) =
            h2::client::Builder::new().initial_connection_window_size(WINDOW_BYTES).handshake(stream).await?;
        tokio::spawn(running);
        connections.push(connection);
    }
    let write = |number: usize| {
        let (method, message) = request(number * puts..(number + 1) * puts);
        (
            puts,
            call(
                connections[number % CONNECTIONS].clone(),
                format!("http://{leader}/etcdserverpb.KV/{method}"),
                message,
            ),
        )
    };
    drive(&Vec::from_iter(&replicas), load, (0..records / puts).map(write)).await
}

async fn find_leader(ips: &[Ipv4Addr]) -> Option<SocketAddr> {
    for &ip in ips {
        let (mut stream, mut metrics) = (TcpStream::connect((ip, CLIENT_PORT)).await.ok()?, String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
        stream.read_to_string(&mut metrics).await.ok()?;
        if metrics.lines().any(|line| line == "etcd_server_is_leader 1") {
            return Some((ip, CLIENT_PORT).into());
        }
    }
    None
}

/// A protobuf field of bytes. postcard's length prefix is the same varint.
fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
    [vec![number << 3 | 2], alibi_base::codec::encode(bytes)].concat()
}

/// A `PutRequest` for one key, or else a `TxnRequest` of them. Keys rise, as a log's do, which suits etcd's B-tree.
fn request(keys: std::ops::Range<usize>) -> (&'static str, Vec<u8>) {
    let put = |key: usize| [field(1, &key.to_be_bytes()), field(2, &rand::random::<[u8; VALUE_BYTES]>())].concat();
    match keys.len() {
        1 => ("Put", put(keys.start)),
        _ => ("Txn", keys.flat_map(|key| field(2, &field(2, &put(key)))).collect()),
    }
}

async fn call(connection: SendRequest<Bytes>, uri: String, message: Vec<u8>) -> anyhow::Result<()> {
    let request = http::Request::post(uri).header("content-type", "application/grpc").header("te", "trailers");
    let (response, mut sending) = connection.ready().await?.send_request(request.body(())?, false)?;
    sending.send_data([&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat().into(), true)?;
    let (head, mut body) = response.await?.into_parts();
    while let Some(data) = body.data().await {
        body.flow_control().release_capacity(data?.len())?;
    }
    let trailers = body.trailers().await?.unwrap_or(head.headers);
    ensure!(trailers.get("grpc-status").is_some_and(|status| status == "0"), "etcd answered {trailers:?}");
    Ok(())
}
