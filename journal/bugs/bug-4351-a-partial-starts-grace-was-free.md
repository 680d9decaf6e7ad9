# A partial start's grace was free after a power cut

**Found by** a second reader, a model, in explorer seed 4573968372542849.

**How it showed.** A job had started on one of its two machines when it was cancelled. It used 19 s of its grace there, until the site lost power, and was charged nothing.

**Cause.** That a share has started is saved with its run's start, or once its agent is lost. This run never had a start, and its leader died with its agent.

**Fix.** It is also saved when such a share is stopped, at which its row is written anyway.

**Test.** `TestAPartialStartIsChargedForItsGraceUpToAPowerCut`.
