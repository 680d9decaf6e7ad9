# A hetjob was `unknown` in its grace

**Found by** a tester (a model), as a lead.

**How it showed.** It had "no word from" healthy nodes while its pieces were leaving.

**Cause.** Any piece that had not ended 5 s after the script was taken not to have heard of that.

**Fix.** A piece that was stopped within those 5 s has its grace first.

**Test.** `TestAHetjobIsNotUnknownWhileAPieceHasItsGrace`.
