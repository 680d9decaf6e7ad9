package watchdog

import (
	"os"
	"path/filepath"

	"tutti/internal/contract/rows"
)

// Inputs go beside the script, and not in its working folder, where they could overwrite the files of other jobs.
func inputsFolder(spec *rows.WatchdogSpec) string { return filepath.Join(spec.Scratch, "inputs") }

// saveInputs has only the owner's rights.
func saveInputs(spec *rows.WatchdogSpec) error {
	for _, input := range spec.Order.Task.Script.Inputs {
		mode := os.FileMode(0o600)
		if input.Executable {
			mode = 0o700
		}
		if err := os.MkdirAll(inputsFolder(spec), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(inputsFolder(spec), input.Name), input.Data, mode); err != nil {
			return err
		}
	}
	return nil
}

func inputsVariable(spec *rows.WatchdogSpec) []string {
	if len(spec.Order.Task.Script.Inputs) == 0 {
		return nil
	}
	return []string{"TUTTI_INPUTS=" + inputsFolder(spec)}
}
