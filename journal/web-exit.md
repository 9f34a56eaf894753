# A web exit

**Problem.** The proxy reached only services that the operator had listed one by one, so no real browsing worked through it.

| Choice | Taken | Passed over |
|---|---|---|
| The switch | `web_exit_ports`, a list that is empty by default | A flag. An exit for every port would send mail for any reporter, and reach the admin ports of the newsroom's public hosts. |
| Telling clients | One more name in the welcome's list of services, which no service can be called in practice | A new field. A welcome is full. |
| IP addresses | Refused, as before | Passing them on. A program that asks for an address has usually just asked her own network's DNS. The refusal is the only sign of that leak that she gets. |
| Names with no dot | Never sent to the exit | With `--bureau any`, `wiki` would have gone to the first bureau with an exit, and to its resolver's search list. |
| A name with private and global addresses | The private ones are dropped | Refusing the name. It is no safer, since only checked addresses are ever connected to. |
| The table of blocks | Its own, from IANA's registry | `Scope`, which calls the blocks for documentation public, since test networks use them. Rust's `is_global` is not stable. |
| Errors | Kinds of their own | `Unreachable`, which has the endpoint test its inbox. Any dead site would have set that off. |

"No such name" and "only private addresses" are one error, or a reporter could list the bureau's inner names.

Look-ups block, and share a pool of threads with the endpoint's other work. The first design allowed 64 at once, in one queue. While one reporter asked for 200 names at a silent name server,
messages and listed services were unharmed, but another reporter got 0 of 10 pages by the exit, each after 10 s. Each reporter now has 16 places of 256, and the same script gave 10 of 10, the slowest in 2.9 s. Sixteen such reporters can still fill them, which only an asynchronous resolver would mend.

NAT64 under a network's own prefix cannot be recognised for sure. The exit refuses IPv6 addresses that would stand for a private IPv4 address under any layout of RFC 6052.
That also refuses about 1 in 100 addresses with a random tail, by arithmetic. Such a site is still reached by its other addresses.

The test runs Chromium without `--host-resolver-rules`, since with that flag "no DNS query" would hold whatever the proxy did. It ends with a query of its own, to show that the counter works.

With ten fetches at once, killing the endpoint cut 6 to 9 of 40 in three runs. Each of those failed in `curl`, and no page was wrong.

## An exit that is turned on later

Under `--bureau any` a proxy believed for good that a bureau lacked a service, so it never found a new exit. It now believes that for five minutes after it last turned away from there.
Counting from the last welcome would have sent her to a dead bureau every 30 s. The cost is one tour of the bureaus in five minutes, if programs ask for a name that none has while no connection is open.
