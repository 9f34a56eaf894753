# A second join barred her bureau's present list of hosts

The independent test of these mends of the client found it.

**How it showed.** Once the new invitation's volunteers had left, she was locked out. No release had this.

**Cause.** [A replaced list](stopped-proxy-undoes-new-invitation.md) was known by its bytes, and the bureau gave her the same bytes again.

**Fix.** A fetched list is stored with the time of its fetching.

**Test.** `fetched_contacts_are_stored_with_their_operators_and_unlike_any_earlier_list`, in `apps/client/src/engine/tests/entries.rs`.

**Cost.** Each command writes her contacts again, which nothing waits for.
