# T39-5: a far service and its completed sender waited for each other

**Found by** a tester, which is a model, in the fix for T36-1.

**How it showed.** A model wrote 5 MB to a busy service and exited. The service answered each block with a longer one, and the workflow stayed `running`.

**Cause.** Once the far end had gone, nothing read the script's socket. The script blocked in its write, and so never read the bytes for which the sender waited.

**Fix.** What the script writes from then on is read and dropped, until it has been given all that arrived. Its socket is then closed, as before.
A reset, which is what it would get at one site, was not built: it would drop the sender's bytes.

**Cost.** A service ([at first, any script](bug-T45-1-writes-are-thrown-away.md)) that only writes, and leaves megabytes unread, is not told that its reader has gone. Before, it blocked.

**Test.** `TestAServiceWhoseAnswersNobodyTakesGetsAllOfASendersBytes`.
