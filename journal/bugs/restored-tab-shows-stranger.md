# A restored tab showed the page of whoever had taken the port

**Found by** reading the [mend before](old-tab-reloads-from-stranger.md).

**It showed** in a test that took the port of a stopped app.

**Cause.** A tab that is unloaded runs no script, so it could not leave the address.

**Fix.** Each page installs a service worker, which the browser keeps. It shows only an answer that has the program's watchword, which no request carries. Otherwise the tab leaves the address.

**Tests.** `a_restored_tab_shows_no_page_of_whoever_has_taken_the_port`.

**Cost.** Her browser keeps a small worker for each start of the program.

**Left.** After that first visit the browser asks the port for a newer worker, which the stranger can give. So a second visit is not covered, nor one from a browser that lacks the worker. A loopback address cannot show a browser who serves it, without a certificate that she installs.
