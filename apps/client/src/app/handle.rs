//! One client on a thread of its own, for programs that await its round trips.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use alibi_base::Stamp;
use alibi_net::clock;
use alibi_net::udp::Socket;
use alibi_proof::{Reason, Speed, Timings, Verdict, Waiver};
use alibi_protocol::Findings;
use alibi_protocol::advice::Forecast;
use alibi_protocol::service::{Reply, Request};
use alibi_records::receipts::{ClaimId, Day, ItemTag};
use alibi_records::word::KeyStart;
use anyhow::Context;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{broadcast, oneshot, watch};

use super::{following, town};
use crate::driver::Word;
use crate::{ClientId, Driver, Event, Flow, Offer, Outlook, Profile, Refusal, Reporter};

/// How soon a client notices that another command has set or confirmed her town, and an idle one anything else.
const TOWN_POLL: Duration = Duration::from_millis(500);
const BELLS_QUEUED: usize = 256;

/// A running client. Its clones share one session, which [`Self::close`] ends.
#[derive(Clone)]
pub struct Client {
    orders: Arc<dyn Fn(Order) + Send + Sync>,
    status: watch::Receiver<Status>,
    flow: watch::Receiver<Flow>,
    last_sent: watch::Receiver<Option<String>>,
    speed: watch::Receiver<Option<Speed>>,
    waived: watch::Receiver<Waiver>,
    bells: broadcast::Sender<u64>,
    item: Option<ItemTag>,
}

/// An endpoint's findings, and the anchors that have timed this session's item in its Proved round trips.
pub type Found = (Box<Findings>, BTreeSet<KeyStart>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Status {
    Starting,
    Ready(Outlook),
    Blocked(Refusal),
    /// Only for a client whose purpose that is.
    Forecast(Forecast),
    /// The thread has ended. An error says what was left undone.
    Stopped(Result<(), Unfinished>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unfinished {
    #[error("the log has not yet saved everything; the rest is kept, and goes with the next command that connects")]
    Unsaved,
    #[error("the client stopped: {0}")]
    Failed(String),
}

/// The three stages of a round trip. Each may be awaited or dropped by itself, and none cancels the round trip.
/// A stage fails if it will never come: after a refusal, or once the client has stopped.
pub struct Trip {
    pub reply: oneshot::Receiver<Result<Reply, NoReply>>,
    /// The client's own verdict, and the times if every cell had one. A message that had to be sent again is Unproved.
    /// Proved is told only once the claim is in her home or in the log, so it gets a receipt even if the program is killed.
    pub verdict: oneshot::Receiver<(Verdict, Option<Timings>)>,
    /// The log's verdict and the first attempt's receipt, once every attempt's is saved.
    pub saved: oneshot::Receiver<(ClaimId, Verdict)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoReply {
    #[error("nothing was sent: {0}")]
    Refused(Refusal),
    #[error("the request left and may have arrived, but no reply came")]
    Lost,
}

struct Waiters {
    reply: Option<oneshot::Sender<Result<Reply, NoReply>>>,
    verdict: Option<oneshot::Sender<(Verdict, Option<Timings>)>>,
    saved: oneshot::Sender<(ClaimId, Verdict)>,
    /// Whether a Proved verdict waits for its claim to be kept.
    is_careful: bool,
    /// One that does, with its claim and its times.
    proved: Option<(ClaimId, Verdict, Option<Timings>)>,
    /// The attempts that are yet to be refused or saved.
    attempts: u32,
    /// The first attempt's receipt. If there was another, this one is Unproved.
    receipt: Option<(ClaimId, Verdict)>,
}

impl Waiters {
    /// Takes an event of the `first` attempt, or of a later one.
    fn hear(&mut self, event: Event, first: bool) {
        self.attempts -= u32::from(matches!(event, Event::Refused { .. } | Event::Saved { .. }));
        let reply = match event {
            Event::Refused { cause, .. } => Err(if first { NoReply::Refused(cause) } else { NoReply::Lost }),
            Event::Replied { reply, .. } => Ok(reply),
            Event::Ended { id, verdict, timings, retry, .. } => {
                if first && verdict.is_proved() && self.is_careful {
                    self.proved = Some((id, verdict, timings));
                } else if first {
                    self.verdict.take().map(|waiter| waiter.send((verdict, timings)));
                }
                if retry.is_some() {
                    return self.attempts += 1;
                }
                Err(NoReply::Lost)
            }
            Event::Saved { id, verdict, .. } if first => {
                self.kept(verdict.reason());
                return self.receipt = Some((id, verdict));
            }
            _ => return,
        };
        self.reply.take().map(|waiter| waiter.send(reply));
    }

    /// Takes word that the claim is kept, and why it is Unproved if it has turned out so.
    fn kept(&mut self, reason: Option<Reason>) {
        if let Some((_, proved, timings)) = self.proved.take() {
            self.verdict.take().map(|waiter| waiter.send((reason.map_or(proved, Verdict::Unproved), timings)));
        }
    }
}

enum Order {
    /// With whether it is a piece.
    Offer(Request, bool, Waiters),
    KeepTo(String),
    Inquire(Option<(ItemTag, Day)>, oneshot::Sender<Found>),
    Close,
    Hush,
    HushWhen(Arc<AtomicBool>),
    Withdraw,
    NoteHandover(oneshot::Sender<()>),
    NoteDelivery,
    Abandon,
}

impl Client {
    pub fn start(reporter: &Reporter, profile: Profile) -> anyhow::Result<Self> {
        Self::start_with(reporter, profile, |_, _| {})
    }

    /// As [`Self::start`], but it is ready only once the log has passed a trial, and so has the service if it is an inbox.
    /// Neither stores anything.
    pub fn examine(reporter: &Reporter, profile: Profile, service: &str) -> anyhow::Result<Self> {
        Self::start_with(reporter, profile, |driver, id| driver.examine(id, service.to_owned()))
    }

    fn start_with(
        reporter: &Reporter,
        profile: Profile,
        set_up: impl FnOnce(&mut Driver, ClientId),
    ) -> anyhow::Result<Self> {
        let town = town::Follower::new(reporter.clone())?;
        let mut follower = following::Follower::new(reporter.clone(), profile);
        let Word { profile, network } = follower.word()?;
        profile.contacts.an_address().context("no relay is known; join with a new invitation")?;
        anyhow::ensure!(
            !profile.contacts.volunteers.is_empty() || reporter.has_connected()?,
            Refusal::NoVolunteerKnown
        );
        let home = reporter.home.path();
        alibi_base::system::check_writable(home)
            .with_context(|| home.display().to_string())
            .context(Refusal::Storage)?;
        let socket = Socket::bind_everywhere(0)?;
        let mut driver = Driver::open(network.clone(), &reporter.home.data(), socket)?;
        let found = reporter.found()?;
        driver.drop_contacts_if(profile.identity.public(), |list| found.replaces(list));
        let ((orders, inbox), item) = (mpsc::channel(), profile.item);
        let (waker, id) =
            (driver.waker()?, driver.add_at(&reporter.home, Word { profile, network }, Box::new(follower))?);
        set_up(&mut driver, id);
        let (told, bells) = (watch::Sender::new(Status::Starting), broadcast::Sender::new(BELLS_QUEUED));
        let (flows, sent_to, speed) = (watch::Sender::default(), watch::Sender::default(), watch::Sender::default());
        let waived = watch::Sender::default();
        let client = Self {
            orders: Arc::new(move |order| {
                orders.send(order).ok();
                waker.wake();
            }),
            status: told.subscribe(),
            flow: flows.subscribe(),
            last_sent: sent_to.subscribe(),
            speed: speed.subscribe(),
            waived: waived.subscribe(),
            bells: bells.clone(),
            item,
        };
        let (town_due, waiters, inquirer, hander) = Default::default();
        let worker =
            Worker { flows, town, town_due, sent_to, speed, waived, driver, id, waiters, inquirer, hander, bells };
        std::thread::Builder::new().name("client".into()).spawn(move || {
            let outcome = worker.run(&inbox, &told).unwrap_or_else(|error| Err(Unfinished::Failed(error.to_string())));
            told.send_replace(Status::Stopped(outcome));
        })?;
        Ok(client)
    }

    /// A client with no network, whose requests this answers.
    #[cfg(any(test, feature = "scripted"))]
    pub fn answering(answer: impl Fn(Request) -> Result<Reply, NoReply> + Send + Sync + 'static) -> Self {
        let orders = Arc::new(move |order| {
            if let Order::Offer(request, _, Waiters { reply: Some(reply), .. }) = order {
                reply.send(answer(request)).ok();
            }
        });
        let (flow, last_sent) = (watch::channel(Flow::default()).1, watch::channel(None).1);
        Self {
            orders,
            status: watch::channel(Status::Starting).1,
            flow,
            last_sent,
            speed: watch::channel(None).1,
            waived: watch::Sender::default().subscribe(),
            bells: broadcast::Sender::new(1),
            item: None,
        }
    }

    /// Starts a round trip. Any number may be in flight; they leave in order, and may end in any.
    pub fn round_trip(&self, request: Request) -> Trip {
        self.offer(request, true, false)
    }

    /// For a stream: the verdict comes at once, and must count for nothing until it is saved. See [`Offer::is_piece`].
    pub fn paced_round_trip(&self, request: Request, is_piece: bool) -> Trip {
        self.offer(request, false, is_piece)
    }

    fn offer(&self, request: Request, is_careful: bool, is_piece: bool) -> Trip {
        let (reply, verdict, saved) = (oneshot::channel(), oneshot::channel(), oneshot::channel());
        let waiters = Waiters {
            reply: Some(reply.0),
            verdict: Some(verdict.0),
            saved: saved.0,
            is_careful,
            proved: None,
            attempts: 1,
            receipt: None,
        };
        self.order(Order::Offer(request, is_piece, waiters));
        Trip { reply: reply.1, verdict: verdict.1, saved: saved.1 }
    }

    /// How much her streams should have in flight.
    pub fn flow(&self) -> &watch::Receiver<Flow> {
        &self.flow
    }

    /// The bureau that the latest round trip left for.
    pub fn last_bureau(&self) -> Option<String> {
        self.last_sent.borrow().clone()
    }

    /// The speed that all of its saved Proved round trips rule out, once it has one.
    pub fn speed(&self) -> Option<Speed> {
        *self.speed.borrow()
    }

    /// All that was waived for any round trip that has left. No verdict says anything of that.
    pub fn waived(&self) -> Waiver {
        self.waived.borrow().clone()
    }

    /// The one that its session names.
    pub fn item(&self) -> Option<ItemTag> {
        self.item
    }

    /// From now on, nothing goes to any bureau but this.
    pub fn keep_to(&self, bureau: String) {
        self.order(Order::KeepTo(bureau));
    }

    /// Asks for the disowned anchors, and what the log has of her other sessions for an item with this first day. It waits
    /// for as long as a node is silent. `None` once the client has stopped, or has been given another inquiry.
    pub async fn inquire(&self, item: Option<(ItemTag, Day)>) -> Option<Found> {
        let (answer, answered) = oneshot::channel();
        self.order(Order::Inquire(item, answer));
        answered.await.ok()
    }

    /// Changes with each new circuit, and each new reason for having none.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// The streams that the endpoint says have something to fetch. A bell may be lost.
    pub fn bells(&self) -> broadcast::Receiver<u64> {
        self.bells.subscribe()
    }

    /// Waits until payload can leave, or it is known why not. That takes 10 s at most.
    pub async fn ready(&self) -> Result<Outlook, Refusal> {
        match self.status().wait_for(|status| *status != Status::Starting).await.as_deref() {
            Ok(Status::Ready(outlook)) => Ok(outlook.clone()),
            Ok(Status::Blocked(cause)) => Err(cause.clone()),
            _ => Err(Refusal::Closed),
        }
    }

    /// Takes no more round trips. The session's count then goes to the log together with its last claims.
    pub fn finish(&self) {
        self.order(Order::Close);
    }

    /// No round trip that has not left yet ever does, unless it closes a stream.
    pub fn hush(&self) {
        self.order(Order::Hush);
    }

    /// Hushes it as soon as the flag is set, which a signal's handler can do before any task has run.
    pub fn hush_when(&self, flag: Arc<AtomicBool>) {
        self.order(Order::HushWhen(flag));
    }

    /// As [`Self::finish`], and those that have not left yet never do.
    pub fn withdraw(&self) {
        self.order(Order::Withdraw);
    }

    /// Has the log note that a bureau has every piece of the session's item, and waits until that is saved. `None` once the
    /// client has stopped.
    pub async fn note_handover(&self) -> Option<()> {
        let (tell, saved) = oneshot::channel();
        self.order(Order::NoteHandover(tell));
        saved.await.ok()
    }

    /// Has the log note that the session's item is stored. Call it before the session is closed.
    pub fn note_delivery(&self) {
        self.order(Order::NoteDelivery);
    }

    /// Waits for every receipt and the session's count to be saved. After `patience`, what is in flight is Unproved,
    /// and what is unsaved stays on disk for the next start.
    pub async fn close(&self, patience: Duration) -> Result<(), Unfinished> {
        self.finish();
        if tokio::time::timeout(patience, self.stopped()).await.is_err() {
            self.order(Order::Abandon);
        }
        self.stopped().await
    }

    async fn stopped(&self) -> Result<(), Unfinished> {
        match self.status().wait_for(|status| matches!(status, Status::Stopped(_))).await.as_deref() {
            Ok(Status::Stopped(outcome)) => outcome.clone(),
            _ => Err(Unfinished::Failed("its thread is gone".into())),
        }
    }

    /// An order to a stopped client is dropped, and with it whatever waits on it.
    fn order(&self, order: Order) {
        (self.orders)(order);
    }
}

struct Worker {
    driver: Driver,
    id: ClientId,
    town: town::Follower,
    town_due: Stamp,
    waiters: HashMap<u64, Waiters>,
    inquirer: Option<oneshot::Sender<Found>>,
    hander: Option<oneshot::Sender<()>>,
    flows: watch::Sender<Flow>,
    sent_to: watch::Sender<Option<String>>,
    speed: watch::Sender<Option<Speed>>,
    waived: watch::Sender<Waiver>,
    bells: broadcast::Sender<u64>,
}

impl Worker {
    fn run(
        mut self,
        orders: &mpsc::Receiver<Order>,
        told: &watch::Sender<Status>,
    ) -> io::Result<Result<(), Unfinished>> {
        let mut tags = 1..;
        let (mut abandoned, mut stop) = (false, None::<Arc<AtomicBool>>);
        while !abandoned && !self.driver.is_closed() {
            loop {
                let order = orders.try_recv();
                if stop.take_if(|flag| flag.load(Ordering::SeqCst)).is_some() {
                    self.driver.hush(self.id);
                }
                match order {
                    Ok(Order::Offer(request, is_piece, waiters)) => {
                        let tag = tags.next().expect("the range is endless");
                        self.waiters.insert(tag, waiters);
                        self.driver.offer(self.id, Offer { tag, request, is_piece });
                    }
                    Ok(Order::KeepTo(bureau)) => self.driver.keep_to(self.id, &bureau),
                    Ok(Order::Inquire(item, answer)) => {
                        self.inquirer = Some(answer);
                        self.driver.inquire(self.id, item);
                    }
                    Ok(Order::Close) => self.driver.close(self.id),
                    Ok(Order::Hush) => self.driver.hush(self.id),
                    Ok(Order::HushWhen(flag)) => stop = Some(flag),
                    Ok(Order::Withdraw) => self.driver.withdraw(self.id),
                    Ok(Order::NoteHandover(tell)) => {
                        self.hander = Some(tell);
                        self.driver.note_handover(self.id);
                    }
                    Ok(Order::NoteDelivery) => self.driver.note_delivery(self.id),
                    Ok(Order::Abandon) | Err(mpsc::TryRecvError::Disconnected) => {
                        self.driver.abandon(self.id);
                        abandoned = true;
                        break;
                    }
                    Err(mpsc::TryRecvError::Empty) => break,
                }
            }
            self.look_at_home();
            let wait = if abandoned { Duration::ZERO } else { TOWN_POLL };
            self.driver.poll(wait, |_, _, event| {
                if let (Event::Sent { .. }, Status::Ready(outlook)) = (&event, &*told.borrow()) {
                    self.sent_to.send_replace(Some(outlook.bureau.clone()));
                }
                if let Event::Sent { waived, .. } = &event
                    && !waived.is_empty()
                {
                    self.waived.send_modify(|all| *all = all.and(waived));
                }
                if let Event::Saved { tag: Some(_), speed: Some(speed), .. } = event {
                    self.speed.send_modify(|weakest| *weakest = Some(weakest.map_or(speed, |it| it.min(speed))));
                }
                if let Event::Flow(flow) = event {
                    self.flows.send_replace(flow);
                }
                if let Event::HandedOver = event {
                    self.hander.take().map(|waiter| waiter.send(()));
                }
                if let Event::Findings(findings, anchors) = event {
                    return drop(self.inquirer.take().map(|waiter| waiter.send((findings, anchors))));
                }
                pass_on(event, &mut self.waiters, told, &self.bells);
            })?;
            self.tell_kept();
        }
        let closed = self.driver.is_closed();
        self.driver.close_store()?;
        self.tell_kept();
        Ok(if closed { Ok(()) } else { Err(Unfinished::Unsaved) })
    }

    fn look_at_home(&mut self) {
        if self.town_due <= clock::now() {
            self.town_due = clock::now() + TOWN_POLL;
            self.driver.look_at_store();
            if self.town.has_news() {
                self.driver.confirm(self.id, self.town.hint());
            }
        }
    }

    fn tell_kept(&mut self) {
        let kept: HashMap<_, _> = self.driver.kept_claims().collect();
        for waiters in self.waiters.values_mut().take_while(|_| !kept.is_empty()) {
            waiters.proved.and_then(|(id, ..)| kept.get(&id)).into_iter().for_each(|reason| waiters.kept(*reason));
        }
    }
}

/// Whoever asked may have stopped listening, which changes nothing.
fn pass_on(
    event: Event,
    waiters: &mut HashMap<u64, Waiters>,
    told: &watch::Sender<Status>,
    bells: &broadcast::Sender<u64>,
) {
    let offer = match event {
        Event::Refused { tag, .. } | Event::Replied { tag, .. } | Event::Ended { tag, .. } => Some(tag),
        Event::Saved { tag, .. } => tag,
        _ => None,
    };
    if let Some(Entry::Occupied(mut entry)) = offer.map(|tag| waiters.entry(tag % Offer::TAGS)) {
        entry.get_mut().hear(event, offer < Some(Offer::TAGS));
        if entry.get().attempts == 0
            && let Waiters { saved, receipt: Some(receipt), .. } = entry.remove()
        {
            saved.send(receipt).ok();
        }
        return;
    }
    match event {
        Event::Bell { stream } => drop(bells.send(stream)),
        Event::Ready(outlook) => drop(told.send_replace(Status::Ready(outlook))),
        Event::Forecast(forecast) => drop(told.send_replace(Status::Forecast(forecast))),
        Event::Blocked(cause) => drop(told.send_replace(Status::Blocked(cause))),
        _ => {}
    }
}
