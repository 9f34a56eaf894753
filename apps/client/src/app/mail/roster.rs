//! Which bureaus the network has. Only its roster tells one that has left from one that is down.

use alibi_base::codec;
use alibi_protocol::service::{Reply, Request};
use alibi_stream::Carrier;
use anyhow::Context;

use super::asking::CLOSE_PATIENCE;
use super::{Host, unless_stopped};
use crate::platform::store::{self, Slot};
use crate::transfer::Line;
use crate::{Bureaus, Profile, Refusal, Reporter, bureau_names};

/// As of a moment after this call began. It rests on the word of the line's bureau, and no proof rests on it.
pub async fn ask(line: &Line) -> anyhow::Result<Vec<String>> {
    match line.call(Request::Bureaus).await? {
        Reply::Failed(why) => Err(why.into()),
        reply => codec::decode(reply.cargo()).map_err(anyhow::Error::from),
    }
    .context("cannot learn which bureaus the network has")
}

/// The same in a session of its own, with any bureau.
pub async fn learn(reporter: &Reporter, profile: Profile, host: &impl Host) -> anyhow::Result<Vec<String>> {
    let profile = Profile { bureaus: Bureaus::Any, story: None, item: None, ..profile };
    let line = unless_stopped(host, host.connect(reporter, profile)).await?;
    let roster = unless_stopped(host, ask(&line)).await;
    line.client().hush();
    line.close(CLOSE_PATIENCE).await.1.ok();
    roster
}

/// Whether a bureau that has left could be `why` she cannot connect.
pub fn may_have_left(why: &anyhow::Error) -> bool {
    use Refusal::*;
    match why.downcast_ref() {
        Some(Plan(refusal)) => refusal.cause == alibi_protocol::advice::Cause::UnknownEndpoint,
        other => matches!(other, Some(UnknownBureau { .. } | BureauSilent | NoLease | NoCircuit)),
    }
}

/// Those that she has ever heard of. It uses no network.
pub fn heard_of(reporter: &Reporter) -> std::io::Result<Vec<String>> {
    let kept = store::peek(&reporter.home.data(), reporter.identity.public(), Slot::BureauNames)?;
    let mut names: Vec<String> = kept.and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default();
    names.extend(bureau_names(&reporter.all_contacts()?.bureaus));
    names.sort();
    names.dedup();
    Ok(names)
}
