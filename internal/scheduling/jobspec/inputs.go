package jobspec

import (
	"fmt"
	"strings"

	"tutti/api/tuttiv1"
)

// One script may have MaxInputs files, of MaxInputBytes together.
const (
	MaxInputs     = 64
	MaxInputBytes = 1 << 20
	maxFileName   = 255
)

func checkInputs(inputs []*tuttiv1.Script_File) error {
	if len(inputs) > MaxInputs {
		return fmt.Errorf("it has %d inputs, over the limit of %d", len(inputs), MaxInputs)
	}
	size, seen := 0, map[string]bool{}
	for _, input := range inputs {
		switch name, err := input.Name, checkText("an input's name", input.Name, maxFileName); {
		case err != nil:
			return err
		case name == "" || name == "." || name == ".." || strings.Contains(name, "/"):
			return fmt.Errorf("the input %q needs the name of a file, without a folder", name)
		case seen[name]:
			return fmt.Errorf("two inputs are named %q, and all go in one folder", name)
		}
		size, seen[input.Name] = size+len(input.Data), true
	}
	if size > MaxInputBytes {
		return fmt.Errorf("its inputs have %d bytes, over the limit of %d: fetch large data with prepare", size, MaxInputBytes)
	}
	return nil
}
