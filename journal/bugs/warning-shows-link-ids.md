# A warning showed link ids, and hints at her instance

There is no case; it was noted in [warnings.md](../warnings.md)'s design.

**Found by** the check of the promises.

**It showed** in reading: whoever saw a warning on its way to an exit learned link ids, and a reject with one of those ends that circuit.

**Cause.** The id was what named the link.

**Fix.** A warning carries a hash of each id. An exit keeps those of its payload circuits.

**Test.** `a_warning_shows_no_link_id`.

**Cost.** A hash and 16 bytes for each payload circuit at its exit.

**Not fixed.** Her entry still sees a cell come unasked when her instance dies or stalls. [That cannot be hidden](relays-can-signal.md).
