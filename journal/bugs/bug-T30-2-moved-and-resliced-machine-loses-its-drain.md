# T30-2: a machine that moved and was sliced anew lost its drain and its window

**Found by.** A model tester, on the unchanged programs.

**How it showed.** One edit did both to a drained machine. Its new slices took jobs, even inside a window that had named it.

**Cause.** A move is recognised by the node's name, and the slices had new names.

**Fix.** Such an edit is refused while a window names the machine, as any move is. Otherwise the roster gets a drain of all the new nodes, which the first leader to know them applies.
A running site slices only drained machines, so that drain needs no word from the old cluster. Its reason says what happened, and the old reason is not kept.

**Not taken.** To follow every step of a move by machine would have changed a dozen functions that go by name.

**Tests.** `TestAMachineThatMovesAndIsSlicedAnewStaysDrained` and `TestAWindowKeepsAMachineFromMovingHoweverItIsSliced`.
