# Revoking an old spare took the new one, and a revoked spare came back

Cases: `upgrade/revoking-old-spare-revokes-new-one`, `items/revoked-spare-is-called-new`, `history/repeated-revoke-says-nobody`.

**Found by** the independent tests of 0.9.0.

**It showed** as a present editor without a spare, as a copied key that was enrolled again, and as "nobody is called" for an order that was done.

**Cause.** Both spares have one name, and nothing remembered a revocation.

**Fix.** The name means the spare whose editor is gone. The operator's folder notes each member before it is revoked, so a repeated order says that it is done, and does not move on to the new spare. The desk and the operator refuse a key that the directory's ledger shows as removed. A repeated `add-editor` knows its finished folder.

**Tests.** `a_former_editors_word_releases_nothing_and_a_revoked_spare_is_missed_and_never_comes_back` and `no_change_of_staff_leaves_an_item_on_one_machine_unless_status_fails`.

**Cost.** Once an earlier spare of that name was revoked, the present one must be given by its key.
