//! Which requests a planner takes on, and when the others are to come back.
//!
//! It takes only what it can answer before the client would ask again. The rest get turns at the pace at which it has
//! lately worked, so a crowd comes back as it can be served, and mostly only once.

use std::time::Duration;

use alibi_protocol::advice::{Answer, Request};

/// The share of the pace that each request's time makes up.
const NEWEST_SHARE: f32 = 1.0 / 128.0;
const FIRST_PACE: Duration = Duration::from_micros(250);
/// A turn is this many requests long, since some clients need several.
const REQUESTS_PER_TURN: u32 = 2;
/// So many may always wait. A few slow requests say little of the next.
const FEW: usize = 16;

#[derive(Clone, Copy)]
enum Need {
    /// She has pinged, or has had a circuit. Finishing with her frees more than beginning with another.
    Begun,
    New,
    /// She has a circuit, or was refused and most likely will be again.
    CanWait,
}

impl Need {
    fn of(request: &Request) -> Self {
        match request {
            Request { can_wait: true, .. } => Self::CanWait,
            _ if request.pings.is_empty() => Self::New,
            _ => Self::Begun,
        }
    }

    /// The longest queue that she may join, and her longest wait for a turn.
    fn limits(self) -> [Duration; 2] {
        [[400, 4_000], [200, 16_000], [25, 30_000]][self as usize].map(Duration::from_millis)
    }
}

pub struct Admission {
    /// The time from one answer to the next, while requests wait.
    pace: Duration,
    /// The last turn given, by need.
    turns: [Duration; 3],
}

impl Default for Admission {
    fn default() -> Self {
        Self { pace: FIRST_PACE, turns: Default::default() }
    }
}

impl Admission {
    /// The answer to a request that cannot join those that are `waiting`. `now` counts from any fixed moment.
    pub fn puts_off(&mut self, request: &Request, waiting: usize, now: Duration) -> Option<Answer> {
        let (need, queue) = (Need::of(request), self.pace * waiting as u32);
        let [longest_queue, longest_wait] = need.limits();
        if waiting < FEW || queue <= longest_queue {
            return None;
        }
        let ahead = self.turns[..=need as usize].iter().fold(now + queue, |latest, &turn| latest.max(turn));
        let turn = (ahead + self.pace * REQUESTS_PER_TURN).min(now + longest_wait);
        self.turns[need as usize] = turn;
        Some(Answer::later(turn - now))
    }

    /// Takes the time for which a request kept one of so many threads, whatever else the machine did meanwhile.
    pub fn worked(&mut self, time: Duration, threads: usize) {
        self.pace = self.pace.mul_f32(1.0 - NEWEST_SHARE) + time.mul_f32(NEWEST_SHARE / threads as f32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::goal;

    fn wait_ms(admission: &mut Admission, can_wait: bool, waiting: usize) -> Option<u16> {
        let request = Request { can_wait, ..Request::new(goal((0.0, 0.0), &[], true)) };
        let Answer::Later { after_ms } = admission.puts_off(&request, waiting, Duration::ZERO)? else { panic!() };
        Some(after_ms)
    }

    #[test]
    fn a_crowd_gets_turns_at_the_pace_of_work_and_those_who_can_wait_come_last() {
        let mut admission = Admission::default();
        (0..2_000).for_each(|_| admission.worked(Duration::from_millis(4), 4));
        assert_eq!([false, true].map(|can_wait| wait_ms(&mut admission, can_wait, 100).is_some()), [false, true]);
        let waits_ms = Vec::from_iter((0..1_000).filter_map(|_| wait_ms(&mut admission, false, 300)));
        assert!(waits_ms.is_sorted() && (2_250..2_350).contains(&waits_ms[999]), "{waits_ms:?}");
        assert!(wait_ms(&mut admission, true, 300) > Some(waits_ms[999]));
        assert_eq!(wait_ms(&mut admission, true, 0), None);
    }
}
