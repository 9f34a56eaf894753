//! One client's round trips, paced and counted.

use std::sync::Arc;
use std::time::Duration;

use crate::{Client, NoReply, Refusal, Status, Trip, Unfinished};
use alibi_proof::Verdict;
use alibi_protocol::service::{Reply, Request};
use alibi_stream::Proof;
use alibi_stream::{ENVELOPE_BYTES, PIECE_BYTES};
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::app::transfer::pace::{CELL_BYTES, Pace};
use crate::app::transfer::size::Size;
use crate::app::transfer::{Count, Tally};

/// Timers fire late by about this much, which a turn may make up.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// Cells leave a little faster than turns are given, so that small round trips never queue long behind bulk.
const CELL_GAP_SHARE: f64 = 0.9;

/// Clones share one pace and one tally.
#[derive(Clone)]
pub struct Line(Arc<State>);

struct State {
    client: Client,
    /// When the next turn is due. Its queue is first come, first served.
    gate: Mutex<Instant>,
    flow: watch::Sender<Flow>,
    tally: watch::Sender<Tally>,
    /// Each round trip that is still being followed holds a receiver.
    followed: watch::Sender<()>,
}

struct Flow {
    pace: Pace,
    size: Size,
    cells_in_flight: usize,
    /// The room in flight for bytes that may not exist. It has a window of its own, so that it never holds up bulk.
    spare_cells: usize,
}

impl Flow {
    fn new() -> Self {
        Self { pace: Pace::new(Instant::now()), size: Size::default(), cells_in_flight: 0, spare_cells: 0 }
    }

    /// Grants all of these cells or none.
    fn spare(&mut self, cells: usize) -> usize {
        let granted = if self.spare_cells < self.pace.window() { cells } else { 0 };
        self.spare_cells += granted;
        granted
    }
}

/// A place in the window, held until the reply has come.
pub struct Turn {
    line: Line,
    cells: usize,
    spare_cells: usize,
}

impl Line {
    /// It must be made inside a runtime.
    pub fn new(client: Client) -> Self {
        let line = Self(Arc::new(State {
            client,
            gate: Mutex::new(Instant::now()),
            flow: watch::Sender::new(Flow::new()),
            tally: watch::Sender::default(),
            followed: watch::Sender::default(),
        }));
        line.set_gap(&line.0.flow.borrow().pace);
        tokio::spawn(line.clone().follow_circuits());
        line
    }

    pub fn client(&self) -> &Client {
        &self.0.client
    }

    pub fn tally(&self) -> watch::Receiver<Tally> {
        self.0.tally.subscribe()
    }

    /// Closes the session, and gives the final count. Whatever is pending in it has no saved receipt.
    pub async fn close(&self, patience: Duration) -> (Tally, Result<(), Unfinished>) {
        let closed = self.0.client.close(patience).await;
        self.0.followed.closed().await;
        (*self.0.tally.borrow(), closed)
    }

    /// The most that a round trip should move, each way.
    pub(crate) fn piece_bytes(&self) -> usize {
        PIECE_BYTES.min(self.0.flow.borrow().size.cells() * CELL_BYTES - ENVELOPE_BYTES)
    }

    /// Waits until a round trip that moves this many bytes fits the pace. One that fills no cell never waits.
    pub(crate) async fn turn(&self, bytes: usize) -> Turn {
        if bytes + ENVELOPE_BYTES < CELL_BYTES {
            return Turn { line: self.clone(), cells: 0, spare_cells: 0 };
        }
        let (cells, mut due) = (cells(bytes as u64), self.0.gate.lock().await);
        let has_room = |flow: &Flow| flow.cells_in_flight < flow.pace.window();
        drop(self.0.flow.subscribe().wait_for(has_room).await);
        if Instant::now() < *due {
            self.0.flow.send_modify(|flow| flow.pace.held_back());
            sleep_until(*due).await;
        }
        self.0.flow.send_modify(|flow| {
            *due = (Instant::now() - TIMER_SLACK).max(*due) + flow.pace.gap() * cells as u32;
            flow.cells_in_flight += cells;
        });
        Turn { line: self.clone(), cells, spare_cells: 0 }
    }

    /// A piece, unless many replies could then come in one burst. One cell is enough to learn what waits.
    pub(crate) fn spare_room(&self, turn: &mut Turn) -> usize {
        let piece_bytes = self.piece_bytes();
        self.0.flow.send_modify(|flow| turn.spare_cells = flow.spare(cells(piece_bytes as u64)));
        if turn.spare_cells > 0 { piece_bytes } else { CELL_BYTES - ENVELOPE_BYTES }
    }

    /// Starts one round trip. It is counted from now on, whether or not its reply is awaited.
    pub(crate) fn attempt(&self, request: Request) -> impl Future<Output = Result<(Reply, Proof), NoReply>> + use<> {
        let count = Count { trips: 1, sent_bytes: request.cargo().len() as u64, received_bytes: 0 };
        self.0.tally.send_modify(|tally| tally.pending += count);
        let ((answer, reply), room) = (oneshot::channel(), request.room());
        let (line, trip, followed) =
            (self.clone(), self.0.client.paced_round_trip(request), self.0.followed.subscribe());
        tokio::spawn(async move {
            line.follow(trip, count, room, answer).await;
            drop(followed);
        });
        async { reply.await.unwrap_or(Err(NoReply::Lost)) }
    }

    /// A lost reply counts as full. This takes back the bytes that its repeat shows it not to have held.
    pub(crate) fn were_not_lost(&self, bytes: u64) {
        self.0.tally.send_modify(|tally| tally.unproved.received_bytes -= bytes);
    }

    async fn follow(
        &self,
        trip: Trip,
        mut count: Count,
        room: u64,
        answer: oneshot::Sender<Result<(Reply, Proof), NoReply>>,
    ) {
        let (began, piece_bytes) = (Instant::now(), self.piece_bytes() as u64);
        let reply = trip.reply.await.unwrap_or(Err(NoReply::Lost));
        count.received_bytes = reply.as_ref().map_or(0, |reply| reply.cargo().len() as u64);
        let refused = matches!(reply, Err(NoReply::Refused(_)));
        self.0.tally.send_modify(|tally| {
            tally.pending.received_bytes += count.received_bytes;
            tally.unproved.received_bytes += if reply == Err(NoReply::Lost) { room } else { 0 };
        });
        // A smaller round trip has fewer cells to be late, so it shows nothing of the pace.
        let (replied, is_bulk) = (reply.is_ok(), count.bytes() >= piece_bytes);
        if replied && is_bulk {
            self.change_pace(|pace| pace.replied(began.elapsed()));
        }
        let (prove, proof) = oneshot::channel();
        answer.send(reply.map(|reply| (reply, proof))).ok();
        if refused {
            return self.0.tally.send_modify(|tally| tally.pending -= count);
        }
        let Ok((mut verdict, timings)) = trip.verdict.await else { return };
        // One whose circuit died before its echo came has no times, but lost no cell.
        if replied && verdict != Verdict::Unproved(alibi_proof::Reason::TimedOut) {
            self.learn_size(cells(count.sent_bytes) + cells(count.received_bytes), timings.is_none());
        }
        // A queue shows as delay long before it drops a cell, so a loss is the link's own, and slowing would not help.
        if let Some(timings) = timings.filter(|_| is_bulk) {
            let (rtt, now) = (Duration::from_micros(timings.rtt_us.into()), Instant::now());
            self.change_pace(|pace| match verdict {
                Verdict::Proved { .. } => pace.proved(began, rtt, cells(count.bytes()), now),
                Verdict::Unproved(_) => pace.late(began, now),
            });
        }
        // Only the log can say Proved, but the client's own word is enough for Unproved.
        if verdict.is_proved() {
            prove.send(()).ok();
            let Ok((_, saved)) = trip.saved.await else { return };
            verdict = saved;
        }
        self.0.tally.send_modify(|tally| {
            tally.pending -= count;
            *if verdict.is_proved() { &mut tally.proved } else { &mut tally.unproved } += count;
            tally.is_overruled |= verdict.reason().is_some_and(|reason| !reason.is_seen_by_the_client());
            tally.last_reason = verdict.reason().or(tally.last_reason);
        });
    }

    async fn follow_circuits(self) {
        let (mut status, mut relays) = (self.0.client.status(), Vec::new());
        loop {
            if let Status::Ready(outlook) = &*status.borrow_and_update()
                && outlook.relays != relays
            {
                relays.clone_from(&outlook.relays);
                self.change_pace(|pace| pace.change_circuit(outlook, Instant::now()));
            }
            if status.changed().await.is_err() {
                return;
            }
        }
    }

    fn learn_size(&self, cells: usize, lost: bool) {
        self.0.flow.send_modify(|flow| {
            let before = flow.size.cells();
            flow.size.learn(cells, lost);
            if flow.size.cells() > before {
                flow.pace.pieces_grew(Instant::now());
            }
        });
    }

    fn change_pace(&self, change: impl FnOnce(&mut Pace)) {
        self.0.flow.send_modify(|flow| {
            let before = flow.pace.gap();
            change(&mut flow.pace);
            if flow.pace.gap() != before {
                self.set_gap(&flow.pace);
            }
        });
    }

    fn set_gap(&self, pace: &Pace) {
        self.0.client.set_pace(pace.gap().mul_f64(CELL_GAP_SHARE));
    }

    /// Whether the client has stopped, so that no wait will bring a reply.
    pub(crate) fn is_over(&self, why: &NoReply) -> bool {
        matches!(why, NoReply::Refused(Refusal::Closed | Refusal::Stopped { .. }))
            || matches!(*self.0.client.status().borrow(), Status::Stopped(_))
    }
}

fn cells(bytes: u64) -> usize {
    (bytes as usize + ENVELOPE_BYTES).div_ceil(CELL_BYTES)
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.line.0.flow.send_modify(|flow| {
            flow.cells_in_flight -= self.cells;
            flow.spare_cells -= self.spare_cells;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_streams_at_once_leave_room_for_about_one_window() {
        let mut flow = Flow::new();
        let (window, granted) = (flow.pace.window(), (0..500).map(|_| flow.spare(32)).sum::<usize>());
        assert!((window..window + 32).contains(&granted), "{granted} cells");
    }
}
