# An inbox that may open no netlink socket did not say so

**Found by** the independent tests of 0.9.0. Case: `hosts/hardened-inbox-cause-hidden`.

**How it showed.** Under systemd's `RestrictAddressFamilies`, an inbox or a proxy ended with only "Address family not supported by protocol", which reads as a fault of IPv6.

**Cause.** The error of opening the socket that says whose a connection is was passed on bare.

**Fix.** It names `AF_NETLINK`, and what that is for. It costs nothing.

**Test.** `an_inbox_that_may_open_no_netlink_socket_says_so`.
