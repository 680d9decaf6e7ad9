# E112: a very large inventory closes a partner's link

**Found by** a review of the journal and the manual, by a model. It is open.

**Cause.** An inventory is one message, which may weigh 16 MiB. That is about 39,000 running guests of one piece with no script, and an offer allows 10,000 unless it says otherwise. No fix has been built. Sending it in parts is not enough, since the home's meter shuns a partner after a burst of about twice as many reports.

**Test.** `TestAnInventoryFitsInAMessageWhateverIsOffered` is expected to fail.
