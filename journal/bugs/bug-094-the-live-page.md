# Wrong things on the live page

**Found by** a tester, which was a model, in Chromium. The page's own tests had only jobs with one limit, windows on idle nodes, and a clock in UTC.

| What showed | Cause | Fix |
| --- | --- | --- |
| A piece of 20 minutes was drawn and described as 3 h. | The rows dropped the pieces' limits. | Each piece has its own box and its own text. |
| Running jobs vanished under a window. | The window took its full height, and pushed them out of the lane. | A window is drawn less what jobs still have. |
| Two windows on one half filled the lane. | Their counts were added. | `tutti web` cuts windows at each other's edges, and counts each node once. |
| The queue was blank for 35 s after it shrank. | The padding above the rows kept the list as long as it had been. It shrank by five rows a frame. | The first row is clamped. |
| A search missed a job's other clusters, and `name:` a name with a space. | The choices were not searched, and the search was split at spaces first. | They are, and a field takes as many words as it has. |
| The axis was a day out after the clocks changed. | One offset served the whole axis. | Each tick has its own. |
| Next year's dates had no year, and 1d30m read `1d`. | | Both are written in full. Only "in 2h30m" is still rounded. |
| An open job stayed `running` after the browser's clock went back. | Ages were differences of `Date.now`. | They are on a clock that never goes back. |
| Small holds had the colour of running workflows. | Their outline was all that showed. | Small ones have no outline, and their dots are pale. |
| A job with a range or a list counted as a workflow. | The page went by which scheduler had it. | It goes by the number of pieces. |
| A timed-out job had no exit code, and a distant job did not move an idle plan. | | Both do. |

`performance.now` alone was my first thought for the clock. It may stop while a laptop sleeps, and old data would then look live on waking. So jumps of the wall clock count, but only forward.

**Tests.** Those in `e2e/pagetruth_test.go`, in Chromium.
