# E61: a greedy partner could shut the others out

**Found by** a review of the journal and the manual, by a model. It is narrowed.

**Fixed.** One partner could take all 64 of a Slurm cluster's holds for workflows across sites. It now gets no more once it has as many as are left. `TestOnePartnerLeavesHoldsForTheOthers` shows that.

**Still open.** A home can backdate a guest to go first under a cap. Clamping the date was not built, since every cluster must sort two workflows alike, and hosts would clamp differently. Spares and prologs are still outside the quota. `TestAHomeCannotBackdateAGuest` is expected to fail.

**Why no date can be clamped.** An honest workflow that was held, or waited for another, also first comes to its host long after its submission, and must keep its place. The host gets the same message from both.
