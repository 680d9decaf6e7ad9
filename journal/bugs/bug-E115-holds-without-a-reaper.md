# E115: without a reaper, abandoned holds outlast 30 s

**Found by** a review of the journal and the manual, by a model. It is open.

**Cause.** A bridge that can start no reaper only warns. No fix has been built. Promising nothing then would leave the earlier holds, and giving those up would bring back F150.

**Test.** `TestNothingIsHeldThatNoReaperWouldRemove` is expected to fail.
