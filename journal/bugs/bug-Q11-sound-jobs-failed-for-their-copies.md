# Q11: sound jobs failed for their copies

**Found by** model testers, and a model that read the code.

**How it showed.** A task failed because a sibling removed its own temporary folder. A member failed because an earlier one updated its own copy of an input. A link to scratch failed on the user's own ssh cluster. A drain kept results from leaving. By reading, inputs could wait for ever, one hung machine decided a copy's fate, the wait for a turn counted as failing, and a later copy could pass an earlier one of the same path.

**Cause.** Each was a special case. Only one of a listing's two system calls allowed for a removal. Borrowed blocks were read twice, and a difference was blamed on the sender. A partner's confinement went by a flag that ssh clusters set too. Only the home's end answered its orders, so the parent could not tell a stuck copy from a cluster that was away.

**Fix.** Whatever goes during a listing was not there. A block from another folder is copied as it is hashed. Only a partner's order is confined. A drained node copies if there is no other. Both ends answer. A copy that gets nowhere moves to other machines after 1, 2, 4 and 8 minutes, and fails after 30, on a clock that stops while it waits behind other users.

**What went wrong.** The fixture of format 8 kept two copies waiting by a drain, and its test failed until it was changed. Listing and hashing had to count as progress, or a large copy would have moved for ever.

**Test.** `TestFoldersThatGoDuringAListingWereNotThere`, `TestAnotherMembersCopyOfAnInputMayChangeAsItIsBorrowed`, `TestANamedLinkMayLeadAnywhereButAtAPartner`, `TestResultsLeaveADrainedCluster`, and those in `transfers/stuck_test.go`.

**Cost.** One more small message each second for each running copy. A folder that no machine sees takes four tries to say so.
