# The loss of a resealed item passed for an item from before her time

**Found by** the independent test of 0.7.0's clients.

**It showed** as exit 0 and "Sealed before you edited their story".

**Cause.** Any parcel of that id counted as the item.

**Fix.** A parcel does not show whom it is sealed to. So the log names the sessions that ended in a delivery, and the desk fails for an unfetched item that has fewer parcels than deliveries.

**Tests.** `an_item_goes_again_if_its_bureau_has_only_the_copy_for_a_revoked_editor`.

**Cost.** A new editor is also warned of an item that was delivered twice unchanged before her time, until another editor fetches it or she dismisses it.
