# The operator's tools write folders, and reach no host

`alibi init` could have run on each host and exchanged public keys, so that no secret ever travels. That takes a step on
every host before the network can even be described, and a second round to hand the result back. The operator holds the
groups' signing keys anyway. So it writes every home in one place, and the operator copies them out by whatever means she
already trusts.

The first draft needed three steps in order: start the directory, enrol the nodes, then format and start the log. Listing the
founders in the directory's settings and formatting the log offline made it one, in any order.

**Changing keys.** Clients check snapshots against the keys in their invitation, so a new key would have cut every one of
them off. An operator-signed key list passed through endpoints would need a new message and new client state. Listing each key
one change before it signs needs neither. The cost: a second change needs the new `network.toml` handed out.

# The editor's page is a file, not a server

A local server can page through any number of receipts, but needs a port, a token against other local users and other web
pages, and a running process. One HTML file needs none, can be archived beside a bundle, and its content security policy
forbids every load. The cost is a cap of 50,000 receipts of each verdict; the totals still count all. With 12 receipts it is
1.4 MB, nearly all coastline, and takes 0.3 s to audit and write.

The map traces each pixel back to its place on Earth and evaluates the inequality there. Drawing the reachable area as a
polygon would have needed clipping at the poles, the antimeridian and the antipode, all of which real circuits meet.
