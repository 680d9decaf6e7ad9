package lobby

import (
	"cmp"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A weight is a generous estimate of the bytes that something takes in a scheduler's memory while it is unfinished.
const (
	jobWeight        = 1300
	workflowWeight   = 6000
	optionWeight     = 3000
	dependencyWeight = 150
	// Each combination of a workflow's alternatives has a weight of its own, and more for each piece.
	combinationWeight = 1000
	combinedWeight    = 400
	// textWeight is that of a string in a list, beside its bytes.
	textWeight  = 32
	eventWeight = 150
)

// Weight returns that of a job which a group keeps with this spec. A cluster keeps scripts on disk.
func Weight(group int, spec *tuttiv1.JobSpec) int {
	weight := len(spec.Name) + len(spec.Key) + len(spec.Comment) + len(spec.User) + len(spec.Account) + len(spec.After)*dependencyWeight
	if group != core.ParentGroup {
		return weight + jobWeight + listWeight(spec.Pieces[0].Features)
	}
	combinations := 1
	for _, piece := range spec.Pieces {
		combinations *= 1 + len(piece.Or)
	}
	if combinations > 1 {
		weight += combinations * (combinationWeight + len(spec.Pieces)*combinedWeight)
	}
	return weight + workflowWeight + piecesWeight(spec.Pieces)
}

// HoldWeight returns that of a hold with some tasks.
func HoldWeight(tasks []*wire.Task) int {
	weight := optionWeight
	for _, task := range tasks {
		weight += scriptWeight(task.Script)
	}
	return weight
}

func scriptWeight(script *tuttiv1.Script) int {
	return proto.Size(script) + (len(script.GetEnv())+len(script.GetArgs()))*textWeight
}

// HasRoomFor reports whether something may be added that belongs to no job of this scheduler's. The largest are refused first,
// and those whose owner, who has some such weight already, would have more than was left.
func (l *Lobby) HasRoomFor(weight, has int) bool {
	const spare = 8
	_, all := l.weights("")
	return max(spare*weight, has+2*weight) <= l.site.Policy.WholeMemory()-all
}

// EventsWeight returns that of a job's history.
func EventsWeight(events []*tuttiv1.Event) (weight int) {
	for _, event := range events {
		weight += eventWeight + len(event.Text) + len(event.Where) + listWeight(event.Nodes)
	}
	return weight
}

// piecesWeight counts their scripts too.
func piecesWeight(pieces []*tuttiv1.Piece) (weight int) {
	for option := range jobspec.EveryOption(pieces) {
		weight += optionWeight + listWeight(option.Features) + scriptWeight(option.Script)
	}
	return weight
}

func listWeight(texts []string) (weight int) {
	for _, text := range texts {
		weight += textWeight + len(text)
	}
	return weight
}

// arrayWeight is that of an array itself, which keeps the scripts and dependencies of its tasks.
func (l *Lobby) arrayWeight(spec *tuttiv1.JobSpec) int {
	weight := Weight(l.group, jobspec.TaskSpec(spec)) + piecesWeight(spec.Pieces) + 2*len(spec.After)*dependencyWeight + len(spec.Array.Indices)
	indices, _ := jobspec.Indices(spec.Array.Indices) // the spec has been checked
	for _, d := range spec.After {
		if jobspec.TaskByTask(spec, d) {
			weight += len(d.Indices) + len(indices)*dependencyWeight
		}
	}
	return weight + l.moreCopies(spec, len(indices))*jobspec.ScriptBytes(spec)
}

// moreCopies returns how many of an array's scripts its clusters may have, beyond one. Each hold has its own.
func (l *Lobby) moreCopies(spec *tuttiv1.JobSpec, tasks int) int {
	if l.group != core.ParentGroup || jobspec.Singleton(spec) {
		return 0
	}
	if len(spec.Pieces) == 1 {
		nodes := 1
		for _, c := range l.site.Clusters {
			nodes = max(nodes, len(c.Nodes))
		}
		tasks = min(tasks, nodes)
	}
	return min(tasks, cmp.Or(int(spec.Array.Throttle), tasks)) - 1
}

// countArray adds an array to its owner's weight and namesakes, or with a sign of -1 takes it off.
func (l *Lobby) countArray(a *array, sign int) {
	if registrar, ok := l.host.(Registrar); ok {
		if a.row.Name == nil {
			spec := l.outlineOf(a)
			a.row.User, a.row.Name = spec.User, new(spec.Name)
			l.save(a)
		}
		registrar.Register(a.row.User, *a.row.Name, a.row.Id, sign > 0)
	}
	l.arrayWeights[a.row.User] += sign * int(a.row.Weight)
	l.allArrays += sign * int(a.row.Weight)
	if l.arrayWeights[a.row.User] == 0 {
		delete(l.arrayWeights, a.row.User)
	}
}

// overweight returns the refusal for a checked spec that would take its owner past the site's allowance, or nil.
func (l *Lobby) overweight(spec *tuttiv1.JobSpec) error {
	return l.affords(spec.User, l.weightOf(spec))
}

// weightOf is that of a checked spec's job, or of its array with all the tasks.
func (l *Lobby) weightOf(spec *tuttiv1.JobSpec) int {
	if spec.Array == nil {
		return Weight(l.group, spec)
	}
	indices, _ := jobspec.Indices(spec.Array.Indices)
	return l.arrayWeight(spec) + len(indices)*Weight(l.group, jobspec.TaskSpec(spec))
}

// weights returns those of a user's jobs, and of everybody's.
func (l *Lobby) weights(user string) (own, all int) {
	return l.host.Weight(user) + l.arrayWeights[user] + l.growth.byUser[user], l.host.WholeWeight() + l.allArrays + l.growth.whole
}

// affordsEvents refuses the changes that could be repeated for ever, once their events have taken a user a quarter past the allowance.
// So a full queue can still be held, and any job released, settled or cancelled.
func (l *Lobby) affordsEvents(user string, c *rows.Change) error {
	if c.Admin || c.GetHold() == 0 && c.Limit == nil {
		return nil
	}
	has, all := l.weights(user)
	if has/5*4 <= min(l.site.Policy.MaxMemory(user), l.site.Policy.WholeMemory()-all/5*4) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"%s's unfinished jobs and their events count for %.1f MB of the scheduler's memory, which leaves no room for more changes: cancel some, or ask an admin",
		user, float64(has)/1e6)
}

func (l *Lobby) affords(user string, more int) error {
	has, all := l.weights(user)
	for _, a := range l.chores.line {
		if a.unborn() > 0 && a.taskWeight == 0 {
			a.taskWeight = Weight(l.group, jobspec.TaskSpec(l.outlineOf(a)))
		}
		if all += a.unborn() * a.taskWeight; a.row.User == user {
			has += a.unborn() * a.taskWeight
		}
	}
	limit := l.site.Policy.MaxMemory(user)
	if has+more <= limit {
		return l.hasRoom(user, has+more, all+more)
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"%s's unfinished jobs count for %.1f MB of the scheduler's memory, and %.1f MB more would pass the limit of %d MB, which grows with max_jobs; nothing was submitted or changed",
		user, float64(has)/1e6, float64(more)/1e6, limit/1e6)
}

// hasRoom lets a user have as much of the scheduler's memory as would still be free, so that the busiest are refused first.
func (l *Lobby) hasRoom(user string, own, all int) error {
	whole := l.site.Policy.WholeMemory()
	if own <= whole-all {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"the scheduler's memory is too full: unfinished jobs would count for %.1f of its limit of %d MB, and %s's for %.1f MB, "+
			"which is more than would be left; nothing was submitted or changed", float64(all)/1e6, whole/1e6, user, float64(own)/1e6)
}
