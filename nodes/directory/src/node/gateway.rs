//! The way in for editors whose networks pass no UDP.

use alibi_base::{Identity, PublicKey};
use alibi_net::tcp::WEB_PORT;
use alibi_records::DirectoryReplica;
use alibi_records::roster::{Member, Role};
use alibi_replica::Witnesses;
use alibi_rpc::Gateway;
use tokio::net::TcpListener;

use super::Server;

/// Listens by TCP at its registry's port, and at 443 if `tcp_443`. It serves without a port that it cannot have.
pub async fn open(server: &Server, identity: &Identity, own: DirectoryReplica, witnesses: Witnesses, tcp_443: bool) {
    if !Gateway::is_of_use(own.address) {
        return;
    }
    // Whoever it calls checks her key for itself, so what this replica's disk has will do.
    let known = server.clone();
    let admits = move |key: &PublicKey| {
        let is_desk = |role: &Role| matches!(role, Role::Editor { .. } | Role::Spare { .. });
        *key == known.operator()
            || known.replica.unchecked(|state| state.view.roster.role(key).is_some_and(is_desk)) == Some(true)
    };
    let (replica, listed) = (server.replica.clone(), server.network.directory_peers());
    let gateway = Gateway::new(identity, admits, move |wanted| {
        let is_log = |node: &Member| matches!(&node.role, Role::Log { address, .. } if address == wanted);
        [&listed, &replica.status().voters, &witnesses.set().members]
            .into_iter()
            .flatten()
            .any(|it| it.address == *wanted)
            || replica.unchecked(|state| state.view.roster.nodes().any(is_log)) == Some(true)
    });
    for port in [own.registry.port()].into_iter().chain(tcp_443.then_some(WEB_PORT)) {
        match TcpListener::bind((server.node.peer().address.ip(), port)).await {
            Ok(listener) => drop(tokio::spawn(gateway.clone().serve(listener))),
            Err(why) => {
                tracing::warn!("cannot listen on TCP port {port} ({why}), so editors without UDP cannot enter there")
            }
        }
    }
}
