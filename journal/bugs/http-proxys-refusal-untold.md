# A reporter was told to name the HTTP proxy that she had named

**Found by** an independent test of `--http-proxy`, before its release.

**It showed** with a proxy that wants a password (407), one that forbids `CONNECT` (403), and a mistyped port. In each case she was told only that no relay answers, and to try `--http-proxy`.

**Cause.** A failed connection ended without its reason, which is right for a relay, since another is tried. But the proxy is on the way to all of them.

**Fix.** The first relay that cannot be reached at any port has the proxy's answer logged as a warning, unless the proxy has already opened a connection. So a proxy that allows only port 443 draws none, unless the first relay that she tries lacks that port.
Her page does not show it, and a proxy that stays silent is still not named.

**Test.** `through_an_http_proxy_every_datagram_is_reported_as_resent_and_a_refusal_ends_the_connection` checks each kind of answer.
