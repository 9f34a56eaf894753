//! Those who use the network throughout a run, each in a process and on a host of her own.

mod directory;
mod log;
mod steward;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use alibi_base::{Home, Identity, Peer};
use alibi_directory::Admin;
use alibi_records::Network;
use alibi_records::roster::{self, Member};
use alibi_rpc::Node;
use rand::prelude::*;
pub use steward::Prune;

use crate::hosts::{OPERATOR_FOLDER, Role};
use crate::kernel;
use crate::record::{RECORD, count, is_keeping};

const CALL_TIME: Duration = Duration::from_secs(2);

/// A user, who does one job again and again.
trait User {
    const JOB: &str;
    const LONGEST_REST: Duration;

    /// An error is a refusal or a timeout. A wrong answer ends the run.
    async fn work(&mut self) -> anyhow::Result<()>;
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("it needs little").block_on(work)
}

/// Returns their hosts.
pub async fn start() -> anyhow::Result<Vec<Ipv4Addr>> {
    let (reporter, mut hosts) = (Identity::generate(), Vec::new());
    let member = Member { key: reporter.public(), name: "reporter".into(), role: roster::Role::Client };
    Admin::new(&caller(&Home::new(OPERATOR_FOLDER)), &network()).enrol(vec![member]).await?;
    crate::operator::session().view().await?;
    for reporter in [reporter.clone(), reporter] {
        employ(&mut hosts, || log::Bureau::new(reporter));
        employ(&mut hosts, directory::Reader::new);
    }
    employ(&mut hosts, || log::Auditor);
    employ(&mut hosts, log::Monitor::new);
    employ(&mut hosts, directory::Clerk::default);
    employ(&mut hosts, directory::Volunteer::new);
    if is_keeping() {
        employ(&mut hosts, steward::Steward::default);
    }
    Ok(hosts)
}

fn employ<U: User>(hosts: &mut Vec<Ipv4Addr>, make: impl FnOnce() -> U + Send + 'static) {
    let host = Role::User.ip(hosts.len() as u8 + 1);
    let name = format!("{host} ({})", U::JOB);
    RECORD.lock().served.insert(name.clone(), Duration::ZERO);
    hosts.push(host);
    kernel::spawn(host, move || {
        block_on(async {
            let mut user = make();
            loop {
                let began = kernel::now();
                match user.work().await {
                    Ok(()) => {
                        count(U::JOB);
                        RECORD.lock().served.insert(name.clone(), began);
                    }
                    Err(why) => tracing::info!("{}: {why:#}", U::JOB),
                }
                tokio::time::sleep(U::LONGEST_REST.mul_f64(rand::random())).await;
            }
        })
    });
}

/// As the operator has it now.
fn network() -> Network {
    Network::of(&Home::new(OPERATOR_FOLDER)).expect("the file is replaced whole")
}

fn caller(home: &Home) -> Node {
    Node::caller(&home.identity().expect("a home has a key"), Role::Directory.address(1)).expect("a port is free")
}

/// Any that was ever a member, since one that has been removed or fenced must give no wrong answer either.
fn any_of(known: &mut BTreeSet<Peer>, members: Vec<Peer>) -> anyhow::Result<Peer> {
    known.extend(members);
    known.iter().copied().choose(&mut rand::rng()).ok_or(anyhow::anyhow!("no replica is known"))
}
