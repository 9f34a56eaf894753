# One item with no editor stopped the whole outbox

**Found by** the independent test of the clients. No release had this.

**It showed** once an item under a mistyped story had been tried ten times. Every later item with the same policy then waited, and was said to lack that story's editor.

**Cause.** Any failure to connect was passed on to the other items with the same terms. From the tenth attempt on, connecting also asks for the story's editors.

**Fix.** Only a refusal by the network is passed on. Any other failure is the item's own.

**Test.** `an_item_whose_story_has_no_editor_holds_up_no_other_however_often_it_was_tried`.

**Cost.** Each item that has had ten attempts waits for a dead inbox by itself, as newer ones do.
