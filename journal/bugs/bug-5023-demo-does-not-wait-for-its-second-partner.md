# 5023: `tutti demo --partners` could submit before its second partner's offer had arrived

**Found by.** CI, which refused c261a5a2 for it, among other failures.

**How it showed.** Now and then the demo ended at once: "hill has yet to say what it offers".

**Cause.** After each offer the demo waits until its home has heard it. It looked at the first partner in the list, whichever it had just added. So for hill it looked at coast, and went straight on. The release has the same mistake, which an idle machine hides.

**A wrong guess.** A clash of ports, made from the first line of the output. The last line named the cause.

**Fix.** It waits for the partner of that name. The other two places that take the first partner have only one.

**Test.** `TestAnEarlierPartnersOfferDoesNotStandForTheNewOnes`, which fails without the fix.
