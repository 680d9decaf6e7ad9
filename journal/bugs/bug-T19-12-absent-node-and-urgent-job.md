# T19-12: a drain of 3 s let an ordinary job pass an urgent one

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The urgent job was then promised a start 20 hours later.

**Cause.** Its start with the absent node was sought on a line that still had its victims.

**Fix.** Those are lifted for that search. The script then still failed two times in three: the drained node was often a victim's, and so counted as busy until that one's limit. A job that evicts now counts on every absent node, which may idle others for up to 12 minutes.

**Test.** `TestAnUrgentJobKeepsItsOtherNodesWhileOneIsAbsent`.
