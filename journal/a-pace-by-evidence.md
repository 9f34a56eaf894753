# A pace by evidence

**Problem.** [The pace](the-pace-of-pieces.md) found a link's rate by passing it in small steps, so it had to cut at the first sign of a queue. On a radio every other look has such a sign.
Over 4G under `echo` an upload had 5% to 22% of TCP's rate.

The rate now rises only to a lower bound on what the path carries, which trains show.
