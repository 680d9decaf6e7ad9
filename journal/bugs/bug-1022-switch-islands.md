# 1022: a piece was held on nodes that no switch joins, so it never started

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** With `topology/tree` Slurm keeps each job below one switch. The bridge chose nodes by class alone, and chose the same ones each time.

**Fix.** It reads the topmost switches. If none has the whole partition, each piece of several nodes is quoted and held on one island at a time. One that no island can hold is refused.

**Tests.** `TestAPieceIsHeldOnNodesThatASwitchJoins`, `TestAPieceWaitsForTheFirstIslandThatIsFree`, `TestThePiecesOfAPartMayBeOnDifferentIslands`, `TestIslandsAreTheTreesThatNothingJoins`.

**Cost.** There a quote takes a pass for each island, or up to about 64 for a part of several pieces, which may then miss an earlier start. A node of two trees counts for the larger.
Guesses at Slurm's own unplanned jobs still ignore switches. `topology/block`, of later versions, is not read.
