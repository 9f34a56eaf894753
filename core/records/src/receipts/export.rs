//! The JSON in which receipts leave the log, one object a line.
//!
//! Every field outside [`Evidence`] is worked out from it. A verifier checks the evidence, works them out again,
//! and compares, so no field is taken on trust and none can be forgotten.

use crate::snapshot::{Anchors, ProvenAnchor, SignedHead};
use alibi_base::{Hash, PublicKey, codec};
use alibi_proof::{Alliance, Country, Disc, Reason, SPEED_M_PER_S, Stage, Timing, Verdict, Waiver};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::receipts::{Basis, Body, Checkpoint, Circuit, Claim, ClaimId, Context, Flaw, Limits, Link, Record, Times};

const FORMAT: u32 = 1;

/// A record, and its proven place in the log.
#[derive(Debug, Clone)]
pub struct Logged {
    pub record: Record,
    pub index: u64,
    pub path: Vec<Hash>,
    pub checkpoint: Checkpoint,
}

/// The part of a snapshot that one verdict rests on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub head: SignedHead,
    pub anchors: Vec<ProvenAnchor>,
}

impl Listing {
    pub fn new(context: &Context, claim: &Claim, verdict: Verdict, head: SignedHead, all: &Anchors) -> Self {
        let anchors = Self::needed(context, claim, verdict).filter_map(|key| all.prove(key)).cloned().collect();
        Self { head, anchors }
    }

    /// The keys of the anchors that the verdict rests on: none if it was reached without them.
    pub(crate) fn needed<'a>(
        context: &'a Context,
        claim: &Claim,
        verdict: Verdict,
    ) -> impl Iterator<Item = &'a PublicKey> {
        let used = claim.measured.is_ok() && verdict != Verdict::Unproved(Reason::AnchorsNotInSnapshot);
        context.anchors().filter(move |_| used).map(|anchor| &anchor.key)
    }
}

/// One exported line.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Line {
    Receipt(Box<Receipt>),
    Opening(Box<Opening>),
    Closing(Box<Closing>),
}

/// One round trip.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub id: String,
    pub verdict: String,
    #[serde(deserialize_with = "nullable")]
    pub reason: Option<Reason>,
    /// Only a receipt from before 0.7.0 has the client's place, and it lacks the next two fields.
    #[serde(deserialize_with = "nullable")]
    pub client: Option<Place>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<Link>,
    pub endpoint: Endpoint,
    pub circuit: Vec<Relay>,
    pub regions: Regions,
    /// What her policy also asked. The verdict says nothing of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waived: Option<Waiver>,
    pub snapshot: Snapshot,
    #[serde(deserialize_with = "nullable")]
    pub rtt_us: Option<u32>,
    /// Only a receipt from before 0.7.0 has these three fields, each of which may be null.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub entry_rtt_us: Option<Option<u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub exit_rtt_us: Option<Option<u32>>,
    /// The longest RTT under the never-once bound, unless it was timed in stages.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub max_rtt_us: Option<Option<u32>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stage_rtt_us: Vec<u32>,
    /// The longest time under the never-once bound, for each of those stages.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub max_stage_rtt_us: Vec<u32>,
    pub margin_ppm: u32,
    pub speed_m_per_s: u32,
    pub session: String,
    pub seq: u64,
    pub reporter: String,
    #[serde(deserialize_with = "nullable")]
    pub story: Option<String>,
    pub date: String,
    pub evidence: Evidence,
}

/// The start of a session.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Opening {
    pub opens: String,
    pub reporter: String,
    #[serde(deserialize_with = "nullable")]
    pub story: Option<String>,
    /// The keyed hash by which its sender knows the item that it carries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub item: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waived: Option<Waiver>,
    pub date: String,
    pub evidence: Evidence,
}

/// The end of a session.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Closing {
    pub closes: String,
    pub count: u64,
    pub reporter: String,
    #[serde(deserialize_with = "nullable")]
    pub story: Option<String>,
    pub date: String,
    pub evidence: Evidence,
}

/// A disc as it is written. Reading it rounds nothing, so that the least change shows.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub lat: f64,
    pub lon: f64,
    pub radius_m: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub name: String,
    pub lat: f64,
    pub lon: f64,
    pub radius_m: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relay {
    pub relay: String,
    #[serde(deserialize_with = "nullable")]
    pub landmark: Option<Landmark>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Landmark {
    pub lat: f64,
    pub lon: f64,
    pub radius_m: u32,
    /// Whether it ends a stage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub steady: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Regions {
    pub never: Vec<Country>,
    pub never_twice: bool,
    pub alliances: Vec<Allies>,
    pub areas: Vec<Place>,
    pub borders: String,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allies {
    pub name: String,
    pub members: Vec<Country>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Snapshot {
    pub number: u64,
    pub hash: String,
    pub age_ms: u32,
}

/// The signed bytes behind a line. The long strings are base64.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    pub format: u32,
    pub context: String,
    /// The whole run, with the client's signature and the log's verdicts.
    pub record: String,
    pub index: u64,
    pub path: String,
    pub checkpoint: Checkpoint,
    /// The signed snapshot head, and its anchors' entries and paths. Only a receipt has them.
    #[serde(deserialize_with = "nullable")]
    pub listing: Option<String>,
}

/// Makes a field that may be null one that must still be there.
fn nullable<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Option::deserialize(from)
}

/// Tells a field that is null from one that is missing.
fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

impl Line {
    pub fn parse(text: &str) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Kind {
            opens: Option<serde::de::IgnoredAny>,
            closes: Option<serde::de::IgnoredAny>,
        }
        serde_json::from_str(text).map(Self::Receipt).or_else(|why| match serde_json::from_str(text)? {
            Kind { opens: Some(_), .. } => serde_json::from_str(text).map(Self::Opening),
            Kind { closes: Some(_), .. } => serde_json::from_str(text).map(Self::Closing),
            Kind { .. } => Err(why),
        })
    }

    /// `None` unless the record opens or closes its session.
    pub fn of_session(circuit: &Circuit, logged: &Logged) -> Option<Self> {
        let (id, session) = (circuit.session().to_string(), &circuit.context().session);
        let (reporter, story) = (session.client.to_string(), session.story.clone());
        let (date, evidence) = (logged.record.day.to_string(), Evidence::new(circuit.context(), logged, None));
        match logged.record.run.body {
            Body::Open { .. } => {
                let (item, waived) = (session.item.map(|item| item.to_string()), session.waived.if_any().cloned());
                Some(Self::Opening(Opening { opens: id, reporter, story, item, waived, date, evidence }.into()))
            }
            Body::Close { count } => {
                Some(Self::Closing(Closing { closes: id, count, reporter, story, date, evidence }.into()))
            }
            _ => None,
        }
    }

    pub fn evidence(&self) -> &Evidence {
        match self {
            Self::Receipt(receipt) => &receipt.evidence,
            Self::Opening(opening) => &opening.evidence,
            Self::Closing(closing) => &closing.evidence,
        }
    }
}

impl Receipt {
    /// The receipt of one of the logged record's claims. It has a listing unless its snapshot was lost.
    pub fn new(circuit: &Circuit, logged: &Logged, claim: &Claim, verdict: Verdict, listing: Option<&Listing>) -> Self {
        let Context { session, policy, borders, endpoint_name, endpoint, hops, basis } = circuit.context();
        let Place { lat, lon, radius_m } = endpoint.disc.into();
        let times = claim.measured.as_ref().ok();
        let stages = times.map(Times::stages).unwrap_or_default();
        let (client, timing, link) = match *basis {
            Basis::Stages { timing, link } => (None, Some(timing), Some(link)),
            Basis::Position(client) => (Some(Place::from(*client)), None, None),
        };
        let (entry_rtt_us, exit_rtt_us) = match times {
            Some(Times::Released(timings)) => (timings.entry_rtt_us, timings.exit_rtt_us),
            _ => (None, None),
        };
        let max_rtt_us = circuit.terms().and_then(Limits::max_whole_rtt_us).filter(|_| stages.is_empty());
        let limits = circuit.terms().filter(|_| !stages.is_empty()).map_or(&[][..], Limits::stages);
        let allies = |Alliance { name, members }: &Alliance| Allies {
            name: name.clone(),
            members: members.iter().copied().collect(),
        };
        Self {
            id: ClaimId { session: circuit.session(), seq: claim.seq }.to_string(),
            verdict: if verdict.is_proved() { "proved" } else { "unproved" }.into(),
            reason: verdict.reason(),
            client,
            timing,
            link,
            endpoint: Endpoint { name: endpoint_name.clone(), lat, lon, radius_m },
            circuit: Vec::from_iter(hops.iter().map(|hop| Relay {
                relay: hop.key().to_string(),
                landmark: hop.landmark().map(|anchor| {
                    let Place { lat, lon, radius_m } = anchor.disc.into();
                    Landmark { lat, lon, radius_m, steady: hop.is_steady() }
                }),
            })),
            regions: Regions {
                never: policy.never.iter().copied().collect(),
                never_twice: policy.never_twice,
                alliances: policy.alliances.iter().map(allies).collect(),
                areas: policy.areas.iter().map(|&area| area.into()).collect(),
                borders: borders.to_string(),
            },
            waived: session.waived.if_any().cloned(),
            snapshot: Snapshot {
                number: claim.snapshot.number,
                hash: listing.map(|listing| listing.head.head.hash().to_string()).unwrap_or_default(),
                age_ms: claim.lease_age_ms,
            },
            rtt_us: times.map(Times::rtt_us),
            entry_rtt_us: client.map(|_| entry_rtt_us),
            exit_rtt_us: client.map(|_| exit_rtt_us),
            max_rtt_us: client.map(|_| max_rtt_us),
            stage_rtt_us: stages.to_vec(),
            max_stage_rtt_us: limits.iter().filter_map(Stage::max_rtt_us).collect(),
            margin_ppm: policy.margin_ppm,
            speed_m_per_s: SPEED_M_PER_S,
            session: circuit.session().to_string(),
            seq: claim.seq,
            reporter: session.client.to_string(),
            story: session.story.clone(),
            date: logged.record.day.to_string(),
            evidence: Evidence::new(circuit.context(), logged, listing),
        }
    }
}

impl From<Disc> for Place {
    fn from(disc: Disc) -> Self {
        Self { lat: disc.centre.lat(), lon: disc.centre.lon(), radius_m: disc.radius_m }
    }
}

impl Evidence {
    fn new(context: &Context, logged: &Logged, listing: Option<&Listing>) -> Self {
        Self {
            format: FORMAT,
            context: pack(context),
            record: pack(&logged.record),
            index: logged.index,
            path: pack(&logged.path),
            checkpoint: logged.checkpoint.clone(),
            listing: listing.map(pack),
        }
    }

    /// Decodes it, and checks nothing.
    pub(crate) fn unpack(&self) -> Result<(Context, Logged, Option<Listing>), Flaw> {
        if self.format != FORMAT {
            return Err(Flaw::Format(self.format));
        }
        let (record, path) = (unpack(&self.record)?, unpack(&self.path)?);
        let logged = Logged { record, index: self.index, path, checkpoint: self.checkpoint.clone() };
        Ok((unpack(&self.context)?, logged, self.listing.as_deref().map(unpack).transpose()?))
    }
}

fn pack(value: &impl Serialize) -> String {
    BASE64_STANDARD.encode(codec::encode(value))
}

fn unpack<T: DeserializeOwned>(text: &str) -> Result<T, Flaw> {
    BASE64_STANDARD.decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok()).ok_or(Flaw::Malformed)
}
