# T12-5: a model was stopped as it was ending

**Found by** a model tester.

**How it showed.** Its service failed at the hang-up, 0.1 s before the model would have completed. The workflow failed, and was not held.

**Cause.** The parent stopped the other pieces within milliseconds.

**Fix.** After a service's failure it waits 0.25 s.

**Test.** `TestAModelHasAMomentToEndAfterItsServiceFails`.
