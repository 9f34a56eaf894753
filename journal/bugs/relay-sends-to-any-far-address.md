# A stranger's bytes reach any address that a relay takes for the Internet

**Found by** the independent tests of the relay's [own machine](relay-reaches-own-machine.md) and [router](unheard-relay-reaches-its-router.md), whose fixes left it.

**It showed** as a kilobyte of the stranger's choosing at a router's new address, for 10 s or while the directory was down, and at public hosts behind the relay's firewall.

**Cause.** A relay guessed which addresses to keep out of, and nothing on its machine shows them all.

It was **fixed** in 0.7.0: [a relay forwards only to listed addresses](../only-listed-addresses.md).

**Tried, and undone.** In a public network, no byte that a client chose goes to an address until a node has answered a *hail* there. That is a forward cell of zeros with a random link id, which relays and endpoints have always rejected
under that id. Only the receiver has seen the id. Until then the circuit sends no create, and takes no created cell, which the client could make herself and which would open the onward link. A relay remembers up to 14,000 addresses, for up to an hour.
A node answers hails outside its ration of rejects, or 2,000 junk cells a second would keep new neighbours from it.

**Its cost.** A circuit takes one more round trip of each link that is new to its relay: up to twice the time, and in a large network most links are new. Round trips are as before. A create toward a node can cause two cells, the second once that node has answered.
Junk can still use up the rejects of a relay of 0.5.0, which then gains no new neighbours meanwhile.

The lab's networks are not public, so its relays do not hail. In a build where they did, the simulator's tests all passed, and 30 s of `fenwater` at scale 0.05 saved 36,764 proofs against 36,603.
With half of the volunteers on 0.5.0, each of those answered hails and got creates, and 30 of 30 messages were Proved and saved.

**Passed over.** Dropping the create, as for a near address: a client sends it only three times, and there are three links. Hailing by a surveyor's challenge, which is shorter: it must name the next hop's key, which a relay is not told.

**Why it was undone.** The independent test of it (`hails-hide-refusals-cause`) found that with links of 60 ms and no fault, 5 to 8 refusals of 12 said "too slow or broke" in place of the forbidden region: a client's patience allows nothing for hails.
It also suspected that honest relays are blamed for that, and that an echo service could pass a hail. So it slowed and spoiled every real network's circuits, by code that the lab never runs, and broke the promise of one packet for one.
And the hail itself still reached such a host, at a port of the stranger's choosing. Only the directory's signature in each create would end that, and relays of 0.5.0 could not read it.
