//! Which days a shard records as lost, whatever its dates were and whichever one mark is left.

use super::*;
use crate::tidemark::Tidemark;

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

    fn restore(&mut self) {
        carrying_out(&Orders::default(), 0).into_iter().for_each(|command| self.apply(command));
    }

    fn show(&mut self, mark: &Tidemark, today: u16) {
        let news = |log: &Log| log.standing().compare(mark, Day(today), &mut log.view(Arc::default())).unwrap();
        news(&self.log).into_iter().for_each(|lost| self.apply(Command::Lost(lost)));
        assert_eq!(news(&self.log), None, "an endpoint would never be content");
    }

    fn records(&self) -> BTreeSet<(Day, Hash)> {
        let all = read(&self.log, &Filter::default(), self.log.head());
        all.iter().map(|(.., record)| (record.day, record.leaf())).collect()
    }

    fn failing(&self) -> Vec<u16> {
        let only = |day| Filter { from: Some(Day(day)), to: Some(Day(day)), ..Filter::default() };
        (0..2000).filter(|&day| self.log.losses().any(|loss| loss.touches(&only(day)))).collect()
    }
}

#[tokio::test]
async fn one_mark_shows_each_misdated_day_that_was_lost_and_no_day_between() {
    let shard = Shard::with_days([99, 100, 465, 7, 100]).await;
    let mut old = shard.after(2).await;
    old.show(&shard.log.tidemark(), 100);
    assert_eq!(old.failing(), [7, 100, 465]);
}

#[tokio::test]
async fn a_restore_that_is_not_yet_dated_hides_no_misdated_day() {
    let shard = Shard::with_days([100, 105, 100]).await;
    let mut restored = shard.after(1).await;
    restored.restore();
    restored.show(&shard.log.tidemark(), 100);
    restored.apply(Command::Date(Day(100)));
    assert_eq!(restored.failing(), [100, 105]);
}

#[tokio::test]
async fn a_second_restore_from_one_backup_accounts_for_what_was_saved_since_the_first() {
    let (shard, mut rng) = (Shard::with_days([1, 6]).await, StdRng::seed_from_u64(1));
    let restored_on = async |day| {
        let mut copy = shard.after(2).await;
        copy.restore();
        copy.apply(Command::Date(Day(day)));
        copy
    };
    let mut first = restored_on(8).await;
    first.save(Day(8), &mut rng);
    // The last two have gone back to after the first restore, one of them under a wrong date.
    for (day, failing) in [(8, vec![6, 7, 8]), (6, Vec::from_iter(6..=20)), (90, Vec::from_iter(6..=90))] {
        let mut second = restored_on(day).await;
        second.show(&first.log.tidemark(), 20);
        assert_eq!(second.failing(), failing);
    }
}

#[tokio::test]
async fn a_newer_copy_brings_back_the_days_that_an_older_one_had_lost() {
    let shard = Shard::with_days(1..=9).await;
    let (mut older, mut newer) = (shard.after(2).await, shard.after(9).await);
    older.restore();
    older.show(&shard.log.tidemark(), 10);
    older.apply(Command::Date(Day(10)));
    newer.restore();
    newer.apply(Command::Date(Day(10)));
    newer.show(&older.log.tidemark(), 10);
    assert_eq!((older.failing(), newer.failing()), (Vec::from_iter(2..=10), vec![9, 10]));
}

#[tokio::test]
async fn a_mark_from_before_a_loss_that_is_on_record_fails_no_later_day() {
    let shard = Shard::with_days([1, 3, 3, 4]).await;
    let mut old = shard.after(1).await;
    old.show(&shard.log.tidemark(), 4);
    old.show(&shard.after(2).await.log.tidemark(), 90);
    assert_eq!(old.failing(), [3, 4]);
}

#[tokio::test]
async fn a_mark_stays_small_and_is_exact_for_its_last_days() {
    let shard = Shard::with_days(1..=1000).await;
    let mark = shard.log.tidemark();
    assert!(codec::encode(&mark).len() < 2000);
    for (kept, may_fail) in [(940, 941), (500, 440)] {
        let mut old = shard.after(kept).await;
        old.show(&mark, 1000);
        let failing = old.failing();
        assert!(failing.ends_with(&Vec::from_iter(kept as u16 + 1..=1000)) && failing[0] >= may_fail, "{failing:?}");
    }

    // Earlier releases kept no spans.
    let earlier = State { filed: Default::default(), ..shard.log.state.clone() };
    assert_eq!(Log::open(&SMALL, Some(&earlier.encode()), shard.log.files.clone()).unwrap().tidemark(), mark);
}

#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_shard_that_goes_back_more_than_64_days_fails_no_sound_day() {
    let shard = Shard::with_days(1..=200).await;
    for kept in [130, 100, 99] {
        let mut old = shard.after(kept).await;
        old.show(&shard.log.tidemark(), 200);
        assert_eq!(old.failing().first(), Some(&(kept as u16 + 1)), "a known issue");
    }
}

#[tokio::test]
async fn every_day_that_lost_a_record_fails_after_any_run_of_wrong_dates_restores_and_old_disks() {
    for seed in 0..12 {
        let (mut rng, mut shard, mut today) = (StdRng::seed_from_u64(seed), Shard::of(&[]).await, 500);
        let (mut saved, mut disks, mut marks) = (BTreeSet::new(), vec![Vec::new()], Vec::new());
        for _ in 0..8 {
            // Going back takes no mark away, but the shard may save for long before it sees one.
            for _ in 0..rng.random_range(0..50) {
                today += rng.random_range(0..3);
                let day = if rng.random_bool(0.2) { rng.random_range(0..2000) } else { today };
                shard.save(Day(day), &mut rng);
                disks.push(shard.commands.clone());
            }
            saved.extend(shard.records());
            if rng.random_bool(0.7) {
                marks.drain(..).for_each(|mark| shard.show(&mark, today));
                let failing = shard.failing();
                let missed = saved.difference(&shard.records()).find(|(day, _)| !failing.contains(&day.0)).copied();
                assert_eq!(missed, None, "seed {seed}");
            }
            marks.push(shard.log.tidemark());
            shard = Shard::of(disks.choose(&mut rng).unwrap()).await;
            if rng.random_bool(0.4) {
                shard.restore();
            }
        }
    }
}
