# A booking is refused for the sake of another that is refused too

**Found by** a tester, which is a model, on real processes.

**How it showed.** One batch had a booking that a full cluster refused, and one that needed only their empty cluster. Both were refused. The last release does the same.

**Cause.** A booking that is still applying is reserved like an accepted one, and the other is refused at its first quote.

**Fix.** A round of an applying booking is contested if another applicant on one of its clusters begins before it ends. That one's own end does not
count, because a booking with no room is reserved later. A contested one that finds no room withdraws its parts, and asks again once the others are
decided or have withdrawn too, in the order of ids. Only an uncontested quote refuses it. A booking's first ask now waits for the disk, or it could overtake
the withdrawal of one that was just refused.

**No hang.** One that has withdrawn waits only for those that have not, which wait for no booking, and for lower ids. Its 5 s run on meanwhile.

**What failed.** An earlier attempt was much the same, and was left out because there was no time to run all of `scenarios`. It gave the first answer
after 5 s, which may be untrue. Now the answer is then that the clusters did not agree in time.

**Tests.** `TestBookingsThatAreRefusedCostNoOtherItsStart`, and the parent's `contest_test.go`. On real processes the empty cluster's booking was refused in 5 of 5 batches, and now in none.

**Cost.** A booking takes one more write to disk. Those that find no room together are refused one by one: 100 took 0.45 s on one machine. One that finds no room while another
waits for a silent cluster has its answer only after up to 5 s.
