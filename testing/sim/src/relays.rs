//! A volunteer's relay or a landmark.

use std::net::SocketAddrV4;

use alibi_base::Stamp;
use alibi_earth::NodeId;
use alibi_lab::parts::{Mischief, NODE_PORT};
use alibi_net::tcp::Heard;
use alibi_onion::relay::Passing;
use alibi_onion::{Incoming, Outgoing};
use alibi_relay::{Carrier, Controls, Hook, caller_at};

use crate::Packets;
use crate::host::Input;
use crate::simulation::Simulation;
use crate::surveyors::{SURVEY_PORT, Survey};
use crate::tcp::{self, Tcp};

pub struct Relay {
    address: SocketAddrV4,
    carrier: Carrier<Counting>,
    tcp: Tcp,
    pub survey: Option<Box<Survey>>,
}

/// Counts what a relay sends, and lets a hostile one misbehave.
struct Counting {
    packets: Packets,
    mischief: Option<Box<Mischief>>,
}

impl Relay {
    pub fn start(index: usize, simulation: &mut Simulation<'_>) -> Self {
        let Simulation { scenery, random, planners, claimed, .. } = simulation;
        let (id, config) = (scenery.cast.relay(index), scenery.relay_config(index, claimed[index]));
        let (member, identity) = (scenery.cast.member(id), scenery.cast.identity(id));
        let hook = Counting { packets: Packets::default(), mischief: scenery.mischief(index).map(Box::new) };
        let mut carrier = Carrier::new(&config, &identity, &scenery.network, hook, random);
        let survey =
            || Box::new(Survey::new(member, carrier.keys.clone(), carrier.registrar.hold(), planners.starts, random));
        Self {
            address: SocketAddrV4::new(member.addresses[0], NODE_PORT),
            survey: config.landmark.then(survey),
            carrier,
            tcp: Tcp::default(),
        }
    }

    pub fn has_slept(&self) -> bool {
        self.carrier.has_slept()
    }

    /// Returns its next deadline.
    pub fn take(&mut self, id: NodeId, now: Stamp, input: Input, simulation: &mut Simulation<'_>) -> Stamp {
        match (input, &mut self.survey) {
            (Input::Packet(frame, bytes), Some(survey)) if frame.to.port() == SURVEY_PORT => {
                survey.receive(now, &bytes)
            }
            (Input::Packet(frame, bytes), _) if frame.to.port() == tcp::PORT => {
                let from = caller_at((*frame.from.ip()).into());
                self.tcp.receive(
                    now,
                    (&frame, &bytes),
                    true,
                    &mut simulation.network,
                    |link, heard, tag| match heard {
                        Heard::Datagram(bytes) => drop(self.carrier.receive(now, Incoming { from, bytes, tag })),
                        _ => self.carrier.hang_up(from, link),
                    },
                );
            }
            (Input::Packet(frame, mut bytes), _) => {
                self.carrier.receive(now, Incoming { from: frame.from.into(), bytes: &mut bytes, tag: frame.tag });
            }
            (Input::Feed(feed), Some(survey)) => _ = survey.follow(now, &feed),
            _ => {}
        }
        self.carrier.tick(now);
        let network = &mut simulation.network;
        self.carrier.outbox().drain(|to, tag, bytes| network.send_bytes(self.address, to, tag, bytes));
        self.carrier.for_callers().drain(|_, tag, bytes| self.tcp.send(bytes, tag));
        let resend = self.tcp.flush(now, network);
        let sent = std::mem::take(&mut self.carrier.hook.packets);
        if network.is_scored() {
            network.packets.add(sent);
        }
        let survey = self.survey.as_mut().map(|survey| survey.turn(id, now, simulation));
        [survey, resend, self.carrier.hook.deadline()].into_iter().flatten().fold(self.carrier.deadline(), Stamp::min)
    }
}

impl Hook for Counting {
    fn incoming(&mut self, now: Stamp, packet: &mut Incoming<'_>) -> bool {
        self.mischief.as_mut().is_none_or(|mischief| mischief.incoming(now, packet))
    }

    fn passing(&mut self, now: Stamp, cell: Passing<'_>) -> bool {
        self.mischief.as_mut().is_none_or(|mischief| mischief.passing(now, cell))
    }

    fn outgoing(&mut self, now: Stamp, packet: Outgoing<'_>, send: &mut impl FnMut(Outgoing<'_>)) {
        self.packets.count(&packet);
        match &mut self.mischief {
            Some(mischief) => mischief.outgoing(now, packet, send),
            None => send(packet),
        }
    }

    fn deadline(&self) -> Option<Stamp> {
        self.mischief.as_ref()?.deadline()
    }

    fn tick(&mut self, now: Stamp, controls: &mut Controls<'_>) {
        self.mischief.iter_mut().for_each(|mischief| mischief.tick(now, controls));
    }
}
