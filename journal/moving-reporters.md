# A reporter who moves unseen

## The problem

A position used to hold until something showed a move. A client in Madrid whose position still said Warsaw was Proved for
`--never ES`: a VPN's `0.0.0.0/1` route was taken for the default one, so no router was recorded. A hotspot on a train, a virtual
machine and many short sleeps show nothing at all, so better detection cannot mend the kind. The disc has to grow.

## How it grows

The disc is part of a circuit's receipt context, and of the goal that plans and entry guards are kept under.

| Option | Why, or why not |
|---|---|
| The exact radius at each reply | A new context to send and store for every round trip, and no two clients share a plan. |
| Steps, with a new circuit at each | Stops round trips in flight, and a new goal draws new guards: dozens of chances a day for a hostile entry. |
| Steps, widening the circuit in place | Chosen. A step costs one context. Guards stay under the disc that she confirmed. |

The first two were reasoned about and not built. Steps are 10 km, or an eighth of the growth so far, so a disc is never more than
that too large. They need no lead for a round trip's duration: each turn widens before it judges any reply, and a larger disc is
as true of a round trip in flight. On virtual time, 150 s at ten round trips a second took one circuit and five contexts, all Proved.

Age is the longest of three: the boot-time clock, the raw clock plus time asleep, and the date. The date is there for a virtual
machine whose clocks stop with its host. It can only make a round trip Unproved.

## Seeing a suspend

The gap between the raw and boot-time clocks cannot tell a suspend from a slew, and the two can cancel. The monotonic and
boot-time clocks slew alike, so their gap changes only in a suspend. Two clocks cannot be read at once, so a gap that seems to
have changed is read again sixteen times, and the least counts. That adds one clock reading to a stamp.

## Names of towns

Letting every other name of every town compete made `São Paulo` ambiguous with a village. With a short form counting down to a
hundredth of the city's size, and other names down to a tenth, 14 of the 400 largest cities were newly refused, among them
Minsk and Milan. The limits are now a twentieth and a fifth, which leaves 8, such as Salvador (San Salvador) and Philadelphia.
