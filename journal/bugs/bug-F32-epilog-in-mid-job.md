# F32: A piece that started again lost its scratch

**Found by** a model that tested the real programs.

**How it showed.** `restart-piece` ran the epilog and the prolog on nodes that the job kept.

**Cause.** An agent tidied at the end of every share.

**Fix.** The nodes of a share that the scheduler has stopped wait at a new step, *used*, until it dismisses them or starts the piece again there.

**Test.** `TestAPieceThatStartsAgainKeepsWhatItsPrologMade`.
