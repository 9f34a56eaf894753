//! An endpoint's metrics. Each thread counts in plain numbers, and hands them in a few times a second.
//!
//! Every label is a word of this program's, so none can name a reporter.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_protocol::{Down, Vouched};
use metrics::{counter, gauge, histogram};

/// What one thread has done since it last handed in, and what it holds now.
#[derive(Default)]
pub struct Tally {
    pub setups: Outcomes,
    pub requests: Outcomes,
    leases: Outcomes,
    plans: Outcomes,
    saves: Outcomes,
    /// The longest that a datagram lay in the socket.
    pub longest_wait: Option<Duration>,
    pub circuits: usize,
    pub buffered_bytes: usize,
    pub errands: usize,
}

#[derive(Default)]
pub struct Outcomes {
    ok: u64,
    failed: BTreeMap<&'static str, u64>,
}

impl Outcomes {
    pub fn count(&mut self, failure: Option<&'static str>) {
        match failure {
            None => self.ok += 1,
            Some(cause) => self.fail(cause, 1),
        }
    }

    pub fn fail(&mut self, cause: &'static str, count: u64) {
        *self.failed.entry(cause).or_default() += count;
    }

    pub fn failures(&self) -> u64 {
        self.failed.values().sum()
    }

    fn publish(&self, name: &'static str) {
        for (outcome, count) in self.failed.iter().chain([(&"ok", &self.ok)]) {
            counter!(name, "outcome" => *outcome).increment(*count);
        }
    }
}

impl Tally {
    /// Takes a message for a client.
    pub fn told(&mut self, message: &Down) {
        match message {
            Down::Saved(_) => self.saves.count(None),
            Down::NotSaved(_, why) => self.saves.count(Some(why.into())),
            Down::Lease(_) => self.leases.count(None),
            Down::NoLease { .. } => self.leases.count(Some("no_directory")),
            Down::Plan { answer, .. } => self.plans.count(match answer.as_deref() {
                None => Some("no_planner"),
                Some(Vouched::Refused(refusal)) => Some((&refusal.cause).into()),
                Some(_) => None,
            }),
            _ => {}
        }
    }

    pub fn publish(&self, thread: usize) {
        self.setups.publish("alibi_endpoint_setups_total");
        self.requests.publish("alibi_endpoint_requests_total");
        self.leases.publish("alibi_endpoint_leases_total");
        self.plans.publish("alibi_endpoint_plans_total");
        self.saves.publish("alibi_endpoint_saves_total");
        let waits = histogram!("alibi_endpoint_socket_wait_seconds");
        self.longest_wait.into_iter().for_each(|wait| waits.record(wait));
        let thread = [("thread", thread.to_string())];
        gauge!("alibi_endpoint_circuits", &thread).set(self.circuits as f64);
        gauge!("alibi_endpoint_buffered_bytes", &thread).set(self.buffered_bytes as f64);
        gauge!("alibi_endpoint_waiting_errands", &thread).set(self.errands as f64);
    }
}
