# An item left sealed to the editors of an earlier try

Case: `newsroom/new-editor-left-out`.

**Found by** the independent test of 0.7.0's newsroom.

**It showed** as a new editor who could not open an item that was sent after she had the story. An editor who was revoked during a break in an upload also stayed a recipient.

**Cause.** A cover was kept unless an editor had left, and the editors were asked for only once in an attempt.

**Fix.** A cover is kept only for exactly the present editors. For breaks, see `offline-break-keeps-former-editor.md`.

**Tests.** `an_item_is_sealed_afresh_when_its_editors_change_during_a_break`.

**Cost.** An interrupted upload starts over if an editor was added.
