//! The packet loop.

use std::net::{Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use alibi_base::{Home, PublicKey, Stamp, codec};
use alibi_net::udp::{self, Datagram, Inbox, Socket};
use alibi_net::{clock, suspend};
use alibi_onion::relay::Host;
use alibi_onion::{Incoming, Outgoing, Purpose};
use alibi_protocol::signpost::Signpost;
use alibi_records::registration::Standing;
use alibi_records::{HandedOut, Network, Scope};
use anyhow::Context;

use crate::calendar::Calendar;
use crate::carrier::{Carrier, Heard};
use crate::crew::{Arrival, Crew, Gauge};
use crate::door::Door;
use crate::month::Month;
use crate::next_hops::NextHops;
use crate::router::{self, Router};
use crate::status::{self, MonthStatus, UNHEARD_S};
use crate::uplink::is_caller;
use crate::{Config, Hook, Status, Survey, ipv6};

/// How often a resting relay looks at the calendar.
const REST: Duration = Duration::from_secs(60);
/// The least time between two updates of the log and the metrics. They wake nobody.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Above this many packets a second, several are often waiting, and reading and sending them in batches pays.
const BUSY_PER_S: u32 = 10_000;

pub struct Node<H> {
    socket: Socket,
    door: Option<Door>,
    outside_port: u16,
    router: Option<Arc<Mutex<Router>>>,
    carrier: Carrier<H>,
    gauge: Gauge,
    crew: Option<Crew>,
    month: Option<Month>,
    calendar: Calendar,
    home: Home,
    handed_out: HandedOut,
    /// Until it is started.
    survey: Option<Survey>,
    signpost: Signpost,
    key: PublicKey,
    status_query: Vec<u8>,
    started: Stamp,
    challenged: Option<Stamp>,
    /// When the registration that is under way began.
    registering: Option<Stamp>,
    next_report: Stamp,
    /// The last obstacle that was logged, or `Some(None)` for none.
    reported: Option<Option<String>>,
}

impl<H: Hook> Node<H> {
    pub fn start(home: &Home, hook: H, survey: Option<Survey>) -> anyhow::Result<Self> {
        let (config, identity, network) = (Config::of(home)?, home.identity()?, Network::of(home)?);
        let socket = match config.listen {
            listen if listen.ip().is_unspecified() => Socket::bind_everywhere(listen.port()),
            listen => Socket::bind(listen),
        };
        let socket = socket.with_context(|| format!("cannot listen on UDP {}", config.listen))?;
        let socket = if may_send_trains(&config, socket.local_addr()) { socket } else { socket.without_trains() };
        if let Some(doubt) = udp::wrong_host(config.listen, socket.local_addr()) {
            tracing::warn!("{doubt}");
        }
        let door = Door::open(&config, &identity, socket.local_addr())?;
        let outside_port = config.listed_port();
        let has_tcp = door.as_ref().is_some_and(|door| door.ports().contains(&socket.local_addr().port()));
        let router =
            config.ask_router.then(|| Router::keep_asking(socket.local_addr(), has_tcp, outside_port)).transpose()?;
        let month = config.caps.monthly_gb.map(|cap| Month::open(&home.data(), cap, None)).transpose()?;
        let started = clock::now();
        let mut carrier = Carrier::new(&config, &identity, &network, hook, &mut rand::rng());
        carrier.see_time(started);
        tracing::info!("relay {} is listening on UDP {}", identity.public(), config.listen);
        let mut node = Self {
            socket,
            door,
            outside_port,
            router,
            carrier,
            gauge: Gauge::default(),
            crew: None,
            month,
            calendar: Calendar::new(rand::random()),
            home: home.clone(),
            handed_out: HandedOut::after(network, home),
            survey,
            signpost: Signpost::default(),
            key: identity.public(),
            status_query: status::query(&identity).to_vec(),
            started,
            challenged: None,
            registering: None,
            next_report: Stamp::default(),
            reported: None,
        };
        if config.landmark {
            node.start_survey()?;
        }
        Ok(node)
    }

    /// A landmark that cannot survey stops altogether, so that whatever supervises it starts it again.
    fn start_survey(&mut self) -> anyhow::Result<()> {
        let survey = self.survey.take().context("a relay with a hook cannot be a landmark")?;
        let (home, hold, signpost) = (self.home.clone(), self.carrier.registrar.hold(), self.signpost.clone());
        hold.confirmation.set_starting();
        let keys = self.carrier.keys.clone();
        let survey = move || {
            if let Err(error) = survey(&home, hold, keys, signpost) {
                tracing::error!("the survey failed: {error:#}");
                alibi_base::stderr::exit_failing();
            }
        };
        std::thread::Builder::new().name("survey".into()).spawn(survey)?;
        Ok(())
    }

    /// Most relays sleep between packets and wake with cold caches, so each page of code or data that this loop
    /// touches costs about as much as a cell's cryptography. Whatever can wait for a later turn does.
    pub fn run(mut self) -> anyhow::Result<()> {
        let mut inbox = Inbox::default();
        loop {
            let is_resting = self.is_resting();
            self.door.iter_mut().try_for_each(|door| door.set_deaf(is_resting))?;
            self.wait(&mut inbox)?;
            let (now, bytes_before) = (clock::now(), self.carrier.uplink.totals.bytes);
            if !self.carrier.see_time(now) {
                tracing::warn!("the machine was suspended, so the landmark starts afresh");
                return Err(suspend::start_afresh()).context("cannot start afresh");
            }
            self.receive_all(now, &mut inbox);
            self.run_timers(now);
            let is_resting = self.is_resting();
            if let Some(door) = &mut self.door {
                door.receive(now, &mut self.carrier, is_resting);
                door.send(&mut self.carrier);
            }
            if let Some(month) = &mut self.month {
                let (wall, Carrier { registrar, uplink, .. }) = (clock::wall(), &mut self.carrier);
                if let Some(question) = month.may_ask(wall).then(|| self.calendar.question(now, wall)).flatten() {
                    uplink.local = None;
                    registrar.registries().iter().for_each(|registry| uplink.push(*registry, 0, &question));
                }
                month.count(uplink.totals.bytes - bytes_before, self.calendar.date(now))?;
            }
            self.socket.send(&mut self.carrier.uplink.outbox);
            if now >= self.next_report || self.is_resting() {
                (now >= self.next_report).then(|| self.take_handed_out());
                self.report(now);
                if self.crew.take_if(|crew| crew.is_idle(now)).is_some() {
                    self.gauge = Gauge::default();
                }
                // The roster says what is a landmark, whatever its own options do.
                if self.survey.is_some() && self.carrier.registrar.standing() == Some(Standing::Unchecked) {
                    self.start_survey()?;
                }
            }
        }
    }

    /// The file stays in the kernel's cache, and reading it after a turn's packets have left costs less than a wake-up would.
    fn take_handed_out(&mut self) {
        let Some(network) = self.handed_out.look() else { return };
        self.carrier.registrar.turn_to(network);
    }

    fn is_resting(&self) -> bool {
        self.month.as_ref().is_some_and(Month::is_spent)
    }

    fn wait(&self, inbox: &mut Inbox) -> std::io::Result<bool> {
        let watched = self.door.as_ref().and_then(Door::watched);
        if self.is_resting() {
            let asks = self.month.as_ref().is_some_and(|month| month.may_ask(clock::wall()));
            let rest = if asks { REST.min(clock::until(self.calendar.due)) } else { REST };
            return self.socket.receive_beside(watched.map(|(callers, _)| callers), inbox, Some(rest));
        }
        let until = |due: Stamp, now_ns| Duration::from_nanos(due.raw_ns.saturating_sub(now_ns));
        let due = self.carrier.deadline();
        if let Some((callers, sweep)) = watched {
            let due = self.carrier.hook.deadline().into_iter().fold(due.min(sweep), Stamp::min);
            return self.socket.receive_beside(Some(callers), inbox, Some(clock::until(due)));
        }
        match self.carrier.hook.deadline() {
            Some(exact) => self.socket.receive(inbox, Some(until(due.min(exact), clock::raw_ns()))),
            None if self.carrier.uplink.packets_per_s > BUSY_PER_S => {
                self.socket.receive(inbox, Some(until(due, self.carrier.uplink.now.raw_ns)))
            }
            None => self.socket.doze(inbox, until(due, self.carrier.uplink.now.raw_ns)),
        }
    }

    fn receive_all(&mut self, now: Stamp, inbox: &mut Inbox) {
        let datagrams = inbox.datagrams();
        // The month's count is written down before anything leaves, and other threads send at once.
        let is_shared = Crew::is_wanted(&mut self.carrier, datagrams.len())
            && self.month.is_none()
            && self.gauge.is_full(now, self.carrier.uplink.packets_per_s, clock::thread_cpu);
        let mut arrivals = datagrams
            .filter(|datagram| !is_caller(datagram.peer))
            .map(|Datagram { peer, local, tag, bytes, .. }| (Incoming { from: peer, bytes, tag }, local))
            .peekable();
        if is_shared {
            let crew = self.crew.get_or_insert_with(|| Crew::hire(&self.carrier.uplink));
            let others = crew.carry(&mut self.carrier, arrivals.collect(), |outbox| self.socket.send(outbox));
            return others.into_iter().for_each(|arrival| self.receive(now, arrival));
        }
        while let Some(arrival) = arrivals.next() {
            if let Some((next, _)) = arrivals.peek() {
                self.carrier.relay.prefetch(next.bytes);
            }
            self.receive(now, arrival);
        }
    }

    fn receive(&mut self, now: Stamp, (Incoming { from: peer, bytes, tag }, local): Arrival<'_>) {
        self.carrier.uplink.local = local;
        if *bytes == *self.status_query && local.is_none_or(|own| own == peer.ip()) {
            let status = codec::encode(&self.status(now));
            return self.carrier.uplink.outbox.push(peer, local, 0, &status);
        }
        if self.month.is_some()
            && self.carrier.registrar.is_registry(peer)
            && self.calendar.receive(peer, bytes, now, clock::wall())
        {
            return self.carrier.uplink.count(peer, bytes);
        }
        if self.is_resting() {
            return;
        }
        if let Some(sign) = self.signpost.answer(bytes) {
            self.carrier.uplink.count(peer, bytes);
            return self.carrier.uplink.send(Outgoing { to: peer, bytes: &sign, tag: 0, purpose: Purpose::Survey });
        }
        match self.carrier.receive(now, Incoming { from: peer, bytes, tag }) {
            Some(Heard::Standing) => (self.registering, self.next_report) = (None, now),
            Some(Heard::Challenge) if self.challenged.replace(now).is_none() => self.next_report = now,
            _ => {}
        }
    }

    fn run_timers(&mut self, now: Stamp) {
        if self.is_resting() {
            return self.carrier.relay.clear();
        }
        if self.carrier.tick(now) {
            self.registering.get_or_insert(now);
            // Both of its addresses are listed with one port, and no router changes that of IPv6.
            if self.socket.local_addr() == (Ipv6Addr::UNSPECIFIED, self.outside_port).into() {
                let address = ipv6::own_address(self.carrier.uplink.scope);
                self.carrier.registrar.offer_ipv6(address);
                self.carrier.uplink.ipv6 = address.map(Into::into);
            }
        }
    }

    fn status(&mut self, now: Stamp) -> Status {
        let seconds_since = |then| now.at_most_since(then).as_secs();
        let (own, registries) = (self.socket.local_addr(), self.carrier.registrar.registries());
        let is_unanswered = self.carrier.registrar.standing().is_none() || self.registering.is_some();
        let has_no_route = is_unanswered && !registries.iter().any(|registry| router::has_route(own, *registry));
        Status {
            lacks_route_by_ipv: registries.first().filter(|_| has_no_route).map(|it| if it.is_ipv4() { 4 } else { 6 }),
            outside_port: self.outside_port,
            router: self.router.as_ref().map(|latest| *latest.lock().expect("no holder panics")),
            key: self.key,
            port: self.socket.local_addr().port(),
            tcp_ports: self.door.as_ref().map(Door::ports).unwrap_or_default(),
            connections: self.door.as_ref().map_or(0, Door::connections) as u32,
            running_s: seconds_since(self.started),
            standing: self.carrier.registrar.standing(),
            unanswered_s: self.registering.map(seconds_since),
            challenged_s_ago: self.challenged.map(seconds_since),
            knows_next_hops: self.carrier.uplink.next_hops.as_ref().is_none_or(NextHops::are_known),
            circuits: self.carrier.relay.circuit_count() as u32,
            packets_per_s: self.carrier.uplink.load(now).packets_per_s,
            offered_per_s: self.carrier.uplink.offered_per_s,
            month: self.month.as_ref().map(|month| MonthStatus {
                used_bytes: month.used_bytes,
                cap_bytes: month.cap_bytes,
                ends_in_s: month.ends.saturating_sub(self.calendar.date(now).unwrap_or_else(clock::wall)).as_secs(),
            }),
            totals: self.carrier.uplink.totals,
        }
    }

    /// Updates the metrics, and logs any change in whether the relay can be used.
    fn report(&mut self, now: Stamp) {
        self.next_report = now + REPORT_INTERVAL;
        let status = self.status(now);
        let (obstacle, totals) = (status.obstacle(), status.totals);
        metrics::gauge!("alibi_relay_usable").set(u8::from(obstacle.is_none()));
        metrics::gauge!("alibi_relay_circuits").set(status.circuits);
        metrics::gauge!("alibi_relay_connections").set(status.connections);
        metrics::gauge!("alibi_relay_capacity_packets_per_second").set(status.offered_per_s);
        metrics::counter!("alibi_relay_packets_over_rate_total").absolute(totals.packets_over_rate);
        metrics::counter!("alibi_relay_circuits_admitted_total").absolute(totals.circuits_admitted);
        metrics::counter!("alibi_relay_circuits_refused_total").absolute(totals.circuits_refused);
        metrics::counter!("alibi_relay_packets_sent_total").absolute(totals.packets_sent);
        metrics::counter!("alibi_relay_bytes_total").absolute(totals.bytes);

        let refused = status.is_resting() || status.standing.is_some_and(|standing| !standing.is_listed());
        let too_soon = obstacle.is_some() && !refused && status.running_s < UNHEARD_S;
        if !too_soon && self.reported.as_ref() != Some(&obstacle) {
            match &obstacle {
                None => tracing::info!("the relay is listed, and a surveyor has reached its port"),
                Some(obstacle) => tracing::warn!("the relay is not in use: {obstacle}"),
            }
            self.reported = Some(obstacle);
        }
    }
}

/// Trains pay only in a fast relay, and [NAT can spoil them](Socket::without_trains). So it must listen on the very
/// address at which others see it.
fn may_send_trains(config: &Config, bound: SocketAddr) -> bool {
    config.offered_per_s() > BUSY_PER_S && matches!(Scope::of(bound.ip()), Scope::Public | Scope::Loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_relay_that_may_be_behind_nat_sends_trains_however_fast_it_is() {
        let config = |listen: &str, capacity: u32| -> Config {
            let stored =
                format!("listen = '{listen}:7400'\nposition = {{ lat = 50.0, lon = 8.0 }}\ncapacity = {capacity}");
            toml::from_str(&stored).unwrap()
        };
        let sends_trains = |listen, capacity| {
            let config = config(listen, capacity);
            may_send_trains(&config, config.listen)
        };
        // Behind 1:1 NAT, the address that it was given is not the one that it could bind.
        assert!(!may_send_trains(&config("192.0.2.1", 100_000), "0.0.0.0:7400".parse().unwrap()));
        for listen in ["0.0.0.0", "[::]", "172.17.0.2", "192.168.1.9", "100.64.0.1", "[fd00::2]"] {
            assert!(!sends_trains(listen, 100_000), "{listen}");
        }
        assert!(sends_trains("192.0.2.1", 100_000) && !sends_trains("192.0.2.1", 2_000));
    }
}
