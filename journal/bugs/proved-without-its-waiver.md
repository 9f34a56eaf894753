# Four places said Proved, or passed, without the waiver

They were found by listing all that prints the word, and asking of each where its waiver came from.

| Where | It said | Now |
|---|---|---|
| The desk's live view | "298 round trips Proved", with stages in time | The log sends what was waived with each story's counts. Taking it from the latest round trip would have missed one of two sessions. |
| The headline of `verify.html` | A green "It holds" for a bundle that passed with a waiver or a tolerance | It gives the audit's outcome, in the colour of a warning |
| An audit's page | "Proved in fibre" for a receipt. Its heading put the outcome in small letters, so for Norway it ended "what was waived: no". | Each receipt names its waiver, and the codes keep their capitals |
| An audit for a waived country | Only receipts failed it. So `--tolerate cut` would pass a killed session that had left only its opening. | That session fails it too, unless it closed with nothing sent |
