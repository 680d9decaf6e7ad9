package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/text/units"
)

const (
	// MaxStaged bounds the paths of one stage_in or stage_out.
	MaxStaged = 256
	// UsualStageLimit is the most bytes that a guest's piece may stage in, unless its host says otherwise.
	UsualStageLimit = 1 << 40
)

// Stages reports whether a script, which may be nil, has files copied to or from its folder.
func Stages(script *tuttiv1.Script) bool {
	return len(script.GetStageIn())+len(script.GetStageOut()) > 0
}

// ScriptOf returns the script that one of a piece's options would run, less any variables of the option's own.
func ScriptOf(piece, option *tuttiv1.Piece) *tuttiv1.Script {
	if inheritsScript(option) {
		return piece.Script
	}
	return option.Script
}

// checkStaging follows the check of the pieces' form.
func checkStaging(s *site.Site, spec *tuttiv1.JobSpec) error {
	stages := false
	for i, piece := range spec.Pieces {
		for n, option := range Options(piece) {
			stages = stages || Stages(option.Script)
			err := cmp.Or(CheckStaged(option.Script.GetStageIn()), CheckStaged(option.Script.GetStageOut()))
			if c := s.Cluster(option.Cluster); c != nil && Stages(ScriptOf(piece, option)) {
				err = cmp.Or(err, CanStage(c))
			}
			if err == nil && spec.Array != nil && spec.Array.Throttle != 1 {
				err = checkSharedByTasks(option.Script)
			}
			if err != nil {
				return inPiece(spec.Pieces, i, inOption(n, err))
			}
		}
	}
	switch {
	case stages != (spec.StageDir != ""), stages && !path.IsAbs(spec.StageDir):
		return errors.New("stage_in and stage_out go with stage_dir, which is the absolute path of the folder of submission")
	case stages && StagingHome(s) == nil:
		return errors.New("no cluster of this site can read the folder of submission as you, so stage_in and stage_out cannot be used")
	case stages && spec.Book:
		return errors.New("a booking cannot have stage_in or stage_out, since its start is promised before any copy: stage with an earlier job, and book without")
	}
	return checkText("the folder of submission", spec.StageDir, MaxPath)
}

// checkSharedByTasks refuses inputs that are results too. Each task's copy of them would put old files back under the others.
func checkSharedByTasks(script *tuttiv1.Script) error {
	results := CleanPaths(script.GetStageOut())
	for _, input := range CleanPaths(script.GetStageIn()) {
		if i := slices.IndexFunc(results, func(result string) bool { return Overlap(input, result) }); i >= 0 {
			return fmt.Errorf("an array's tasks share one folder, so its stage_in %.80q would replace their results in %.80q: write results to another path, or submit a job for each task with its own dir", input, results[i])
		}
	}
	return nil
}

// CanStage refuses a cluster on which nothing can act as a job's owner until its job runs.
func CanStage(c *site.Cluster) error {
	if c.Slurm != nil && c.Slurm.Rights == site.Operator {
		return fmt.Errorf("%s gives Tutti only an Operator's rights in its Slurm, with which it cannot write your files: stage_in and stage_out do not work there", c.Name)
	}
	return nil
}

// CheckStaged refuses a stage_in or a stage_out with a path that leaves its folder, or lies within another.
func CheckStaged(paths []string) error {
	if len(paths) > MaxStaged {
		return fmt.Errorf("it stages %d paths, over the limit of %d: name the folders that they are in", len(paths), MaxStaged)
	}
	clean := CleanPaths(paths)
	for i, name := range clean {
		if err := checkText("the staged path", paths[i], MaxPath); err != nil {
			return err
		}
		if paths[i] == "" || path.IsAbs(name) || slices.Contains(strings.Split(paths[i], "/"), "..") {
			return fmt.Errorf("cannot stage %.80q: give a path below the folder, such as data/ or model.bin", paths[i])
		}
		if j := slices.IndexFunc(clean[:i], func(other string) bool { return Overlap(name, other) }); j >= 0 {
			return fmt.Errorf("cannot stage both %.80q and %.80q, since one includes the other", paths[j], paths[i])
		}
	}
	return nil
}

// CleanPaths gives each path one spelling.
func CleanPaths(paths []string) (clean []string) {
	for _, name := range paths {
		clean = append(clean, path.Clean(name))
	}
	return clean
}

// Overlap reports whether one of two clean paths is the other, or lies within it.
func Overlap(a, b string) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return a == "." || b == "." || strings.HasPrefix(b, a) && (len(a) == len(b) || b[len(a)] == '/')
}

// DescribeProgress gives the bytes done, the rate and the time left, or "" if the size is not known yet.
func DescribeProgress(s *tuttiv1.Staging) string {
	if s.GetBytes() == 0 {
		return ""
	}
	text := units.FormatBytes(s.Done) + " of " + units.FormatBytes(s.Bytes)
	if s.Rate >= 1 {
		left := time.Duration(min(float64(s.Bytes-s.Done)/s.Rate+1, units.MaxDuration.Seconds())) * time.Second
		if left > time.Hour {
			left = left.Round(time.Minute)
		}
		text += fmt.Sprintf(", at %s/s, %s left", units.FormatBytes(int64(s.Rate)), units.FormatDuration(left))
	}
	return text
}
