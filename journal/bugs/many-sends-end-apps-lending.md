# Forty sends ended the app's lending

Case: `clients/many-sends-end-apps-lending`. The independent test of 0.7.0's clients found it.

**How it showed.** The app ran out of files, blamed her disk, and served no command until it was restarted.

**Cause.** Each client kept every other's ledger open, nothing bounded the loans, and one failed `accept` ended the loop.

**Fix.** Ledgers are opened only while they are read. Sixteen clients are lent at once, and further commands start their own. The loop outlasts an error.

**Test.** `following_ledgers_keeps_none_of_them_open`, in `apps/client/src/platform/store/others.rs`.

**Cost.** A look at another program's ledger takes three more system calls.
