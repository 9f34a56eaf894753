# Keeping her address from the cooperative

**Problem.** Half of a client's contacts were landmarks, because they outlast volunteers. So a landmark was the entry of about a
third of start-up circuits, and those carry her key. `relays_root` was computed and never checked, so a planner could also call any
host a volunteer.

## Proofs for plans

| Option | Why not, or why |
|---|---|
| The planner attaches paths | It follows its own snapshot, and would hash the tree in every planner. |
| The client asks for its three relays' paths with its lease | About 1 kB, but a round trip before every build, and no failover from a kept plan. |
| **The endpoint attaches one proof for the whole plan** | No further round trip. By arithmetic it is about 300 bytes a volunteer among 6,000, which roughly doubles a plan. |

Contacts carry no proof. An endpoint that lies can as well run a real volunteer and name only that one.

## Getting back in

At a twentieth an hour, no list of volunteers lasts a month, so a landmark must be the last resort. The first idea was a visitor's
circuit with no key, on which she could ask for contacts. That lets strangers fill an endpoint's table. Instead the refusal of an
unknown key names eight volunteers, which fits the greeting and keeps no state. The client's core cannot use a landmark as an entry at
all: only `find_volunteers` does, and only the command line calls that, after her yes.

Old lists have landmarks first and no count, and the salt that ordered them is gone. Taking the second half for volunteers is wrong
in any network with fewer than eight. Only the last is safe.

## The roll call

A dead entry takes three seconds to give up on, and after a day 71% are dead. So the client challenges its volunteers once circuits
have failed to open for a second.

The first version called every volunteer every 8 s and went on dialling. In an overloaded network that helped to keep it overloaded. On
four cores too few for `fenwater` at scale 0.14, nothing was ever proved, packets were 18 s late, and each client cost 16 packets a second.
Now calls are few, and only a prompt answer allows a circuit. With that, and with time-outs that back off together, the same run had
packets 51 µs late and proved 11% of its offers. The two changes were not measured apart, and the machine was shared.
