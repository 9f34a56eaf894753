//! A command's side of a loan.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alibi_base::{Home, Identity};
use alibi_protocol::upload::frame;
use foldhash::HashMap;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::wire::{self, Ask, Call, HEARTBEAT, Terms, Told};
use crate::app::handle::{Order, Tellers, Waiters};
use crate::{Client, Profile, Reporter, Status, Unfinished};

/// An app that is slower than this has been stopped or is stuck, and the command does without it.
const PATIENCE: Duration = Duration::from_secs(3);

/// Whether her app is running, and has her key.
pub fn is_lending(home: &Home) -> bool {
    connect(home).is_some()
}

pub fn key_from_app(home: &Home) -> Option<Identity> {
    let (mut app, mut seed) = (call(home, &Call::Key)?, [0; _]);
    app.read_exact(&mut seed).ok().map(|()| Identity::from_seed(seed))
}

fn connect(home: &Home) -> Option<UnixStream> {
    // It must not wait on a stranger who has taken the name.
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?;
    rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(wire::name(home).ok()?.as_bytes()).ok()?).ok()?;
    wire::is_own(&socket).then(|| socket.into())
}

fn call(home: &Home, call: &Call) -> Option<UnixStream> {
    let mut app = connect(home)?;
    app.set_nonblocking(false)
        .and(app.set_read_timeout(Some(PATIENCE)))
        .and(app.set_write_timeout(Some(PATIENCE)))
        .ok()?;
    app.write_all(&frame(call)).ok().map(|()| app)
}

impl Client {
    /// Borrows a client from her app, or else starts one. Closing a borrowed one waits for its receipts, and leaves
    /// the session's count to the app.
    pub async fn borrow_or_start(reporter: &Reporter, profile: Profile) -> anyhow::Result<Self> {
        let Some(borrowed) = Self::borrow(&reporter.home, &profile).await else {
            return Self::start(reporter, profile);
        };
        reporter.damage().iter().for_each(|notice| tracing::warn!("{notice}"));
        Ok(borrowed)
    }

    async fn borrow(home: &Home, profile: &Profile) -> Option<Self> {
        let app = call(home, &Call::Borrow(Terms::of(profile)?))?;
        let app = app.set_nonblocking(true).and_then(|()| tokio::net::UnixStream::from_std(app)).ok()?;
        let (asks, mut told) = wire::channels(app);
        // Nothing is offered before this answer, so an app that wakes later has nothing to send.
        let first = tokio::time::timeout(PATIENCE, told.recv()).await.ok()??;
        let (order, orders) = unbounded_channel();
        let (client, tellers) = Self::over(move |it| drop(order.send(it)));
        let mut loan = Borrowed { asks, tellers, waiters: HashMap::default(), offers: 0, stop: None };
        loan.hear(first);
        tokio::spawn(loan.run(orders, told));
        Some(client)
    }
}

struct Borrowed {
    asks: UnboundedSender<Ask>,
    tellers: Tellers,
    waiters: HashMap<u64, Waiters>,
    offers: u64,
    stop: Option<Arc<AtomicBool>>,
}

impl Borrowed {
    async fn run(mut self, mut orders: UnboundedReceiver<Order>, mut told: UnboundedReceiver<Told>) {
        let mut is_abandoned = false;
        let gone = || {
            Told::Status(Status::Stopped(Err(Unfinished::Failed("your app, which ran it, is gone or stopped".into()))))
        };
        while !matches!(*self.tellers.status.borrow(), Status::Stopped(_)) {
            tokio::select! {
                order = orders.recv() => {
                    let Some(order) = order else { return };
                    is_abandoned |= matches!(order, Order::Abandon);
                    self.pass_on(order);
                }
                told = told.recv() => self.hear(told.unwrap_or_else(gone)),
                () = tokio::time::sleep(if is_abandoned { PATIENCE } else { 4 * HEARTBEAT }) => self.hear(gone()),
            }
        }
    }

    fn pass_on(&mut self, order: Order) {
        let ask = |ask| drop(self.asks.send(ask));
        if self.stop.take_if(|flag| flag.load(Ordering::SeqCst)).is_some() {
            ask(Ask::Hush);
        }
        match order {
            Order::Offer(request, waiters) => {
                self.offers += 1;
                ask(Ask::Offer { number: self.offers, request, is_careful: waiters.is_careful });
                self.waiters.insert(self.offers, waiters);
            }
            Order::KeepTo(bureau) => ask(Ask::KeepTo(bureau)),
            Order::Close => ask(Ask::Close),
            Order::Hush => ask(Ask::Hush),
            Order::HushWhen(flag) => self.stop = Some(flag),
            Order::Withdraw => [Ask::Hush, Ask::Close].into_iter().for_each(ask),
            Order::Abandon => ask(Ask::Abandon),
            // No session that names an item is lent, and none is lent on.
            Order::Attempts(..) | Order::NoteDelivery | Order::AwaitReceipts(_) => {}
        }
    }

    fn hear(&mut self, told: Told) {
        match told {
            Told::Alive => {}
            Told::Status(status) => drop(self.tellers.status.send_replace(status)),
            Told::Flow(flow) => drop(self.tellers.flow.send_replace(flow)),
            Told::Bell(stream) => drop(self.tellers.bells.send(stream)),
            Told::Reply { number, reply, sent_to } => {
                self.tellers.last_sent.send_modify(|last| *last = sent_to.or(last.take()));
                self.waiters.get_mut(&number).and_then(|it| it.reply.take()).map(|waiter| waiter.send(reply));
            }
            Told::Verdict { number, verdict } => {
                self.waiters.get_mut(&number).and_then(|it| it.verdict.take()).map(|waiter| waiter.send(verdict));
            }
            Told::Ended { number, saved } => {
                self.waiters.remove(&number).zip(saved).map(|(waiters, saved)| waiters.saved.send(saved));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_command_waits_for_its_app_only_while_that_shows_life() {
        let ((asks, _asked), (tell, told), (order, orders)) =
            (unbounded_channel(), unbounded_channel(), unbounded_channel());
        let (_client, tellers) = Client::over(move |it| drop(order.send(it)));
        let loan = tokio::spawn(
            Borrowed { asks, tellers, waiters: HashMap::default(), offers: 0, stop: None }.run(orders, told),
        );
        for _ in 0..20 {
            tokio::time::sleep(HEARTBEAT).await;
            tell.send(Told::Alive).unwrap();
        }
        assert!(tokio::time::timeout(5 * HEARTBEAT, loan).await.is_ok());
    }
}
