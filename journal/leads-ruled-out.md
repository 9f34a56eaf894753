# Leads that were ruled out

## Twelve Unproved round trips on a circuit that was allowed two

The independent test of the clocks saw that under never-twice, with one near replica of the directory dead and the third 300 ms away. The promise is that no payload leaves once the count is passed.

It was repeated on the real programs, with a proxy that echoed every 39 ms, a service that noted the time of each read, and then 150 ms added between her entry and her.
The circuit had 93 Proved receipts and then 14 Unproved. The service's last read came 18 ms after the delay was added, before anything so delayed could have reached her. So all 14 had left before the first could be counted.

They were many because a verdict waits for a later question to the endpoint, and for the directory's check of its clock. Answers that the delay caught made the legs of earlier round trips too slow.
Those count when they are judged, and hold new payload back once their answers are overdue or too slow, as [the manual](../docs/internals/circuits.md#stopping) says.

Holding every round trip that awaits its verdict against the count would bound the receipts too. But at most three could then be under way in the half second that such a check takes.

## Her own pause might have honest relays shunned

By reading: a round trip that a pause spoils puts no relay on her list of those to avoid, or of suspects. If one pause spoils enough to stop the circuit, that stop is treated as any other.
It gives her entry one of the three strikes that it takes to be replaced, and may be reported once to the planners, where one circle's blame can only about halve a relay's circuits for some minutes.

## A directory that kept changing its leader

In the set-up of the first lead, the two replicas that ran held an election every few seconds, and five of eight new commands were refused a lease, in each of two runs.
They were over 300 ms of round trip apart, and [the manual](../docs/internals/replication.md) allows 200.

## A forecast calls a bureau with no inbox provable

It does, on the real programs. With such a bureau in Paris, and the only inbox in forbidden Nairobi, `forecast` exited 0. A `send` to Paris's `echo` was then Proved, so its word was true.
A `send` to the inbox was refused, a posted item waited and said why, and `doctor` exited 1 and listed Paris's services. Nothing was lost.

A forecast is the planners', and only an endpoint's welcome names its services. Calling each bureau would show them all her key, and a network may have no inbox at all. The manual now sends her to `doctor`.
