# Changes of staff left items with one key, and nothing said so

Cases: `items/revoke-leaves-items-one-key`, `items/new-spare-lacks-former-stories`, `items/restored-inbox-leaves-spare-no-key`.

**Found by** the independent tests of 0.9.0.

**It showed** as items that no key opened after the loss of one laptop, with every command exiting 0.

**Cause.** Two keys were counted once, by the sender. A spare was handed keys once, and only for its editor's present stories.

**Fix.** Each fetch puts back what is lacking, for her former stories too, and names what it cannot mend. Orders warn, and `status` fails. A new spare has the stories of the earlier ones. See [Two keys at all times](../two-keys-at-all-times.md).

**Tests.** `no_change_of_staff_leaves_an_item_on_one_machine_unless_status_fails`, `a_former_editors_word_releases_nothing_and_a_revoked_spare_is_missed_and_never_comes_back`, and `an_item_that_an_earlier_release_left_with_one_key_is_found_and_no_key_goes_unasked_to_a_new_editor`.

**Cost.** The first fetch of an item stores three more small files, and each other editor's up to two. `status` lists every bureau's parcels. An editor can list the ids and read the locks of her former stories, as her spare could.
