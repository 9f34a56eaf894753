//! Why there is no circuit, and what would work.

use std::fmt;

use alibi_proof::{Country, Reason, Waiver};
use serde::{Deserialize, Serialize};

/// `Display` gives the cause and the remedy, in a sentence or two for the reporter.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub cause: Cause,
    /// Other endpoints that should prove from the same place under the same policy, nearest first.
    pub bureaus: Vec<String>,
    /// The least that she could waive, with all that she has waived already, and then get a circuit. An empty one says
    /// that she need waive no more, once [an outage](Self::for_outage) is over.
    pub waiver: Option<Waiver>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    BadPolicy(Reason),
    /// The directory does not list the endpoint just now.
    UnknownEndpoint,
    /// The operator has not stated that the endpoint is steady, so it carries no payload.
    UnsteadyEndpoint,
    /// She named no town, and no relay answered her pings.
    Unplaced,
    /// By her pings, the client is in or beside a forbidden region: these countries, or else one of its own areas.
    ClientInside(Vec<Country>),
    EndpointInside(Vec<Country>),
    /// Never-twice, with both ends in or beside one country or alliance.
    SameCountry,
    /// Even straight fibre through the relays would take long enough to touch a forbidden region.
    NoWayAround,
    /// The fastest circuit is too slow, by about this much.
    TooSlow {
        by_us: u32,
    },
    /// A circuit would prove if her pings were as quick as they should be from her town. They take about this much longer.
    SlowLastMile {
        adds_us: u32,
    },
    /// Her quickest relay is this far off. Unless they bear out her town, pings cannot tell distance from a slow connection.
    FarFromRelays {
        rtt_us: u32,
    },
    /// Never-twice, with no landmark that the client reaches soon enough.
    NoLandmarkNearClient,
    /// Never-twice, with no landmark that reaches the endpoint soon enough.
    NoLandmarkNearEndpoint,
    /// There are not three usable relays of different operators.
    TooFewRelays,
    /// The relays that could prove are full.
    Busy,
    /// Circuits that should have proved did not, when they were tried.
    ProbesFail,
    NoPlanner,
    /// A circuit would prove if the client had IPv4.
    NoIpv6Entry,
    /// Her requests have had their share of the planners' time.
    OverShare,
    /// As [`Self::ClientInside`], but of the town that she gave, which her pings neither bear out nor rule out.
    TownInside(Vec<Country>),
    /// Her session has stopped every circuit that could prove, and never uses one of those again.
    AllStopped,
    /// The endpoint has only a proved disc, which the policy rules out. That says little of where it is.
    UnsurveyedEndpoint,
    /// A planner has given her a turn that is some seconds off.
    PlannersBusy,
    /// She has only TCP, and cannot tell what is resent on it.
    UncountedResends,
}

impl Cause {
    /// Whether it follows from the map alone, so that asking again soon from the same place is pointless.
    pub fn is_lasting(&self) -> bool {
        matches!(
            self,
            Self::BadPolicy(_)
                | Self::ClientInside(_)
                | Self::TownInside(_)
                | Self::EndpointInside(_)
                | Self::SameCountry
        )
    }

    /// Whether no circuit can meet the policy from where she is. A crowd, an outage or a spoiled circuit shows no such thing.
    pub fn rules_out_proof(&self) -> bool {
        self.wants_a_quicker_way()
            || matches!(self, Self::ClientInside(_) | Self::TownInside(_) | Self::SameCountry | Self::UncountedResends)
    }

    /// Whether it comes of distances and times, which another site or a smaller policy might mend.
    pub fn wants_a_quicker_way(&self) -> bool {
        matches!(
            self,
            Self::NoWayAround
                | Self::TooSlow { .. }
                | Self::SlowLastMile { .. }
                | Self::FarFromRelays { .. }
                | Self::NoLandmarkNearClient
                | Self::NoLandmarkNearEndpoint
        )
    }

    /// What might work when no other bureau is known to. The other causes' own words say it.
    fn remedy(&self) -> Option<&'static str> {
        Some(match self {
            Self::EndpointInside(_) | Self::SameCountry => "it needs a bureau elsewhere, or another policy",
            Self::NoWayAround | Self::TooSlow { .. } => {
                "forbid less, or ask the operator for a bureau or landmark elsewhere (`alibi explain` tries places)"
            }
            Self::TooFewRelays => "tell the operator where more relays are needed",
            Self::NoLandmarkNearClient | Self::NoLandmarkNearEndpoint => "tell the operator where they are needed",
            Self::FarFromRelays { .. } => "try a wired connection, or tell the operator where a relay is needed",
            Self::TownInside(_) => {
                "if you are elsewhere, say so with `alibi position`, or else drop it from the policy"
            }
            Self::AllStopped => {
                "restart the command to try them afresh, or tell the operator that more relays are needed"
            }
            Self::UncountedResends => "try a network that passes UDP",
            Self::UnsteadyEndpoint => "tell the operator",
            Self::UnsurveyedEndpoint => "ask the operator to survey it again",
            Self::Unplaced => "try again shortly, or name your town with `alibi position`",
            Self::OverShare => "wait a minute, and ask less often or with fewer areas",
            Self::NoIpv6Entry => "try a network that has IPv4, or tell the operator where such relays are needed",
            Self::UnknownEndpoint | Self::ProbesFail | Self::NoPlanner | Self::PlannersBusy => {
                "try again shortly, and tell the operator if it lasts"
            }
            Self::BadPolicy(_) | Self::ClientInside(_) | Self::SlowLastMile { .. } | Self::Busy => return None,
        })
    }
}

impl Refusal {
    pub const MOST_BUREAUS: usize = 3;

    /// An anchor that could prove her policy is down. No release waives anything for this cause and this waiver.
    #[must_use]
    pub fn for_outage(self) -> Self {
        Self { cause: Cause::ProbesFail, waiver: Some(Waiver::default()), ..self }
    }

    pub fn is_for_outage(&self) -> bool {
        self.waiver.as_ref().is_some_and(Waiver::is_empty)
    }
}

impl From<Cause> for Refusal {
    fn from(cause: Cause) -> Self {
        Self { cause, bureaus: Vec::new(), waiver: None }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let ms = |us: &u32| f64::from(*us) / 1000.0;
        let named = |countries: &[Country]| match countries {
            [] => "a forbidden area".to_owned(),
            _ => countries.iter().map(Country::as_str).collect::<Vec<_>>().join(", "),
        };
        match self {
            Self::BadPolicy(reason) => write!(out, "{reason}"),
            Self::UnknownEndpoint => write!(out, "the directory does not list that bureau just now"),
            Self::ClientInside(countries) => {
                write!(
                    out,
                    "your pings place you in {}, or too near its border; move away, drop it from the policy, or if you are elsewhere say so with `alibi position`",
                    named(countries)
                )
            }
            Self::TownInside(countries) => {
                write!(out, "the town that you gave is in {}, or too near its border", named(countries))
            }
            Self::AllStopped => {
                write!(out, "every circuit on offer has passed its count of Unproved round trips, and stays stopped")
            }
            Self::EndpointInside(countries) => {
                write!(out, "the bureau is in {}, or too near its border", named(countries))
            }
            Self::SameCountry => write!(out, "never-twice needs you and the bureau in different countries"),
            Self::NoWayAround => {
                write!(
                    out,
                    "a forbidden region lies on or beside the way to the bureau, and no landmark leads around it"
                )
            }
            Self::TooSlow { by_us } => {
                write!(
                    out,
                    "a forbidden region is too near the way: the fastest circuit is {:.1} ms too slow",
                    ms(by_us)
                )
            }
            Self::SlowLastMile { adds_us } => {
                write!(
                    out,
                    "either your own connection adds {:.1} ms, which is too much, or you are not in the town that you gave; try a wired one, or `alibi position`",
                    ms(adds_us)
                )
            }
            Self::FarFromRelays { rtt_us } => {
                write!(
                    out,
                    "your quickest relay is {:.1} ms away, by distance or by your own connection, which is too far",
                    ms(rtt_us)
                )
            }
            Self::NoLandmarkNearClient => {
                write!(out, "never-twice needs a volunteer's relay and a landmark nearer to you than there are")
            }
            Self::NoLandmarkNearEndpoint => {
                write!(out, "never-twice needs a landmark nearer to the bureau than there is")
            }
            Self::UnsteadyEndpoint => {
                write!(out, "that bureau's host is not stated to be steady, so no proof may rest on its clock")
            }
            Self::UnsurveyedEndpoint => write!(
                out,
                "that bureau has not been surveyed since a reboot, or a restore of the directory, so its place is too \
                 uncertain for this policy"
            ),
            Self::Unplaced => write!(out, "no relay answered your pings, so the planner cannot tell where you are"),
            Self::TooFewRelays => write!(out, "the network has too few usable relays of different operators"),
            Self::Busy => {
                write!(out, "the relays that could prove this are full, or your own connection is; try again shortly")
            }
            Self::ProbesFail => write!(out, "every circuit that was tried was too slow or broke"),
            Self::OverShare => write!(out, "your requests have had their share of the planners' time"),
            Self::NoIpv6Entry => write!(out, "you have only IPv6, and no relay that could be your entry has it"),
            Self::PlannersBusy => write!(out, "the planners have many requests before yours"),
            Self::UncountedResends => write!(
                out,
                "only TCP reaches the relays, and nothing can be proved by it through an HTTP proxy, or on any system but \
                 Linux, since its resends go unseen"
            ),
            Self::NoPlanner => write!(out, "no planner answers, and no earlier plan is left"),
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.cause)?;
        match self.cause.remedy() {
            _ if !self.bureaus.is_empty() => write!(out, "; these bureaus should work: {}", self.bureaus.join(", "))?,
            Some(remedy) => write!(out, "; {remedy}")?,
            None => {}
        }
        match &self.waiver {
            Some(waiver) if waiver.never_twice => {
                write!(out, ". Only `alibi send --anyway` can send it, by leaving unproved: {waiver}")
            }
            Some(waiver) => write!(out, ". Or --anyway sends it, and leaves unproved only: {waiver}"),
            None if self.cause.rules_out_proof() => write!(out, ". Or --anyway waives what cannot be proved"),
            None => Ok(()),
        }
    }
}
