//! Streams on a [`Line`]: sending each step until it has a reply, and passing on the endpoint's bells.

use std::time::Duration;

use alibi_protocol::service::{Reply, Request, Step};
use alibi_stream::{Carrier, Proof};
use tokio::sync::{Notify, broadcast, watch};
use tokio::time::{Instant, sleep};

use crate::transfer::Line;
use crate::transfer::line::Turn;
pub use alibi_client::retrying::{PATIENCE, RETRY_WAIT};
use alibi_client::{NoReply, Refusal, Status};

/// How long a close keeps its place at the proxy while it waits for its instance: more than one turn.
const CLOSE_WAIT: Duration = Duration::from_secs(7);

impl Line {
    /// Sends a step until it has a reply, or there is no hope of one.
    async fn persist(&self, request: Request, is_piece: bool) -> Result<(Reply, Option<Proof>), NoReply> {
        // A program that is only connecting is better told at once that payload cannot leave.
        let waits_out_refusals = matches!(request, Request::Stream { step: Step::Exchange(_), .. });
        let is_close = matches!(request, Request::Stream { step: Step::Close { .. }, .. });
        let (began, mut lost) = (Instant::now(), 0);
        let why = loop {
            let answer = self.attempt(request.clone(), is_piece).await;
            self.park(matches!(answer, Err(NoReply::Refused(Refusal::BureauChanged))));
            match answer {
                Ok((reply, proof)) => {
                    // Only a slice is the same for a repeat.
                    if let Reply::Slice(slice) = &reply {
                        self.were_not_lost(lost * request.room().saturating_sub(slice.bytes.len() as u64));
                    }
                    return Ok((reply, Some(proof).filter(|_| lost == 0)));
                }
                Err(why) if self.is_over(&why) || began.elapsed() > PATIENCE => break why,
                Err(why @ NoReply::Refused(_)) if is_close && began.elapsed() > CLOSE_WAIT => break why,
                Err(NoReply::Lost) => lost += 1,
                Err(NoReply::Refused(cause)) if waits_out_refusals || cause == Refusal::BureauChanged => {
                    sleep(RETRY_WAIT).await
                }
                Err(why) => break why,
            }
        };
        match request {
            // An opening that has left binds the client to its bureau, and may have connected.
            Request::Stream { id, step: Step::Open { .. } } if lost > 0 || why == NoReply::Lost => {
                self.close_behind(Request::Stream { id, step: Step::Close { clean: false } })
            }
            Request::Stream { step: Step::Close { .. }, .. } if !self.is_over(&why) && why != NoReply::Lost => {
                self.close_behind(request)
            }
            _ => {}
        }
        Err(why)
    }

    /// Nobody waits for it, but a service would keep its connection until the stream expired.
    fn close_behind(&self, close: Request) {
        let (line, give_up, mut attempt) =
            (self.clone(), Instant::now() + PATIENCE, self.attempt(close.clone(), false));
        tokio::spawn(async move {
            while attempt.await.is_err_and(|why| why != NoReply::Lost && !line.is_over(&why))
                && Instant::now() < give_up
            {
                sleep(RETRY_WAIT).await;
                attempt = line.attempt(close.clone(), false);
            }
        });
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
        Ok(self.persist(request, false).await?.0)
    }

    async fn call_to_prove(&self, request: Request) -> Result<(Reply, Option<Proof>), NoReply> {
        self.persist(request, false).await
    }

    async fn call_with_piece(&self, request: Request) -> Result<(Reply, Option<Proof>), NoReply> {
        self.persist(request, true).await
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
    use alibi_protocol::service::Exchange;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_close_that_is_refused_holds_nobody_up_and_goes_once_it_can() {
        let (began, (tell, mut left)) = (Instant::now(), tokio::sync::mpsc::unbounded_channel());
        let line = Line::new(alibi_client::Client::answering(move |request| match began.elapsed() < PATIENCE / 2 {
            true => Err(NoReply::Refused(Refusal::NoLease)),
            false => tell.send(request).map(|()| Reply::Done).or(Err(NoReply::Lost)),
        }));
        let close = Request::Stream { id: 1, step: Step::Close { clean: true } };
        assert!(line.call(close.clone()).await.is_err() && began.elapsed().is_zero());
        sleep(PATIENCE).await;
        assert_eq!([(); 2].map(|()| left.try_recv().ok()), [Some(close), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_close_for_a_dead_instance_soon_gives_up_its_place() {
        let line = Line::new(alibi_client::Client::answering(|_| Err(NoReply::Refused(Refusal::BureauChanged))));
        let close = line.call(Request::Stream { id: 1, step: Step::Close { clean: true } });
        assert!(tokio::time::timeout(CLOSE_WAIT + 2 * RETRY_WAIT, close).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_whose_instance_stays_dead_fails_once_its_patience_is_over() {
        for why in [Refusal::BureauSilent, Refusal::BureauChanged].map(NoReply::Refused) {
            let (began, answer) = (Instant::now(), why.clone());
            let line = Line::new(alibi_client::Client::answering(move |_| Err(answer.clone())));
            let (token, bytes) = Default::default();
            let asking = Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 100 };
            let exchange = line.call(Request::Stream { id: 1, step: Step::Exchange(asking) });
            assert_eq!(tokio::time::timeout(PATIENCE + 2 * RETRY_WAIT, exchange).await, Ok(Err(why)));
            assert!(began.elapsed() >= PATIENCE);
        }
    }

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
