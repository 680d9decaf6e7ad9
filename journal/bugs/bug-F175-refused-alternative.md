# F175: an alternative that was once refused was never tried again

**Found** by two models, on real processes. One had a partner's quota full for 5 s, and one shortened a limit.

**Cause.** A refusal was kept for good.

**Fix.** It counts for 30 s, longer among over 3,000 workflows, or until the limit changes. The combination is then queued again.

**Cost.** A refusal that is for good is asked for again twice a minute.

**Test:** `TestAnAlternativeThatAQuotaRefusedIsTriedAgain` and `TestAnAlternativeThatWasTooLongIsTriedWithANewLimit`.
