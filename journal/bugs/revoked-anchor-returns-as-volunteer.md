# A revoked landmark came back as a volunteer

Case: `review/03-revoked-anchor-returns-as-volunteer`.

**Found by** the review of 0.5.0's code.

**It showed** five minutes after `admin revoke`, when reporters began to send straight to the cooperative's host.

**Cause.** The directory forgot a revoked key, and takes any key that is not in the roster for a volunteer. The landmark could not read the directory any more, so it went on renewing its registration.

**Fix.** The directory keeps the keys of removed nodes, and answers their registrations with a standing of their own. An anchor that does hear of its revocation also stops itself.

**Tests.** `a_revoked_landmark_never_returns_as_a_volunteer`, and `a_landmark_checks_its_place_whatever_its_options_say_and_is_no_volunteer_once_revoked` in `outages`. Across a restore, `a_revoked_landmark_is_no_volunteer_to_a_directory_that_was_restored_from_before_its_enrolment` in `restore`.

**Cost.** 32 bytes for each node that was ever revoked.
