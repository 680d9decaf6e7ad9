package jobspec

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// HasFiles reports whether a run's status already names these.
func HasFiles(run *wire.RunStatus, output string, files []*tuttiv1.FileIdentity) bool {
	return run.Output == output && slices.EqualFunc(run.Files, files, func(a, b *tuttiv1.FileIdentity) bool { return proto.Equal(a, b) })
}

// FirstFiles returns the identities that a run has, or else a bare copy of those that a process with its owner's rights has told.
func FirstFiles(has, told []*tuttiv1.FileIdentity) []*tuttiv1.FileIdentity {
	if has != nil {
		return has
	}
	for _, file := range told[:min(len(told), 2)] {
		has = append(has, &tuttiv1.FileIdentity{Inode: file.Inode, Born: file.Born})
	}
	return has
}

// WithLastRuns returns a job's last runs, once an attempt has ended with one run, which may be nil, for each piece.
func WithLastRuns(last []*tuttiv1.PieceRun, pieces []*tuttiv1.Piece, runs ...*wire.RunStatus) []*tuttiv1.PieceRun {
	last = slices.Clone(last)
	for i, status := range runs {
		if status.GetOutput() == "" {
			continue
		}
		for len(last) < len(pieces) {
			last = append(last, &tuttiv1.PieceRun{})
		}
		last[i] = PieceRun(pieces[i].Nodes, status)
		last[i].Cluster = pieces[i].Cluster
	}
	return last
}

// Writer returns the latest of a piece's runs that has opened files, and its cluster. If none has, it is the present run, or nil.
func Writer(job *tuttiv1.Job, piece int) (run *tuttiv1.PieceRun, cluster string) {
	run = presentRun(job, piece)
	if run.GetOutput() == "" && piece < len(job.LastRuns) && job.LastRuns[piece].Output != "" {
		run = job.LastRuns[piece]
	}
	return run, cmp.Or(run.GetCluster(), job.Spec.Pieces[piece].Cluster)
}

func presentRun(job *tuttiv1.Job, piece int) *tuttiv1.PieceRun {
	if piece < len(job.Runs) {
		return job.Runs[piece]
	}
	return nil
}
