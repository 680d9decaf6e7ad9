package jobspec

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

// StagesAny reports whether any option of a job has files copied.
func StagesAny(spec *tuttiv1.JobSpec) bool {
	for option := range EveryOption(spec.Pieces) {
		if Stages(option.GetScript()) {
			return true
		}
	}
	return false
}

// HasResults reports whether a checked job may have a stage_out. It needs no scripts.
func HasResults(spec *tuttiv1.JobSpec) bool {
	return spec.GetStageDir() != "" && !spec.StageHome.GetInputsOnly()
}

// StagingHome returns the cluster that is taken to see folders of submission, unless a job shows that another does. It may be nil.
func StagingHome(s *site.Site) (home *site.Cluster) {
	for _, c := range s.Clusters {
		switch {
		case c.Retired:
		case c.Slurm == nil:
			return c
		case home == nil && CanStage(c) == nil:
			home = c
		}
	}
	return home
}

// HomeOf settles the end of a job's copies that has its folder of submission. That is on the cluster of the first option which works
// there, or else on the site's usual one. The spec must have all its options, with their scripts.
func HomeOf(s *site.Site, spec *tuttiv1.JobSpec) *tuttiv1.StageHome {
	given, home := cmp.Or(spec.StageHome, &tuttiv1.StageHome{}), &tuttiv1.StageHome{Cluster: cmp.Or(StagingHome(s), s.Clusters[0]).Name, InputsOnly: true}
	for _, piece := range slices.Backward(spec.Pieces) {
		for _, option := range slices.Backward(Options(piece)) {
			if script := ScriptOf(piece, option); script != nil {
				home.Umask, home.Gid = cmp.Or(script.Umask, home.Umask), cmp.Or(script.Gid, home.Gid)
				home.InputsOnly = home.InputsOnly && len(script.StageOut) == 0
				if c := s.Cluster(option.Cluster); script.Dir == spec.StageDir && c != nil && CanStage(c) == nil {
					home.Cluster = c.Name
				}
			}
		}
	}
	home.Umask, home.Gid = cmp.Or(given.Umask, home.Umask), cmp.Or(given.Gid, home.Gid)
	return home
}

func checkHome(spec *tuttiv1.JobSpec) error {
	if umask := spec.StageHome.GetUmask(); umask > 0o777 {
		return fmt.Errorf("the umask of stage_home must be from 0 to 0777, not %#o", umask)
	}
	return nil
}

// tidyHome fixes it, so that no later choice among the options can move it.
func tidyHome(s *site.Site, spec *tuttiv1.JobSpec) {
	if spec.StageDir == "" {
		spec.StageHome = nil
	} else {
		spec.StageHome = HomeOf(s, spec)
	}
}
