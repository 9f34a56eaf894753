# Her own certificate never came after she had changed her policy

A tester of the client found it.

**How it showed.** She redrew an area while an item waited. `sent` said that `replies` would ask for its certificate, which never did.

**Cause.** A session asked only about items whose policy its own covered, disc for disc. Two joined areas have other discs, and `replies` uses only her saved policy.

**Fix.** The session that asks after an item asks for its certificate. `replies` opens a session for each other policy that has one due, and tries ever more seldom if that cannot be proved.

**Test.** `a_certificate_comes_although_she_has_since_saved_another_policy`.
