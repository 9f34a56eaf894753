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
    /// Her wait comes off an echo's pair.
    EchoSubtracts,
    /// A question answers for cells that came after she made it.
    EchoUnheard,
    EchoSkipsRequest,
    EchoSkipsReply,
    /// Under `echo`, the lease's age is read on her clock.
    LeaseOnHerClock,
    /// Under `own`, her suspend in flight goes unheeded.
    SleepIgnored,
    /// An anchor keeps its key and circuits through a suspend.
    StampsAfterSleep,
    UnsteadyCarries,
    /// Over TCP, what her own kernel resent, or her entry's, goes unheeded.
    OwnResendIgnored,
    EntryResendIgnored,
    /// Over TCP, the verdict does not wait for the kernels' word.
    VerdictBeforeReport,
    /// Never-twice asks nothing of the last stage.
    LastStageIgnored,
    /// An anchor's survey outlasts its boot, or its sleep.
    SurveyOutlastsBoot,
    SurveyOutlastsSleep,
    /// A proved disc has only its timer's radius.
    ProvedDiscUnwidened,
    /// An Unproved piece's key leaves too.
    KeyOfUnproved,
    /// An Unproved piece's bytes go again under the same key.
    KeyReused,
    /// Unproved pieces rest no circuit when four are in a row, or when they are over a fifth.
    NoRestAfterRow,
    NoRestAfterFifth,
    /// A rest ends at once, after one probe, or after late ones.
    RestWithoutProbes,
    ShortProbes,
    LateProbesPass,
    /// No third rest is final, or none after a long detour of over a fifth.
    EndlessRests,
    LastingDetour,
    /// Pieces only rest a circuit although she gave a count, or asked for never-twice.
    RestUnderHerCount,
    RestUnderNeverTwice,
    /// Any round trip passes for a piece.
    AllArePieces,
    /// Circuits may pass through relays in a country that is waived.
    WaivedRelays,
    /// What a client signs leaves out her waiver.
    WaiverUntold,
    // No world shows the rest to the judge, so `tools/planted-bugs` names a test that catches each.
    /// The first stage allows nothing for her travel.
    NoTravel,
    /// A pair may span any time.
    OverlongPair,
    /// Anyone can answer a timer, or report for one.
    SealUnchecked,
    TooSoonIgnored,
    NewcomerStopsOthers,
    DiscOutlastsRoot,
    UnsteadyTimer,
    /// An open survey names whichever boot comes.
    AnyBootIsFirst,
    /// Pieces only rest a circuit although she gave `--stop-after`.
    RestUnderStopAfter,
    /// Pieces that look late, or whose times are overdue, hold no payload back.
    PiecesInDoubtIgnored,
    /// A rest sends the endpoint no stop, or leaves a TCP connection open.
    RestUntold,
    RestKeepsTcp,
    /// No bug: it speaks as a later release may, with an extra in every message, and with new kinds of message and call.
    LaterRelease,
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
