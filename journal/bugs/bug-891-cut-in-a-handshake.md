# 891: a step whose handshake met a cut went on long after the heal

**Found by** a tester, which is a model, in reading [a fix](bug-019-late-output-after-a-cut.md). With the newer kernels' setting refused and a cut of 29 s, such steps ended 25 s after the heal. In the last release all do.

**Cause.** A caller looked for cuts only once its handshake was done.

**Fix.** It looks from the start. The endpoint may not know of the stream yet, so that handshake is given up and the node is dialled afresh. No task has been sent by then.

**Test.** `TestAHandshakeThatMeetsACutIsBegunAgain`.

**Cost.** None.
