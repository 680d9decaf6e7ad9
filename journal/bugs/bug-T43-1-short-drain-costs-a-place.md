# T43-1: a short drain in a lead put a workflow behind a younger job

A model tester found it in the attempt to fix [T37-9](bug-T37-9-promised-on-drained-nodes.md), which we undid. That entry has the cause and the test.
