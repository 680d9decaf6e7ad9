# T78-1: on a slow link, a piece with large inputs let its partner start alone

**Found by** a tester, which is a model. With 1 MB of `inputs` and 2 Mbit/s up to a login node, the other piece ran alone in every attempt.

**Cause.** A pilot got its script and inputs only with the order to start, which took 4 s on that link. The window had closed by then.

**Fix.** No answer to a pilot has more than 32 kB of a task. A larger one goes ahead, a stretch at a time, and the pilot is not at its gate until it has all of it. The order to start then only names it by its digest.
A queued pilot's task is first known when the parent asks for a hold. That hold is refused, and the part has its turn again once the task has arrived.

**What would have failed.** Answering each call with the next stretch that the pilot lacks sends it twice a second while it is on its way. So a stretch is repeated only after 4 s.

**Tests.** `TestALargeTaskReachesAQueuedPilotBeforeAStartIsAgreed` and `TestAReservedPieceIsNotReadyWithoutItsLargeTask`.

**Cost.** A large task takes a round trip for each 32 kB, for which its partners idle, and one more round of quotes. A bridge keeps an encoded copy.
