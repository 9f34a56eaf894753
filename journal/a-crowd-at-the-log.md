# A crowd at the log

## The problem

In a [cold start](cold-start.md) at full size, receipts took up to 55 s to save, with the log at 1.9 cores. On a busy host a calm day did the same.
The log and the witnesses also cost 108 µs a round trip, against a floor of 10, and the directory 32 against 2.

## What it was

Both guesses were wrong. Counters were patched into a full-size run, and these are one shard's leader's, in its worst 10 s:

| | |
|---|---|
| Searches of the borders | 0.2 to 0.8 s of CPU. A context cost 6 to 96 µs on average. |
| Repeats that reached the machine | 0 to 8,800, beside 12,000 to 43,000 runs |
| Checking, with signatures | 0.5 to 1.7 s of CPU |
| Calls with runs | 17,000 to 21,000, with one or two runs each |
| Pings from callers who had heard nothing for 200 ms | 15,000 to 24,000 |
| Trials, each with a commit of its own | 900 to 2,200 |
| A commit | 1 to 2 s on average, and up to 8. A sync took 4 ms. |

So the leader was full of calls, and every kind grew as it got slower:

- An endpoint sent a batch every 30 ms, however many were unanswered. After a second it sent them to the other shard too, with their contexts.
- Each call with openings showed every bookmark that overlapping calls had left, and each bookmark took a hand-off to another thread. The six replicas had 200 threads.
- Raft ran on the threads that carried those calls. In one 10 s the leader began 153 commits and synced four times. My reading is that tokio's busy workers starved its global queue, by which the disk's threads wake Raft. I did not test that by itself.
- A loaded leader looked like one on a slow link, so the leads moved 18 times. Each heir then had to be sent every context and credential.

## What was changed

| Change | Why |
|---|---|
| Three batches are under way at most, unless one is full | The load falls when the log slows. This is the root. |
| A bookmark of a recent tree is checked in place | No thread, and no wait |
| Trials share their empty commits | |
| The global queue is polled at every second task | |
| A leader whose threads were busy throughout a sounding keeps the lead. The whole group counts the moves that double the soundings. | Load moves with the lead. |
| The recent runs' verdicts are in memory, about 2 MB | A repeat had every replica read and decode a tile, under the machine's lock. |
| A batch that waits 2 s for a core is refused | It could wait until its asker gave up. |
| Areas and alliances have a lane of their own | One such policy held up a whole batch. |
| After a shared round or read, callers gather for up to 60 ms | On loopback each witness took 530 writes a second. |
| Followers time their links only while a slow leader asks | It was 90 of an idle network's 430 calls a second. |
| Chores wake on one beat, and a wake-up polls only its own chore | Each change in Raft's metrics had polled 22 futures. |
| Anchors write what they have seen at random times, within 20 ms for each anchor | They all synced at once. The first still does within about 20 ms. |

## What it gained

Full size, real processes, one run each. The second runs also have the endpoints' change to fewer pings and one shard for each, which was not timed apart.
Commits were then 50 ms apart at most.

| | Cold, before | Cold, after | Calm, before | Calm, after |
|---|---|---|---|---|
| In time a second | 60 | 8,794 | 20 | 16,871 |
| Reply to saved in s, at the median and p99 | 15.5; 51 | 1.7; 7.7 | 14.9; 30 | 1.4; 4.1 |
| Cores of the log | 1.56 | 0.80 | 2.00 | 0.77 |
| Of the witnesses; of the directory | 0.13; 0.32 | 0.18; 0.30 | 0.13; 0.35 | 0.12; 0.25 |
| Moves of a lead for slow links | 18 | 0 | 16 | 0 |

In the calm run the log and the witnesses took 50 µs a Proved round trip, and the directory 14. That is 0.64 cores for each 10,000 a second, on a full machine.
The run was still recovering from its start.

A later calm run, with the clients' and planners' changes too, proved 21,100 a second. The log and the witnesses took 56 µs, and the directory 17.
With endpoints and planners, the cooperative took 3.4 cores for each 10,000 a second. Reply to saved was 3.0 s at p99, and 3.2 s in a cold start and under twice the load.

`logbench --crowd --rate 6000 --paced-s 12` has the servers alone, with 100 endpoints on loopback. These are cores, in development builds on three cores of a machine whose load was 70.
One run each, and runs differ by a tenth or more. Each row includes those above it, but for the third. Sessions still open in the steady part, at about 250 a second.

| | Steady: log | Directory | Witnesses | Idle: log | Directory | Witnesses |
|---|---|---|---|---|---|---|
| Before | 0.95 | 0.52 | 0.36 | 0.22 | 0.15 | 0.04 |
| All above, but the bound on batches and the shared trials | 0.77 | 0.34 | 0.20 | 0.20 | 0.15 | 0.05 |
| That, with one async thread for four | 0.70 | 0.29 | 0.19 | 0.16 | 0.11 | 0.05 |
| With the bound, and the endpoints' fewer pings | 0.66 | 0.26 | 0.18 | 0.11 | 0.09 | 0.04 |

The changes within a row were not timed apart. The witnesses' gain can only be that of gathering.

On the same cores one shard saved 42,800 receipts for each CPU-second flat out before, and 46,900 after. With its leader killed at 15,000 a second, the slowest receipt took 2.6 s and 2.3 s.

## What was not kept

- **One async thread.** It saves a tenth under load and a quarter when idle. But on a full machine a process gets a share for each thread, and one long call would hold up the heartbeats.
- **Commits 50 ms apart, for 30.** At 15,000 a second the median wait went from 55 to 81 ms, with the bound on batches, on busy cores. By the count of commits it saves about 3 µs a round trip.
- **Leaving out far countries under never-twice.** No way through a country is shorter than its two gaps. It gave the same watchers for 1,728 triples under all four border sets.
  Among 164 anchors a warm triple fell from 345 to 217 µs, but the first 2,000 took a fifth longer, since every anchor then needs its table of gaps. A new client would pay that at once. The patch is below.

## What is left

The profile is flat. Signatures are about a seventh of the log, and no other function has 5%. The rest follows the number of calls and commits, and not of receipts:
a commit is four calls, three syncs and seven hand-offs between threads, and openraft tells followers of each commit in a call of its own.
The floor of 10 µs would take about a fifth as many of both, which receipts would pay for by waiting.

An idle network of 164 anchors still makes about 340 calls a second: 137 for news of the directory, 72 reads of registers and 60 heartbeats.

```diff
diff --git a/core/proof/src/borders.rs b/core/proof/src/borders.rs
index 1884cdc8..b562c2a8 100644
--- a/core/proof/src/borders.rs
+++ b/core/proof/src/borders.rs
@@ -9,7 +9,7 @@ use crate::globe::{GEOCENTRIC, MERIDIONAL};
 use crate::grid::{Cell, Grid};
 use crate::memo::Memo;
 use crate::regions::Extent;
-use crate::{AtLeast, Country, Disc, Point, Policy, Reason, Regions};
+use crate::{AtLeast, AtMost, Country, Disc, Point, Policy, Reason, Regions};
 
 /// Every set ever released, newest first. Old receipts name theirs by hash, so none may be changed or dropped.
 static RELEASED: [LazyLock<Borders>; 4] = [
@@ -23,6 +23,10 @@ static RELEASED: [LazyLock<Borders>; 4] = [
 const MOST_GAP_TABLES: usize = 8_192;
 const MOST_PAIRS_OF_ENDS: usize = 65_536;
 
+/// A search ends at a smallest cell, whose cap has a radius under 38 km. Its centre is no nearer to either end than that
+/// end's gap. So the search finds less than the sum of the gaps by twice that radius at most.
+const DETOUR_SLACK_M: u32 = 100_000;
+
 /// A mixed cell of this level, under 10 km wide, is drawn whole.
 const FINEST_DRAWN: u8 = 12;
 
@@ -120,26 +124,37 @@ impl Borders {
 
     /// For each country that matters for never-twice, its gap from the first anchor and the last stage's detour through it.
     pub(crate) fn stage_watchers(&self, first: Point, [from, to]: [Point; 2]) -> Arc<[(AtLeast, AtLeast)]> {
-        let detour = |region: &Regions, most_m| region.detour_within(from, to, most_m, usize::MAX);
-        self.stage_watchers.get([first, from, to], || self.unbeaten(first, detour).into())
+        self.stage_watchers.get([first, from, to], || {
+            let gaps = [from, to].map(|end| self.gaps(end));
+            // No way through a country is shorter than its two gaps, so most countries need no search.
+            let detour = |country: usize, region: &Regions, most_m| {
+                let is_far = (gaps[0][country] + gaps[1][country] - AtMost::new(DETOUR_SLACK_M)).metres() > most_m;
+                if is_far { None } else { region.detour_within(from, to, most_m, usize::MAX) }
+            };
+            self.unbeaten(first, detour).into()
+        })
     }
 
     /// For each that mattered under the released rule, its gaps from the client and from the endpoint.
     pub(crate) fn watchers(&self, client: Point, endpoint: Point) -> Arc<[(AtLeast, AtLeast)]> {
         self.watchers.get((client, endpoint), || {
-            let unbeaten = self.unbeaten(endpoint, |region, most_m| region.gap_within(client, most_m));
+            let unbeaten = self.unbeaten(endpoint, |_, region, most_m| region.gap_within(client, most_m));
             unbeaten.into_iter().map(|(from_endpoint, from_client)| (from_client, from_endpoint)).collect()
         })
     }
 
     /// The gap from an anchor and a second length, for each country that no other beats in both. Anchors are few, so all
     /// their gaps are kept. The search for a second length gives up once that cannot be the least so far.
-    fn unbeaten(&self, anchor: Point, within: impl Fn(&Regions, u64) -> Option<AtLeast>) -> Vec<(AtLeast, AtLeast)> {
-        let mut regions: Vec<_> = self.gaps(anchor).iter().copied().zip(self.each_region()).collect();
+    fn unbeaten(
+        &self,
+        anchor: Point,
+        within: impl Fn(usize, &Regions, u64) -> Option<AtLeast>,
+    ) -> Vec<(AtLeast, AtLeast)> {
+        let mut regions: Vec<_> = self.gaps(anchor).iter().copied().zip(self.each_region().enumerate()).collect();
         regions.sort_by_key(|&(gap, _)| gap);
         let mut least = AtLeast::ENDLESS;
-        let nearer = regions.iter().filter_map(|(gap, region)| {
-            least = within(region, least.metres().checked_sub(1)?)?;
+        let nearer = regions.iter().filter_map(|(gap, (country, region))| {
+            least = within(*country, region, least.metres().checked_sub(1)?)?;
             Some((*gap, least))
         });
         nearer.collect()
@@ -217,6 +232,24 @@ mod tests {
         added
     }
 
+    #[test]
+    fn leaving_out_far_countries_changes_no_watcher() {
+        use rand::{Rng, SeedableRng};
+        let mut random = rand::rngs::StdRng::seed_from_u64(1);
+        for (borders, spread) in RELEASED.iter().flat_map(|borders| [1.0, 0.1].map(|spread| (borders, spread))) {
+            let mut point = || {
+                let [lat, lon] = [(45.0, 45.0), (10.0, 170.0)]
+                    .map(|(at, most): (f64, f64)| at + spread * random.random_range(-most..most));
+                Point::from_degrees(if spread == 1.0 { 2.0 * lat - 90.0 } else { lat }, lon).unwrap()
+            };
+            let places = [(); 6].map(|()| point());
+            for [first, from, to] in (0..216).map(|triple| [1, 6, 36].map(|step| places[triple / step % 6])) {
+                let plain = borders.unbeaten(first, |_, it, most_m| it.detour_within(from, to, most_m, usize::MAX));
+                assert_eq!(*borders.stage_watchers(first, [from, to]), plain, "{first:?} {from:?} {to:?}");
+            }
+        }
+    }
+
     #[test]
     fn the_fourth_set_has_all_of_the_third() {
         let [fourth, third] = [&RELEASED[RELEASED.len() - 4], &RELEASED[RELEASED.len() - 3]];
```
