//! The thread that gives a surveyor its socket and clock, and carries its reports.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;

use alibi_base::{BadInput, Home, PublicKey, Stamp};
use alibi_directory::{Follower, Update};
use alibi_net::clock;
use alibi_net::udp::{Arrivals, Inbox, Outbox, Socket};
use alibi_onion::NodeKeys;
use alibi_onion::survey::Answer;
use alibi_planner::{Briefing, Planners};
use alibi_protocol::signpost::Signpost;
use alibi_records::Network;
use alibi_records::registration::Hold;
use alibi_rpc::Node;
use tokio::runtime::Handle;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::task::JoinHandle;

use crate::keeper::Keeper;
use crate::surveyor::Surveyor;

/// The least time between turns.
const TICK: Duration = Duration::from_millis(40);
const OVERDUE_TICK: Duration = Duration::from_millis(10);
/// How often findings are passed on.
pub const REPORT_EVERY: Duration = Duration::from_millis(500);

/// When to do what is due. What the last turn left over goes soon, or the tick would cap a busy surveyor's rate.
pub fn next_turn(due: Stamp, last_turn: Stamp) -> Stamp {
    if due < last_turn { last_turn + OVERDUE_TICK } else { due.max(last_turn + TICK) }
}

struct Driver {
    surveyor: Surveyor,
    socket: Socket,
    directory: Follower,
    planners: Planners,
    runtime: Handle,
    /// The planners' answers, each with whether one of them has started.
    briefings: mpsc::Receiver<(bool, Briefing)>,
    brief: mpsc::Sender<(bool, Briefing)>,
    reporting: Option<JoinHandle<()>>,
}

/// Surveys for ever, as a landmark does beside its relay.
pub fn run(home: &Home, hold: Hold, keys: NodeKeys, signpost: Signpost) -> anyhow::Result<()> {
    let (identity, network) = (home.identity()?, Network::of(home)?);
    let toward = network.directory.first().ok_or_else(|| BadInput::new("the network lists no directory replica"))?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let node = Node::caller(&identity, toward.address)?;
        let directory = Follower::of_surveyor(&node, &network, home)?;
        tokio::spawn(crate::signs::keep(signpost, directory.clone()));
        start(home, node, directory, hold, keys)?;
        std::future::pending().await
    })
}

/// Surveys on a new thread, so that no other work delays its stamps. Call this inside a tokio runtime.
///
/// The node carries nothing until the directory has given it a disc. If the survey fails, the process ends, so
/// that whatever supervises it starts it again.
pub fn start(home: &Home, node: Node, directory: Follower, hold: Hold, keys: NodeKeys) -> io::Result<()> {
    hold.confirmation.set_starting();
    let (home, key) = (home.clone(), node.peer().key);
    let (brief, briefings) = mpsc::channel();
    let driver = Driver {
        surveyor: Surveyor::new(key, &mut rand::rng()),
        socket: Socket::bind(SocketAddr::new(node.peer().address.ip(), 0))?,
        planners: Planners::new(node, directory.clone()),
        directory,
        runtime: Handle::current(),
        briefings,
        brief,
        reporting: None,
    };
    let survey = move || {
        let Err(error) = driver.run(&home, (key, keys), hold);
        tracing::error!(%error, "the survey has stopped");
        alibi_base::stderr::exit_failing();
    };
    std::thread::Builder::new().name("survey".into()).spawn(survey).map(drop)
}

impl Driver {
    fn run(mut self, home: &Home, keys: (PublicKey, NodeKeys), hold: Hold) -> io::Result<Infallible> {
        let mut keeper = Keeper::start(keys, home, hold, self.directory.clone(), self.runtime.clone())?;
        let (mut inbox, mut outbox, mut arrivals) = (Inbox::default(), Outbox::default(), Arrivals::new()?);
        let mut updates = self.directory.subscribe();
        self.follow(Update::Reset, &mut keeper);
        let (mut polled, mut reported) = (Stamp::default(), Stamp::default());
        loop {
            let report_due = reported + REPORT_EVERY;
            let due = self.surveyor.deadline().into_iter().fold(report_due.min(keeper.deadline(polled)), Stamp::min);
            let due = next_turn(due, polled);
            // Stamps order by the raw clock. A wait that the other clock ended early would leave this loop spinning.
            self.socket.receive(&mut inbox, Some(clock::until(due)))?;
            let reading = arrivals.read();
            for datagram in inbox.datagrams() {
                let (arrived, answer) = (reading.arrival(&datagram), Answer::decode(datagram.bytes));
                let timed = match &answer {
                    Some(answer) => keeper.timer.answered(arrived, answer),
                    None => keeper.timer.sounded(arrived, datagram.peer, datagram.bytes),
                };
                if timed.is_some() {
                    keeper.enforce(reading.now);
                } else if let Some(answer) = &answer {
                    self.surveyor.answered(arrived, answer);
                }
            }
            let now = reading.now;
            if now < due {
                continue;
            }
            loop {
                match updates.try_recv() {
                    Ok(update) => self.follow(update, &mut keeper),
                    Err(TryRecvError::Lagged(_)) => self.follow(Update::Reset, &mut keeper),
                    Err(_) => break,
                }
            }
            keeper.confer(now);
            self.surveyor.stand(keeper.enforce(now).then_some(now));
            if now >= report_due {
                self.report_findings();
                reported = now;
            }
            for (has_started, briefing) in self.briefings.try_iter() {
                has_started.then(|| self.surveyor.start_over(now));
                keeper.timer.heed(now, &briefing);
                self.surveyor.stand_in_for(now, briefing.mute);
            }
            self.send(keeper.timer.sound(clock::now()), &mut outbox);
            self.send(keeper.timer.poll(clock::now()), &mut outbox);
            polled = clock::now();
            let challenges = self.surveyor.poll(polled);
            self.send(challenges.into_iter().map(|(address, challenge)| (address, challenge.encode())), &mut outbox);
            self.report_timings(polled);
        }
    }

    fn send(&self, challenges: impl IntoIterator<Item = (SocketAddr, impl AsRef<[u8]>)>, outbox: &mut Outbox) {
        challenges.into_iter().for_each(|(address, challenge)| outbox.push(address, None, 0, challenge.as_ref()));
        self.socket.send(outbox);
    }

    fn follow(&mut self, update: Update, keeper: &mut Keeper) {
        keeper.outdated |= !matches!(update, Update::Snapshot(_));
        match update {
            Update::Roster => {}
            Update::Snapshot(delta) => self.surveyor.update(clock::now(), &delta.dropped, delta.listed.iter()),
            Update::Reset => self.surveyor.reset(clock::now(), &self.directory.view()),
        }
    }

    fn report_timings(&mut self, now: Stamp) {
        let timings = self.surveyor.take_timings(now);
        if !timings.is_empty() {
            let (planners, brief) = (self.planners.clone(), self.brief.clone());
            self.runtime.spawn(async move { brief.send(planners.survey(timings).await?).ok() });
        }
    }

    fn report_findings(&mut self) {
        let findings = self.surveyor.findings();
        // Findings stay until they are acted on, so one call at a time loses none, and spares a struggling directory.
        if !findings.is_empty() && self.reporting.as_ref().is_none_or(JoinHandle::is_finished) {
            let directory = self.directory.clone();
            self.reporting = Some(self.runtime.spawn(async move {
                if let Err(error) = directory.report(findings).await {
                    tracing::warn!(%error, "cannot report contradicted places");
                }
            }));
        }
    }
}
