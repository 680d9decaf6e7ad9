# 5401: a host's cancel, or a new offer, left an idle guest with a wrong record

**Found by** model testers.

**How it showed.** A guest that had completed was recorded as cancelled, though its workflow completed. A held guest that a new offer forbade stayed in the queue, unbilled. If its user had been mapped to another, that one got the whole bill.

**Cause.** A guest with nothing at the host had no way to a final state but its home's word, or a dismissal.

**Fix.** Both write it off, as in [F88](bug-F88-partner-end-in-a-grace.md). Its home judges a held workflow when that is released.

**Tests.** `TestAHostsCancelLeavesAGuestThatHasCompletedItsVerdict` and `TestANewOfferClosesTheRecordOfAHeldGuestThatItForbids`.
