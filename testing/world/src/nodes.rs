//! Relays, endpoints and clients, each a row of its table.

use strum::{Display, EnumIter, EnumString};

use crate::table::{Cells, Row, Tabular, flag};
use crate::{Countries, Place, landmarks};

const ANY_BUREAU: &str = "*";
const LONGEST_DELAY_MS: f64 = 600_000.0;
/// The most that one round trip carries each way.
const LARGEST_MESSAGE: u32 = 65_536;

/// A volunteer's relay or a landmark.
#[derive(Debug, Clone, PartialEq)]
pub struct Relay {
    pub name: String,
    /// The truth.
    pub place: Place,
    pub claimed: Place,
    pub operator: String,
    /// Packets a second that its uplink serves. Above it they queue, then drop.
    pub capacity: u32,
    pub claimed_capacity: u32,
    /// Added to each packet that it sends.
    pub added_delay_ms: f64,
    pub starts_up: bool,
    pub landmark: bool,
    pub behaviours: Vec<Behaviour>,
    /// The share of its circuits on which it shows `behaviours`.
    pub behaviour_share: f64,
}

/// What a hostile relay does besides lying and delaying. All hostile relays collude.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Display, EnumString, EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Behaviour {
    /// Answers at once with a forged or earlier packet, to look nearer than it is.
    Early,
    /// Sends packets again later.
    Replay,
    /// Flips bits in what it passes on.
    Tamper,
    /// Drops packets on their way back to the client.
    WithholdReplies,
    /// Holds some cells briefly, in either direction, so that each stage's worst pair is a different one.
    /// Worlds of earlier releases may have the second name.
    #[strum(to_string = "shift_delay", serialize = "withhold_doorbells")]
    ShiftDelay,
    /// Delays circuits whose other relays are honest, to drive clients to its friends.
    SelectiveDelay,
    /// As an entry or exit, hands cells straight to a colluding relay at the other end, past the middle.
    SkipLandmark,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Endpoint {
    pub name: String,
    pub place: Place,
    /// How long its service takes over each request.
    pub service_ms: f64,
}

/// What a client asks for. With neither part, it is refused.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Policy {
    pub never: Countries,
    pub never_twice: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Client {
    pub name: String,
    /// The truth.
    pub place: Place,
    pub town: Town,
    /// An index into the world's endpoints, or `None` for any bureau.
    pub endpoint: Option<usize>,
    pub policy: Policy,
    /// `None` leaves the count to the product.
    pub max_unproved: Option<u32>,
    /// The mean of its Poisson, open-loop arrivals.
    pub per_minute: f64,
    pub request_bytes: u32,
    pub reply_bytes: u32,
    pub last_mile: LastMile,
    /// Whether she runs on a virtual machine, and so is timed by `echo`. Any other states that her clock is steady.
    pub is_virtual: bool,
    /// Whether the report counts it among the breaking story's clients.
    pub story: bool,
    /// Whether her requests are offered as pieces of an upload, which rest a circuit where others would stop it.
    pub uploads: bool,
    /// Whether she lets the countries be waived that cannot be proved.
    pub anyway: bool,
}

/// Where a client's settings say that she is.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Town {
    /// Her true place at the start.
    Right,
    Wrong(Place),
    /// She has named none.
    Unset,
}

impl Town {
    fn read(row: &Row) -> Result<Self, String> {
        let Some(text) = row.text("town") else { return Ok(Self::Right) };
        match text.split_once(' ') {
            Some((lat, lon)) => Row(vec![("lat", lat), ("lon", lon.trim())]).place().map(Self::Wrong),
            None if text == "none" => Ok(Self::Unset),
            None => Err(format!("town is `{text}`, and must be `LAT LON` or `none`")),
        }
    }

    fn cell(self) -> String {
        match self {
            Self::Right => String::new(),
            Self::Wrong(place) => format!("{} {}", place.lat, place.lon),
            Self::Unset => "none".into(),
        }
    }
}

/// What a client's own link does to each packet that it sends or receives.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct LastMile {
    pub delay_ms: f64,
    /// The mean of an exponential.
    pub jitter_ms: f64,
    pub loss: f64,
    /// Its rate, above which packets queue.
    pub mbit: Option<f64>,
    /// The longest queue.
    pub buffer_ms: f64,
    /// A rate above which packets are dropped, with no queue.
    pub policer_mbit: Option<f64>,
    pub stalls_per_s: f64,
}

impl LastMile {
    pub(crate) const PERFECT: Self = Self {
        delay_ms: 0.0,
        jitter_ms: 0.0,
        loss: 0.0,
        mbit: None,
        buffer_ms: 200.0,
        policer_mbit: None,
        stalls_per_s: 0.0,
    };

    fn read(row: &Row) -> Result<Self, String> {
        Ok(Self {
            delay_ms: row.delay_ms("last_mile_ms")?.unwrap_or(0.0),
            jitter_ms: row.delay_ms("last_mile_jitter_ms")?.unwrap_or(0.0),
            loss: row.within("last_mile_loss", 0.0..=1.0)?.unwrap_or(0.0),
            mbit: row.within("last_mile_mbit", 0.01..=1e6)?,
            buffer_ms: row.delay_ms("last_mile_buffer_ms")?.unwrap_or(Self::PERFECT.buffer_ms),
            policer_mbit: row.within("last_mile_policer_mbit", 0.01..=1e6)?,
            stalls_per_s: row.within("last_mile_stalls_per_s", 0.0..=100.0)?.unwrap_or(0.0),
        })
    }
}

impl Default for LastMile {
    fn default() -> Self {
        Self::PERFECT
    }
}

impl Relay {
    /// An honest volunteer who runs this one relay.
    pub fn new(name: String, place: Place) -> Self {
        Self {
            operator: name.clone(),
            name,
            place,
            claimed: place,
            capacity: 10_000,
            claimed_capacity: 10_000,
            added_delay_ms: 0.0,
            starts_up: true,
            landmark: false,
            behaviours: Vec::new(),
            behaviour_share: 1.0,
        }
    }

    pub fn landmark(name: String, place: Place) -> Self {
        Self { operator: landmarks::OPERATOR.into(), landmark: true, ..Self::new(name, place) }
            .with_capacity(landmarks::CAPACITY)
    }

    pub fn with_capacity(self, capacity: u32) -> Self {
        Self { capacity, claimed_capacity: capacity, ..self }
    }

    /// Reads a row of `relays.csv` or `landmarks.csv`, whose empty cells `new` fills.
    pub(crate) fn read(row: &Row, new: fn(String, Place) -> Self) -> Result<Self, String> {
        let usual = new(row.name()?, row.place()?);
        let capacity = row.within("capacity", 1..=u32::MAX)?.unwrap_or(usual.capacity);
        let behaviours = row.text("behaviours").unwrap_or_default().split_whitespace();
        Ok(Self {
            claimed: Place::new(
                row.within("claimed_lat", -90.0..=90.0)?.unwrap_or(usual.place.lat),
                row.within("claimed_lon", -180.0..=180.0)?.unwrap_or(usual.place.lon),
            ),
            operator: row.text("operator").unwrap_or(&usual.operator).to_owned(),
            capacity,
            claimed_capacity: row.within("claimed_capacity", 1..=u32::MAX)?.unwrap_or(capacity),
            added_delay_ms: row.delay_ms("added_delay_ms")?.unwrap_or(0.0),
            starts_up: match row.text("starts").map(str::to_ascii_lowercase).as_deref() {
                None | Some("up") => true,
                Some("down") => false,
                Some(other) => return Err(format!("starts is `{other}`, and must be `up` or `down`")),
            },
            behaviours: behaviours
                .map(|name| name.parse().map_err(|_| format!("`{name}` is not a behaviour")))
                .collect::<Result<_, _>>()?,
            behaviour_share: row.within("behaviour_share", 0.0..=1.0)?.unwrap_or(1.0),
            ..usual
        })
    }

    pub(crate) fn cells(&self) -> Cells {
        let unless = |usual: bool, value: &dyn ToString| if usual { String::new() } else { value.to_string() };
        let honest = self.claimed == self.place;
        vec![
            self.name.clone(),
            self.place.lat.to_string(),
            self.place.lon.to_string(),
            unless(honest, &self.claimed.lat),
            unless(honest, &self.claimed.lon),
            self.operator.clone(),
            self.capacity.to_string(),
            self.added_delay_ms.to_string(),
            if self.starts_up { "up" } else { "down" }.into(),
            unless(self.claimed_capacity == self.capacity, &self.claimed_capacity),
            self.behaviours.iter().map(Behaviour::to_string).collect::<Vec<_>>().join(" "),
            unless(self.behaviour_share == 1.0, &self.behaviour_share),
        ]
    }
}

impl Tabular for Relay {
    const COLUMNS: &str = "name,lat,lon,claimed_lat,claimed_lon,operator,capacity,added_delay_ms,starts,\
                           claimed_capacity,behaviours,behaviour_share";
    const REQUIRED: usize = 3;
}

impl Endpoint {
    pub(crate) fn read(row: &Row) -> Result<Self, String> {
        Ok(Self { name: row.name()?, place: row.place()?, service_ms: row.delay_ms("service_ms")?.unwrap_or(0.0) })
    }

    pub(crate) fn cells(&self) -> Cells {
        vec![self.name.clone(), self.place.lat.to_string(), self.place.lon.to_string(), self.service_ms.to_string()]
    }
}

impl Tabular for Endpoint {
    const COLUMNS: &str = "name,lat,lon,service_ms";
    const REQUIRED: usize = 3;
}

impl Policy {
    pub(crate) fn read(row: &Row) -> Result<Self, String> {
        Ok(Self { never: row.value("never")?.unwrap_or_default(), never_twice: flag(row, "never_twice")? })
    }
}

impl Client {
    /// A client with the default load: 400 bytes each way, once a second.
    pub fn new(name: String, place: Place, endpoint: usize, policy: Policy) -> Self {
        Self {
            name,
            place,
            town: Town::Right,
            endpoint: Some(endpoint),
            policy,
            max_unproved: None,
            per_minute: 60.0,
            request_bytes: 400,
            reply_bytes: 400,
            last_mile: LastMile::default(),
            is_virtual: false,
            story: false,
            uploads: false,
            anyway: false,
        }
    }

    /// The place that her settings name at the start.
    pub fn hint(&self) -> Option<Place> {
        match self.town {
            Town::Right => Some(self.place),
            Town::Wrong(town) => Some(town),
            Town::Unset => None,
        }
    }

    pub(crate) fn read(row: &Row, endpoints: &[Endpoint]) -> Result<Self, String> {
        let wanted = row.text("endpoint").ok_or("endpoint is empty")?;
        let endpoint = endpoints.iter().position(|endpoint| endpoint.name == wanted);
        if endpoint.is_none() && (wanted != ANY_BUREAU || endpoints.is_empty()) {
            return Err(format!("endpoints.csv has no endpoint `{wanted}`"));
        }
        let usual = Self::new(row.name()?, row.place()?, 0, Policy::read(row)?);
        Ok(Self {
            endpoint,
            town: Town::read(row)?,
            max_unproved: row.value("max_unproved")?,
            per_minute: row.within("per_minute", 0.0..=1e8)?.unwrap_or(usual.per_minute),
            request_bytes: row.within("request_bytes", 0..=LARGEST_MESSAGE)?.unwrap_or(usual.request_bytes),
            reply_bytes: row.within("reply_bytes", 0..=LARGEST_MESSAGE)?.unwrap_or(usual.reply_bytes),
            last_mile: LastMile::read(row)?,
            is_virtual: flag(row, "virtual")?,
            story: flag(row, "story")?,
            uploads: flag(row, "uploads")?,
            anyway: flag(row, "anyway")?,
            ..usual
        })
    }

    pub(crate) fn cells(&self, endpoints: &[Endpoint]) -> Cells {
        let values: [&dyn ToString; 22] = [
            &self.name,
            &self.place.lat,
            &self.place.lon,
            &self.endpoint.map_or(ANY_BUREAU, |endpoint| &endpoints[endpoint].name),
            &self.policy.never,
            &self.policy.never_twice,
            &self.max_unproved.map(|count| count.to_string()).unwrap_or_default(),
            &self.per_minute,
            &self.request_bytes,
            &self.reply_bytes,
            &self.last_mile.delay_ms,
            &self.last_mile.jitter_ms,
            &self.last_mile.loss,
            &self.last_mile.mbit.map(|rate| rate.to_string()).unwrap_or_default(),
            &self.last_mile.buffer_ms,
            &self.last_mile.policer_mbit.map(|rate| rate.to_string()).unwrap_or_default(),
            &self.last_mile.stalls_per_s,
            &self.is_virtual,
            if self.story { &true } else { &"" },
            &self.town.cell(),
            if self.uploads { &true } else { &"" },
            if self.anyway { &true } else { &"" },
        ];
        values.map(ToString::to_string).into()
    }
}

impl Tabular for Client {
    const COLUMNS: &str = "name,lat,lon,endpoint,never,never_twice,max_unproved,per_minute,request_bytes,reply_bytes,\
                           last_mile_ms,last_mile_jitter_ms,last_mile_loss,last_mile_mbit,last_mile_buffer_ms,\
                           last_mile_policer_mbit,last_mile_stalls_per_s,virtual,story,town,uploads,anyway";
    const RETIRED: &[&str] = &["fixed"];
    const REQUIRED: usize = 4;
}

impl Row<'_> {
    pub(crate) fn delay_ms(&self, column: &str) -> Result<Option<f64>, String> {
        self.within(column, 0.0..=LONGEST_DELAY_MS)
    }
}
