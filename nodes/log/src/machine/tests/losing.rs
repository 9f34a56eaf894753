//! Which days a shard records as lost, whatever its dates were and whichever copy it is restored from.

use super::*;
use crate::keeping::has;
use crate::stretches::{Stretch, by_end, finished, narrowed};

/// A shard, with the commands from which a copy of any earlier moment can be made.
struct Shard {
    log: Log,
    commands: Vec<Command>,
}

impl Shard {
    async fn of(commands: &[Command]) -> Self {
        let mut shard = Self { log: new_log(SMALL).await, commands: Vec::new() };
        commands.iter().for_each(|command| shard.apply(command.clone()));
        shard
    }

    async fn with_days(days: impl IntoIterator<Item = u16>) -> Self {
        let (mut shard, mut rng) = (Self::of(&[]).await, StdRng::seed_from_u64(0));
        days.into_iter().for_each(|day| shard.save(Day(day), &mut rng));
        shard
    }

    /// As it was after so many saves, with nothing else done.
    async fn after(&self, saves: usize) -> Self {
        Self::of(&self.commands[..2 * saves]).await
    }

    fn apply(&mut self, command: Command) {
        self.log.apply(command.clone()).unwrap();
        self.commands.push(command);
    }

    fn save(&mut self, day: Day, rng: &mut StdRng) {
        let context = context(1, 0);
        self.apply(Command::Date(day));
        self.apply(append(&self.log, day, &[(context.clone(), run(&context, rng))]));
    }

    /// Restores it in the place of that shard.
    fn restore(&mut self, lost: &Self, today: u16) {
        let restored = Restored { head: Some(lost.log.own_head()), awaits_archive: false, keys: Vec::new() };
        self.apply(Command::Restored(restored.into()));
        let (mut view, mut lacking) = (self.log.view(Arc::default()), self.log.resuming().unwrap().lacking.clone());
        lacking.retain(|span| !has(&mut view, span));
        self.apply(Command::Resume(lacking));
        self.apply(Command::Date(Day(today)));
    }

    fn records(&self) -> BTreeSet<(Day, Hash)> {
        let all = read(&self.log, &Filter::default(), self.log.tree());
        all.iter().map(|(.., record)| (record.day, record.leaf())).collect()
    }

    fn failing(&self) -> Vec<u16> {
        let only = |day| Filter { from: Some(Day(day)), to: Some(Day(day)), ..Filter::default() };
        (0..2000).filter(|&day| self.log.losses().any(|loss| loss.touches(&only(day)))).collect()
    }
}

#[tokio::test]
async fn a_head_shows_each_misdated_day_that_was_lost_and_no_day_between() {
    let shard = Shard::with_days([99, 100, 465, 7, 100]).await;
    let mut old = shard.after(2).await;
    old.restore(&shard, 100);
    assert_eq!(old.failing(), [7, 100, 465]);
}

#[tokio::test]
async fn a_second_restore_from_one_backup_accounts_for_what_was_saved_since_the_first() {
    let (shard, mut rng) = (Shard::with_days([1, 6]).await, StdRng::seed_from_u64(1));
    let mut first = shard.after(2).await;
    first.restore(&shard, 8);
    first.save(Day(8), &mut rng);
    // The last two take effect under wrong dates.
    for (day, failing) in [(8, vec![6, 7, 8]), (6, vec![6, 8]), (90, Vec::from_iter(6..=90))] {
        let mut second = shard.after(2).await;
        second.restore(&first, day);
        assert_eq!(second.failing(), failing);
    }
}

#[tokio::test]
async fn a_newer_copy_brings_back_the_days_that_an_older_one_had_lost() {
    let shard = Shard::with_days(1..=9).await;
    let (mut older, mut newer) = (shard.after(2).await, shard.after(9).await);
    older.restore(&shard, 10);
    newer.restore(&older, 10);
    assert_eq!((older.failing(), newer.failing()), (Vec::from_iter(2..=10), vec![]));
}

#[tokio::test]
async fn a_bookmark_whose_loss_is_on_record_fails_no_more_days_as_it_ages() {
    for last in 5..9 {
        let (shard, mut rng) = (Shard::with_days(1..=last).await, StdRng::seed_from_u64(1));
        let (head, mut old) = (shard.log.own_head(), shard.after(usize::from(last) - 1).await);
        let lost = old.log.lacking(&head, 0, false);
        old.apply(old.log.record_of_loss(&head, lost, true).unwrap());
        assert_eq!(old.failing(), [last]);
        for day in last..600 {
            old.save(Day(day), &mut rng);
            assert_eq!(old.log.lacking(&head, 0, false), [], "on day {day}");
        }
    }
}

#[tokio::test]
async fn a_head_stays_small_and_is_exact_for_its_last_days() {
    let shard = Shard::with_days(1..=1000).await;
    let spans = shard.log.spans();
    assert!(codec::encode(&spans).len() < 2000);
    for (kept, may_fail) in [(940, 940), (500, 440)] {
        let mut old = shard.after(kept).await;
        old.restore(&shard, 1000);
        let failing = old.failing();
        assert!(failing.ends_with(&Vec::from_iter(kept as u16..=1000)) && failing[0] >= may_fail, "{failing:?}");
    }

    // Earlier releases kept no spans.
    let earlier = State { filed: Default::default(), ..shard.log.state.clone() };
    assert_eq!(Log::open(&SMALL, Some(&earlier.encode()), shard.log.files.clone()).unwrap().spans(), spans);
    let whole = shard.log.own_head().whole_tiles;
    assert_eq!(whole.size, shard.log.tree().size / TILE_LEAVES * TILE_LEAVES);
    assert_eq!(shard.log.view(Arc::default()).root(0..whole.size).unwrap(), whole.root);
}

/// The days that fail once the witnesses' notes of that shard have been read.
fn failing_by_notes(old: &Shard, lost: &Shard, notes: impl Fn(&Stretch) -> bool) -> Vec<u16> {
    let stretches = finished(&mut lost.log.view(Arc::default()), 0).unwrap().into_iter().filter(notes);
    let (stretches, (mut losses, spans)) = (by_end(stretches), old.log.recorded_losses());
    losses.extend(spans.iter().flat_map(|span| narrowed(span, &stretches, &mut old.log.view(Arc::default()))));
    Loss::joined(losses).iter().flat_map(|loss| loss.from.unwrap().0..=loss.to.0).collect()
}

#[tokio::test]
async fn a_shard_that_goes_back_more_than_64_days_fails_no_sound_day() {
    let shard = Shard::with_days(1..=200).await;
    for kept in [130, 100, 99] {
        let mut old = shard.after(kept).await;
        old.restore(&shard, 200);
        assert_eq!(failing_by_notes(&old, &shard, |_| true), Vec::from_iter(kept as u16..=200));
        assert_eq!(failing_by_notes(&old, &shard, |_| false), old.failing(), "new witnesses have no notes");
    }
}

#[tokio::test]
async fn a_copy_that_is_over_64_days_old_fails_an_earlier_day_that_was_filed_under_again() {
    let shard = Shard::with_days((1..=97).chain(96..=200)).await;
    let mut old = shard.after(97).await;
    old.restore(&shard, 200);
    assert_eq!(failing_by_notes(&old, &shard, |_| true), Vec::from_iter(96..=200));
    assert_eq!(old.failing(), Vec::from_iter(96..=200));
}

#[tokio::test]
async fn a_shard_descends_from_its_own_heads_alone_after_a_restart_and_a_prune() {
    let (mut shard, other) = (Shard::with_days([1, 2, 2, 3]).await, Shard::with_days([1, 4]).await);
    let (earlier, later) = (shard.after(2).await.log.head(), Shard::with_days([1, 2, 2, 3, 3]).await.log.head());
    let reopened = |log: &Log| Log::open(&SMALL, Some(&log.save()), log.files.clone()).unwrap();
    for log in [&shard.log, &reopened(&shard.log)] {
        let heads = [&earlier, &log.head(), &later, &other.log.head()];
        assert_eq!(heads.map(|head| log.descends_from(head).unwrap()), [true, true, false, false]);
    }
    let (Segment { leaves, day, .. }, holds) = (shard.log.segments()[1].clone(), shard.log.holds_mark());
    shard.apply(Command::Prune { doomed: Doomed { leaves, day, holds }, operator: PublicKey([0; 32]), today: Day(3) });
    let unheld = reopened(&shard.log);
    assert!(unheld.descends_from(&earlier).unwrap());
    shard.apply(Command::Hold { name: "case".into(), hold: Hold { version: 1, filter: None } });
    assert!(!unheld.descends_from(&shard.log.head()).unwrap());
}

#[tokio::test]
async fn the_losses_that_release_0_6_recorded_stay() {
    let (mut shard, span) = (Shard::with_days([1, 9]).await, Shard::with_days([4]).await.log.spans()[0]);
    let (lost, roll) = ((7_u32, vec![span], vec![Loss { from: Some(Day(6)), to: Day(7) }], true), (13_u32, 9_u16));
    [codec::encode(&lost), codec::encode(&roll)].iter().for_each(|it| shard.apply(codec::decode(it).unwrap()));
    assert_eq!(shard.failing(), [4, 6, 7]);

    let fourth = codec::encode(&(4_u32, &shard.log.state, Some(Day(9))));
    assert_eq!(State::decode(&fourth).unwrap(), shard.log.state);
}

#[tokio::test]
async fn every_day_that_lost_a_record_fails_after_any_run_of_wrong_dates_and_restores() {
    for seed in 0..12 {
        let (mut rng, mut shard, mut today) = (StdRng::seed_from_u64(seed), Shard::of(&[]).await, 500);
        let (mut saved, mut disks) = (BTreeSet::new(), vec![Vec::new()]);
        for _ in 0..8 {
            for _ in 0..rng.random_range(0..50) {
                today += rng.random_range(0..3);
                let day = if rng.random_bool(0.2) { rng.random_range(0..2000) } else { today };
                shard.save(Day(day), &mut rng);
                disks.push(shard.commands.clone());
            }
            saved.extend(shard.records());
            let lost = std::mem::replace(&mut shard, Shard::of(disks.choose(&mut rng).unwrap()).await);
            shard.restore(&lost, if rng.random_bool(0.4) { rng.random_range(0..2000) } else { today });
            let failing = shard.failing();
            let missed = saved.difference(&shard.records()).find(|(day, _)| !failing.contains(&day.0)).copied();
            assert_eq!(missed, None, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_head_of_any_epoch_that_had_another_hold_has_everything_held_once() {
    for is_of_this_epoch in [true, false] {
        let (mut ahead, mut shard) = (Shard::with_days([1, 2]).await, Shard::with_days([1, 2]).await);
        hold(&mut ahead.log, "case", 3, Some(story(1)));
        let record = |log: &Log| log.record_of_loss(&ahead.log.own_head(), Vec::new(), is_of_this_epoch);
        let command = record(&shard.log).unwrap();
        shard.apply(command.clone());
        assert!(prunable(&shard.log, Day(9)).is_empty() && record(&shard.log).is_none());
        assert_eq!(shard.log.has_gone_back(), is_of_this_epoch);
        hold(&mut shard.log, Hold::STAND_IN, 4, None);
        shard.apply(command);
        assert_eq!(prunable(&shard.log, Day(9)).len(), 2);
    }
}

#[tokio::test]
async fn a_head_from_before_a_restore_fails_no_old_day_that_the_shard_has_since_joined_to_another() {
    let shard = Shard::with_days((1..=100).chain([100])).await;
    let mut restored = shard.after(100).await;
    restored.save(Day(101), &mut StdRng::seed_from_u64(1));
    let lacking = restored.log.lacking(&shard.log.own_head(), 0, false);
    assert_eq!(Vec::from_iter(lacking.iter().map(|span| span.first)), [Day(100)]);
}
