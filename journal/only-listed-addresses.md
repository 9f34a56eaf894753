# Send only to an address that the directory has reached

## The problem

A create's client chooses the relay's next address and a kilobyte of what goes there. A relay guessed which addresses were *near* (its links, its /24, its router), and asked the directory about those alone.
Three fixes had grown that guess to 447 lines, and two holes were left: [a router's new address](bugs/unheard-relay-reaches-its-router.md), and [public hosts behind the same firewall](bugs/relay-reaches-own-machine.md).
Nothing on a machine shows what its firewall guards, so no guess could be finished.

## Next hops

| A relay sends only to an address | Verdict |
|---|---|
| That the create shows to be listed, by the directory's signature | An earlier entry said "this would do". It does not fit: six signatures take 384 bytes, and a create of six relays has 96 to spare. Contacts and invitations that users have stored hold none, and a signature in an invitation could never expire. Not built. |
| With a short tag from the planner, under a key that it shares with the relay | It fits, but a bootstrap circuit has no plan. Not built. |
| That has answered a hail | [Built before, and undone](bugs/relay-sends-to-any-far-address.md). |
| In a list that it keeps in step by a tree of digests | The replicas need no state, but each change costs a page. By arithmetic that is 0.7 to 1 GB a month among 6,000 relays. Not built. |
| **In a list that it keeps in step by a log of changes** | Chosen. |

Each replica keeps a log in memory, under a random edition. A relay reads on from where it stopped, once a minute, and reads from the start when it changes replica.
A create toward an address that it lacks is held while it reads on. So a newcomer can be used at once, and a dead address costs one round trip to the directory.

The client takes a refused address for a silent next hop. Otherwise she would blame the relay before each dead one, and real networks would behave unlike the lab's, which is what undid the hail.

| Cost, on the relay's test rig | Before | Now |
|---|---|---|
| A create toward a known address | A look at some prefixes | One hash. No packet or byte is added, so a new `send` still takes three round trips. |
| A start, among 6,000 nodes | One round trip | Six round trips, and under 170 kB |
| An hour in which a twentieth of them change | About 85 kB, by arithmetic | Under 100 kB |
| What the directory learns | Each hop to a near node | That some create found its address missing |

The lab's networks are private, so of the real-process tests only `deployment` runs this rule. In a throwaway build that applied it everywhere, `deaths` at scale 0.02 (166 relay processes, with relays, landmarks, an instance and both leaders killed)
proved 60.5% of its offers against 58.7%, and every promise held. That is one run each, on a busy machine.

**What it gives up.** Anyone can fetch the hashes, and try every IPv4 address against them. The old inquiry was rationed against such a search. But a node has always answered a junk cell, so a scan of the usual port finds
the relays, and a landmark names volunteers to whoever asks. I judged a volunteer's own network to be worth more than that. Keyed short hashes do not help: two relays' lists together give the exact set.

**It grows with the square.** If 6,000 relays start together, the replicas send about 0.5 GB between them, and at 60,000 it would be 50 GB. Beyond that, relays would have to pass signed pages to each other.

## Second addresses

A replica kept an unanswered IPv6 address unless far relays showed that its own line worked. So one without IPv6 listed any stranger's address, and one with part of the Internet dropped honest ones.

Now an address is listed only once that run of the relay has answered there, and then stays for the run. That needed no new message. A relay with no standing turns to the next replica after 0.3 s, and again within 1.2 s,
which is as long as a check takes. So three replicas try, and one is enough. The witnesses, the providers' prefixes and the test for a route are deleted.

**Cost.** A network whose directory has no IPv6 lists no IPv6 address, so a reporter with neither IPv4 nor NAT64 cannot use it. There a relay that has IPv6 is registered 1.2 s later.

## On real processes with public addresses

These ran on the `deployment` tests' internet, with one reporter sending at a time. Most ran once.

| Event | Sends |
|---|---|
| A replica is dead, and a relay is replaced | All 12 passed, the slowest in 3.4 s. |
| The directory is down, and relays start meanwhile | Refused, with the true reason. The first after its return took 1.3 s. |
| The directory is restored | Refused until the anchors were surveyed, and then passed at once. |
| A new bureau, a moved bureau, a new landmark, restarted volunteers, an entry by TCP | All passed, the slowest in 3.2 s. |
| Her volunteers are all replaced, three times over | All passed, the slowest in 1.5 s. |
| A new `send`, 100 ms away, from start to exit | 0.82 to 0.87 s after the first, and 0.83 to 0.87 s before the rule. |
| One of just three relays moves to another port | **All failed**, for the 150 s that they were tried. The one send tried before the rule failed too. My guess, untested: she knows only two live relays, and cannot build the circuit that would tell her of more. |
| A relay's IPv6 is blocked during its first registration | **It had no IPv6 entry** in the 22 s after the block ended. By the code, it registers again after five minutes. |
