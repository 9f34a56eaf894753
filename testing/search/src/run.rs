//! One seed's run: rounds of faults, after each of which the network must serve everyone again.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use alibi_replica::Phase;
use rand::prelude::*;
use rand::{random_bool, random_range};
use tokio::time::sleep;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

use crate::faults::{self, Round};
use crate::hosts::Role;
use crate::operator::{self, Change, EDITOR, Operator, session};
use crate::record::{self, RECORD, count, is_keeping, promise};
use crate::{kernel, users};

/// The start of the year 2100, so that no file seems to come from the future. A run begins some minutes before it.
const MIDNIGHT: Duration = Duration::from_secs(4_102_444_800);
/// How long after its faults a network may take to serve everyone. Barring a replica takes a minute in each group.
const RECOVERY: Duration = Duration::from_secs(300);
/// How long the operator looks at a group that says it has lost its data, and at one of five that waits for a dead host.
const RESTORE_AFTER: Duration = Duration::from_secs(8);
const FORCE_AFTER: Duration = Duration::from_secs(150);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub fn run(seed: u64, rounds: u32, keeping: bool, trace: bool) -> ! {
    RECORD.lock().seed = seed;
    record::IS_KEEPING.store(keeping, std::sync::atomic::Ordering::Relaxed);
    kernel::boot(seed, operator::HOST, MIDNIGHT - Duration::from_secs(seed % 10 * 60));
    std::panic::set_hook(Box::new(|panic| record::end(Some(panic))));
    if trace {
        let stamp: fn(&mut Writer) -> _ =
            |to| kernel::with(|kernel| write!(to, "{:.3?} {}", kernel.now, kernel.host()));
        let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_timer(stamp).with_writer(std::io::stderr);
        let ours =
            tracing_subscriber::filter::Targets::from_iter(["alibi", "search"].map(|it| (it, tracing::Level::INFO)));
        tracing_subscriber::registry().with(lines).with(ours).init();
    }
    // Or else the pool would die with the first node that uses it.
    rayon::ThreadPoolBuilder::new().num_threads(2).build_global().expect("there is no pool yet");
    let failure = users::block_on(play(rounds)).err().map(|why| format!("{why:#}"));
    record::end(failure.as_ref().map(|why| why as _))
}

async fn play(rounds: u32) -> anyhow::Result<()> {
    let operator = Operator::found()?;
    session().add_editor(EDITOR, None, Path::new(EDITOR)).await?;
    let users = users::start().await?;
    recover(&operator, None, false, false).await;
    for _ in 0..rounds {
        round(&operator, &users).await;
    }
    Ok(())
}

/// Half of the rounds lose at most a minority of each group's disks, and so may lose nothing at all.
async fn round(operator: &Operator, users: &[Ipv4Addr]) {
    let (loses_any, change) = (random_bool(0.5), random_bool(0.4).then(|| operator.draw_change()));
    let restored = (loses_any && change.is_none() && random_bool(0.3)).then(|| faults::any(&Role::groups()));
    tracing::info!(loses_any, ?change, ?restored, "a round begins");
    count(if loses_any { "rounds with any number of lost disks" } else { "rounds with a minority of lost disks" });
    if loses_any {
        RECORD.lock().before_loss = usize::MAX;
    }
    let minority = |group| {
        let leaves =
            matches!(change, Some(Change::Remove { role, .. } | Change::Replace { role, .. }) if role == group);
        (operator.hosts.members(group).len() - usize::from(leaves) - 1) / 2
    };
    let command = async {
        sleep(Duration::from_millis(random_range(0..6000))).await;
        if let Some(role) = restored {
            restore(operator, role).await;
        }
        attempt(operator, change).await
    };
    let faults = Round::new(
        operator,
        (!loses_any).then(|| Role::groups().into_iter().map(minority).collect()),
        change.is_some(),
    );
    let bearable = minority(Role::Directory);
    let (lost, unfinished) = tokio::join!(faults.strike(users), command);
    recover(operator, unfinished, loses_any, lost > bearable).await;
    if is_keeping()
        && let Err(why) = operator.salvage(faults::any(&[Role::Log, Role::SecondLog])).await
    {
        tracing::info!("the salvage failed: {why:#}");
    }
    let record = &mut *RECORD.lock();
    for excused in [&mut record.before_loss, &mut record.before_restore] {
        *excused = record.saved.len().min(*excused);
    }
}

/// Returns the change if it must be tried again.
async fn attempt(operator: &Operator, change: Option<Change>) -> Option<Change> {
    let made = operator.make(change?).await.inspect_err(|why| tracing::info!("the change failed: {why:#}"));
    let lacks_data = made.as_ref().is_err_and(|why| format!("{why:#}").contains("has all that the group had saved"));
    operator.told_to_restore.set(change.filter(|_| lacks_data).map(Change::role));
    operator.hosts.hand_out();
    made.map(|()| count("changes of members")).err().and(change)
}

/// The old replicas are stopped, or else run on out of the operator's reach. They get their new homes one by one.
async fn restore(operator: &Operator, role: Role) {
    let members = operator.hosts.members(role);
    if rand::random() {
        members.iter().for_each(|host| host.kill());
    } else {
        faults::cut(&[operator::HOST], &Vec::from_iter(members.iter().map(|host| host.ip)));
    }
    if role.is_log() {
        RECORD.lock().before_restore = usize::MAX;
    }
    match operator.restore(role).await {
        Ok(()) => {
            count(format_args!("restores: {role:?}"));
            operator.hosts.hand_out();
            let mut members = operator.hosts.members(role);
            members.shuffle(&mut rand::rng());
            for host in members {
                faults::gap().await;
                host.take_home();
                host.start();
            }
        }
        Err(why) => tracing::info!("the restore failed: {why:#}"),
    }
    faults::mend(&members);
}

/// Does what the manual asks of the operator, until every replica has caught up and every user has been served since.
async fn recover(operator: &Operator, mut change: Option<Change>, may_restore: bool, may_be_closed: bool) {
    let began = kernel::now();
    let (mut whole_since, mut hoped_at) = (began, [began; 3]);
    loop {
        operator.hosts.hand_out();
        faults::mend(&operator.hosts.all());
        sleep(LOOK_EVERY).await;
        let mut ailing = Vec::new();
        for (role, hoped_at) in Role::groups().into_iter().zip(&mut hoped_at) {
            let phases = operator.phases(role).await;
            let any_is = |wanted: Phase| phases.iter().any(|(_, phase)| phase.as_ref() == Some(&wanted));
            let is_led = any_is(Phase::Leading);
            let says_so =
                any_is(Phase::Behind) || any_is(Phase::Divided) || operator.told_to_restore.get() == Some(role);
            if is_led || !says_so {
                *hoped_at = kernel::now();
            } else if may_restore && kernel::now() > *hoped_at + RESTORE_AFTER {
                restore(operator, role).await;
                *hoped_at = kernel::now();
            }
            if role == Role::Directory
                && is_led
                && let Err(why) = operator.reopen(may_be_closed).await
            {
                ailing.push(format!("the directory may be closed: {why:#}"));
            }
            for (host, phase) in phases.iter().filter(|(_, it)| !matches!(it, Some(Phase::Leading | Phase::Following)))
            {
                promise!(!matches!(phase, Some(Phase::Failed(_))), "{} has stopped: {phase:?}", host.ip);
                ailing.push(format!("{} is {phase:?}", host.ip));
                let is_gone = host.is_destroyed.get() || *phase == Some(Phase::Removed);
                let force =
                    !is_led && kernel::now() > began + if phases.len() < 5 { RESTORE_AFTER } else { FORCE_AFTER };
                if let Some(Change::Replace { role: of, old, force: forced, .. }) = &mut change
                    && is_gone
                    && (*of, *old) == (role, host.number)
                {
                    *forced |= force;
                }
                if is_gone && (is_led || force) && change.is_none_or(|it| role == Role::Directory && it.role() != role)
                {
                    count(format_args!("lost hosts of {}, replaced with force: {force}", phases.len()));
                    change = Some(Change::Replace { role, old: host.number, new: operator.next_number(role), force });
                }
            }
        }
        ailing.extend(change.map(|change| format!("{change:?} is unfinished")));
        change = attempt(operator, change).await;
        if !ailing.is_empty() {
            whole_since = kernel::now();
        }
        let served = RECORD.lock().served.clone();
        ailing.extend(served.iter().filter(|(_, at)| **at < whole_since).map(|(user, _)| format!("{user} waits")));
        if ailing.is_empty() {
            return;
        }
        promise!(kernel::now() < began + RECOVERY, "the network has not recovered: {}", ailing.join(", "));
    }
}
