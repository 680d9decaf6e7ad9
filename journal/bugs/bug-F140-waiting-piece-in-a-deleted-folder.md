# F140: A piece with `needs` began in a deleted folder

**Found by** a model that tested the real programs.

**How it showed.** The piece that it needed had made the folder afresh. It found no input, and its output was lost.

**Cause.** Its launcher entered the folder and opened its files at T.

**Fix.** It still does, so that a bad launch fails within the window. At the cue it enters the folder again, and opens again each file whose path has come to name another.

**What failed.** At first a piece failed if its folder or a file's had only been moved away. It now keeps those. A model found that, and `TestAPieceThatWaitsKeepsAFolderThatWasOnlyMoved` shows it.

**Test.** `TestAPieceThatWaitsBeginsInItsFolderAsThatThenIs`.
