# `down` missed a process whose folder is a link

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** With a process's folder linked to another disk, `down` exited with 0 and left it and its scripts running. `restore` missed it too.

**Cause.** The list of processes kept only entries that are folders themselves.

**Fix.** It follows links.

**Test.** `TestDownStopsAProcessWhoseFolderIsALink`.
