//! Deliberate bugs that show the lab's judge can fail. Only a build with the `planted` feature has them.

/// A bug that a test build switches on when `ALIBI_PLANT` holds its name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    DoubledDetour,
    ClaimedPositions,
    RoundedUp,
    IgnoreLease,
    OlderSnapshot,
    SavedEarly,
    EmptyVote,
    PayloadAfterCount,
    WorstPairByRtt,
    StampUnbound,
    StageSkipped,
    NoDrift,
}

#[cfg(feature = "planted")]
pub fn planted(fault: Fault) -> bool {
    static CHOSEN: std::sync::LazyLock<Option<String>> = std::sync::LazyLock::new(|| std::env::var("ALIBI_PLANT").ok());
    CHOSEN.as_ref().is_some_and(|name| *name == format!("{fault:?}"))
}

#[cfg(not(feature = "planted"))]
pub const fn planted(_: Fault) -> bool {
    false
}
