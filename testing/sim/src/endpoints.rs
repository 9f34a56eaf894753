//! One instance of an endpoint, with the lab's service behind it.

use std::net::SocketAddrV4;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::Admissions;
use alibi_directory::calls::Enrolment;
use alibi_earth::NodeId;
use alibi_endpoint::{Asker, Errand, Question, Reception, Summary, Waiting, lease, read_patience};
use alibi_lab::parts::{NODE_PORT, point};
use alibi_net::seam::Frame;
use alibi_onion::{Incoming, NodeKeys};
use alibi_protocol::service::{Failure, Reply, Request};
use alibi_protocol::{Dismissal, Down, LeaseRequest};
use alibi_records::receipts::{Context, NotSaved};
use alibi_records::registration::{Descriptor, Endorsement, Registrar};
use alibi_records::snapshot::CircuitKey;
use rand::Rng;

use crate::directory::admission;
use crate::host::{self, Feed};
use crate::network::Network;
use crate::simulation::Simulation;
use crate::surveyors::{SURVEY_PORT, Survey};

/// How soon a call to a group that does not answer is made again.
const RETRY: Duration = Duration::from_millis(100);
const SAVE_PATIENCE: Duration = Duration::from_secs(8);

/// What an errand comes back with.
pub enum Input {
    Reply(Asker, Reply),
    Answer(Waiting, Down),
    LookUp(PublicKey, Result<Enrolment, Dismissal>),
    /// The read that a lease waited for.
    Read(Waiting, LeaseRequest, Feed),
    /// Nobody answered. It was first asked at this time.
    Again(Waiting, Question, Stamp),
}

pub struct Endpoint {
    id: NodeId,
    key: PublicKey,
    address: SocketAddrV4,
    service_time: Duration,
    reception: Reception,
    circuit_key: [u8; 32],
    registrar: Registrar,
    pub survey: Survey,
    summary: Summary,
}

impl Endpoint {
    pub fn start(id: NodeId, index: usize, simulation: &mut Simulation<'_>) -> Self {
        let Simulation { scenery, random, planners, .. } = simulation;
        let (member, identity) = (scenery.cast.member(id), scenery.cast.identity(id));
        let keys = NodeKeys::new(&identity, random);
        let descriptor = Descriptor {
            port: NODE_PORT,
            ipv6: None,
            circuit_key: CircuitKey(keys.circuit_key()),
            claimed: point(member.place),
            capacity: u32::MAX,
            endorsement: Endorsement::new(&identity, &member.key),
        };
        let mut registrar = Registrar::new(&scenery.network, identity, descriptor, random);
        Self {
            id,
            key: member.key,
            address: SocketAddrV4::new(member.addresses[0], NODE_PORT),
            service_time: Duration::from_secs_f64(scenery.world.endpoints[index].service_ms / 1e3),
            circuit_key: keys.circuit_key(),
            reception: Reception::new(member.key, keys.clone(), Admissions::new(&scenery.network), random),
            survey: Survey::new(member, keys, registrar.hold(), planners.starts, random),
            registrar,
            summary: Summary::default(),
        }
    }

    pub fn has_slept(&self) -> bool {
        self.reception.has_slept()
    }

    /// Returns its next deadline.
    pub fn take(&mut self, now: Stamp, input: host::Input, simulation: &mut Simulation<'_>) -> Stamp {
        self.reception.stand(self.survey.is_confirmed(now));
        match input {
            host::Input::Packet(frame, bytes) => self.receive(now, frame, bytes, simulation),
            host::Input::Feed(feed) => self.follow(now, &feed),
            host::Input::Endpoint(input) => match *input {
                Input::Reply(asker, reply) => self.reception.reply(asker, &reply),
                Input::Answer(waiting, answer) => self.reception.answer(waiting, &answer),
                Input::LookUp(key, found) => self.reception.looked_up(&key, found, now, &self.survey.follower),
                Input::Read(waiting, request, feed) => {
                    self.follow(now, &feed);
                    self.reception
                        .answer(waiting, &lease(&self.key, &self.circuit_key, &self.survey.follower, &request, now));
                }
                Input::Again(waiting, question, asked) => self.ask(now, waiting, question, asked, simulation),
            },
            _ => {}
        }
        while let Some(errand) = self.reception.next_errand(now, &self.survey.follower) {
            match errand {
                Errand::Serve { asker, request: Request::Message { body, .. }, .. } => {
                    let reply = Reply::Body(simulation.scenery.served.run(&body));
                    self.later(self.service_time, Input::Reply(asker, reply), simulation);
                }
                Errand::Serve { asker, .. } => self.reception.reply(asker, &Reply::Failed(Failure::Unreachable)),
                Errand::Ask(question, waiting) => self.ask(now, waiting, question, now, simulation),
                Errand::LookUp(key) => {
                    let time = simulation.directory.group.call(self.id, &mut simulation.network);
                    let found = Enrolment { name: String::new(), admission: Some(admission(simulation.scenery, &key)) };
                    let input = Input::LookUp(key, time.and(Some(found)).ok_or(Dismissal::NotReady));
                    self.later(time.unwrap_or(RETRY), input, simulation);
                }
                Errand::Feedback(feedback) => {
                    if simulation.planners.can_hear(self.id, &simulation.hosts, &mut simulation.network) {
                        simulation.planners.heard(feedback);
                    }
                }
            }
        }
        let network = &mut simulation.network;
        self.reception.transmit(now, &mut |packet| network.send(self.address, packet));
        self.registrar.poll(now).into_iter().for_each(|(to, bytes)| network.send_bytes(self.address, to, 0, &bytes));
        let survey = self.survey.turn(self.id, now, simulation);
        self.reception.deadline().into_iter().fold(survey.min(self.registrar.deadline()), Stamp::min)
    }

    fn receive(&mut self, now: Stamp, frame: Frame, mut bytes: Vec<u8>, simulation: &mut Simulation<'_>) {
        let (from, network) = (frame.from.into(), &mut simulation.network);
        if frame.to.port() == SURVEY_PORT {
            self.survey.receive(now, &bytes);
        } else if self.registrar.is_registry(from) {
            self.registrar
                .handle(from, &bytes, now)
                .iter()
                .for_each(|bytes| network.send_bytes(self.address, from, 0, bytes));
        } else {
            let packet = Incoming { from, bytes: &mut bytes, tag: frame.tag };
            if !self.reception.receive(now, packet, &self.survey.follower) {
                network.courier.decline(&frame);
            }
        }
    }

    fn follow(&mut self, now: Stamp, feed: &Feed) {
        if self.survey.follow(now, feed) {
            self.reception.recheck(&self.survey.follower.view, false);
        }
    }

    fn summary(&mut self, network: &mut Network, random: &mut impl Rng) -> &Summary {
        let view = &self.survey.follower.view;
        if self.summary.is_outdated(view) {
            network.count(self.id, "relays hashed", view.entries.len());
            self.summary = self.summary.next(view.head, view.entries.values().cloned().collect(), random.random());
        }
        &self.summary
    }

    fn ask(&mut self, now: Stamp, waiting: Waiting, question: Question, asked: Stamp, simulation: &mut Simulation<'_>) {
        let Simulation { network, directory, planners, log, hosts, random, .. } = simulation;
        let (time, input) = match question {
            Question::Contacts { client, vouched } => {
                let key = self.key;
                let Some(contacts) = self.summary(network, random).contacts(&client, &key, vouched) else {
                    return;
                };
                return self.reception.answer(waiting, &contacts);
            }
            Question::Redeem { .. } => unreachable!("a world's clients are enrolled from the start"),
            Question::TryLog(_) | Question::TryInbox(_) => unreachable!("no world runs a doctor"),
            Question::Inquiry { .. } => unreachable!("no world sends a file"),
            Question::Lease(request) => match directory.group.call(self.id, network) {
                Some(time) => (time, Input::Read(waiting, request, directory.read(now))),
                None if now < asked + read_patience(&self.survey.follower, asked) => {
                    (RETRY, Input::Again(waiting, Question::Lease(request), asked))
                }
                None => return self.reception.answer(waiting, &Down::NoLease { nonce: request.nonce }),
            },
            Question::Plan { nonce, request, .. } => {
                let (time, answer) = planners
                    .plan((self.id, &self.key), &self.survey.follower.view.roster, &request, hosts, network)
                    .unzip();
                let answer = answer.and_then(|answer| self.summary(network, random).vouch(answer));
                (time.unwrap_or_default(), Input::Answer(waiting, Down::Plan { nonce, answer }))
            }
            Question::Save { context, run, patience } => match log.call(self.id, self.shard_for(&context), network) {
                Some((shard, time)) => {
                    let first = log.shards[shard].group.replicas[0];
                    network.count(first, "receipts", run.claims().len());
                    network.census.call(self.id, "shards", first);
                    let at_ns = network.queue.now_ns + time.as_nanos() as u64;
                    let (id, saved) = (run.id(), log.save(shard, &context, run, at_ns, directory));
                    (time, Input::Answer(waiting, saved.map_or_else(|why| Down::NotSaved(id, why), Down::Saved)))
                }
                None if now < asked + SAVE_PATIENCE => {
                    (RETRY, Input::Again(waiting, Question::Save { context, run, patience }, asked))
                }
                None => return self.reception.answer(waiting, &Down::NotSaved(run.id(), NotSaved::Unreachable)),
            },
        };
        self.later(time, input, simulation);
    }

    fn shard_for(&self, context: &Context) -> u16 {
        self.survey.follower.view.roster.shard_for(&self.key, context.session.shard)
    }

    fn later(&self, wait: Duration, input: Input, simulation: &mut Simulation<'_>) {
        simulation.hosts[self.id as usize].later(wait, host::Input::Endpoint(input.into()), &mut simulation.network);
    }
}
