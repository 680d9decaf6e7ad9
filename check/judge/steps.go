package judge

import (
	"cmp"
	"slices"

	"tutti/check/record"
)

var (
	rankOnce   = newRule(steps, "no rank starts twice, or on a node that is not the job's")
	wholeStep  = newRule(steps, "a step ends with 0 once each node's task has ended, unless a fault or a stop meets it")
	tasksDie   = newRule(steps, "tasks are dead within 7 s of their script, or of the heal of a cut between them")
	oneWorld   = newRule(steps, "the tasks of a step that succeeds met as one world, in the order of their groups")
	trueGroups = newRule(steps, "a hetjob's script is told the nodes on which its other group runs")
	scriptOnce = newRule(steps, "a hetjob's script runs once, in its first piece")
)

func (t *trial) judgeSteps(j *job) {
	for _, a := range j.attempts {
		if j.Hetjob && !t.notesLost(j, a.launch) {
			t.check(scriptOnce, len(a.scripts) == 1 && a.scripts[0].Piece == 0, "%v attempt %d ran %d scripts", j, a.number, len(a.scripts))
			t.judgeGroups(j, a)
		}
		for _, script := range a.scripts {
			tasks := slices.DeleteFunc(slices.Clone(a.tasks), func(task *record.Note) bool { return !j.Hetjob && task.Piece != script.Piece })
			t.judgeTasks(j, script, tasks)
			if script.Step != nil && !t.notesLost(j, a.launch) {
				t.judgeStepEnd(j, a, script, tasks)
			}
		}
	}
}

func (t *trial) judgeTasks(j *job, script *record.Note, tasks []*record.Note) {
	started := map[[2]int]bool{}
	for _, task := range tasks {
		rank := [2]int{task.Piece, task.Rank}
		cluster, _, _ := t.Locate(task.Nodes[0])
		placed := task.Piece != script.Piece || slices.Contains(script.Nodes, task.Nodes[0]) ||
			slices.ContainsFunc(script.Nodes, func(node string) bool { return t.swapped(j, script, node) })
		t.check(rankOnce, !started[rank] && placed && j.Pieces[task.Piece].Allows(cluster), "%v ran rank %d on %s", j, task.Rank, task.Nodes[0])
		started[rank] = true
		// Nothing can be killed on a machine that is paused. A SIGKILL that is overdue comes within 1 s of its waking.
		due := t.between(t.agentOf(script), t.agentOf(task)).passed(script.Last) + grace + 2
		t.check(tasksDie, task.Last <= max(due, t.during(frozen, t.agentOf(task)).deadline(due, 0)-recovery+1),
			"%v lost its script at %.2f, and its task on %s at %.2f", j, script.Last, task.Nodes[0], task.Last)
	}
}

func (t *trial) judgeStepEnd(j *job, a *attempt, script *record.Note, tasks []*record.Note) {
	want := j.Pieces[script.Piece].Nodes
	if j.Hetjob {
		want += j.Pieces[1].Nodes
	}
	if *script.Step != 0 {
		stopped := script.Term != 0 || j.firstSent(record.Cancel) < script.Last || t.spoilt(j, a) || t.slurmFailing(j).touch(script.Start, script.Last) ||
			slices.ContainsFunc(tasks, func(task *record.Note) bool { return task.Term != 0 }) && j.end.State != record.Completed
		t.check(wholeStep, stopped, "%v had a step that ended with %d", j, *script.Step)
		return
	}
	ended := !slices.ContainsFunc(tasks, func(task *record.Note) bool { return task.Exit == nil || task.Last > script.Last+blur })
	t.check(wholeStep, ended && len(tasks) == want, "%v had a step that succeeded with %d of %d tasks", j, len(tasks), want)
	if j.Pieces[script.Piece].Act.MPI {
		t.judgeWorld(j, script, tasks)
	}
}

func (t *trial) judgeWorld(j *job, script *record.Note, tasks []*record.Note) {
	taken := map[int]bool{}
	for _, task := range tasks {
		world := cmp.Or(task.World, &record.World{})
		first := task.Piece == script.Piece
		t.check(oneWorld, world.Size == len(tasks) && !taken[world.Rank] && first == (world.Rank < len(script.Nodes)),
			"%v had rank %d of %d on %s", j, world.Rank, world.Size, task.Nodes[0])
		taken[world.Rank] = true
	}
}

func (t *trial) judgeGroups(j *job, a *attempt) {
	for _, script := range a.scripts {
		for _, task := range a.tasks {
			told := slices.Contains(script.SecondGroup, task.Nodes[0]) ||
				slices.ContainsFunc(script.SecondGroup, func(node string) bool { return t.swapped(j, script, node) })
			t.check(trueGroups, task.Piece == 0 || told, "%v was told of %v, and ran on %s", j, script.SecondGroup, task.Nodes[0])
		}
	}
}
