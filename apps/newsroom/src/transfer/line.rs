//! One client's round trips, kept within its window and counted.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alibi_client::{Client, Flow, NoReply, Outlook, Refusal, Status, Trip, Unfinished};
use alibi_proof::{Reason, Verdict};
use alibi_protocol::service::{Reply, Request};
use alibi_records::receipts::ClaimId;
use alibi_stream::Proof;
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::Instant;

use crate::transfer::{Allowance, Count, Tally};

/// A change of the log's leader takes less.
const LOG_IS_LATE: Duration = Duration::from_secs(5);
const REFUSED_PATIENCE: Duration = Duration::from_secs(1);

/// Clones share one window and one tally.
#[derive(Clone)]
pub struct Line(Arc<State>, watch::Sender<Share>);

struct State {
    client: Client,
    /// Its queue is first come, first served.
    gate: Mutex<()>,
    window: watch::Sender<Window>,
    tally: watch::Sender<Tally>,
    /// Its command's count, and its own limit on that.
    allowance: OnceLock<(Allowance, Option<u32>)>,
    /// Each round trip that is still being followed holds a receiver.
    followed: watch::Sender<()>,
    /// How many that she found Proved wait for the log, and since when it has saved none of them.
    unsaved: parking_lot::Mutex<(u64, Instant)>,
}

/// What is taken of the client's window.
#[derive(Default, Clone, Copy)]
struct Window {
    cells: u32,
    /// The room in flight for bytes that may not exist. It has a window of its own, so that it never holds up bulk.
    spare_cells: u32,
}

impl Window {
    /// Grants a piece's cells or none.
    fn spare(&mut self, flow: Flow) -> u32 {
        let granted = if self.spare_cells < flow.window_cells { flow.piece_cells } else { 0 };
        self.spare_cells += granted;
        granted
    }
}

/// What one connection has taken of the window.
#[derive(Default)]
struct Share {
    taken: Window,
    /// While it waits for its instance, that counts for nothing, and it takes no more.
    is_parked: bool,
}

/// A place in the window, held until the reply has come.
pub struct Turn {
    line: Line,
    cells: u32,
    spare_cells: u32,
}

impl Line {
    pub fn new(client: Client) -> Self {
        let state = State {
            client,
            gate: Mutex::default(),
            window: watch::Sender::default(),
            tally: watch::Sender::default(),
            allowance: OnceLock::new(),
            followed: watch::Sender::default(),
            unsaved: (0, Instant::now()).into(),
        };
        Self(Arc::new(state), watch::Sender::default())
    }

    /// The same line, for one of several connections.
    pub(crate) fn with_own_share(&self) -> Self {
        Self(self.0.clone(), watch::Sender::default())
    }

    /// Changes this connection's share, and the window with it.
    fn change_share(&self, change: impl FnOnce(&mut Share, Window)) {
        let counted = |share: &Share| if share.is_parked { Window::default() } else { share.taken };
        self.0.window.send_modify(|window| {
            self.1.send_if_modified(|share| {
                let (before, was_parked) = (counted(share), share.is_parked);
                change(share, *window);
                window.cells = window.cells - before.cells + counted(share).cells;
                window.spare_cells = window.spare_cells - before.spare_cells + counted(share).spare_cells;
                share.is_parked != was_parked
            });
        });
    }

    /// Takes whether this connection waits for its instance, so that it must not hold up those at another.
    pub(crate) fn park(&self, is_parked: bool) {
        if self.1.borrow().is_parked != is_parked {
            self.change_share(|share, _| share.is_parked = is_parked);
        }
    }

    /// Closes the client, and fails, unless payload can leave.
    pub async fn when_ready(client: Client) -> Result<(Self, Outlook), Refusal> {
        match client.ready().await {
            Ok(outlook) => Ok((Self::new(client), outlook)),
            Err(cause) => {
                client.close(REFUSED_PATIENCE).await.ok();
                Err(cause)
            }
        }
    }

    /// Counts its Unproved round trips with those of its command's other sessions, and stops once all together reach a limit.
    pub(crate) fn share(&self, allowance: &Allowance, own: Option<u32>) {
        let state = Arc::downgrade(&self.0);
        let stop_if = move |must_stop: bool| state.upgrade().map(|it| must_stop.then(|| it.client.hush())).is_some();
        // Under the tally's lock, so that none is counted twice.
        self.0.tally.send_if_modified(|tally| {
            if self.0.allowance.set((allowance.clone(), own)).is_ok() {
                allowance.limit(own).into_iter().for_each(|most| allowance.watch(most, stop_if.clone()));
                allowance.spend(tally.unproved.trips);
            }
            false
        });
    }

    /// Whether its command has had all the Unproved round trips that she allows.
    pub(crate) fn is_spent(&self) -> bool {
        self.0.allowance.get().is_some_and(|(allowance, own)| allowance.is_spent(*own))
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

    pub fn flow(&self) -> Flow {
        *self.0.client.flow().borrow()
    }

    /// The most that a round trip should move, each way.
    pub(crate) fn piece_bytes(&self) -> usize {
        self.flow().piece_bytes()
    }

    /// Waits until a round trip that moves this many bytes fits the window. One of under half a cell never waits.
    pub(crate) async fn turn(&self, bytes: usize) -> Turn {
        let cell_bytes = self.flow().cell_bytes;
        let cells = (bytes as u32 + cell_bytes / 2) / cell_bytes;
        if cells > 0 {
            self.1.subscribe().wait_for(|share| !share.is_parked).await.ok();
            let _first = self.0.gate.lock().await;
            let (mut flow, mut window) = (self.0.client.flow().clone(), self.0.window.subscribe());
            while window.borrow_and_update().cells >= flow.borrow_and_update().window_cells {
                tokio::select! {
                    Ok(()) = flow.changed() => {}
                    _ = window.changed() => {}
                }
            }
            self.change_share(|share, _| share.taken.cells += cells);
        }
        Turn { line: self.clone(), cells, spare_cells: 0 }
    }

    /// A piece, unless many replies could then come in one burst. One cell is enough to learn what waits.
    pub(crate) fn spare_room(&self, turn: &mut Turn) -> usize {
        let flow = self.flow();
        self.change_share(|share, mut window| {
            turn.spare_cells = window.spare(flow);
            share.taken.spare_cells += turn.spare_cells;
        });
        Flow { piece_cells: turn.spare_cells.max(1), ..flow }.piece_bytes()
    }

    /// Whether receipts have long been waiting for the log, and so keys for them.
    pub(crate) fn is_log_late(&self) -> bool {
        matches!(*self.0.unsaved.lock(), (1.., since) if since.elapsed() > LOG_IS_LATE)
    }

    /// Starts one round trip. It is counted from now on, whether or not its reply is awaited.
    ///
    /// In a session that names an item, its proof comes only once the log has saved it as Proved. A piece's key leaves on that.
    /// If all of her policy is waived, its reply is all the proof that it needs.
    pub(crate) fn attempt(
        &self,
        request: Request,
        is_piece: bool,
    ) -> impl Future<Output = Result<(Reply, Proof), NoReply>> + use<> {
        let count = Count { trips: 1, sent_bytes: request.cargo().len() as u64, received_bytes: 0 };
        self.0.tally.send_modify(|tally| tally.pending += count);
        let ((answer, reply), room) = (oneshot::channel(), request.room());
        let (line, trip, followed) =
            (self.clone(), self.0.client.paced_round_trip(request, is_piece), self.0.followed.subscribe());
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
        let reply = trip.reply.await.unwrap_or(Err(NoReply::Lost));
        count.received_bytes = reply.as_ref().map_or(0, |reply| reply.cargo().len() as u64);
        let refused = matches!(reply, Err(NoReply::Refused(_)));
        self.0.tally.send_modify(|tally| {
            tally.is_waived |= !self.0.client.waived().is_empty();
            tally.pending.received_bytes += count.received_bytes;
            tally.unproved.received_bytes += if reply == Err(NoReply::Lost) { room } else { 0 };
        });
        let (prove, proof) = oneshot::channel();
        answer.send(reply.map(|reply| (reply, proof))).ok();
        if refused {
            return self.0.tally.send_modify(|tally| tally.pending -= count);
        }
        let Ok((mut verdict, _)) = trip.verdict.await else { return };
        // Only the log can say Proved, but the client's own word is enough for Unproved.
        if verdict.is_proved() {
            let mut prove = Some(prove);
            prove.take_if(|_| self.0.client.item().is_none()).map(|prove| prove.send(()));
            let Some(saved) = self.await_log(trip.saved).await else { return };
            verdict = saved;
            prove.filter(|_| verdict.is_proved()).map(|prove| prove.send(()));
        } else if verdict == Verdict::Unproved(Reason::SentAnyway) {
            self.0.tally.send_modify(|tally| tally.has_sent_anyway = true);
            prove.send(()).ok();
        }
        self.0.tally.send_modify(|tally| {
            tally.pending -= count;
            *if verdict.is_proved() { &mut tally.proved } else { &mut tally.unproved } += count;
            if let Some((allowance, _)) = self.0.allowance.get().filter(|_| !verdict.is_proved()) {
                allowance.spend(1);
            }
            tally.is_overruled |= verdict.reason().is_some_and(|reason| !reason.is_seen_by_the_client());
            tally.speed = self.0.client.speed();
            tally.last_reason = verdict.reason().or(tally.last_reason);
        });
    }

    async fn await_log(&self, saved: oneshot::Receiver<(ClaimId, Verdict)>) -> Option<Verdict> {
        {
            let (count, since) = &mut *self.0.unsaved.lock();
            (*count, *since) = (*count + 1, if *count == 0 { Instant::now() } else { *since });
        }
        let saved = saved.await;
        let (count, since) = &mut *self.0.unsaved.lock();
        (*count, *since) = (*count - 1, Instant::now());
        saved.ok().map(|(_, verdict)| verdict)
    }

    /// Whether the client has stopped, so that no wait will bring a reply.
    pub(crate) fn is_over(&self, why: &NoReply) -> bool {
        matches!(why, NoReply::Refused(Refusal::Closed | Refusal::Stopped { .. }))
            || matches!(*self.0.client.status().borrow(), Status::Stopped(_))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.line.change_share(|share, _| {
            share.taken.cells -= self.cells;
            share.taken.spare_cells -= self.spare_cells;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_streams_at_once_leave_room_for_about_one_window() {
        let (mut window, flow) = (Window::default(), Flow { piece_cells: 32, window_cells: 200, ..Flow::default() });
        let granted: u32 = (0..500).map(|_| window.spare(flow)).sum();
        assert!((200..200 + 32).contains(&granted), "{granted} cells");
    }
}
