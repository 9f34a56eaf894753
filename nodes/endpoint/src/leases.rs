//! Leases, which pass on how fresh an endpoint's copy of the directory is.

use std::ops::Deref;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::{Follower, View};
use alibi_proof::LEASE_MS;
use alibi_protocol::{Down, Lease, LeaseRequest, Moment};

const READ_PATIENCE: Duration = Duration::from_secs(3);
const BRIEF_PATIENCE: Duration = Duration::from_millis(250);
/// A read this old suggests that the directory is out of reach, and a lease on it is due for renewal as soon as it arrives.
pub(crate) const OLD_READ: Duration = Duration::from_secs(7);

/// An endpoint's copy of the directory.
pub trait Directory {
    /// When the newest quorum-confirmed read began. A view that is taken afterwards is at least as new.
    fn read_begun(&self) -> Option<Stamp>;

    fn view(&self) -> impl Deref<Target = View>;
}

impl Directory for Follower {
    fn read_begun(&self) -> Option<Stamp> {
        self.last_read().map(|read| read.begun)
    }

    fn view(&self) -> impl Deref<Target = View> {
        Follower::view(self)
    }
}

/// Whether a client that was revoked a lease ago is sure to be known as such. Her own program need not heed leases.
pub(crate) fn knows_revocations(read_begun: Option<Stamp>, now: Stamp) -> bool {
    read_begun.is_some_and(|begun| now.at_most_since(begun) < Duration::from_millis(LEASE_MS.into()))
}

/// How long a client who `asked` for a new read waits to hear that the directory cannot be read.
///
/// A long wait for a read that will not come would keep her from another instance. But the last read is also old when the
/// endpoint itself has just been kept from running, and a refusal then would cost her the connections that it holds.
pub fn read_patience(directory: &impl Directory, asked: Stamp) -> Duration {
    let is_old = directory.read_begun().is_some_and(|begun| asked.at_least_since(begun) > OLD_READ);
    if is_old { BRIEF_PATIENCE } else { READ_PATIENCE }
}

/// A lease on the newest read, unless that read is too old to prove anything.
///
/// Under `own` the client adds the time since she asked, so any `now` that was read after her request arrived is late enough.
pub fn lease(
    endpoint: &PublicKey,
    circuit_key: &[u8; 32],
    directory: &impl Directory,
    request: &LeaseRequest,
    now: Stamp,
) -> Down {
    let lease = || {
        let (begun, view) = (directory.read_begun()?, directory.view());
        let age_ms = now.at_most_since(begun).as_nanos().div_ceil(1_000_000);
        let read_age_ms = u32::try_from(age_ms).ok().filter(|age| *age < LEASE_MS)?;
        let head = view.head.filter(|signed| signed.head.number >= request.at_least)?;
        let wanted = [endpoint].into_iter().chain(&request.landmarks);
        let anchors = (request.proven_under != Some(view.anchors.root()))
            .then(|| wanted.filter_map(|key| view.anchors.prove(key).cloned()).collect());
        let unlisted = request.relays.iter().filter(|key| !view.entries.contains_key(key)).copied().collect();
        Some(Lease {
            nonce: request.nonce,
            head,
            read_age_ms,
            read_begun: Moment::new(circuit_key, begun.raw_ns / 1000),
            open_shards: view.roster.open_shards(),
            anchors,
            unlisted,
        })
    };
    lease().map_or(Down::NoLease { nonce: request.nonce }, |lease| Down::Lease(Box::new(lease)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_cut_off_endpoint_serves_nobody_after_its_machine_was_paused_for_an_hour() {
        let (begun, paused) = (Stamp::default(), Duration::from_secs(1)..Duration::from_secs(3600));
        let clock_at = |truly: Duration| begun + (truly - (truly.clamp(paused.start, paused.end) - paused.start));
        assert!(!knows_revocations(Some(begun), clock_at(paused.end)), "a known issue");
    }

    #[test]
    fn a_cut_off_endpoint_serves_nobody_a_lease_later_even_if_it_slept_meanwhile() {
        let begun = Stamp::default() + Duration::from_secs(100);
        let knows = |now| knows_revocations(Some(begun), now);
        assert!(knows(begun + Duration::from_secs(29)) && !knows(begun + Duration::from_secs(31)));
        assert!(!knows(Stamp { asleep_ns: 3_600_000_000_000, ..begun + Duration::from_secs(5) }));
    }
}
