# Words typed during a send worked the desk's keys

**Found** by the independent tests of 0.9.0.

**How it showed.** After Ctrl+Enter, further typing marked another item Done and landed in another reporter's reply. A reply that no bureau had took no mark in the list, and its Remove said that the reporter still gets it. An alert said that a wholly waived sender had left her route. A long list squeezed the warning about one key.

**Cause.** Sending disabled the box, so it lost the focus. The other sentences were fixed texts.

**Fix.** The box stays enabled and keeps the focus, and no key is a shortcut in the reply's form. A stored reply takes only its own words from the box. A row shows an unconfirmed reply. Remove sends the state that she saw, and is refused if that has changed. Only the list gives way.

**Test.** `searching`'s two tests, and `a_shift_reaches_its_own_editors_page_and_program_as_text_even_if_her_desk_was_stopped`, in Chromium.

**Cost.** An unconfirmed reply still goes only when she sends it again.
