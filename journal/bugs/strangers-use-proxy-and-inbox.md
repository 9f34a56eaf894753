# Other users could send through her proxy, and anyone could store in an inbox

There is no case. **Found by** the check of the promises, in reading.

**It showed** when user `nobody` ran `nc` against either port: the proxy carried its bytes under her key, and the inbox stored them.

**Cause.** Both trusted whoever could connect.

**Fix.** Both ask the kernel whose socket is at the far end (`infra/stream/src/owner.rs`), and serve only their own user, who could read her key or write
to the folder anyway. `--allow-user` adds a user, and the inbox's `--allow` another host. A socket that is already closed has no owner, and the
kernel calls it root's, so it is never served. Neither starts on a kernel that cannot answer.

**Tests.** `a_far_end_has_an_owner_only_while_a_program_holds_it` and `only_its_own_user_and_its_guests_are_let_in`; `an_inbox_stores_only_for_its_own_host_and_those_that_it_is_told_of` in `deployment`. As root,
`cli/tests/transfer/strangers.rs`. The inbox's earlier test connected as the inbox's own user, whom no secret could keep out; it connects as another.

**Cost.** One question to the kernel for each connection. An inbox that endpoints reach from other hosts, or as another user, needs an option.

**What remains.** `--allow` lets in every user of that host, and trusts the network not to forge its address. A forwarder that the inbox's own user runs lets in its own callers.
The former test "an inbox stores for no program of an allowed host but its endpoint" showed the first. An endpoint could sign a challenge, but an inbox has no network file, so its operator would have to give it each instance's key, and again
whenever one is replaced. Trusting the first key that comes from a host would let a stranger who came first lock the endpoint out.

**Passed over.** A secret that the endpoint sends first. No default could supply it, so every inbox would refuse everything until its operator had copied it, and any other program that is
listed as `inbox` would take it for part of the message. A password on the proxy: Chromium cannot send one.

**A bug of the fix.** Its independent test (`transfer/bound-socket-is-a-stranger`) found that her own `curl --interface lo` was reset, and that an inbox on a link-local address did not start. The kernel finds a socket that is
bound to a device only under that device, so the question names the address's zone, or else loopback. Test: `a_socket_that_is_bound_to_the_loopback_device_has_its_owner`.

**Since then.** An inbox lets in only the endpoint of an allowed host. See `an_inbox_stores_for_its_own_host_and_for_no_ordinary_program_of_another`.
