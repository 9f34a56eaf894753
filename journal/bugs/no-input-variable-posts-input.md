# `ALIBI_NO_INPUT=1` let `post` send standard input

**Found** by a tester of the clients.

**How it showed.** In a loop over a list, a post with no path sent the rest of the list to the editors.

**Cause.** Only the option stopped that, although the help says that the two are the same.

**Fix.** They are the same.

**Test.** The test of standard input in `typing`.

**Cost.** With the variable set, a piped message needs `-m -`.
