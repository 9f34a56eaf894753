# A dishonest bureau could name a landmark among her contacts

There is no case. **Found by** the check of the promises, in reading.

**It showed** in the client's simulation: once her other volunteers were gone, she took the landmark for her entry, and it saw her address.

**Cause.** Plans came with the snapshot's word on their volunteers, and contacts with none. Nor did the volunteers that an endpoint named to a stranger.

**Fix.** Contacts carry their volunteers' entries and one proof for them all, and the client drops a list that a signed head does not bear out. A stranger gets
[a landmark's signs](bug-replaced-instance-locks-her-out.md), each with its proof.

**Test.** `no_list_of_contacts_leads_her_to_the_cooperative`.

**Cost.** Contacts are longer, by about 100 bytes for each volunteer and by the proof, which grows with the network. Those that an earlier release cached are used until new ones come.
