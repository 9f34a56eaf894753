//! Shards that a restored directory has forgotten, and of which the witnesses have a register.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use alibi_base::{BadInput, Peer};
use alibi_records::roster::{Member, Roster};
use alibi_records::witness::{GroupName, Reading};

use crate::Layout;
use crate::peers::log_member;

/// The replicas of shards that have started, by their numbers.
pub(crate) type Started = BTreeMap<u16, Vec<Peer>>;

pub(crate) fn started(registers: &Reading) -> Started {
    let shards = registers.groups().into_iter().filter_map(|(group, held)| match group {
        GroupName::Shard(shard) => Some((shard, held.voters())),
        GroupName::Directory => None,
    });
    shards.collect()
}

/// The roster must be no older than the registers, since a shard starts only once it is listed.
pub(crate) fn strays(registers: &Reading, roster: &Roster) -> Started {
    started(registers).split_off(&roster.log_shards())
}

/// What the operator is to do about one, while the roster has `listed` shards.
pub(crate) fn advice(strays: &Started, shard: u16, listed: u16) -> String {
    let addresses = Vec::from_iter(strays[&shard].iter().map(|replica| replica.address.to_string()));
    let first = (listed..shard).map(|earlier| match strays.contains_key(&earlier) {
        true => format!("take log-{earlier} back, then "),
        false => format!("add a new log-{earlier} at other addresses, then "),
    });
    format!(
        "the directory has forgotten it, so no audit runs; {}take it back with `alibi admin add` and a layout that has \
         only log_shards = [{addresses:?}]",
        String::from_iter(first)
    )
}

/// The replicas to enrol again, if the layout names the stray that has the `next` number.
///
/// No new node may take a stray's number or one of its addresses.
pub(crate) fn taken_back(
    strays: &Started,
    next: u16,
    listed: u16,
    layout: &Layout,
) -> Result<Option<Vec<Member>>, BadInput> {
    let named = BTreeSet::<SocketAddr>::from_iter(layout.addresses());
    let by_address = strays.iter().find(|(_, replicas)| replicas.iter().any(|it| named.contains(&it.address)));
    let by_number = (next..).take(layout.log_shards.len()).find_map(|shard| strays.get_key_value(&shard));
    let Some((&shard, replicas)) = by_number.or(by_address) else { return Ok(None) };
    if shard != next || layout.log_shards.len() > 1 || named != replicas.iter().map(|it| it.address).collect() {
        return Err(BadInput(format!("there is already a log-{shard}: {}", advice(strays, shard, listed))));
    }
    Ok(Some(replicas.iter().map(|&replica| log_member(shard, replica, false, true)).collect()))
}
