# A unit hid a store in a temporary folder

Case: `outside/unit-hides-store-in-var-tmp`.

**Found by** the independent tests of 0.9.0.

**It showed** with a store under `/var/tmp`. The inbox filled a private copy of it, which systemd deletes at each stop.

**Cause.** `PrivateTmp` went by the node's own folder alone.

**Fix.** It goes by every path that the node needs: its folder, its stores and their list.

**Tests.** `a_unit_hides_no_store_in_a_temporary_folder`.

**Cost.** Units that 0.9.0 wrote stay as they are until `alibi service` is run again.
