# A spare link stood in for the line that she had left

Cases: `proof/spare-link-hides-lost-line`.

**Found by** the second independent test of the fixes to a reporter's home.

**It showed** as a message from Tunis Proved from Lisbon. She had confirmed on PPPoE with a phone tethered as a spare, and went on by the phone. 0.5.0 did not have it.

**Cause.** A line with no router looks like a VPN, and the spare like the link beneath it. Packets from that link's address were excused without end, as if the VPN were late in coming back.

**Fix.** While her packets leave from another address, her network counts as missed. The position expires as soon as a packet gets through.

**Test.** `a_spare_link_does_not_stand_in_for_the_line_that_she_confirmed_on`.

**Cost.** A position expires if a VPN drops and the client reaches a relay without it, as in 0.5.0. `alibi position` alone sends nothing, so it shows the expiry only after a client has run.
