# T24-3: `tutti after` never succeeded behind a long chain

**Found by.** A model tester, who tried our fix of E42.

**How it showed.** Under `max_rate`, the look for a circle took over 15 s, and began again without end.

**Cause.** E42's fix has a proposal lapse after that time.

**Fix.** The client renews it while it looks.

**Test.** `TestAProposalStandsForAsLongAsItIsRenewed`, for the scheduler's side.
