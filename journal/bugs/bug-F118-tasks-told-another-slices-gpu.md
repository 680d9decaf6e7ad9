# F118: a step's tasks were told another slice's GPU

**Found by.** A model tester, at 1eb30806.

**How it showed.** After a script narrowed `CUDA_VISIBLE_DEVICES`, tasks in two slices had the same GPU. A step started from a second slice named GPUs that other machines' tasks could not open.

**Cause.** A list was moved to a task's slice only if it was all of the first node's.

**Fix.** Each list is read as a choice among the GPUs of the caller's node, and becomes the same choice on the task's. One that names anything else stands.

**Test.** `TestEachTaskIsToldGPUsOfItsOwnSlice`.
