# A dishonest bureau could name a landmark among her contacts

There is no case. **Found by** the check of the promises, in reading.

**It showed** in the client's simulation: once her other volunteers were gone, she took the landmark for her entry, and it saw her address.

**Cause.** Plans came with the snapshot's word on their volunteers, and contacts with none. Nor did the volunteers that an endpoint named to a stranger.

**Fix.** If contacts name a volunteer that she does not know, she asks for them again with their entries and one proof for them all, and drops a list that a signed head does not bear out. A stranger gets
[a landmark's signs](replaced-instance-locks-her-out.md), each with its proof.

**Test.** `no_list_of_contacts_leads_her_to_the_cooperative`.

**Cost.** Contacts that name a new volunteer take a second round trip, and are then longer, by about 100 bytes for each volunteer and by the proof, which grows with the network. Where that would not fit a message, fewer are named (`vouched_contacts_fit_a_message_in_a_vast_network`). Those that an earlier release cached are used until new ones come.

**Options that failed.** Sending the proof every time. Each command then cost several more cells even where nothing had changed, and with those the simulator's
`clients_leave_a_bureau_that_alone_is_cut_off_from_the_directory` held 62 offers of 6,037 for over 300 ms, where it allows 60. All of them fell in the change of bureau, so that test has little to spare.
