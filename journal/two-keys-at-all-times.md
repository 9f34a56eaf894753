# Two keys at all times

## The problem

Release 0.9.0 counted [two keys](two-keys.md) once, when a sender dropped her copy. Nine scripts then lost an item, or blocked one, by ordinary changes of staff.
Nobody could count again later: a lock does not say whom it is for, and only the sender knew to whom she had sealed it.

## Where the count is kept

| Option | Why not |
|---|---|
| The operator judges by the roster | It cannot tell an item whose sender keeps it from one that she has dropped, and sees no key that a restore has lost. |
| One word for each item, with a hash of all its holders | Any change of staff outdates every word, although most items still have two keys. |
| Each fetch hands the item to every present holder | A story with 100 editors would have 200 files for each item. The operator could also enrol a key, and be given all earlier items. |
| **Each editor leaves a key for herself, and one for her spare** | Chosen. If that makes only one, she adds one for an editor to whom the sender sealed it. |

Only the last was built. The labels of those keys already say whom they are for, so the operator needs only a listing, and inboxes of 0.9.0 store them unchanged.

Her own key is also her word that she has the item. Four bytes of its label come from a secret that she shares with the sender, so a stolen spare cannot say it for her.
The first plan still took an earlier desk's word while all the item's recipients were present. That is wrong for an item which was sealed again, since the word outlasts its parcel.

## Whether the sender has dropped it

One key is no fault while the sender has her copy. The first plan took keys for two holders as the sign that she had dropped it. That fails an editor who was enrolled again, whose sender has handed her a key and still waits.
So there is a *release*: a small file that the desk leaves when it sees two keys, and the sender before she drops her copy. Either alone would leave a gap, since reporters upgrade late, and a sender can make the second key herself.

An item that an earlier release fetched has neither. `status` names it in a note. Her first fetch releases it if it was sealed to two people, if another has a key, or if she ever moved a spare. That errs towards a warning.

## The sweep

`staffing` draws changes of staff, and opens the stored files itself with each machine lost in turn. Against 0.9.0 it failed on each of seeds 1 to 12, by three of the listed causes.
Those hid the other two, which took a sweep of fewer kinds of change: a restored inbox at the first seed, and a new spare without former stories at the 25th. It draws no damage and no lost store. The new code passed the four seeds that were run.

## What is left

- An inbox that is restored from before an item was fetched shows it as unfetched, until an editor fetches again.
- An item that a release up to 0.8.0 dropped, on the word of a story's only editor, is covered only by the note that the story has one key.
- The desk cannot put back an item that its bureau has lost. It names the last copy.
- A release that [no desk has seen](bugs/restore-loses-release.md), or that [no sender left](bugs/old-sender-leaves-no-release.md), can still hide one key.
