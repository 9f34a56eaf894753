# The reporter's page said what was not so

The independent tests of 0.9.0 found these in Chromium. The tests are in `cli/tests/newsroom/reporter_page.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| "Delivered", in green, for an item whose bureau could not be asked | Only a waiting item had a place for a cause | The outbox tells its host of each asking, and the row shows the failure |
| "You have checked anyway" and "No replies yet", with no offer | Asking after an item and asking for replies shared one note. The offer was hidden during each check. | Each has its note. The offer stays, and "No replies yet" is not said beside it. |
| "Destroy it, and keep none" left messages readable, and the record came back | Copies that one key opens stay in the outbox, and each asking noted them again | She is told of them. An item is noted only when it is first known to be fetched. |
| On a phone the result was two screens down | Her items come last | The form repeats how the newest stands. Scrolling to it was tried first, and moved Remove under her finger. |
| The oldest five of 25 had no certificate | The record showed 20 rows, and the outbox all | The record also shows every item of the outbox |
| "Write it again" did not say that the first still waits | | The form says so until that has gone or is removed |
| A tick on "anyway" vanished after she had typed a country | The click ended the typing, and the country came a moment after the tick | The tick takes its turn behind the country |
