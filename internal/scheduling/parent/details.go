package parent

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/lobby"
)

var records = lobby.Records{
	Finished: archive, Others: []byte{lateWordTable, standbyTable, stageInTable}, Unheard: lateWordTable,
	Decode: func(value []byte) (lobby.Facts, error) {
		job := &tuttiv1.Job{}
		err := proto.Unmarshal(value, job)
		return factsOf(job), err
	},
}

func (p *Parent) liveFacts(id uint64) (lobby.Facts, bool) {
	if w := p.live[id]; w != nil {
		return factsOf(w.job()), true
	}
	return lobby.Facts{}, false
}

func factsOf(job *tuttiv1.Job) lobby.Facts {
	return lobby.Facts{Spec: job.Spec, Array: job.Summary.GetArrayId(), Attempt: job.Attempt, FalseStarts: job.FalseStarts, Runs: job.Runs}
}
