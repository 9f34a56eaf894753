# A running `send-file` ignored a country that she added

**Found by** the tester of [following her home](../following-her-home.md), before its release.

**It showed** as 5.4 MB more on the old terms, after she had forbidden a country too near the way. A new `send` was refused.

**Cause.** Whatever had a tag was taken for a posted item, which keeps its policy.

**Fix.** Only the outbox's profiles say `is_posted`. Any other with a tag holds its payload back while her policy is stricter, and says so. It cannot take the new policy, since its tag stands for the old.

**Test.** `a_file_the_outbox_and_her_page_halt_for_her_new_country_and_take_her_new_timing`.

**Cost.** Under the new policy the file starts again.
