# A reporter's record, and consent on her page

**Problem.** Once an editor had an item, its sender had nothing left of it: no words, and no certificate. But whatever she keeps can be seized.

## What is kept

The message, the list of files and the log's word, in one file for each item that is sealed to her own key. So the passphrase that locks her key covers it with no new code.
Keeping the files too would undo the outbox's point, which is that her copy goes. A certificate has the files' names and her own, so it could not lie beside the seal.
Turning the record off destroys it: a switch that left the old record would mislead her when it matters. Her notes of ids, times and policies stay either way, since they tell her of a disowning. The page says so.

## Where the certificate comes from

| Option | Why not |
|---|---|
| The editor sends hers back | It needs her desk to run, and a parcel for each item |
| Ask as the item is stored | The session that carried it has yet to close, so the word would not be final. It would also slow `post`. |
| Hold the item in the outbox until the word comes | A dead shard would keep her files on her machine |
| **Ask through the endpoint, in the session that learns that an editor has it** | Chosen. It opens no session, and runs under that item's policy. |

If that fails, any later session asks whose policy covers the item's, after a quarter of the item's age. One that may waive asks only for items that have her consent.
The endpoint gives the word's age as zero, so she cannot have it rest on an old check of the log. An item that goes again loses its record first, since the old word would not count that attempt.
**Cost:** one more question to the log for each item, as dear as an editor's ([a-desk-for-a-busy-day.md](a-desk-for-a-busy-day.md)).

## Consent

The tick is cleared by a post, by a reload, and by any change of countries: she consented to waiving some of the countries that she then had.
One function words the verdict for both pages, and takes the waiver as an argument. It says "All content Proved" only if there is none.
