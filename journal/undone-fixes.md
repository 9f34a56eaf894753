# Tests that had never been run without their fix

Each fix's key line was undone, and its tests were run. All failed for their own reason, so none was changed.

| Fix | What was undone | What failed |
|---|---|---|
| [Strangers at the proxy and inbox](bugs/strangers-use-proxy-and-inbox.md) | `Guests::judge` refusing other users and hosts | `only_its_own_user_and_its_guests_are_let_in`, both tests of `cli/tests/transfer/strangers.rs`, `an_inbox_stores_only_for_its_own_host_and_those_that_it_is_told_of` |
| [The forged reminder](bugs/forged-reminder-amplified.md) | The check of its length | `a_forged_reminder_draws_no_more_bytes_than_it_has` |
| [Filling a relay](bugs/stranger-fills-relay.md) | A circuit's giving way | `one_stranger_cannot_fill_a_relays_circuits`, both tests of `core/onion/tests/sim/shares.rs` |
| [A landmark among contacts](bugs/bureau-names-landmark-as-volunteer.md) | Asking for a proof; and, apart, checking it | `no_list_of_contacts_leads_her_to_the_cooperative`, both times |
| [Near IPv6 witnesses](bugs/near-relays-hide-stranger.md) | Picking among the far ones | `neighbours_do_not_crowd_out_the_far_relays_and_only_a_few_are_challenged` |
