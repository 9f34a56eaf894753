# Stopping an old proxy locked her out

Case: `clients/stopped-proxy-undoes-new-invitation`. The independent test of 0.7.0's clients found it.

**How it showed.** A new invitation mended her home. Then she stopped the proxy, and every command was refused again.

**Cause.** The ledger that was written last wins, and the proxy's held the dead hosts.

**Fix.** Hosts from a new invitation or a landmark also go into `found.toml`, which no running client writes. That names the stored lists that it replaces, and no command starts from one of those. A running client that can reach nobody takes the contacts that another of her programs writes. Stamping each value of the ledger was dropped on paper, since a running older program could not have read such a ledger.

**Test.** `she_finds_her_way_back_when_the_hosts_that_she_knew_have_moved`, in `cli/tests/home.rs`.

**Cost.** One more file in her home.
