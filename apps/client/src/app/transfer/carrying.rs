//! Streams on a [`Line`]: sending each step until it has a reply, and passing on the endpoint's bells.

use std::time::Duration;

use alibi_protocol::service::{Reply, Request, Step};
use alibi_stream::{Carrier, Proof};
use tokio::sync::{Notify, broadcast, watch};
use tokio::time::{Instant, sleep};

use crate::app::transfer::Line;
use crate::app::transfer::line::Turn;
use crate::{NoReply, Refusal, Status};

/// How long an open stream waits for a circuit: an outage of two minutes, and then the longest wait between two tries.
pub const PATIENCE: Duration = Duration::from_secs(160);
pub const RETRY_WAIT: Duration = Duration::from_millis(500);

impl Line {
    /// Sends a step until it has a reply, or there is no hope of one.
    async fn persist(&self, request: Request) -> Result<(Reply, Option<Proof>), NoReply> {
        // A program that is only connecting is better told at once that payload cannot leave.
        let waits_out_refusals = matches!(request, Request::Stream { step: Step::Exchange(_), .. });
        let (give_up, mut lost) = (Instant::now() + PATIENCE, 0);
        let why = loop {
            let answer = self.attempt(request.clone()).await;
            self.park(matches!(answer, Err(NoReply::Refused(Refusal::BureauChanged))));
            match answer {
                Ok((reply, proof)) => {
                    // Only a slice is the same for a repeat.
                    if let Reply::Slice(slice) = &reply {
                        self.were_not_lost(lost * request.room().saturating_sub(slice.bytes.len() as u64));
                    }
                    return Ok((reply, Some(proof).filter(|_| lost == 0)));
                }
                Err(why) if self.is_over(&why) || Instant::now() > give_up => break why,
                Err(NoReply::Lost) => lost += 1,
                Err(NoReply::Refused(_)) if waits_out_refusals => sleep(RETRY_WAIT).await,
                Err(why) => break why,
            }
        };
        // An opening that has left binds the client to its bureau, and may have connected.
        if let Request::Stream { id, step: Step::Open { .. } } = request
            && (lost > 0 || why == NoReply::Lost)
        {
            let close = Request::Stream { id, step: Step::Close { clean: false } };
            drop(self.attempt(close));
        }
        Err(why)
    }
}

impl Carrier for Line {
    type Error = NoReply;
    type Turn = Turn;

    fn piece_bytes(&self) -> usize {
        Line::piece_bytes(self)
    }

    async fn turn(&self, bytes: usize) -> Turn {
        Line::turn(self, bytes).await
    }

    fn spare_room(&self, turn: &mut Turn) -> usize {
        Line::spare_room(self, turn)
    }

    async fn call(&self, request: Request) -> Result<Reply, NoReply> {
        Ok(self.persist(request).await?.0)
    }

    async fn call_to_prove(&self, request: Request) -> Result<(Reply, Option<Proof>), NoReply> {
        self.persist(request).await
    }
}

/// Whatever should make a stream ask for news. Make it before the stream, so that none can be missed.
pub struct News {
    bells: broadcast::Receiver<u64>,
    status: watch::Receiver<Status>,
}

impl News {
    pub fn of(line: &Line) -> Self {
        let mut status = line.client().status();
        status.mark_unchanged();
        Self { bells: line.client().bells(), status }
    }

    /// Nudges a stream at each of its bells, and each change or loss of circuit. Its patience runs only while it asks.
    pub async fn pass_on(mut self, stream: u64, nudge: &Notify) -> ! {
        loop {
            let due = tokio::select! {
                // After a lag, its own bell may be among those that were dropped.
                rung = self.bells.recv() => rung.map_or(true, |id| id == stream),
                Ok(()) = self.status.changed() => true,
            };
            if due {
                nudge.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_stream_asks_as_soon_as_there_is_no_circuit_so_that_its_patience_runs() {
        let (bells, status, nudge) = (broadcast::Sender::new(1), watch::Sender::new(Status::Starting), Notify::new());
        let news = News { bells: bells.subscribe(), status: status.subscribe() };
        status.send_replace(Status::Blocked(Refusal::BureauSilent));
        tokio::select! {
            never = news.pass_on(1, &nudge) => never,
            nudged = tokio::time::timeout(RETRY_WAIT, nudge.notified()) => nudged.unwrap(),
        }
    }
}
