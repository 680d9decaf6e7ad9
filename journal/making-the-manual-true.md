# Making the manual true

A tester, which is a model, listed the promises that were dropped or changed when the manual was shortened, and the places where its pages disagree. The ids are that list's.

Each was checked against the code or an existing test, by reading. All but twelve of the 1,113 tests of 31ba74a still exist. Items with a star were also tried on the real programs.
No dropped promise turned out to be a new bug.

## Still kept, and said again

| Page | Promises |
| --- | --- |
| commands | K2* timeouts, K7 `wait --for`, K10 completion, C27 an enclosing job's variables |
| api | K17 the missing scheduler, and a batch's order. `ChangeAll` is left to `go doc` |
| slurm-commands | K19 and K20: 8 s for each command, and `sbatch --wait` |
| slurm-scripts, steps | J38 a hetjob ends as its script did, J37 a new step after a heal |
| slurm-clusters | K35 missing rights, K38 what comes back after a crash, K42 a silent pilot |
| jobs | K8* a missing file, J8 swapped nodes, J13 a lost disk, J22 signals and later runs |
| arrays | J25 ensembles, J29* the dependency in a cancel's reason |
| scheduling | C11 a failed move, C22 stretches of nodes |
| promises | C28 ids and final states, C45 no `unknown` without a fault |
| silent-machines | C56 frozen leftovers, C59 at least three agents |
| backups | O5 a file from the future, O8 the wait of a large array |
| storage | O11 and O13 to O17: gaps, empty folders, and full, failed and slow disks |
| maintenance | O30* stopping jobs, O31 a displaced workflow |
| security | S12 a replica with no list, S15 relays |
| others | K34 tabs, O40 `bench` and Ctrl-C, L8 light users, C66 lost relays, C63 when time can go back |

## Left as it is

| Items | Why |
| --- | --- |
| K12, K21, K22, K25, K30, O4, O6, O26, O27, O32, O33, and O5's old data | The manual is true, and the change came with a feature or is the safer rule |
| K4, K20 | E43 is the bug |
| K37, K39 | E1, and E68 and E74 |
| O11's old folders, O31's layouts, S1 | E16, E80 and E56. The promises stay |
| O8's slow clock | Fixed as E15 |
| K40 | The page says that the bridge cancels a receipt, and that a hold goes in 30 s |
| O41 | The explorer's checks are too many to list |
| L7 | A request within one job's limits can be refused for memory, which keeps a scheduler alive |
| L16 | It is not kept: F46, E38 and E44 |
| J37's output | It comes within 2 s only where the kernel lets TCP's pause be bounded |

The list's other changed promises, from C1 to J53, were not gone through again.

## Where pages disagreed

| Items | Outcome |
| --- | --- |
| D1, D12, DA2, DA3, DA6, DA10, DA11, DA13, D208, D211, D215, D223 | Both were true, of different cases. The words now say which |
| DA4* | A workflow that was preempted in its first second had all of a 90 s grace. Preemption waits for the lease |
| D213* | A silent cluster is left out, unless the key is the user's own. The page also said that the job is then the parent's, which was false |
| DA1, DA5, DA8, DA9, DA12, D201, D202, D203, D207, D216 to D220 | Mended before |
| D4, D6, D205 | E72, E76 and E86 are bugs, so the list of causes stays closed. A failed launch is on it, as a failure too close to T |
| D11, D22, DA7, D204, D210 | E6, E31, E67, E80 and E7 are bugs, so the promises stay |
| D2 | The 30 s is for a stop that a silent agent cannot hear. A lone piece dies by its lease |
| D206 | The refusals come first. The margins follow an admin's word, until the parent is heard |
| D214 | One is of a call's own retries, and the other of a later call |
| D209, D212, D222 | The changelog tells of earlier versions, or of what is needed and not of what is used |
| D221 | The changelog overstates it. The limit is true |

The limits page had a sentence that an insertion had cut off from its subject. The page of limits and policy is unchanged: each row is a plain refusal, a stated assumption, another program's fault or idle time.

## A second reading of changed tests

| Change | Finding |
| --- | --- |
| 684cfda6 | Too loose. Any fault at a booking's start still excused its failure. It may now fail early only if it runs once and a silent or lost node hid whether it began, and at the end only for want of room. With E69's fix taken out, seeds 4118 and 4147 fail |
| E65's test | It has its 150 timings again. But all 150 also pass on the parent of 82759bbf, so the seed no longer shows that bug, which needs a scenario of its own |
| 3dcdd7a5 | It gained seed 1 and lost seed 81. It has both |
| 0855af3a | It needs a lost lease within 0.25 s of the work's end, which is the manual's rule |
| b42a557e | It takes off only the gap in the job's history, and the upper bound stays |
| fc8ec4f6 | Stricter than before |
| 9d0b4665, 2f6a023e | They only add tests |
| b94e58f7, 4715cc4a | The same bugs are planted where the code now is. A failed test prints 10 lines of each log, and not 25 |
| 40c2da57, 1065c671 | The same assertions. One key cannot make two jobs any more, and the client's own tests cover `Submit` after a lost answer. `Details` is held to one more field |

The tests of E4, E41 and E110 now assert what the manual states.
