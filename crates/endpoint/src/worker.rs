//! One thread's loop: its socket, its circuits, and the answers that come back for them.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Stamp, codec};
use alibi_directory::Update;
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::client::Trip;
use alibi_onion::endpoint::{Decision, Event, Handle, Hello, Limits};
use alibi_onion::survey::SURVEY_BYTES;
use alibi_onion::{Endpoint, Incoming, NodeKeys};
use alibi_protocol::Down;
use alibi_records::roster::Role;
use alibi_stream::Bell;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use crate::backend::Backend;
use crate::caller::Caller;
use crate::config::Service;
use crate::control::{self, Answer};
use crate::services::Services;

const REGISTRATION_TICK: Duration = Duration::from_millis(200);
const BATCH: usize = 64;

/// Work that a task finished for a circuit. The circuits bound how much is under way.
enum Done {
    Reply(Handle, Trip, Vec<u8>),
    Control(Handle, Down, Stamp),
}

struct Worker {
    backend: Arc<Backend>,
    services: Rc<Services>,
    circuits: Endpoint<Caller>,
    outbox: Outbox,
    done: mpsc::UnboundedSender<Done>,
    /// The anchors root under which every circuit was last checked.
    checked_under: Hash,
}

/// Runs until the socket fails. One worker of an endpoint `registers` it.
pub async fn run(
    backend: Arc<Backend>,
    keys: NodeKeys,
    socket: Socket,
    services: &BTreeMap<String, Service>,
    registers: bool,
) -> io::Result<()> {
    #[expect(unsafe_code, reason = "tokio cannot see that a borrowed descriptor stays open")]
    // SAFETY: the borrow keeps the socket open for as long as the registration lives.
    let readiness = unsafe { AsyncFd::register_with_interest(socket.as_fd(), Interest::READABLE) }?;
    let (done, mut finished) = mpsc::unbounded_channel();
    let (mut updates, mut registration) = (backend.directory.subscribe(), tokio::time::interval(REGISTRATION_TICK));
    let mut worker = Worker {
        services: Rc::new(Services::start(services, backend.streams.clone())),
        backend,
        circuits: Endpoint::new(keys, Limits::default(), &mut rand::rng()),
        outbox: Outbox::default(),
        done,
        checked_under: Hash::ZERO,
    };
    let (mut inbox, mut batch) = (Inbox::default(), Vec::new());
    let (mut timer, mut timer_set_for) = (pin!(sleep_until(Instant::now())), None);
    loop {
        tokio::select! {
            readable = readiness.readable() => {
                if !socket.receive(&mut inbox, Some(Duration::ZERO))? {
                    readable?.clear_ready();
                }
                worker.receive(&mut inbox);
            }
            _ = finished.recv_many(&mut batch, BATCH) => batch.drain(..).for_each(|done| worker.finish(done)),
            () = &mut timer, if timer_set_for.is_some() => timer_set_for = None,
            update = updates.recv() => worker.recheck(!matches!(update, Ok(Update::Snapshot(_)))),
            _ = registration.tick(), if registers => worker.register(),
        }
        let now = worker.transmit(&socket);
        // A timer that fires early only costs a turn of the loop, so it is moved only when it must fire sooner.
        if let Some(due) = worker.circuits.deadline().filter(|due| timer_set_for.is_none_or(|set| *due < set)) {
            timer.as_mut().reset(Instant::now() + due.at_least_since(now));
            timer_set_for = Some(due);
        }
        // Lets the tasks just spawned reach their services, however busy the socket is.
        tokio::task::coop::consume_budget().await;
    }
}

impl Worker {
    fn receive(&mut self, inbox: &mut Inbox) {
        let now = clock::now();
        for datagram in inbox.datagrams() {
            let backend = &self.backend;
            if backend.registries.contains(&datagram.peer) {
                if let Some(answer) = backend.registrar.lock().handle(datagram.bytes, now) {
                    self.outbox.push(datagram.peer, None, 0, &answer);
                }
                continue;
            }
            if datagram.bytes.len() != SURVEY_BYTES && !backend.footing.is_confirmed(now) {
                continue;
            }
            let decide = |hello: Hello<'_>| match Caller::admit(&hello, &backend.key, &backend.directory.view()) {
                Ok(data) => Decision::Accept { data, welcome: Vec::new() },
                Err(dismissal) => Decision::Refuse { reason: codec::encode(&dismissal) },
            };
            let packet = Incoming { from: datagram.peer, bytes: datagram.bytes, tag: datagram.tag };
            self.circuits.receive(now, packet, decide);
        }
    }

    /// Acts on the circuits' events, and sends what is due.
    fn transmit(&mut self, socket: &Socket) -> Stamp {
        while let Some(event) = self.circuits.next_event() {
            match event {
                Event::Request { circuit, trip, request } => self.request(circuit, trip, request),
                Event::Control { circuit, message } => self.control(circuit, &message),
                Event::Closed { .. } => {}
            }
        }
        let now = clock::now();
        self.circuits.transmit(now, &mut |packet| self.outbox.push(packet.to, None, packet.tag, packet.bytes));
        socket.send(&mut self.outbox);
        now
    }

    fn request(&self, circuit: Handle, trip: Trip, request: Vec<u8>) {
        let Some(client) = self.circuits.data(circuit).map(|caller| caller.key) else { return };
        let (services, done) = (self.services.clone(), self.done.clone());
        spawn_local(async move {
            let bell_for = |stream| {
                let done = done.clone();
                Arc::new(move || drop(done.send(Done::Control(circuit, Down::Bell { stream }, clock::now())))) as Bell
            };
            done.send(Done::Reply(circuit, trip, services.answer(client, &request, bell_for).await))
        });
    }

    fn control(&mut self, circuit: Handle, message: &[u8]) {
        let (Some(caller), Ok(message)) = (self.circuits.data_mut(circuit), codec::decode(message)) else { return };
        let asked = clock::now();
        match control::answer(&self.backend, caller, message) {
            Some(Answer::Now(answer, within)) => self.finish(Done::Control(circuit, answer, asked + within)),
            Some(Answer::Later(answer, within)) => {
                let done = self.done.clone();
                spawn_local(async move { done.send(Done::Control(circuit, answer.await?, asked + within)).ok() });
            }
            None => {}
        }
    }

    /// If the circuit is gone or full, the answer is lost like a packet, and the client asks again.
    fn finish(&mut self, done: Done) {
        let _lost = match done {
            Done::Reply(circuit, trip, reply) => self.circuits.reply(circuit, trip, reply),
            Done::Control(circuit, answer, due) => self.circuits.send_control(circuit, codec::encode(&answer), due),
        };
    }

    /// Closes the circuits that the directory's news rules out.
    fn recheck(&mut self, roster_changed: bool) {
        let view = self.backend.directory.view();
        if !roster_changed && self.checked_under == view.anchors.root() {
            return;
        }
        self.checked_under = view.anchors.root();
        self.backend.streams.retain(|client| view.roster.is_client(client));
        let dismiss =
            |(circuit, caller): (Handle, &Caller)| Some((circuit, caller.may_stay(&self.backend.key, &view).err()?));
        for (circuit, dismissal) in self.circuits.circuits().filter_map(dismiss).collect::<Vec<_>>() {
            self.circuits.close(circuit, codec::encode(&dismissal));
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
