//! The encodings of what clients sign. Every released value keeps its bytes, and so its hash and its signature.

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, Private, PublicKey};
use alibi_proof::released::{self, StageTimes};
use alibi_proof::{Disc, Policy, Reason, Timing, Timings, Waiver};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::receipts::{Anchor, Basis, Context, Day, Hop, ItemTag, Link, Session, Times};

/// What a claim measured. Each released variant with times begins with the RTT and the two legs' times.
#[derive(Serialize, Deserialize)]
pub enum Measured {
    Whole(u32, Option<u32>, Option<u32>),
    Untimed(Reason),
    TwoStages(u32, Option<u32>, Option<u32>, [u32; 2]),
    ThreeStages(u32, Option<u32>, Option<u32>, [u32; 3]),
    Stages(Timings),
}

impl Measured {
    pub fn serialize<S: Serializer>(measured: &Result<Times, Reason>, to: S) -> Result<S::Ok, S::Error> {
        let stored = match *measured {
            Err(reason) => Self::Untimed(reason),
            Ok(Times::Stages(timings)) => Self::Stages(timings),
            Ok(Times::Released(released::Timings { rtt_us, entry_rtt_us: entry, exit_rtt_us: exit, stages })) => {
                match stages {
                    StageTimes::None => Self::Whole(rtt_us, entry, exit),
                    StageTimes::Two(times) => Self::TwoStages(rtt_us, entry, exit, times),
                    StageTimes::Three(times) => Self::ThreeStages(rtt_us, entry, exit, times),
                }
            }
        };
        Serialize::serialize(&stored, to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Result<Times, Reason>, D::Error> {
        let (rtt_us, entry_rtt_us, exit_rtt_us, stages) = match Deserialize::deserialize(from)? {
            Self::Untimed(reason) => return Ok(Err(reason)),
            Self::Stages(timings) => return Ok(Ok(Times::Stages(timings))),
            Self::Whole(rtt_us, entry, exit) => (rtt_us, entry, exit, StageTimes::None),
            Self::TwoStages(rtt_us, entry, exit, times) => (rtt_us, entry, exit, StageTimes::Two(times)),
            Self::ThreeStages(rtt_us, entry, exit, times) => (rtt_us, entry, exit, StageTimes::Three(times)),
        };
        Ok(Ok(Times::Released(released::Timings { rtt_us, entry_rtt_us, exit_rtt_us, stages })))
    }
}

/// What a session is for. The first two variants have the bytes of an optional story.
#[derive(Serialize, Deserialize)]
enum Purpose<S, W> {
    None,
    Story(S),
    Item(ItemTag, Option<S>),
    DatedItem(ItemTag, Day, Option<S>),
    Waiving(W, Option<ItemTag>, Option<Day>, Option<S>),
}

impl<'a> Purpose<&'a str, &'a Waiver> {
    fn of(session: &'a Session) -> Self {
        match (session.item, session.first_day, session.story.as_deref()) {
            (item, day, story) if !session.waived.is_empty() && !planted(Fault::WaiverUntold) => {
                Self::Waiving(&session.waived, item, day, story)
            }
            (Some(item), Some(first_day), story) => Self::DatedItem(item, first_day, story),
            (Some(item), None, story) => Self::Item(item, story),
            (None, _, story) => story.map_or(Self::None, Self::Story),
        }
    }
}

impl Purpose<String, Waiver> {
    fn session(self, client: PublicKey, nonce: [u8; 16], shard: u16) -> Session {
        let (item, first_day, story) = match self {
            Self::Waiving(waived, item, first_day, story) => {
                return Session { client, nonce, shard, story, item, first_day, waived };
            }
            Self::None => (None, None, None),
            Self::Story(story) => (None, None, Some(story)),
            Self::Item(item, story) => (Some(item), None, story),
            Self::DatedItem(item, first_day, story) => (Some(item), Some(first_day), story),
        };
        Session { client, nonce, shard, story, item, first_day, waived: Waiver::default() }
    }
}

impl Serialize for Session {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.client, self.nonce, self.shard, Purpose::of(self)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Session {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (client, nonce, shard, purpose): (_, _, _, Purpose<String, Waiver>) = Deserialize::deserialize(from)?;
        Ok(purpose.session(client, nonce, shard))
    }
}

/// Added to a context's shard, it makes a number that no release up to 0.6.0 wrote there, and marks the present form.
const STAGES: u32 = 1 << u16::BITS;

impl Serialize for Context {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { session, policy, borders, endpoint_name, endpoint, hops, basis } = self;
        let start = |mark: u32| {
            (session.client, session.nonce, mark + u32::from(session.shard), Purpose::of(session), policy, borders)
        };
        match *basis {
            Basis::Stages { timing, link } => {
                (start(STAGES), (timing, link, endpoint_name, endpoint, hops)).serialize(to)
            }
            Basis::Position(client) => {
                let hops: &[Hop; 3] =
                    hops.as_array().expect("a released context is only ever decoded, with three relays");
                (start(0), (client, endpoint_name, endpoint, hops)).serialize(to)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Context {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, ContextFields)
    }
}

struct ContextFields;

impl<'de> Visitor<'de> for ContextFields {
    type Value = Context;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a circuit's context")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Context, A::Error> {
        type Start = (PublicKey, [u8; 16], u32, Purpose<String, Waiver>, Policy, Hash);
        let short = || A::Error::invalid_length(0, &self);
        let (client, nonce, marked, purpose, policy, borders): Start = fields.next_element()?.ok_or_else(short)?;
        let session = purpose.session(client, nonce, marked as u16);
        let (basis, endpoint_name, endpoint, hops) = match marked - u32::from(session.shard) {
            0 => {
                let (client, name, endpoint, hops): (Private<Disc>, String, Anchor, [Hop; 3]) =
                    fields.next_element()?.ok_or_else(short)?;
                (Basis::Position(client), name, endpoint, hops.into())
            }
            STAGES => {
                let (timing, link, name, endpoint, hops): (Timing, Link, String, Anchor, Vec<Hop>) =
                    fields.next_element()?.ok_or_else(short)?;
                (Basis::Stages { timing, link }, name, endpoint, hops)
            }
            _ => return Err(A::Error::custom("a context of a later release")),
        };
        Ok(Context { session, policy, borders, endpoint_name, endpoint, hops, basis })
    }
}
