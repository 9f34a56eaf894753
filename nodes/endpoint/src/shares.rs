//! Each client's share of one thread's circuits and buffers.

use std::collections::HashMap;

use alibi_base::PublicKey;

/// A command has a handful, and those of one that was killed last three minutes.
const CIRCUITS: usize = 4096;
/// Twice what a circuit holds with every round trip of its window as long as can be.
const BYTES: usize = 128 << 20;
/// Short of where the thread would stop hearing everyone.
const CROWDED_BYTES: usize = 384 << 20;
/// What all hold is counted by client only when it has grown by this much.
const STEP_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Shares {
    circuits: HashMap<PublicKey, usize>,
    /// The least that all have held since they were last counted.
    least_bytes: usize,
}

impl Shares {
    /// Counts a new circuit, if its client may have one more.
    #[must_use]
    pub fn open(&mut self, client: PublicKey) -> bool {
        let count = self.circuits.entry(client).or_default();
        (*count < CIRCUITS).then(|| *count += 1).is_some()
    }

    pub fn close(&mut self, client: &PublicKey) {
        match self.circuits.get_mut(client) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.circuits.remove(client),
        }
    }

    /// The clients who must lose their circuits: any past her share, and in a crowd those who hold the most.
    pub fn greedy(
        &mut self,
        mut all_bytes: usize,
        circuits: impl Iterator<Item = (PublicKey, usize)>,
    ) -> Vec<PublicKey> {
        self.least_bytes = self.least_bytes.min(all_bytes);
        if all_bytes <= BYTES || all_bytes < self.least_bytes + STEP_BYTES {
            return Vec::new();
        }
        let mut held = HashMap::<PublicKey, usize>::new();
        circuits.for_each(|(client, bytes)| *held.entry(client).or_default() += bytes);
        let (mut held, mut greedy) = (Vec::from_iter(held.into_iter().map(|(key, bytes)| (bytes, key))), Vec::new());
        held.sort_unstable();
        while let Some((bytes, client)) = held.pop_if(|(bytes, _)| *bytes > BYTES || all_bytes > CROWDED_BYTES) {
            all_bytes -= bytes;
            greedy.push(client);
        }
        self.least_bytes = all_bytes;
        greedy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn greedy(circuits: &[(u8, usize)]) -> Vec<PublicKey> {
        let circuits = circuits.iter().map(|&(client, mib)| (key(client), mib << 20));
        Shares::default().greedy(circuits.clone().map(|(_, bytes)| bytes).sum(), circuits)
    }

    #[test]
    fn only_those_past_their_share_or_the_largest_in_a_crowd_lose_their_circuits() {
        assert_eq!(greedy(&[(1, 64), (1, 60), (2, 100), (3, 1)]), []);
        assert_eq!(greedy(&[(1, 64), (1, 60), (1, 5), (2, 100), (3, 1)]), [key(1)]);
        assert_eq!(greedy(&[(1, 120), (2, 121), (3, 122), (4, 123), (5, 124), (6, 1)]), [key(5), key(4)]);
    }

    #[test]
    fn one_client_cannot_fill_the_table_of_circuits() {
        let mut shares = Shares::default();
        assert_eq!((0..2 * CIRCUITS).filter(|_| shares.open(key(1))).count(), CIRCUITS);
        assert!(shares.open(key(2)));
        [1, 2].iter().for_each(|&client| shares.close(&key(client)));
        assert!(shares.open(key(1)) && shares.circuits.len() == 1);
    }
}
