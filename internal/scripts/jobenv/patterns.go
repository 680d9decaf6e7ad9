package jobenv

import "tutti/api/tuttiv1"

// WantsPatterns reports whether the names of a script's files are to be read as patterns. An array's tasks would otherwise share one file.
func WantsPatterns(spec *tuttiv1.JobSpec, script *tuttiv1.Script) bool {
	return script.GetPatterns() || spec.Array != nil || MeantAsPattern(script.GetOutput())
}
