# A reply came outside its story's audit

The independent test of the later mends of replies found it.

**How it showed.** `replies --story` fetched a reply by Unproved round trips from a bureau that she had never posted to, and the story's audit passed. No release had this.

**Cause.** Such a bureau is asked under no story, and the reply was fetched in that same session.

**Fix.** That session only looks. A reply is fetched in a second one, under her story.

**Test.** `a_reply_from_a_bureau_that_she_never_posted_to_is_in_her_storys_audit`, in `cli/tests/newsroom/bureaus.rs`.

**Cost.** One more session for such a reply.
