# Stages

## The problem

The planner was within a few points of what one RTT can prove, and on measured pings that ceiling was a third of the offers. A circuit that
goes around a country has one leg that passes near it. That leg's room, often a few milliseconds, had to hold the bends and queues of all four
legs and the reporter's own last mile. Timing each stretch between two trusted places by itself gives each its own room.

The rule is derived in [the proof](../docs/proof.md#stages). This page is about how the stamps travel. The options were compared on paper, and only
the last of each table was built.

## Forward stamps

A landmark cannot write into the layers inside its own, and cannot tell which backward cell answers which forward one.

| Option | Why not |
|---|---|
| The landmark keeps a table, and reports forward stamps in backward cells | A lost backward cell would take other round trips' stamps with it, and 64 request cells can have one reply cell. |
| The endpoint echoes sealed stamps, which the client checks | 32 bytes for each request cell. They do not fit beside a full reply chunk, so a download would need a further cell, and one more chance of loss. |
| The endpoint works out each stage's worst | Fewest bytes, but the client's departure times must travel too, and the rounding would live in two programs. |
| The endpoint checks the stamps, and returns the bare readings | Built. At most 10 bytes for each request cell, and all arithmetic stays in `timing.rs`. The endpoint was already trusted for holds. |

The stamp costs a forward cell no room: each relay frees the 16 bytes of its own tag, and used to blank them. The price is that the exit
passes on the middle's 16 bytes unread, so a hostile middle can signal to the endpoint, which is the cooperative's and ignores them.

A stamp must name its cell. The landmark sees only its own layer's number and the endpoint only its own, and pings made them differ, so the client now
gives a cell one number in every layer. A cell whose stamp is wrong is dropped as if lost. That leaves no path on which a stage could be skipped.

The key travels in the create, to the landmark and the endpoint, because the handshake's own keys do not exist yet when the endpoint's orders are
written. That cut the longest hello from 512 to 448 bytes; real ones are under 100.

## Backward stamps

Four bytes in each relay's note, so the endpoint's layer fell from 1,071 to 1,059 bytes, and a chunk is still 1,024. The readings are microseconds and
wrap after 71 minutes. A relay that held a cell for a whole wrap would shorten the later stages, but the first is timed by the client's full clock.

## Stored forms

The encoding names no field, so `steady` and the stage times are further variants (`stored.rs`), and every older snapshot, roster and claim keeps
its bytes and its hash. A claim without stage times is judged as one stage even on a steady circuit, since that is the stricter rule.

## What it gained

See [the earlier figures](earlier-figures.md#round-trips-proved-and-saved). Pure never-twice gains nothing from stages: each end already times its own leg, and no landmark's
stamp can shorten that.
