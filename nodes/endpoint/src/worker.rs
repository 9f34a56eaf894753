//! One thread's loop: its socket, its circuits, and the answers that come back for them.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::Update;
use alibi_directory::calls::Enrolment;
use alibi_directory::desk::GetMasthead;
use alibi_log::{SHARD_SILENCE, Submission, Submitter};
use alibi_net::clock;
use alibi_net::udp::{Arrivals, Inbox, Lane, Outbox, Socket};
use alibi_onion::endpoint::Handle;
use alibi_onion::{Incoming, NodeKeys, Outgoing};
use alibi_protocol::service::{Failure, Reply, Request, ServiceList};
use alibi_protocol::{Dismissal, Down};
use alibi_records::receipts::{self, NotSaved, Run, RunId, Saved};
use alibi_records::roster::Role;
use alibi_stream::Bell;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use smallvec::SmallVec;
use tokio::sync::{broadcast, mpsc};

use crate::ailments::Ailments;
use crate::backend::Backend;
use crate::config::{Config, Protocol};
use crate::errands::Errands;
use crate::exit::Exit;
use crate::framed::Framed;
use crate::newsroom::masthead;
use crate::porch::{Held, Porch};
use crate::saves::{Asked, Saves};
use crate::services::Services;
use crate::{Asker, Errand, Question, Reception, Waiting};

/// How often a worker that is awake anyway looks at its registration, its ailments and what is overdue.
const TICK: Duration = Duration::from_millis(200);
/// How much longer it sleeps before it wakes for that alone, if nothing has happened since the last time.
const DOZE: Duration = Duration::from_secs(3);
/// Each run that is under way makes a new one wait this much longer for others to share its call, up to the longest. So a
/// lone run leaves at once, and a slow log or a crowd's repeats bring fuller calls and not more of them.
const CROWDING: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];
/// Enough for an election in the directory.
const LOOK_UP_TIME: Duration = Duration::from_secs(3);

/// What an errand came back with. The circuits bound how many are under way.
enum Done {
    Reply(Asker, Reply),
    Control(Option<Down>, Waiting),
    LookUp(PublicKey, Result<Enrolment, Dismissal>),
    Directory { updates: broadcast::Receiver<Update>, roster_changed: bool },
}

type Outcomes = Vec<(RunId, Result<Saved, NotSaved>)>;

struct Worker {
    backend: Arc<Backend>,
    ailments: Arc<Ailments>,
    services: Rc<Services>,
    framed: Vec<(String, Framed<Asker>)>,
    circuits: Reception,
    arrivals: Arrivals,
    porch: Porch,
    /// Whether a handshake may have left something to do.
    has_set_up: bool,
    /// The longest that a datagram has lain in the socket since the last tick.
    longest_wait: Option<Duration>,
    next_tick: Stamp,
    tick_leeway: Duration,
    outbox: Outbox,
    errands: Errands<Done>,
    saves: Saves<Waiting>,
    /// What the log has made of those.
    outcomes: mpsc::UnboundedReceiver<Outcomes>,
    back: mpsc::UnboundedSender<Outcomes>,
    /// Streams that have something to fetch, each with its circuit.
    rung: mpsc::UnboundedReceiver<(Handle, u64)>,
    bells: mpsc::UnboundedSender<(Handle, u64)>,
}

/// Runs until the socket fails or the machine has slept, on a thread inside a tokio runtime. The first worker of an
/// endpoint registers it.
pub fn run(
    backend: Arc<Backend>,
    ailments: Arc<Ailments>,
    keys: NodeKeys,
    lane: &Lane,
    config: &Config,
) -> io::Result<()> {
    let (services, exit) = (&config.services, Exit::of(config, backend.clone()));
    let anywhere = exit.is_some().then(|| ServiceList::WEB_EXIT.to_owned());
    let names = services.iter().map(|(name, it)| (name, it.protocol != Protocol::Framed));
    let list = ServiceList::new(Vec::from_iter(names.chain(anywhere.iter().map(|name| (name, true)))).into_iter());
    rustix::thread::set_name(c"circuits")?;
    let (socket, thread) = (lane.socket(), lane.index());
    let framed = services.iter().filter(|(_, service)| service.protocol == Protocol::Framed);
    let ((bells, rung), (back, outcomes)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let mut worker = Worker {
        services: Rc::new(Services::new(services, exit, backend.streams.clone(), backend.stored.clone())),
        framed: framed.map(|(name, service)| (name.clone(), Framed::new(service.address.clone()))).collect(),
        circuits: Reception::new(backend.key, keys, backend.directory.admissions().clone(), &mut rand::rng())
            .sharing(backend.senders.clone(), backend.pulse.clone(), thread == 0)
            .serving(list),
        backend,
        ailments,
        arrivals: Arrivals::new()?,
        porch: Porch::default(),
        has_set_up: false,
        longest_wait: None,
        next_tick: Stamp::default(),
        tick_leeway: Duration::ZERO,
        outbox: Outbox::default(),
        errands: Errands::new(lane.bell().clone()),
        saves: Saves::default(),
        outcomes,
        back,
        rung,
        bells,
    };
    worker.circuits.see_date(clock::wall(), worker.backend.started);
    worker.follow(worker.backend.directory.subscribe());
    let (mut inbox, mut ready, mut now) = (Inbox::default(), Vec::new(), clock::now());
    while !worker.circuits.has_slept() {
        worker.wait(lane, now, &mut ready)?;
        let is_behind = ready[0] && lane.receive(&mut inbox)?;
        now = if ready[0] { worker.receive(&mut inbox) } else { clock::now() };
        if ready[1] {
            lane.bell().reset();
            now = if lane.take_over(&mut inbox) { worker.receive(&mut inbox) } else { now };
        }
        worker.read_services(&ready[2..]);
        worker.act(now, ready[1]);
        let is_tick = now >= worker.next_tick;
        worker.tick_leeway = if is_tick { worker.tick(lane, now) } else { worker.tick_leeway.min(TICK) };
        worker.write_services();
        worker.transmit(socket);
        is_tick.then(|| worker.publish_metrics(thread, now));
        worker.set_up_one(now, is_behind);
    }
    Ok(())
}

/// A question that only reads is dropped at its next step once its circuit has closed.
async fn ask(backend: &Backend, question: Question, waiting: &Waiting) -> Option<Down> {
    let only_reads = matches!(question, Question::Plan { .. } | Question::Lease(_) | Question::Contacts { .. });
    let mut answer = pin!(backend.answer(question));
    poll_fn(|cx| if only_reads && waiting.has_gone() { Poll::Ready(None) } else { answer.as_mut().poll(cx) }).await
}

fn replier(circuits: &mut Reception) -> impl FnMut(Asker, Result<&[u8], Failure>) {
    |asker, body| circuits.reply(asker, &body.map_or_else(Reply::Failed, |body| Reply::Body(body.to_vec())))
}

impl Worker {
    /// Notes which are `ready`: the socket, the bell, and each framed service that is connected.
    fn wait(&mut self, lane: &Lane, turn_began: Stamp, ready: &mut Vec<bool>) -> io::Result<()> {
        let timers = self.circuits.deadline().into_iter().chain(self.porch.deadline());
        let due = timers.fold(self.next_tick + self.tick_leeway, Stamp::min);
        let is_idle = !std::mem::take(&mut self.has_set_up) && due > turn_began;
        let timeout = Timespec::try_from(if is_idle { clock::until(due) } else { Duration::ZERO }).ok();
        let own = [PollFd::new(lane.socket(), PollFlags::IN), PollFd::new(lane.bell(), PollFlags::IN)];
        let services = self.framed.iter().filter_map(|(_, framed)| framed.interest());
        let mut sources: SmallVec<[_; 4]> = own.into_iter().chain(services).collect();
        rustix::io::retry_on_intr(|| poll(&mut sources, timeout.as_ref()))?;
        ready.clear();
        ready.extend(sources.iter().map(|source| !source.revents().is_empty()));
        Ok(())
    }

    /// All that can wait for a while, so that no other turn touches it. Returns how late the next time may be.
    #[cold]
    fn tick(&mut self, lane: &Lane, now: Stamp) -> Duration {
        let (is_first, is_ailing) = (lane.index() == 0, self.ailments.any());
        self.circuits.ail(is_ailing, now);
        (is_first && is_ailing).then(|| lane.ring_others());
        self.saves.any_takes(SHARD_SILENCE, now).then(|| self.ailments.doubt_reach());
        self.framed.iter_mut().for_each(|(_, framed)| framed.expire(now, &mut replier(&mut self.circuits)));
        self.next_tick = now + TICK;
        let until_registering = if is_first { self.register(now).at_least_since(self.next_tick) } else { DOZE };
        until_registering.min(if is_ailing || self.saves.count() > 0 { TICK } else { DOZE })
    }

    fn stand(&mut self, now: Stamp) {
        let confirmation = &self.backend.confirmation;
        self.circuits.stand(confirmation.is_confirmed(now));
    }

    /// Returns the time.
    fn receive(&mut self, inbox: &mut Inbox) -> Stamp {
        let reading = self.arrivals.read();
        let now = reading.now;
        self.stand(now);
        for datagram in inbox.datagrams() {
            let backend = &self.backend;
            if datagram.bytes.len() != alibi_onion::CELL_BYTES
                && backend.replicas.read().iter().any(|replica| replica.registry == datagram.peer)
            {
                if let Some(answer) = backend.registrar.lock().handle(datagram.peer, datagram.bytes, now) {
                    self.outbox.push(datagram.peer, None, 0, &answer);
                }
                continue;
            }
            let arrived = reading.arrival(&datagram);
            self.longest_wait = self.longest_wait.max(Some(now.at_least_since(arrived)));
            let packet = Incoming { from: datagram.peer, bytes: datagram.bytes, tag: datagram.tag };
            match self.porch.hold(now, &packet) {
                Held::No if self.circuits.receive(arrived, packet, &backend.directory) => continue,
                Held::No | Held::Yes => {}
                Held::TurnedAway(visitor) => self.circuits.turn_away(now, &visitor),
            }
            self.outbox.decline(&datagram);
        }
        now
    }

    /// Does one handshake, once the turn's cells have left.
    fn set_up_one(&mut self, turn_began: Stamp, is_behind: bool) {
        let Some(mut visitor) = self.porch.next(turn_began, is_behind) else { return };
        let now = clock::now();
        self.has_set_up = true;
        self.circuits.see_date(clock::wall(), now);
        if visitor.is_overdue(now) {
            return self.circuits.turn_away(now, &visitor);
        }
        visitor.packets().for_each(|packet| _ = self.circuits.receive(now, packet, &self.backend.directory));
    }

    fn read_services(&mut self, ready: &[bool]) {
        let answer = &mut replier(&mut self.circuits);
        let connected = self.framed.iter_mut().map(|(_, framed)| framed).filter(|framed| framed.interest().is_some());
        connected.zip(ready).filter(|(_, ready)| **ready).for_each(|(framed, _)| framed.read(answer));
    }

    fn write_services(&mut self) {
        let (cx, answer) = (&mut Context::from_waker(&self.errands.waker), &mut replier(&mut self.circuits));
        self.framed.iter_mut().for_each(|(_, framed)| framed.write(cx, answer));
    }

    fn start_errands(&mut self, now: Stamp) {
        while let Some(errand) = self.circuits.next_errand(now, &self.backend.directory) {
            match errand {
                Errand::Serve { asker, client, request } => self.serve(asker, client, request, now),
                Errand::Ask(Question::Save { context, run, patience }, waiting) => {
                    self.save(context, run, patience, waiting, now);
                }
                Errand::Ask(question, waiting) => {
                    let backend = self.backend.clone();
                    self.errands.start(async move { Done::Control(ask(&backend, question, &waiting).await, waiting) });
                }
                Errand::Feedback(feedback) => self.backend.planners.feedback([feedback]),
                Errand::LookUp(key) => self.look_up(key),
            }
        }
    }

    /// Acts on the circuits' events, and then on all that errands and streams have brought.
    fn act(&mut self, now: Stamp, has_rung: bool) {
        self.start_errands(now);
        if !has_rung && !self.errands.has_new() {
            return;
        }
        while let Some(done) = self.errands.finished() {
            match done {
                Done::Reply(asker, reply) => {
                    self.ailments.see(&reply);
                    self.circuits.reply(asker, &reply);
                }
                Done::Control(Some(answer), waiting) => self.circuits.answer(waiting, &answer),
                Done::Control(None, _) => {}
                Done::LookUp(key, found) => {
                    self.circuits.see_date(clock::wall(), now);
                    self.circuits.looked_up(&key, found, now, &self.backend.directory);
                    // The cells that came with her create have waited too.
                    self.start_errands(now);
                }
                Done::Directory { updates, roster_changed } => {
                    self.recheck(roster_changed);
                    self.follow(updates);
                }
            }
        }
        while let Poll::Ready(Some(outcomes)) = self.outcomes.poll_recv(&mut Context::from_waker(&self.errands.waker)) {
            outcomes.into_iter().for_each(|(run, outcome)| self.settle(run, outcome, now));
        }
        while let Poll::Ready(Some((circuit, stream))) =
            self.rung.poll_recv(&mut Context::from_waker(&self.errands.waker))
        {
            self.circuits.tell(circuit, &Down::Bell { stream }, now);
        }
    }

    fn save(&mut self, context: Arc<receipts::Context>, run: Run, patience: Duration, waiting: Waiting, now: Stamp) {
        let (id, crowd) = (run.id(), if run.is_opening() { 0 } else { self.saves.count() as u32 });
        let patience = patience.max(CROWDING[1].min(CROWDING[0] * crowd));
        match self.saves.ask(id, waiting, now, Submitter::leisure(&run, patience)) {
            Asked::New => {
                let submission = Submission { id, context, run, back: self.back.clone() };
                self.backend.log.hand_in(submission, patience).unwrap_or_else(|why| self.settle(id, Err(why), now));
            }
            Asked::Joined => {}
            Asked::Saved(waiting, saved) => self.circuits.answer(waiting, &Down::Saved(saved)),
        }
    }

    fn settle(&mut self, run: RunId, outcome: Result<Saved, NotSaved>, now: Stamp) {
        let Some((took, askers)) = self.saves.settle(run, &outcome, now) else { return };
        self.backend.saving_time.record(took);
        let answer = outcome.map_or_else(|why| Down::NotSaved(run, why), Down::Saved);
        askers.for_each(|waiting| self.circuits.answer(waiting, &answer));
    }

    fn transmit(&mut self, socket: &Socket) {
        let now = clock::now();
        self.stand(now);
        let out = &mut |packet: Outgoing<'_>| self.outbox.push(packet.to, None, packet.tag, packet.bytes);
        self.circuits.transmit(now, out);
        socket.send(&mut self.outbox);
    }

    fn serve(&mut self, asker: Asker, client: PublicKey, request: Request, now: Stamp) {
        let circuit = asker.circuit;
        if let Request::Message { service, body } = &request
            && let Some((_, framed)) = self.framed.iter_mut().find(|(name, _)| name == service)
        {
            let taken = framed.call(asker, body, now);
            return taken.unwrap_or_else(|asker| self.circuits.reply(asker, &Reply::Failed(Failure::Busy)));
        }
        if request == Request::Bureaus {
            let told = crate::newsroom::bureaus(self.backend.directory.clone());
            return self.errands.start(async move { Done::Reply(asker, told.await) });
        }
        if let Request::Word { item, first_day } = request {
            let told = crate::newsroom::word(self.backend.clone(), client, item, first_day);
            return self.errands.start(async move { Done::Reply(asker, told.await) });
        }
        if let Request::Masthead { story, nonce } = request {
            let told = masthead(self.backend.directory.clone(), GetMasthead { reporter: client, story, nonce });
            return self.errands.start(async move { Done::Reply(asker, told.await) });
        }
        let (services, bells) = (self.services.clone(), self.bells.clone());
        let bell_for = move |stream| Arc::new(move || _ = bells.send((circuit, stream))) as Bell;
        self.errands.start(async move { Done::Reply(asker, services.answer(client, request, bell_for).await) });
    }

    fn look_up(&self, key: PublicKey) {
        let directory = self.backend.directory.clone();
        self.errands.start(async move {
            match tokio::time::timeout(LOOK_UP_TIME, directory.look_up(key)).await {
                Ok(Ok(found)) => Done::LookUp(key, found.ok_or(Dismissal::NotEnrolled)),
                _ => Done::LookUp(key, Err(Dismissal::NotReady)),
            }
        });
    }

    fn publish_metrics(&mut self, thread: usize, now: Stamp) {
        let mut tally = self.circuits.take_tally();
        (tally.longest_wait, tally.errands) = (self.longest_wait.take(), self.errands.count() + self.saves.count());
        tally.publish(thread);
        self.backend.failed_setups.lock().add(now, tally.setups.failures());
        self.porch.favoured = self.backend.failed_setups.lock().relays.clone();
        (thread == 0).then(|| self.backend.publish_standing());
    }

    fn follow(&self, mut updates: broadcast::Receiver<Update>) {
        self.errands.start(async move {
            let roster_changed = !matches!(updates.recv().await, Ok(Update::Snapshot(_)));
            Done::Directory { updates, roster_changed }
        });
    }

    /// Closes the circuits that the directory's news rules out.
    fn recheck(&mut self, roster_changed: bool) {
        let view = self.backend.directory.view();
        if self.circuits.recheck(&view, roster_changed) {
            self.backend.streams.retain(|client| !view.revocations.has(client));
        }
    }

    /// Returns when to call it again. Until it is enrolled as an endpoint it stays away, or the directory would take it for
    /// a volunteer relay.
    fn register(&mut self, now: Stamp) -> Stamp {
        if !matches!(self.backend.directory.view().roster.role(&self.backend.key), Some(Role::Endpoint { .. })) {
            return now;
        }
        let mut registrar = self.backend.registrar.lock();
        registrar.poll(now).iter().for_each(|(registry, request)| self.outbox.push(*registry, None, 0, request));
        registrar.deadline()
    }
}
