//! The faults of one round.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use alibi_replica::{Phase, Tuning};
use rand::prelude::*;
use rand::{random_bool, random_range, rng};

use crate::hosts::{Host, Role};
use crate::kernel;
use crate::operator::Operator;
use crate::record::count;

/// The one witness whose disk may go back.
const OLD_WITNESS: u8 = 1;
const MOST_FAULTS: usize = 14;
const LONGEST_REWIND: Duration = Duration::from_secs(3);
const GAPS_MS: [u64; 8] = [0, 3, 30, 300, 1000, 2000, 4000, 8000];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    Crash,
    PowerCut,
    Pause,
    OldDisk,
    /// A group works without some witnesses. It then goes back with the old witness, and reaches only that one and those.
    Rewind,
    EmptyDisk,
    Destruction,
    /// Every host loses power, and one returns about when the others would go on without it.
    Blackout,
    Partition,
    OneWayCut,
    PacketLoss,
    Mending,
}

const WEIGHTS: [(Fault, u32); 12] = {
    use Fault::*;
    [
        (Crash, 6),
        (PowerCut, 12),
        (Pause, 4),
        (OldDisk, 14),
        (Rewind, 10),
        (EmptyDisk, 3),
        (Destruction, 3),
        (Blackout, 2),
        (Partition, 10),
        (OneWayCut, 5),
        (PacketLoss, 2),
        (Mending, 12),
    ]
};

pub struct Round<'a> {
    operator: &'a Operator,
    /// How many disks each group may lose. `None` is any number.
    bearable: Option<Vec<usize>>,
    /// Whether the operator is changing members. She could not replace a lost host at the same time.
    is_busy: bool,
    lost: BTreeSet<(Role, u8)>,
}

pub fn any(roles: &[Role]) -> Role {
    roles[random_range(0..roles.len())]
}

/// Waits for anything from no time to several elections.
pub async fn gap() {
    let longest = *GAPS_MS.choose(&mut rng()).expect("there are gaps");
    tokio::time::sleep(Duration::from_millis(longest).mul_f64(rand::random())).await;
}

/// Has each of the first hosts lose what it sends to each of the second.
pub fn cut(from: &[Ipv4Addr], to: &[Ipv4Addr]) {
    tracing::info!(?from, ?to, "links are cut");
    let links = from.iter().flat_map(|from| to.iter().map(|to| (*from, *to)));
    kernel::with(|kernel| kernel.network.cuts.extend(links.filter(|(from, to)| from != to)));
}

/// Ends every fault but the loss of disks and hosts.
pub fn mend(hosts: &[Rc<Host>]) {
    kernel::with(|kernel| (kernel.network.cuts, kernel.network.loss) = Default::default());
    hosts.iter().for_each(|host| host.start());
}

impl<'a> Round<'a> {
    pub fn new(operator: &'a Operator, bearable: Option<Vec<usize>>, is_busy: bool) -> Self {
        Self { operator, bearable, is_busy, lost: BTreeSet::new() }
    }

    /// `users` are the hosts that have no node. Returns how many of the directory's disks were lost or went back.
    pub async fn strike(mut self, users: &[Ipv4Addr]) -> usize {
        let hosts = &self.operator.hosts;
        for _ in 0..random_range(1..=MOST_FAULTS) {
            hosts.all().iter().for_each(|host| host.take_image());
            gap().await;
            let (fault, _) = *WEIGHTS.choose_weighted(&mut rng(), |(_, weight)| *weight).expect("there are faults");
            let group = || hosts.members(any(&Role::groups()));
            let mut victims = if fault == Fault::Rewind { group() } else { self.victims().await };
            victims.retain(|host| self.allows(fault, host));
            if !victims.is_empty() {
                self.apply(fault, &victims, users).await;
            }
        }
        gap().await;
        tracing::info!("the faults end");
        mend(&hosts.all());
        self.lost.iter().filter(|(role, _)| *role == Role::Directory).count()
    }

    /// One host, a leader, some or all of a group, or a group and the witness that may be old, or some or all of all.
    async fn victims(&self) -> Vec<Rc<Host>> {
        let (hosts, role) = (&self.operator.hosts, any(&Role::nodes()));
        let mut victims = match random_range(0..10) {
            0 | 1 => hosts.members(role).choose_multiple(&mut rng(), 1).cloned().collect(),
            2 | 3 if role != Role::Witness => {
                let phases = self.operator.phases(role).await.into_iter();
                phases.filter_map(|(host, phase)| (phase? == Phase::Leading).then_some(host)).collect()
            }
            2..=5 => hosts.of(role).into_iter().filter(|_| rand::random()).collect(),
            6 => hosts.of(role),
            7 => hosts.all().into_iter().filter(|host| host.role == role || is_old_witness(host)).collect(),
            8 => hosts.all().into_iter().filter(|_| rand::random()).collect(),
            _ => hosts.all(),
        };
        victims.shuffle(&mut rng());
        victims
    }

    /// If so, it counts the disk that the fault loses.
    fn allows(&mut self, fault: Fault, host: &Host) -> bool {
        if fault == Fault::Rewind && self.bearable.is_some() {
            return false;
        }
        if ![Fault::OldDisk, Fault::Rewind, Fault::EmptyDisk, Fault::Destruction, Fault::Blackout].contains(&fault) {
            return true;
        }
        let Some(group) = Role::groups().iter().position(|role| *role == host.role) else {
            return fault == Fault::OldDisk && is_old_witness(host);
        };
        let others = self.lost.iter().filter(|(role, number)| *role == host.role && *number != host.number).count();
        let allows = match (fault, &self.bearable) {
            (Fault::Destruction | Fault::Blackout, bearable) => bearable.is_some() && !self.is_busy && others == 0,
            (_, None) => true,
            (_, Some(bearable)) => others < bearable[group] || !host.is_member(),
        };
        if allows && host.is_member() {
            self.lost.insert((host.role, host.number));
        }
        allows
    }

    async fn apply(&self, fault: Fault, victims: &[Rc<Host>], users: &[Ipv4Addr]) {
        let (all, ips) = (self.operator.hosts.all(), Vec::from_iter(victims.iter().map(|host| host.ip)));
        let (stays_down, share_cut) = (random_bool(0.3), if rand::random() { 1.0 } else { 0.5 });
        let others = all.iter().map(|host| host.ip).chain(users.iter().copied().filter(|_| rand::random()));
        let others = Vec::from_iter(others.filter(|ip| !ips.contains(ip) && random_bool(share_cut)));
        // Disks that go back to one moment agree with each other, so only the witnesses can tell.
        let age = || if random_bool(0.7) { random_range(0..3) } else { random_range(0..40) };
        let one_age = random_bool(0.6).then(age);
        tracing::info!(?fault, ?ips, stays_down);
        count(format_args!("faults: {fault:?}"));
        let stop_each = |stop: &dyn Fn(&Host)| {
            victims.iter().for_each(|host| stop(host));
            victims.iter().filter(|_| !stays_down).for_each(|host| host.start());
        };
        match fault {
            Fault::Crash => stop_each(&Host::kill),
            Fault::PowerCut => stop_each(&Host::lose_power),
            Fault::EmptyDisk => stop_each(&Host::wipe),
            Fault::OldDisk => stop_each(&|host| {
                let (images, age) = (host.images.borrow(), one_age.unwrap_or_else(age));
                tracing::info!(%host.ip, age, "a disk goes back");
                host.install(&images[(images.len() - 1).saturating_sub(age)]);
            }),
            Fault::Rewind => self.rewind(victims).await,
            Fault::Destruction => stop_each(&|host| {
                host.is_destroyed.set(true);
                host.kill();
            }),
            Fault::Blackout => {
                all.iter().for_each(|host| host.lose_power());
                mend(&Vec::from_iter(all.iter().filter(|host| !ips.contains(&host.ip)).cloned()));
                tokio::time::sleep(Tuning::default().bar_after + Duration::from_secs(3).mul_f64(rand::random())).await;
                mend(victims);
            }
            Fault::Pause => victims.iter().for_each(|host| host.pause()),
            Fault::Partition => [(&ips, &others), (&others, &ips)].into_iter().for_each(|(from, to)| cut(from, to)),
            Fault::OneWayCut if rand::random() => cut(&ips, &others),
            Fault::OneWayCut => cut(&others, &ips),
            Fault::PacketLoss => {
                let loss = random_range(0.01..0.2);
                kernel::with(|kernel| kernel.network.loss = loss);
            }
            Fault::Mending => mend(if rand::random() { &all } else { victims }),
        }
    }

    async fn rewind(&self, group: &[Rc<Host>]) {
        let ips = |hosts: &[Rc<Host>]| Vec::from_iter(hosts.iter().map(|host| host.ip));
        let (all, witnesses) = (self.operator.hosts.all(), self.operator.hosts.members(Role::Witness));
        let (old, mut others): (Vec<_>, Vec<_>) = witnesses.into_iter().partition(|host| is_old_witness(host));
        others.shuffle(&mut rng());
        let (unaware, aware) = others.split_at(random_range(1..others.len()));
        let images = Vec::from_iter(group.iter().chain(&old).map(|host| (host, host.image())));
        mend(&all);
        cut(&ips(group), &ips(unaware));
        tokio::time::sleep(LONGEST_REWIND.mul_f64(rand::random())).await;
        images.iter().for_each(|(host, image)| host.install(image));
        mend(&all);
        cut(&ips(&all), &ips(aware));
        tokio::time::sleep(LONGEST_REWIND).await;
    }
}

fn is_old_witness(host: &Host) -> bool {
    (host.role, host.number) == (Role::Witness, OLD_WITNESS)
}
