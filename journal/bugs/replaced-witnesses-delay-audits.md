# Audits took 10 s longer once every witness in the editor's file was replaced

The independent test of the mends to the witnesses found it.

**How it showed.** Each audit was silent for 10 s, and then went on.

**Cause.** She asked a shard for newer witnesses only once her own had timed out.

**Fix.** She asks after a second of their silence, and goes on waiting for them meanwhile.

**Test.** `an_editor_whose_witnesses_were_all_replaced_does_not_wait_them_out`, in `cli/tests/restore/hearing.rs`.
Its limit of 10 s had become 120 s, for busy machines. Now she must finish before an editor with the present file has found the log nine times, a second apart. Only a stall that slows both lengthens that.

**Cost.** Such an audit still takes a second longer, until she has the new file.

**A later find.** An audit gave the witnesses 10 s, and then waited for the directory. If both came back during that wait, it failed with the earlier error. It now reads the witnesses once more after the directory has answered, so it takes 20 s to report that they alone are down.
