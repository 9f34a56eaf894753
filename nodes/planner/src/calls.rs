//! What a planner serves.

use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_protocol::advice::{Answer, Request, Timing};
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::{Alarm, Briefing, Gains, Lot, Report, Siting};

/// The reply comes with the CPU time that it took.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask(pub Request, pub Lot);

impl Call for Ask {
    const NAME: &str = "planner.plan";
    type Reply = (Answer, Duration);
}

/// The operator's question, whether a planner has read the directory lately.
#[derive(Serialize, Deserialize)]
pub struct ReadsDirectory;

impl Call for ReadsDirectory {
    const NAME: &str = "planner.reads_directory";
    type Reply = bool;
}

/// The operator's question, which stages reporters have lately timed faster than light.
#[derive(Serialize, Deserialize)]
pub struct GetAlarms;

impl Call for GetAlarms {
    const NAME: &str = "planner.alarms";
    type Reply = BTreeSet<Alarm>;
}

impl Call for Siting {
    const NAME: &str = "planner.siting";
    type Reply = Gains;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tell(pub Vec<Report>);

impl Call for Tell {
    const NAME: &str = "planner.tell";
    const MAX_REQUEST: usize = 1 << 20;
    type Reply = ();
}

/// The reply's number changes whenever any planner starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey(pub Vec<Timing>);

impl Call for Survey {
    const NAME: &str = "planner.survey";
    const MAX_REQUEST: usize = 4 << 20;
    const MAX_REPLY: usize = 4 << 20;
    type Reply = (u64, Briefing);
}

/// What another planner was told. The reply is a number that this one drew when it started.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct News {
    /// By surveyor.
    pub surveys: Vec<(PublicKey, Vec<Timing>)>,
    pub feedback: Vec<Report>,
}

impl Call for News {
    const NAME: &str = "planner.news";
    const MAX_REQUEST: usize = 4 << 20;
    type Reply = u64;
}
