//! The app's side of a loan.

use std::fs::File;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alibi_protocol::Contacts;
use alibi_protocol::mail::read_frame;
use alibi_records::Network;
use alibi_records::receipts::LENT_FOR;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::wire::{self, Ask, Call, HEARTBEAT, MAX_FRAME_BYTES, Terms, Told};
use crate::platform::standing_counts::StandingCounts;
use crate::{Client, NoReply, Profile, Reporter, Settings, Status, Trip};

const CLOSE_PATIENCE: Duration = Duration::from_secs(15);
const ACCEPT_WAIT: Duration = Duration::from_millis(200);
/// Each client has threads and open files. Commands beyond these start their own.
const MOST_LENT: usize = 16;
const MOST_IDLE: usize = 16;

/// The socket at which her commands find the app.
pub struct Lender {
    listener: UnixListener,
    stock: Arc<Stock>,
    /// While it is open, no new home can get the number by which the socket is named.
    _home: File,
}

struct Stock {
    reporter: Reporter,
    stop: CancellationToken,
    places: Semaphore,
    /// Each with a ticket, by which the task that put it back finds it again.
    idle: Mutex<Vec<(Ticket, Basis, Client)>>,
}

/// A number, and when the session closes. Later commands do not put that off, since an audit may be waiting for its count.
type Ticket = (u64, Instant);

/// All that a client was started from.
#[derive(PartialEq)]
struct Basis {
    terms: Terms,
    network: Network,
    contacts: Arc<Contacts>,
    start_anywhere: bool,
}

impl Lender {
    /// It fails if another app of this home is lending.
    pub fn bind(reporter: Reporter, stop: CancellationToken) -> std::io::Result<Self> {
        let _home = File::open(reporter.home.path())?;
        let address = SocketAddr::from_abstract_name(wire::name(&reporter.home)?)?;
        let listener = std::os::unix::net::UnixListener::bind_addr(&address)?;
        listener.set_nonblocking(true)?;
        Ok(Self {
            listener: listener.try_into()?,
            stock: Arc::new(Stock { reporter, stop, places: Semaphore::new(MOST_LENT), idle: Mutex::default() }),
            _home,
        })
    }

    /// Lends until it is stopped, and then closes every session.
    pub async fn serve(self) {
        let (Self { listener, stock, _home }, mut loans) = (self, JoinSet::new());
        loans.spawn(stock.clone().close_what_was_left());
        while let Some(accepted) = stock.stop.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((command, _)) if wire::is_own(&command) && !stock.stop.is_cancelled() => {
                    _ = loans.spawn(stock.clone().answer(command))
                }
                Ok(_) => {}
                Err(_) => sleep(ACCEPT_WAIT).await,
            }
            while loans.try_join_next().is_some() {}
        }
        drop(listener);
        loans.join_all().await;
    }
}

impl Stock {
    /// Sends the counts that a killed app left, since no command may come for long.
    async fn close_what_was_left(self: Arc<Self>) -> anyhow::Result<()> {
        let mut left = StandingCounts::inherit(&self.reporter.identity, &self.reporter.home)?.1;
        let Some(policy) = left.pop().map(|count| count.context().context().policy.clone()) else { return Ok(()) };
        let profile = self.reporter.profile(Settings { policy: Some(policy), ..Settings::default() }, None)?;
        close(Some(Client::start(&self.reporter, profile)?)).await;
        Ok(())
    }

    /// After a failure the command starts a client of its own, and so learns the cause.
    async fn answer(self: Arc<Self>, mut command: UnixStream) -> anyhow::Result<()> {
        let terms = match timeout(LENT_FOR, read_frame(&mut command, MAX_FRAME_BYTES)).await?? {
            Call::Key => return Ok(command.write_all(&self.reporter.identity.seed()).await?),
            Call::Borrow(terms) => terms,
        };
        let place = self.places.try_acquire()?;
        let (reporter, profile) = self.read_home(terms.clone())?;
        let (network, contacts) = (reporter.network.clone(), profile.contacts.clone());
        let basis = Basis { terms, network, contacts, start_anywhere: profile.start_anywhere };
        let (client, closes_at) = match self.take(|(_, its, client)| *its == basis && is_ready(client)) {
            Some(((_, closes_at), _, client)) => (client, Some(closes_at)),
            None => (Client::start_to_lend(&reporter, profile)?, None),
        };
        let (told, asks) = wire::channels(command);
        let beats = told.downgrade();
        tokio::spawn(async move {
            sleep(HEARTBEAT).await;
            while beats.upgrade().is_some_and(|told| told.send(Told::Alive).is_ok()) {
                sleep(HEARTBEAT).await;
            }
        });
        let mut loan = Loan::new(client.clone(), told.clone());
        if self.stop.run_until_cancelled(loan.run(asks)).await != Some(Ending::Returned) {
            client.withdraw();
            let closed = client.close(CLOSE_PATIENCE).await;
            loan.trips.join_all().await;
            told.send(Told::Status(Status::Stopped(closed))).ok();
            return Ok(());
        }
        let ticket = (rand::random(), closes_at.unwrap_or(Instant::now() + LENT_FOR));
        let oldest = self.put_back(ticket, basis, client);
        told.send(Told::Status(Status::Stopped(Ok(())))).ok();
        drop((loan, told, place));
        let linger = async {
            timeout_at(ticket.1, self.stop.cancelled()).await.ok();
            close(self.take(|(its, ..)| *its == ticket).map(|(.., client)| client)).await
        };
        tokio::join!(close(oldest), linger);
        Ok(())
    }

    /// Returns the one that there is then no room for.
    fn put_back(&self, ticket: Ticket, basis: Basis, client: Client) -> Option<Client> {
        let mut idle = self.idle.lock();
        idle.push((ticket, basis, client));
        (idle.len() > MOST_IDLE).then(|| idle.remove(0).2)
    }

    /// The one that was put back last, so that any others can close.
    fn take(&self, is_wanted: impl Fn(&(Ticket, Basis, Client)) -> bool) -> Option<(Ticket, Basis, Client)> {
        let mut idle = self.idle.lock();
        idle.iter().rposition(is_wanted).map(|place| idle.remove(place))
    }

    /// Her other commands may have changed it since the app started.
    fn read_home(
        &self,
        Terms { timing, bureaus, policy, max_unproved, story }: Terms,
    ) -> anyhow::Result<(Reporter, Profile)> {
        let reporter = Reporter::open_with(self.reporter.home.clone(), Some(self.reporter.identity.clone()))?;
        let profile = reporter.profile(Settings { policy: Some(policy), ..Settings::default() }, story)?;
        Ok((reporter, Profile { timing, bureaus, max_unproved, stop_after: None, ..profile }))
    }
}

/// A count that is not saved stays in her home, for her next client.
async fn close(client: Option<Client>) {
    if let Some(client) = client {
        client.close(CLOSE_PATIENCE).await.ok();
    }
}

fn is_ready(client: &Client) -> bool {
    matches!(*client.status().borrow(), Status::Ready(_))
}

#[derive(PartialEq)]
enum Ending {
    /// Every receipt is saved, and the client can serve another command.
    Returned,
    Spent,
}

struct Loan {
    client: Client,
    told: UnboundedSender<Told>,
    trips: JoinSet<()>,
    unanswered: Arc<AtomicUsize>,
    is_hushed: bool,
    is_closing: bool,
    /// The client has been given an order that would bind its next command too.
    is_spent: bool,
}

impl Loan {
    fn new(client: Client, told: UnboundedSender<Told>) -> Self {
        let (trips, unanswered) = Default::default();
        Self { client, told, trips, unanswered, is_hushed: false, is_closing: false, is_spent: false }
    }

    async fn run(&mut self, mut asks: UnboundedReceiver<Ask>) -> Ending {
        let (mut status, mut flow, mut bells) = (self.client.status(), self.client.flow().clone(), self.client.bells());
        status.mark_changed();
        flow.mark_changed();
        loop {
            tokio::select! {
                biased;
                changed = status.changed() => match (changed, status.borrow_and_update().clone()) {
                    (Err(_), _) | (_, Status::Stopped(_)) => return Ending::Spent,
                    (_, status) => drop(self.told.send(Told::Status(status))),
                },
                Ok(()) = flow.changed() => drop(self.told.send(Told::Flow(*flow.borrow_and_update()))),
                Ok(stream) = bells.recv() => drop(self.told.send(Told::Bell(stream))),
                Some(_) = self.trips.join_next() => {}
                ask = asks.recv() => match ask {
                    Some(ask) => self.obey(ask).await,
                    None => return Ending::Spent,
                },
            }
            if self.is_closing && self.trips.is_empty() {
                if !self.is_spent && is_ready(&self.client) {
                    return Ending::Returned;
                }
                self.is_spent = true;
                self.client.finish();
            }
        }
    }

    async fn obey(&mut self, ask: Ask) {
        self.is_hushed |= matches!(ask, Ask::Hush);
        // A hush cannot be taken back, so the client hears of it only if there is something to hold back.
        if self.is_hushed && (matches!(ask, Ask::Offer { .. }) || self.unanswered.load(Ordering::SeqCst) > 0) {
            self.is_spent = true;
            self.client.hush();
        }
        match ask {
            Ask::Offer { number, request, is_careful } => self.follow(number, self.client.offer(request, is_careful)),
            Ask::KeepTo(bureau) => {
                self.is_spent = true;
                self.client.keep_to(bureau);
            }
            Ask::Hush => {}
            Ask::Close => {
                self.is_closing = true;
                self.client.await_receipts().await;
            }
            Ask::Abandon => drop(self.client.close(Duration::ZERO).await),
        }
    }

    fn follow(&mut self, number: u64, trip: Trip) {
        let (client, told, unanswered) = (self.client.clone(), self.told.clone(), self.unanswered.clone());
        unanswered.fetch_add(1, Ordering::SeqCst);
        self.trips.spawn(async move {
            if let Ok(reply) = trip.reply.await {
                unanswered.fetch_sub(1, Ordering::SeqCst);
                // After a refusal, the last to leave may have been another command's.
                let sent_to = client.last_sent().filter(|_| !matches!(reply, Err(NoReply::Refused(_))));
                told.send(Told::Reply { number, reply, sent_to }).ok();
            }
            if let Ok(verdict) = trip.verdict.await {
                told.send(Told::Verdict { number, verdict }).ok();
            }
            let saved = trip.saved.await.ok();
            told.send(Told::Ended { number, saved }).ok();
        });
    }
}
