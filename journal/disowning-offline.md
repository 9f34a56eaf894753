# Telling an offline check of a disowning

## The problem

`verify` said that receipts hold when the operator had disowned their anchor since the export. It even passed a plain export that was made
after the disowning, because only a bundle's sealed report had the fault.

No file can know what happened after it was written. Take two histories with the same export, in one of which the operator disowns an anchor
the next day. `verify` reads the same bytes in both. So its answer must name a time, and it must be able to take later word.

## Options

| Where the word goes | Why not, or why |
|---|---|
| In the bundle | It is never newer than the bundle. |
| In `network.toml`, signed by the operator | Its date would be that of her last disowning. A network with none could never say "none as of today". |
| `verify` asks the directory | It must work years later, for a reader with no key. |
| A file that the directory signs and dates | Chosen. Only this one was built. |

The directory takes the time before a witnessed read, so the list has every disowning that was confirmed by then. Each audit already
fetched the list. It now leaves it beside `network.toml`, where `verify` looks by default. So does `admin disown`.

The rule moved from the audit to `alibi-records`, and both use it. An exported line already held its anchors' signed entries, with the roots of
their discs, so no format changed, and released bundles are checked too.

## What failed

The new line was first printed between the count of receipts and "The bundle is whole". The upgrade test reads those two together, as a
user's script might. It is now the last line.
