# How far a round trip's CPU is from its floor

**Problem.** [Quick claims](claims.md#a-fourth-design-quick-until-packets-are-scarce) would add a seventh to the packets, and slower machines have no such room. What could be taken back?

## The floor

A profile of all 32 cores in `fenwater` at scale 1, seed 8001, with a release build on the newest kind of machine, when its host was quiet. Two hours later the same work took 1.6 times as long. The machine has no hardware counters, so it samples by the clock.
The floor is the time in the kernel and in cryptography, which only fewer packets or weaker promises could lower.

| For each round trip | µs | Kernel | Cryptography | Floor, µs | Times the floor |
|---|---|---|---|---|---|
| Relays | 112 | 62% | 8% | 78 | 1.4 |
| Clients | 90 | 26% | 15% | 37 | 2.4 |
| Endpoints | 80 | 55% | 4% | 47 | 1.7 |
| Log, planners and directory | 28 | 38% | 10% | 13 | 2.1 |
| All | 308 | | | 175 | 1.8 |

Arithmetic is not the limit: three AES-GCM calls take 0.9 µs, and a relay's packet 11. Nor is bandwidth, at about 0.5 GB/s. The kernel's part is mostly going to sleep and being woken, and the rest is mostly waiting for memory.
Six thousand processes and 30,000 clients' state, 8 GB in all, share caches of a few dozen megabytes, so nearly every packet finds its circuit cold. No function of the program has over 6% of its role,
but for those that hold a system call.

The packets have a floor too. Of about 13.5 for each round trip, 8.2 are payload and 1.1 are never-twice's timed exchanges. Claims and notices take 1.7, trailers 0.7, and the survey and calls about 1.

## What was tried

Other tenants move a run's CPU by far more than any of these. So a throwaway build took turns between the variants every 130 ms within one run, in all processes at once, and a profile's samples were counted by turn.
`fenwater` at scale 0.17 on 8 cores, for 42 s in the development profile. Roles that a change did not touch moved by up to 3%, and relays, which have the most samples, by 1.5%.

| Change, by itself | Clients | Relays | Endpoints | |
|---|---|---|---|---|
| Prefetching all of a client's or circuit's state as its packet or timer comes | −4.4% | −2.5% | +0.5% | Kept for clients |
| A relay prefetches its own state and buffers too | | −0.4% | | Dropped, and it casts doubt on the row above |
| Encoding into a buffer of the right size, which saves growing it | −1.9% | | +1.5% | Dropped |
| Signing with AWS-LC, and not ed25519-dalek | −4.6% | | | Dropped: 1.3% of the whole, for a second Ed25519 in the trusted code and a C library in offline verification |

So local changes give back one or two per cent each, and the 1.8 times stands. Most of the gap is the clients', and is a cost of the lab: a real client has a processor to itself and sends about once a second.

Not built:

- **Laying the relay's hot code on fewer pages.** Its small functions have about 8% of its time, so under 3% of the whole. It needs profile-guided builds, which `cargo install` cannot make.
- **Letting trailers wait for a reply.** [That once saved](ends-speed.md#counting-packets) most of their packets, but it delays the verdict that can stop a circuit.
- **Polling in place of sleeping.** It would halve the kernel's part, and take a whole core from every volunteer.
