# Pages that act once

Testers with a real mouse found thirteen faults in the pages. The browser tests had missed them because they dispatched single clicks to chosen elements,
and never lost an answer. They now have real double clicks and lost answers. The faults had four causes.

## The second click meets another control

Removing a country moves the next one's cross under the pointer. Posting empties the form. Mending each control would leave the next one, so one listener on
both pages drops any click that the browser counts as a second or later one, and a held Enter. Only the map's zoom is exempt.

A delay after each redraw was the other option. It would need a duration, where the browser already knows her system's. **Cost:** removing several
countries without moving the pointer takes a pause between clicks.

## A lost answer

**Posting.** A ticket now keeps its outcome, and ends at the first of *post* and *withdraw* to arrive. After a lost answer the page withdraws, which tells it whether the item was posted.
The first plan was one id for the draft, with the post repeated under it. That fails in two ways. A part of the first try, still in flight, could land in the second
try's files. And if she has since added a country, the repeat would send the old letter. Making the item's tag from the id fails too: the tag binds the policy and the day.
Tickets are only in memory, since a page does not outlive its program.

**Replying.** The desk already took the same words as the same reply until its editor had been told that it was stored. But it counted her as told when the bureau answered, although
her page was gone.

| Option | Why not |
|---|---|
| An id in `sessionStorage` | A new tab lacks it, and whoever takes the port later can read that store. |
| The same words are always one reply | "Are you safe?" could not be asked twice. |
| **Each reply names the earlier ones that its tab has shown as stored** | Chosen. It needs no further call, and holds over reloads, tabs and restarts. |

**Cost:** a keyed hash of a page's last reply stays in her folder until the first fetch a day later. Two tries that are sealed side by side take a lock to agree on one.

## The page believed the disk

The desk showed `message.txt` as it lay, under the certificate's verdict. It now shows only what matches the sender's signed list. Reading every file at each opening would take
seconds for a large item, so an opening checks the message's hash and the files' sizes, and a file's hash is checked when she saves it. **Cost:** saving reads the file twice more, since
a browser hides why a download failed, and so the page must ask first. A change that keeps a file's size shows only then.

## A part stood for the whole

"Write it again" took the words and not the files. Fetching those into the browser would let it put them on the disk unsealed, so the program reseals them from her own copy.
"Go on" lifted every stop. A forecast was asked once, and is now asked again every 30 s while its tab is shown, which costs one question to a planner each time.
The live view and the audit's page compared stories' labels, where filters, holds and roles already compared their keys. No stored receipt changes.
