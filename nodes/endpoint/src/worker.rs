//! One thread's loop: its socket, its circuits, and the answers that come back for them.

use std::collections::BTreeMap;
use std::io;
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
use tokio::sync::{broadcast, mpsc};

use crate::ailments::Ailments;
use crate::backend::Backend;
use crate::config::{Protocol, Service};
use crate::errands::Errands;
use crate::framed::Framed;
use crate::newsroom::masthead;
use crate::porch::{Held, Porch};
use crate::saves::{Asked, Saves};
use crate::services::Services;
use crate::{Asker, Errand, Question, Reception, Waiting};

/// How long a thread other than the first sleeps on, once a whole tick has brought it nothing.
const DOZE: Duration = Duration::from_secs(3);
/// How often a worker looks at its registration, and at the latest for services' overdue replies.
const TICK: Duration = Duration::from_millis(200);
/// Enough for an election in the directory.
const LOOK_UP_TIME: Duration = Duration::from_secs(3);

/// What an errand came back with. The circuits bound how many are under way.
enum Done {
    Reply(Asker, Reply),
    Control(Waiting, Option<Down>),
    LookUp(PublicKey, Result<Enrolment, Dismissal>),
    Directory { updates: broadcast::Receiver<Update>, roster_changed: bool },
}

type Outcomes = Vec<(RunId, Result<Saved, NotSaved>)>;

struct Worker {
    backend: Arc<Backend>,
    ailments: Arc<Ailments>,
    services: Rc<Services>,
    framed: BTreeMap<String, Framed<Asker>>,
    circuits: Reception,
    arrivals: Arrivals,
    porch: Porch,
    /// Whether a handshake may have left something to do.
    has_set_up: bool,
    /// The longest that a datagram has lain in the socket since the last tick.
    longest_wait: Option<Duration>,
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
    services: &BTreeMap<String, Service>,
) -> io::Result<()> {
    let (socket, thread) = (lane.socket(), lane.index());
    let is_first = thread == 0;
    let framed = services.iter().filter(|(_, service)| service.protocol == Protocol::Framed);
    let ((bells, rung), (back, outcomes)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let mut worker = Worker {
        services: Rc::new(Services::new(services, backend.streams.clone(), backend.stored.clone())),
        framed: framed.map(|(name, service)| (name.clone(), Framed::new(service.address.clone()))).collect(),
        circuits: Reception::new(backend.key, keys, backend.directory.admissions().clone(), &mut rand::rng())
            .sharing(backend.senders.clone(), backend.pulse.clone(), is_first)
            .serving(ServiceList::new(services.iter().map(|(name, it)| (name, it.protocol != Protocol::Framed)))),
        backend,
        ailments,
        arrivals: Arrivals::new()?,
        porch: Porch::default(),
        has_set_up: false,
        longest_wait: None,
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
    let (mut inbox, mut ready, mut next_tick) = (Inbox::default(), Vec::new(), Stamp::default());
    let (mut is_stirred, mut dozes) = (false, false);
    while !worker.circuits.has_slept() {
        worker.wait(lane, if dozes && !is_stirred { next_tick + DOZE } else { next_tick }, &mut ready)?;
        is_stirred |= ready.contains(&true);
        let is_behind = ready[0] && lane.receive(&mut inbox)?;
        ready[0].then(|| worker.receive(&mut inbox));
        if ready[1] {
            lane.bell().reset();
            lane.take_over(&mut inbox).then(|| worker.receive(&mut inbox));
        }
        let now = clock::now();
        worker.read_services(&ready[2..], now);
        worker.act(now);
        let is_tick = now >= next_tick;
        if is_tick {
            next_tick = now + TICK;
            worker.saves.any_takes(SHARD_SILENCE, now).then(|| worker.ailments.doubt_reach());
            let is_ailing = worker.ailments.any();
            worker.circuits.ail(is_ailing, now);
            (is_first && is_ailing).then(|| lane.ring_others());
            let awaits = worker.saves.count() > 0 || worker.framed.values().any(Framed::awaits_replies);
            let has_duties = is_first || is_ailing || awaits;
            dozes = !std::mem::take(&mut is_stirred) && !has_duties;
            is_first.then(|| worker.register());
        }
        worker.transmit(socket);
        worker.write_services();
        is_tick.then(|| worker.publish_metrics(thread));
        worker.set_up_one(now, is_behind);
    }
    Ok(())
}

fn replier(circuits: &mut Reception) -> impl FnMut(Asker, Result<&[u8], Failure>) {
    |asker, body| circuits.reply(asker, &body.map_or_else(Reply::Failed, |body| Reply::Body(body.to_vec())))
}

impl Worker {
    /// Notes which are `ready`: the socket, the bell, and each framed service that is connected.
    fn wait(&mut self, lane: &Lane, next_tick: Stamp, ready: &mut Vec<bool>) -> io::Result<()> {
        let due = self.circuits.deadline().into_iter().chain(self.porch.deadline()).fold(next_tick, Stamp::min);
        let is_idle = !std::mem::take(&mut self.has_set_up);
        let timeout = Timespec::try_from(if is_idle { clock::until(due) } else { Duration::ZERO }).ok();
        let own = [PollFd::new(lane.socket(), PollFlags::IN), PollFd::new(lane.bell(), PollFlags::IN)];
        let mut sources: Vec<_> = own.into_iter().chain(self.framed.values().filter_map(Framed::interest)).collect();
        rustix::io::retry_on_intr(|| poll(&mut sources, timeout.as_ref()))?;
        ready.clear();
        ready.extend(sources.iter().map(|source| !source.revents().is_empty()));
        Ok(())
    }

    fn stand(&mut self, now: Stamp) {
        let confirmation = &self.backend.confirmation;
        self.circuits.stand(confirmation.is_confirmed(now));
    }

    fn receive(&mut self, inbox: &mut Inbox) {
        let reading = self.arrivals.read();
        let now = reading.now;
        self.stand(now);
        self.circuits.see_date(clock::wall(), now);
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
    }

    /// Does one handshake, once the turn's cells have left.
    fn set_up_one(&mut self, turn_began: Stamp, is_behind: bool) {
        let Some(mut visitor) = self.porch.next(turn_began, is_behind) else { return };
        let now = clock::now();
        self.has_set_up = true;
        if visitor.is_overdue(now) {
            return self.circuits.turn_away(now, &visitor);
        }
        visitor.packets().for_each(|packet| _ = self.circuits.receive(now, packet, &self.backend.directory));
    }

    fn read_services(&mut self, ready: &[bool], now: Stamp) {
        let answer = &mut replier(&mut self.circuits);
        let connected = self.framed.values_mut().filter(|framed| framed.interest().is_some());
        connected.zip(ready).filter(|(_, ready)| **ready).for_each(|(framed, _)| framed.read(answer));
        self.framed.values_mut().for_each(|framed| framed.expire(now, answer));
    }

    fn write_services(&mut self) {
        let (cx, answer) = (&mut Context::from_waker(&self.errands.waker), &mut replier(&mut self.circuits));
        self.framed.values_mut().for_each(|framed| framed.write(cx, answer));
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
                    self.errands.start(async move { Done::Control(waiting, backend.answer(question).await) });
                }
                Errand::Feedback(feedback) => self.backend.planners.feedback([feedback]),
                Errand::LookUp(key) => self.look_up(key),
            }
        }
    }

    /// Acts on the circuits' events, and then on all that errands and streams have brought.
    fn act(&mut self, now: Stamp) {
        self.start_errands(now);
        while let Some(done) = self.errands.finished() {
            match done {
                Done::Reply(asker, reply) => {
                    self.ailments.see(&reply);
                    self.circuits.reply(asker, &reply);
                }
                Done::Control(waiting, Some(answer)) => self.circuits.answer(waiting, &answer),
                Done::Control(_, None) => {}
                Done::LookUp(key, found) => {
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
        let id = run.id();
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

    fn serve(&mut self, asker @ (circuit, _): Asker, client: PublicKey, request: Request, now: Stamp) {
        if let Request::Message { service, body } = &request
            && let Some(framed) = self.framed.get_mut(service)
        {
            let taken = framed.call(asker, body, now);
            return taken.unwrap_or_else(|failure| self.circuits.reply(asker, &Reply::Failed(failure)));
        }
        if request == Request::Bureaus {
            let told = crate::newsroom::bureaus(self.backend.directory.clone());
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

    fn publish_metrics(&mut self, thread: usize) {
        let mut tally = self.circuits.take_tally();
        (tally.longest_wait, tally.errands) = (self.longest_wait.take(), self.errands.count() + self.saves.count());
        tally.publish(thread);
        self.backend.failed_setups.lock().add(clock::now(), tally.setups.failures());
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

    /// Until it is enrolled as an endpoint it stays away, or the directory would take it for a volunteer relay.
    fn register(&mut self) {
        if matches!(self.backend.directory.view().roster.role(&self.backend.key), Some(Role::Endpoint { .. })) {
            for (registry, request) in self.backend.registrar.lock().poll(clock::now()) {
                self.outbox.push(registry, None, 0, &request);
            }
        }
    }
}
