# A client never proved again at a bureau whose first disc had reached her country

**Found by** the test suite.

**It showed** in the simulator, after the check of whole discs was added. Once a bureau had moved, nobody proved on 43 of 331 seeds, against 6 under 0.9.0.

**Cause.** A rebooted endpoint's first disc can be very wide, and soon narrows. A client that had seen it refused to build any circuit there, and only a circuit brings her the newer one.

**Fix.** If nothing is waived, the endpoint's disc is left to the proof, as it was. Relays are still checked whole, and so is the endpoint under a waiver.

**Tests.** `a_moved_endpoint_proves_again_although_little_time_is_to_spare`.
