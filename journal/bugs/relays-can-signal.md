# A middle can signal to the bureau, and an entry sees a warning come

There is no case. **Found by** the check of the promises, in reading. Neither is fixed, and no change to cells can hide what either shows.

## The middle's 16 bytes

The exit passes on the room of the middle's stamp unread. It could blank that where the middle does not stamp, but:

- The bytes matter only to a bureau that reads them, and so colludes with the middle.
- A middle knows its two neighbours and the times of the cells. The bureau knows all three relays from the circuit's claims, and the same times. So the middle has nothing of its own to tell.
- What it has from a hostile entry, such as her address, it can send to the bureau in a datagram of its own. The three relays and the time of the create name the circuit.
- With that barred too, it can hold or drop cells in a pattern. A relay that forwards can always do so, and cover traffic at a fixed rate would only turn that into loss, which the bureau sees as well.
- The exit can do all the same, and 0.5.0's exits, which must keep working, would not blank anything.

This is the case that [the promises](../../docs/promises.md#who-learns-what) leave out: someone at both ends of a circuit.

## The warning

An entry that knows when an instance died sees a cell come just then. Without warnings it would learn the same a little later. Every cell from the endpoint passes it, and those stop at that moment;
her next request or lease goes unanswered, and she builds another circuit. To hide that, an honest relay further on would have to answer for the dead instance at a fixed rate, and she would have to
go on sending into the dead circuit and to build new ones at fixed times, for every circuit and all its life. 0.5.0's relays send no such cells.
Dropping warnings would cost requests ([warnings.md](../warnings.md)) and hide nothing.

**Tests.** `known_issue_a_hostile_middle_cannot_signal_to_the_endpoint` and `known_issue_an_entry_cannot_tell_that_its_client_is_warned` are expected to fail.

## Tried, and undone

**The exit blanks the places of all earlier stamps.** The 16 bytes are then gone, and so are the landmarks' stamps: 29 other tests of the wire's 77 failed. An exit's orders do not say which relays stamp, and it cannot tell a stamp from a signal.
Telling it would change the wire, and leave the other ways above. So no fix is possible.

**The exit passes no warning on.** Her entry then sees no cell come. In the simulator's `deaths` at scale 0.02, on seeds 1 to 3, unanswered requests rose from 10, 342 and 35 to 54, 368 and 72.
The entry would still see her replies stop, as argued above. So no fix is possible without cover traffic on every circuit.
