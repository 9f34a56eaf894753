//! All that a client is told when it starts.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use alibi_base::{BadInput, Identity, Private};
use alibi_proof::{Point, Policy, Timing, Waiver};
use alibi_protocol::advice::{self, Purpose};
use alibi_protocol::{Bureau, Contacts};
use alibi_records::receipts::{Day, ItemTag};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone)]
pub struct Profile {
    pub identity: Identity,
    /// Her town, for the planner. A wrong one costs only refusals.
    pub hint: Option<Private<Point>>,
    /// [`Timing::Own`] states that this machine's clock is steady, and a wrong statement can make a proof false.
    pub timing: Timing,
    pub bureaus: Bureaus,
    /// Where to start from, besides the contacts that earlier runs cached.
    pub contacts: Arc<Contacts>,
    /// All of it, waived or not.
    pub policy: Policy,
    /// The regions in which she calls nobody and takes no relay, if they are not just the policy's. Nothing is proved of them.
    pub bounds: Option<Policy>,
    /// Whether it is for an item of her outbox, which keeps the policy that it was posted with.
    pub is_posted: bool,
    /// What she lets be waived, if it cannot be proved.
    pub anyway: Consent,
    /// What is waived from the start. An item's tag stands for it, so such a session waives no more, and is refused instead.
    pub waived: Waiver,
    /// Her consent to start through a relay in a forbidden region, if she knows no other. It sees her address, and no payload.
    pub start_anywhere: bool,
    pub purpose: Purpose,
    /// The count that she gave, if any.
    pub max_unproved: Option<u32>,
    /// The Unproved round trips after which the whole session sends no more.
    pub stop_after: Option<u32>,
    pub story: Option<String>,
    /// The file that the session carries, by which the log can later find it among the attempts at that. Such a session must
    /// carry content only in keyed pieces, and let a key leave only once the log has saved its piece's round trip as Proved.
    pub item: Option<ItemTag>,
    /// That item's. The log opens no session for it before this day.
    pub first_day: Day,
    /// The address to send from, if one socket serves many. With `None`, the driver watches the machine's network.
    pub local_ip: Option<Private<IpAddr>>,
}

/// It is given for one item, command or proxy, and is no setting.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Consent {
    #[default]
    None,
    /// Her countries and areas.
    Regions,
    /// Never-twice too. That is for one message: a country that sees both ends of any more can match them.
    Everything,
}

impl From<bool> for Consent {
    fn from(is_given: bool) -> Self {
        if is_given { Self::Regions } else { Self::None }
    }
}

/// Where her payload may go. Of several, the client takes one that can be proved and that has the service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bureaus {
    /// The default. On measured pings it proves about twice as many round trips as one bureau.
    Any,
    Named(BTreeSet<String>),
}

/// The policy in whose regions no relay may see her address.
#[derive(Clone)]
pub struct Hiding {
    pub policy: Policy,
    /// One may, if she knows no other.
    pub yields: bool,
}

impl Profile {
    /// What she waives after this refusal, if she has consented, and that is more than she has `waived`.
    pub fn waiver_after(&self, waived: &Waiver, refusal: &advice::Refusal) -> Option<Waiver> {
        let grown = waived.and(refusal.waiver.as_ref()?).within(&self.policy);
        let is_allowed = self.anyway == Consent::Everything || self.anyway == Consent::Regions && !grown.never_twice;
        (is_allowed && grown.parts() > waived.parts()).then_some(grown)
    }

    /// Its regions say whom she may call or route through, whatever is waived.
    pub fn bounds(&self) -> &Policy {
        self.bounds.as_ref().unwrap_or(&self.policy)
    }

    /// The policy to plan for. What only her bounds forbid is [waived](Self::waived_in_plans) in it.
    pub(crate) fn planned(&self) -> &Policy {
        if matches!(self.purpose, Purpose::Forecast(_)) { &self.policy } else { self.bounds() }
    }

    pub(crate) fn waived_in_plans(&self, waived: &Waiver) -> Waiver {
        let (planned, own) = (self.planned(), &self.policy);
        let areas = own.areas.is_empty() && !planned.areas.is_empty();
        waived.and(&Waiver { never: &planned.never - &own.never, areas, never_twice: false })
    }

    pub fn hidden_from(&self) -> Hiding {
        Hiding { policy: self.bounds().clone(), yields: self.start_anywhere }
    }
}

impl Bureaus {
    pub fn one(name: &str) -> Self {
        Self::Named([name.to_owned()].into())
    }

    /// Reads `any`, or names between commas. A `known` bureau's own name means that bureau, whatever it looks like.
    pub fn parse(text: &str, known: &[String]) -> Result<Self, BadInput> {
        if known.iter().any(|name| name == text) {
            return Ok(Self::one(text));
        }
        if text.trim().eq_ignore_ascii_case("any") {
            return Ok(Self::Any);
        }
        let names: BTreeSet<_> = text.split(',').map(|name| name.trim().to_owned()).collect();
        if names.contains("") {
            return Err(BadInput(format!("{text:?} is not `any`, or bureaus' names between commas")));
        }
        Ok(Self::Named(names))
    }

    pub fn allows(&self, name: &str) -> bool {
        match self {
            Self::Any => true,
            Self::Named(names) => names.contains(name),
        }
    }

    /// Whether every name is among these.
    pub fn are_among(&self, known: &[String]) -> bool {
        match self {
            Self::Any => true,
            Self::Named(names) => names.iter().all(|name| known.contains(name)),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        matches!(self, Self::Named(names) if names.is_empty())
    }

    /// Those that both allow.
    pub(crate) fn within(&self, other: &Self) -> Self {
        match self {
            Self::Any => other.clone(),
            Self::Named(names) => Self::Named(names.iter().filter(|name| other.allows(name)).cloned().collect()),
        }
    }

    pub fn is_one(&self) -> bool {
        matches!(self, Self::Named(names) if names.len() == 1)
    }
}

impl std::fmt::Display for Bureaus {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Any => out.write_str("any"),
            Self::Named(names) => out.write_str(&Vec::from_iter(names.iter().map(String::as_str)).join(", ")),
        }
    }
}

/// The names that these instances go by, in order and each once.
pub fn bureau_names<'a>(instances: impl IntoIterator<Item = &'a Bureau>) -> Vec<String> {
    instances.into_iter().map(|bureau| bureau.name.clone()).collect::<BTreeSet<_>>().into_iter().collect()
}
