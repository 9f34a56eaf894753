//! A crew: one process that runs many of the world's clients on the product's own driver.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use alibi_client::{ClientId, Driver, Event};
use alibi_net::clock;
use alibi_net::udp::Socket;
use alibi_protocol::Contacts;
use anyhow::Context;

use super::arrivals::Arrivals;
use super::talk::{self, Change, News, Order, Reporter, Setup, What};
use super::uploads::Uploads;

/// News waits this long at most, so that the runner isn't woken for each piece.
const NEWS_EVERY_NS: u64 = 20_000_000;
/// More than a crew is ever offered. Tags start from the clock at this pace, so a restarted crew uses none again.
const NS_A_TAG: u64 = 10_000;
/// Sessions close one by one. Thousands at once would hold up the last replies, as no real client's would.
const CLOSE_GAP_NS: u64 = 500_000;

struct Crew {
    driver: Driver,
    reporters: Vec<(ClientId, Reporter)>,
    unstarted: std::vec::IntoIter<Reporter>,
    contacts: Vec<Arc<Contacts>>,
    start_gap_ns: u64,
    next_start_ns: u64,
    arrivals: Arrivals,
    uploads: Uploads,
    /// The time of load, once it is known.
    load_ns: Option<(u64, u64)>,
    tag_base: u64,
    offers: u32,
    news: Vec<News>,
    /// How many clients have been told to close, and how many have.
    closing: usize,
    closed: usize,
}

/// Runs the crew that standard input describes, until its sessions are closed or the runner is gone.
pub fn run() -> anyhow::Result<()> {
    let setup: Setup = talk::read(io::stdin()).context("only `lab run` starts a crew")?;
    Driver::return_freed_memory();
    let socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    let (waker, (sender, orders)) = (socket.waker()?, mpsc::channel());
    std::thread::spawn(move || {
        while talk::read::<Order>(io::stdin()).is_some_and(|order| sender.send(order).is_ok()) {
            waker.wake();
        }
    });
    let output = std::fs::File::from(std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned()?);
    let news_every_ns = if setup.mortal { 0 } else { NEWS_EVERY_NS };
    let (mut crew, mut told_ns) = (Crew::new(setup, socket)?, 0);
    loop {
        orders.try_iter().for_each(|order| crew.obey(order));
        let now_ns = clock::raw_ns();
        crew.start_clients(now_ns);
        crew.offer(now_ns);
        crew.close_clients(now_ns);
        let done = crew.closing > 0 && crew.closed == crew.reporters.len();
        if !crew.news.is_empty() && (done || now_ns >= told_ns + news_every_ns) {
            talk::write(&output, &crew.news)?;
            crew.news.clear();
            told_ns = now_ns;
        }
        if done {
            return Ok(());
        }
        let next_ns = crew.next_ns().min(now_ns + NEWS_EVERY_NS);
        crew.poll(Duration::from_nanos(next_ns.saturating_sub(clock::raw_ns())))?;
    }
}

impl Crew {
    fn new(setup: Setup, socket: Socket) -> anyhow::Result<Self> {
        let asks = |reporter: &Reporter| News { client: reporter.client, at_ns: 0, what: What::Asks(reporter.policy) };
        let news = setup.reporters.iter().map(asks).collect();
        Ok(Self {
            driver: Driver::open(setup.network, &setup.data, socket)?,
            arrivals: Arrivals::new(setup.reporters.len(), setup.seed),
            uploads: Uploads::default(),
            reporters: Vec::new(),
            unstarted: setup.reporters.into_iter(),
            contacts: setup.contacts.into_iter().map(Arc::new).collect(),
            start_gap_ns: setup.start_gap_ns,
            next_start_ns: clock::raw_ns(),
            load_ns: None,
            tag_base: (u64::from(setup.number) + 1) << u32::BITS,
            offers: (clock::raw_ns() / NS_A_TAG) as u32,
            news,
            closing: 0,
            closed: 0,
        })
    }

    /// Starts the clients whose turn has come by `now_ns`.
    fn start_clients(&mut self, now_ns: u64) {
        while self.next_start_ns <= now_ns
            && let Some(reporter) = self.unstarted.next()
        {
            let contacts = self.contacts[self.reporters.len() % self.contacts.len()].clone();
            self.reporters.push((self.driver.add(reporter.profile(contacts)), reporter));
            self.next_start_ns += self.start_gap_ns;
        }
    }

    fn obey(&mut self, order: Order) {
        self.start_clients(u64::MAX);
        match order {
            Order::Load { from_ns, until_ns } => {
                self.load_ns = Some((from_ns, until_ns));
                (0..self.reporters.len()).for_each(|place| self.set_rate(place));
            }
            Order::Change { client: None, change } => {
                (0..self.reporters.len()).for_each(|place| self.change(place, change));
            }
            Order::Change { client: Some(client), change } => {
                let place = self.reporters.binary_search_by_key(&client, |(_, reporter)| reporter.client);
                self.change(place.expect("the runner knows each client's crew"), change);
            }
            Order::Clock { step_ms, slew_ppm } => clock::adjust(step_ms, slew_ppm),
        }
    }

    fn change(&mut self, place: usize, change: Change) {
        let (id, reporter) = &mut self.reporters[place];
        reporter.apply(change);
        match change {
            Change::Rate(_) => self.set_rate(place),
            Change::Policy(asked) => {
                self.driver.set_policy(*id, reporter.policy());
                self.news.push(News { client: reporter.client, at_ns: clock::raw_ns(), what: What::Asks(asked) });
            }
            Change::Travel(address) => self.driver.network_changed(*id, address.into()),
            Change::Confirm(town) => self.driver.confirm(*id, Some(town)),
        }
    }

    fn set_rate(&mut self, place: usize) {
        if let (Some((from_ns, _)), (_, reporter)) = (self.load_ns, &self.reporters[place]) {
            self.arrivals.set_rate(place, reporter.per_minute * reporter.rate_factor, from_ns.max(clock::raw_ns()));
        }
    }

    /// An offer is dated when it fell due, so that this process's own lateness counts against the product.
    fn offer(&mut self, now_ns: u64) {
        let Some((_, until_ns)) = self.load_ns else { return };
        while let Some((at_ns, place)) = self.arrivals.pop(now_ns.min(until_ns)) {
            self.offers = self.offers.wrapping_add(1);
            let ((id, reporter), tag) = (&self.reporters[place], self.tag_base | u64::from(self.offers));
            let (offer, what) = self.uploads.offer(reporter, tag);
            self.news.push(News { client: reporter.client, at_ns, what });
            self.driver.offer(*id, offer);
        }
    }

    fn next_close_ns(&self) -> u64 {
        let until_ns = self.load_ns.filter(|_| self.closing < self.reporters.len()).map(|(_, until_ns)| until_ns);
        until_ns.map_or(u64::MAX, |until_ns| until_ns + self.closing as u64 * CLOSE_GAP_NS)
    }

    fn close_clients(&mut self, now_ns: u64) {
        while self.next_close_ns() <= now_ns {
            self.driver.close(self.reporters[self.closing].0);
            self.closing += 1;
        }
    }

    /// When the next client is to be offered a round trip, or closed.
    fn next_ns(&self) -> u64 {
        self.arrivals.next_ns().filter(|_| self.closing == 0).unwrap_or(u64::MAX).min(self.next_close_ns())
    }

    fn poll(&mut self, wait: Duration) -> anyhow::Result<()> {
        Ok(self.driver.poll(wait, |id, at, event| {
            let reporter = &self.reporters[id.0 as usize].1;
            self.closed += usize::from(event == Event::Closed);
            let what = self.uploads.news(reporter, event);
            self.news.extend(what.map(|what| News { client: reporter.client, at_ns: at.raw_ns, what }));
        })?)
    }
}
