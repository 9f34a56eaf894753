# A desk showed facts that had fallen

**Problem.** The operator disowned the only bureau, and `alibi audit` failed its receipts. The editor's list and `desk fetch` still said "All content Proved" of its items.
With one item's certificate and file copied over another's, *Verify* said that the certificate held.

The desk checked a certificate in two places. The fetch's check asks whether the log need be asked again, so it rightly ignores disownings. But its result was also shown.
Neither check asked whose certificate it was. `alibi verify` need not, since it prints the sender from the certificate. The page takes her name from the item.

| Option | Cost |
|---|---|
| Give the fetch's check the list of disowned anchors | It would ask the log again for each fallen item at every fetch, and get the same word. |
| Check each certificate a second time, for showing | Every inequality is redone twice, for every item, every 30 s. |
| **Make facts in one place, from a checked word and the list** | One more call to the directory in each fetch, beside the reading of the log |

The one check that remains compares the item's id with the certificate's sender and tag. So a fetch replaces another item's certificate with the right one.

## The same fault in the reporter's page

It said "Nothing is sent or fetched until you unlock it" while a `send` with no passphrase exited 0. She had closed the tab, typed `alibi app` again, and locked the second app.
A refusal to start twice, as at the desk, would leave her with no way to the first page. So the second start opens the first's page, and ends.
