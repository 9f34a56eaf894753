//! One of the world's clients, as the product sees it, and the product's events as the judge hears of them.

use std::sync::Arc;

use alibi_base::{Identity, Private};
use alibi_client::{Bureaus, Event, Profile, Refusal};
use alibi_proof::{Timing, Waiver};
use alibi_protocol::Contacts;
use alibi_protocol::service::Reply;

use super::talk::{Reporter, What};
use crate::stage::scenery::Scenery;
use crate::stage::{echo, point};

impl Scenery {
    pub fn reporter(&self, index: usize) -> Reporter {
        let (client, id) = (&self.world.clients[index], self.cast.client(index));
        let address = self.cast.member(id).addresses[0];
        Reporter {
            client: index,
            key_seed: self.cast.identity(id).seed(),
            town: client.hint().map(point),
            address,
            is_virtual: client.is_virtual,
            uploads: client.uploads,
            anyway: client.anyway,
            endpoint: client.endpoint.map(|endpoint| self.world.endpoints[endpoint].name.clone()),
            policy: client.policy,
            max_unproved: client.max_unproved,
            per_minute: client.per_minute,
            rate_factor: 1.0,
            request_bytes: client.request_bytes,
            reply_bytes: client.reply_bytes,
        }
    }
}

impl Reporter {
    /// A client as the product sees it.
    pub fn profile(&self, contacts: Arc<Contacts>) -> Profile {
        Profile {
            identity: Identity::from_seed(self.key_seed),
            hint: self.town.map(Private),
            timing: if self.is_virtual { Timing::Echo } else { Timing::Own },
            bureaus: self.endpoint.as_deref().map_or(Bureaus::Any, Bureaus::one),
            contacts,
            policy: self.policy(),
            anyway: self.anyway.into(),
            waived: Default::default(),
            max_unproved: self.max_unproved,
            stop_after: None,
            story: None,
            item: None,
            first_day: Default::default(),
            purpose: Default::default(),
            bounds: None,
            is_posted: false,
            start_anywhere: false,
            local_ip: Some(Private(self.address.into())),
        }
    }

    pub fn policy(&self) -> alibi_proof::Policy {
        let never = self.policy.never.iter().map(|country| country.code().parse().expect("both know ISO 3166"));
        alibi_proof::Policy::new(never, self.policy.never_twice)
    }

    pub(super) fn request(&self, tag: u64) -> Vec<u8> {
        echo::request(tag, self.request_bytes, self.reply_bytes)
    }
}

/// `None` if it is nothing to the judge. The caller has checked any reply that may be the service's.
pub(super) fn news(event: Event) -> Option<What> {
    Some(match event {
        Event::Refused { tag, cause } => What::Refused { tag, cause: name(&cause) },
        Event::Sent { tag, id, relays, instance, snapshot, shard, waived } => {
            What::Sent { tag, id, relays, instance, snapshot, shard, waived: as_policy(&waived) }
        }
        Event::Replied { tag, reply: Reply::Failed(_) } => What::Failed { tag },
        Event::Rest { relays, news } => What::Rest { relays, news },
        Event::Counted { tag } => What::Counted { tag },
        Event::Ended { tag, last_payload, verdict, cells, retry, .. } => {
            What::Ended { tag, last_payload_ns: last_payload.raw_ns, verdict, cells, retry }
        }
        Event::Saved { id, verdict, tag, .. } => What::Saved { id, verdict, restarted: tag.is_none() },
        Event::Ready(_) | Event::Blocked(_) => What::Settled,
        Event::Replied { tag, .. } => What::Replied { tag, intact: false },
        Event::Bell { .. }
        | Event::Findings(..)
        | Event::HandedOver
        | Event::Forecast(_)
        | Event::Flow(_)
        | Event::Closed => {
            return None;
        }
    })
}

/// The lab's clients have no areas.
pub fn as_policy(waived: &Waiver) -> alibi_world::Policy {
    let never = waived.never.iter().map(|country| country.as_str().parse().expect("both know ISO 3166")).collect();
    alibi_world::Policy { never, never_twice: waived.never_twice }
}

/// A refusal's kind, without its particulars.
fn name(refusal: &Refusal) -> String {
    let mut name =
        if let Refusal::Plan(refusal) = refusal { format!("{:?}", refusal.cause) } else { format!("{refusal:?}") };
    name.truncate(name.find(|letter: char| !letter.is_ascii_alphabetic()).unwrap_or(name.len()));
    name
}
