//! One count of Unproved round trips for all the sessions of a command, against her `--stop-after`.

use std::sync::Arc;

use parking_lot::Mutex;

/// Clones share the count.
#[derive(Clone, Default)]
pub struct Allowance(Arc<Mutex<Spending>>);

#[derive(Default)]
struct Spending {
    /// The command's own, which binds each of its sessions. An item may have a lower one.
    most: Option<u32>,
    unproved: u64,
    /// Those that have a limit, which is not reached yet.
    sessions: Vec<(u32, Session)>,
}

/// It is told whether to stop, and says whether it still runs.
type Session = Box<dyn Fn(bool) -> bool + Send>;

impl Allowance {
    /// From now on no session of the command goes past this.
    pub fn limit_to(&self, most: Option<u32>) {
        let mut spending = self.0.lock();
        spending.most = spending.most.into_iter().chain(most).min();
    }

    /// The lower of the command's limit and a session's own.
    pub(crate) fn limit(&self, own: Option<u32>) -> Option<u32> {
        own.into_iter().chain(self.0.lock().most).min()
    }

    /// How many more a session with this limit of its own may have. `None` if there is no limit.
    pub fn left(&self, own: Option<u32>) -> Option<u32> {
        let (most, unproved) = (self.limit(own)?, self.0.lock().unproved);
        Some(most.saturating_sub(unproved.try_into().unwrap_or(u32::MAX)))
    }

    pub fn is_spent(&self, own: Option<u32>) -> bool {
        self.left(own) == Some(0)
    }

    /// Once she has been told of a stop, and only she can lift it.
    pub(crate) fn begin_again(&self) {
        self.0.lock().unproved = 0;
    }

    pub(super) fn watch(&self, most: u32, session: impl Fn(bool) -> bool + Send + 'static) {
        self.0.lock().sessions.push((most, Box::new(session)));
    }

    /// Stops each session whose limit this reaches.
    pub(super) fn spend(&self, trips: u64) {
        let Spending { unproved, sessions, .. } = &mut *self.0.lock();
        *unproved += trips;
        sessions.retain(|(most, session)| {
            let must_stop = *unproved >= u64::from(*most);
            session(must_stop) && !must_stop
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_sessions_round_trips_stop_each_other_whose_limit_they_reach() {
        let (allowance, stopped) = (Allowance::default(), Arc::new(Mutex::new(Vec::new())));
        for most in [2, 3] {
            let stopped = stopped.clone();
            allowance.watch(most, move |must_stop| {
                stopped.lock().extend(must_stop.then_some(most));
                true
            });
        }
        allowance.spend(2);
        assert_eq!(([2, 3].map(|own| allowance.left(Some(own))), allowance.left(None)), ([Some(0), Some(1)], None));
        assert_eq!(*stopped.lock(), [2]);
        allowance.limit_to(Some(2));
        assert!(allowance.is_spent(None) && allowance.is_spent(Some(9)));
    }
}
