# The desk said that a missing item would come again, when it could not

**Found by** the independent test of the clients, in the code.

**It showed** once an inbox had lost both an item and the word that one editor had fetched it. Its sender had dropped her copy, and the other editors were told to wait for it.

**Cause.** After that loss, nothing that their desks can read tells it from an item that nobody fetched. So `MISSING` is right, and only the advice was wrong.

**Fix.** The command, the page and the manual say that another editor may have it. No test reads those words.
