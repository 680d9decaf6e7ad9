# A stall while a tunnel opened lost a script's last bytes

**Found by** a run of `TestLastBytesOutlastAnOutageThatOutlastsTheirSendersLease` on crowded cores.

**How it showed.** The reader's porter was paused for 50 s. Three seconds after it went on, the workflow failed for lost last bytes, though the reader was listening.

**Cause.** This was read from the code, and then shown in a test. The run's own logs do not prove it. A connection waits 15 s for a piece whose machine says that it is not running, and that
wait was counted from the first try. A porter that is paused just after the ends have met gives that call up when it goes on, and answers the sender's next call by closing the tunnel.
That reads as "not running", and the 15 s had long gone. So one answer was enough.

**Fix.** Only prompt answers count toward the 15 s. Any try that takes as long as an unanswered one starts them again.

**A guess that is not ruled out.** Calls that queued during the pause are admitted in any order, and each cuts the tunnel before it. A stale one could cut the live one, but only if it were delayed for a whole meeting.

**Test.** `TestAStallInOpeningATunnelIsNotTakenForAPiecesAbsence`.
