# 8000: one piece of a world stays at a barrier that the others have passed

**Found by.** CI, in which a world of three pieces hung until its limit. Twelve copies of that test on crowded cores showed it once in about 70 runs.

**How it showed.** The first piece's ranks waited for PMI's answer in `MPI_Init`. The others' had gone on to `MPI_Comm_split_type`.

**A wrong guess.** That it was [MPICH's own hang](bug-046-mpich-hangs-in-finalize.md), since the library was the same. The stacks ruled that out.

**Cause,** by reading. A piece told its partners of its tasks' arrival, and only then its own hub. If it was held up in between, the partners passed the barrier and arrived at the next. The hub counted those arrivals toward the first barrier, and opened it without its own tasks.

**Fix.** The hub counts its own tasks first. One lock for both own and partners' news would also do, but two pieces could then each hold theirs while they send, with neither reading.

**Test.** `TestAPiecesHubCountsItsOwnArrivalBeforeItsPartnersHearOfIt`.
