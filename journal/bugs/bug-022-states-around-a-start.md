# States that lag a start or lead an end

**Found by** the developers, who are models, and had written it into the manual as a limit. Nothing was changed.

**`promised` for up to 4 s after T, and `pending` for milliseconds after a start.** The settled reading of promise 5 is that news of a start may take 5 s, and both are within it. I weighed two ways to shorten it.
Showing `unknown` from T would do so at every start, with no fault. Holding answers until the starts are in would hold up every listing on a site where some workflow is always starting.

**`cancelled` while a piece lives on.** A cancel must be final once it is answered, even if a cluster is out of reach, so the state says what was decided. It is not `completed`, the piece's nodes are not
reused, and dependents wait until it has gone. Showing it as running until then would contradict the answer to the cancel.
