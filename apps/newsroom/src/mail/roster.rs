//! Which bureaus the network has. Only its roster tells one that has left from one that is down.

use std::collections::BTreeSet;

use alibi_base::wire;
use alibi_proof::{Borders, Disc, Policy};
use alibi_protocol::service::{Reply, Request};
use alibi_records::Disowned;
use alibi_stream::Carrier;
use anyhow::Context;
use serde::Deserialize;

use super::Host;
use super::asking::in_session;
use crate::transfer::Line;
use alibi_client::{Bureaus, Profile, Refusal, Reporter};

#[derive(Debug, Deserialize)]
pub struct Roster {
    /// Each one's bureau and place.
    instances: Vec<(String, Disc)>,
    /// `None` if the operator has never disowned an anchor.
    pub(super) disowned: Option<Disowned>,
}

#[derive(Debug, thiserror::Error)]
#[error("your saved bureau is in or beside a region that you forbid")]
pub struct OwnForbidden;

impl Roster {
    /// What her home remembers, which may be only a part.
    pub(super) fn known_to(reporter: &Reporter) -> std::io::Result<Self> {
        let instances = reporter.all_contacts()?.bureaus.into_iter().map(|it| (it.name, it.place)).collect();
        Ok(Self { instances, disowned: None })
    }

    pub(super) fn forbids(&self, bureau: &str, policy: &Policy) -> bool {
        self.contains(bureau) && self.outside(policy).iter().all(|name| name != bureau)
    }

    pub fn contains(&self, bureau: &str) -> bool {
        self.instances.iter().any(|(name, _)| name == bureau)
    }

    pub fn names(&self) -> Vec<String> {
        self.outside(&Policy::default())
    }

    /// Those with an instance outside the forbidden regions. Any other would pass on her request for a plan, and read it.
    pub fn outside(&self, policy: &Policy) -> Vec<String> {
        let regions = Borders::current().regions(policy).ok();
        let allowed = self.instances.iter().filter(|(_, place)| regions.as_ref().is_none_or(|it| !it.touches(*place)));
        BTreeSet::from_iter(allowed.map(|(name, _)| name.clone())).into_iter().collect()
    }
}

/// As of a moment after this call began. It rests on the word of the line's bureau, and no proof rests on it.
pub async fn ask(line: &Line) -> anyhow::Result<Roster> {
    match line.call(Request::Bureaus).await? {
        Reply::Failed(why) => Err(why.into()),
        reply => wire::read(reply.cargo()).map_err(anyhow::Error::from),
    }
    .context("cannot learn which bureaus the network has")
}

/// The same in a session of its own.
pub async fn learn(reporter: &Reporter, profile: Profile, host: &impl Host) -> anyhow::Result<Roster> {
    at_any_bureau(reporter, profile, host, async |line| ask(&line).await).await
}

/// The same, but only with a bureau that the profile names.
pub async fn learn_at_her_own(reporter: &Reporter, profile: Profile, host: &impl Host) -> anyhow::Result<Roster> {
    let Bureaus::Named(mut names) = profile.bureaus.clone() else { return learn(reporter, profile, host).await };
    let known = Roster::known_to(reporter)?;
    names.retain(|name| !known.forbids(name, &profile.policy));
    anyhow::ensure!(!names.is_empty(), OwnForbidden);
    in_session(reporter, Profile { bureaus: Bureaus::Named(names), ..profile }, host, async |line| ask(&line).await)
        .await
}

/// Does some work in a session that names no story, with any bureau that her policy allows.
pub async fn at_any_bureau<T, F: Future<Output = anyhow::Result<T>>>(
    reporter: &Reporter,
    profile: Profile,
    host: &impl Host,
    work: impl FnOnce(Line) -> F,
) -> anyhow::Result<T> {
    let known = Roster::known_to(reporter)?;
    let allowed = known.outside(&profile.policy);
    let areas = profile.policy.areas.first().map(|_| "an area of yours".to_owned());
    let regions = Vec::from_iter(profile.policy.never.iter().map(ToString::to_string).chain(areas)).join(", ");
    anyhow::ensure!(
        !allowed.is_empty(),
        "every bureau that you know is in or beside a region that you forbid: {regions}"
    );
    let bureaus = if allowed == known.names() { Bureaus::Any } else { Bureaus::Named(allowed.into_iter().collect()) };
    in_session(reporter, Profile { bureaus, ..profile }, host, work).await
}

/// Whether a bureau that has left could be `why` she cannot connect.
pub fn may_have_left(why: &anyhow::Error) -> bool {
    use Refusal::*;
    match why.downcast_ref() {
        Some(Plan(refusal)) => refusal.cause == alibi_protocol::advice::Cause::UnknownEndpoint,
        other => matches!(other, Some(UnknownBureau { .. } | BureauSilent | NoLease | NoCircuit)),
    }
}
