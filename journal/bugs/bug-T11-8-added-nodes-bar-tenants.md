# T11-8: added nodes made a reservation refuse its GPU jobs

**Found** by a model that tested edits of a site, on real processes.

**Cause.** A job had to suit every class that the reservation's pieces matched, even one that was added later.

**Fix.** The parent saves how many classes there were, and checks a job against [the reservation's own](bug-T11-7-second-edit-moves-a-reservation.md).

**Test:** `TestAReservationKeepsItsGPUsThroughEditsOfTheSite`.
