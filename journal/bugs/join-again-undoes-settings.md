# Joining again put back an older policy

Case: `client/join-again-undoes-settings`.

**Found by** the independent test of the fixes to a reporter's home. No release had it.

**It showed** as a message sent under the policy that `alibi settings` had replaced while `alibi join` waited for a bureau.

**Cause.** `join` saved the settings that it had read before its call, and took no lock.

**Fix.** It applies its options to the saved settings under the home's lock, as `settings` does.

**Test.** `joining_again_keeps_the_settings_that_were_saved_meanwhile` in `home`.

**Cost.** None.
