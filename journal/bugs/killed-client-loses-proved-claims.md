# A killed client lost the claims of round trips that it had called Proved

It has no case, and comes from [claims.md](../claims.md).

**Found by** the work on gathering claims, and listed as a bug for 0.6.0.

**It showed** as up to 2 s of round trips with no receipt, although `Trip::verdict` had said Proved.

**Cause.** Claims gather unsigned for up to 1.8 s, in memory, and the verdict was told at once.

**Fix.** `Client` tells Proved only once the signed claim is on the home's disk or saved in the log. If the claim was withdrawn meanwhile, it tells Unproved. So whatever counts as Proved gets a receipt. A killed client's last round trips still get none, but nobody was told that they were Proved, and the audit fails on the unclosed session. Uploads and the proxy take the verdict at once to set their pace, and count only what is saved. `Driver`'s `Event::Ended` is likewise only a forecast.

Writing unsigned claims to disk would save those receipts too, and was rejected: the next start, or an old disk, would sign them into another run than one that the log already has, and perhaps with times that had been withdrawn. A round trip would then have two receipts. Signing each claim at once doubles the packets of a busy client.

**Tests.** `whatever_the_library_has_called_proved_gets_a_receipt_if_its_program_is_killed` in `home`.

**Cost.** A program that sends on without waiting hears Proved up to about 2 s later. Replies come no later.
