# The lab: one wire, true routes, and hosts that share nothing but packets

## The problem

The lab must give every packet the delay of its true path, know the route of every payload cell, and run 6,000 relay processes
without becoming what is measured. A packet that is early by a microsecond is a false alarm, and one that is late by a millisecond
is 200 km off a proof.

## Where the delay is added

A timer in every relay was ruled out by earlier measurements (76 µs a hop against 45), and would have put lab code in the product's
loop. So sockets send everything to a wire. The wire runs as threads of `lab run` and not as a process of its own: events then change
its state directly, and routes reach the judge through a shared table with no further protocol.

The sender stamps each frame with the machine's raw clock, and the due time counts from that stamp. Time that a packet spends in the
wire's socket buffer is thus part of its delay, and not added to it.

Behind the seam all packets come from the wire's address, so the kernel's usual `SO_REUSEPORT` hash would send them all to one
endpoint thread. Forging each peer's address as the source would work only while a peer stays on one lane, which a hop between hosts
breaks. A three-instruction socket filter picks by the sender in the frame instead.

## Relays in two places

A twin answers from the nearer place, but a cell that enters at one place and leaves from the other must pay for the way between.
The wire can't see which packet in caused which packet out.

- Looking up the round trip's trail covers only payload. Probes and the untagged halves of timed pairs would have beaten light.
- Putting the relay at one place, and making the other a mere antenna, would make its survey answers slow, which removes the attack.
- Chosen: relays already copy the tag from cell to cell, so the wire writes the place of entry into the tag's top bits.

## What went wrong

At 0.25 of `fenwater` the judge found one Proved round trip of 127,276 with no routes. A replaying relay's extra copy carried no tag,
jitter let it overtake the original, and the next relay passed the copy on. Everything after that link was unrecorded, so a detour there
could have gone unseen. A copy now keeps its tag, with a flag that leaves only its own link off the record.

## Several hosts

- **Delay.** The sender's wire holds a packet for its whole delay and then forwards it, so no clock reading crosses hosts.
- **Routes.** Streaming each host's records to the client's host would lose the last of them in a power loss, and raise false alarms
  in just the runs that matter. So a payload cell carries its round trip's trail so far. What reaches a client
  is then fully known to its host. The price is that the last links of a cell that got lost may be missing from an Unproved round trip.
- **Agreement.** Keys and addresses follow from the world and the starting time. Only a replica's own host asks whether it leads, and
  does not wait for an election, or two hosts could each strike one leader.
- **Ending.** A host must not stop while another still reads the log. It takes its editor off the directory's roster when it is done, and leaves
  when none is left. That needed no channel between hosts.

## Ending with the parent

`PR_SET_PDEATHSIG` needs either code in every node or a `fork` of a large process for each of 6,000 children. Instead all children share a
process group, and a reaper outside it kills the group when its pipe from the runner closes. That covers SIGKILL and paused children too.

Speed is in [lab-speed.md](lab-speed.md).
