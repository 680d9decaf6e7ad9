# T29-7: `srun --export=NAME` lost that variable at a partner's

**Found by.** A model tester. The release has it too.

**How it showed.** From a login node, the program ran with its default, and exited with 0.

**Cause.** The option goes to the step, which looked the name up in the guest's environment.

**Fix.** The named values go with the step. To give the option to the job would also have started a login shell for some of its forms.

**Test.** `TestAJobAtAPartnerHasItsCPUsItsLongestLimitAndItsNamedVariables`.
