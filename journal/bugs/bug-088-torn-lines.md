# 88: `srun prog 2>&1 | tee` tore short lines

**Found by** a model that tested the nodes.

**Cause.** Output and errors had a lock each, and wrote up to 32 KiB at a time. A pipe keeps only 4 KiB together, so the two mixed.

**Fix.** Streams that are the same file share one lock. Two steps that share a pipe had the same trouble, so a pipe now gets whole lines in writes of up to 4 KiB.
A longer line can still be torn by another process, which no writer can prevent.

**Test.** `TestLinesStayWholeInAPipe`.

**Cost.** Up to eight times as many writes to a pipe.
