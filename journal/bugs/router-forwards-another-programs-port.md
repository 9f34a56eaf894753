# `--ask-router` opened another program to the Internet

Case: `outside/ask-router-exposes-another-program`.

**Found by** the independent tests of 0.9.0.

**It showed** when a volunteer's private page had the relay's port number. The relay served without TCP, and still had the router forward it.

**Cause.** The request named both protocols, whatever the relay held.

**Fix.** Before each request the relay checks what reaches it alone at the address that it gives the router. That also covers a TCP port that a program of the same user shares,
and a relay that listens only on IPv6, whose IPv4 port may be anyone's.

**Test.** `only_what_reaches_the_relay_alone_is_forwarded`.

**Cost.** None. A forwarding that was lent earlier lasts for up to 20 minutes more.
