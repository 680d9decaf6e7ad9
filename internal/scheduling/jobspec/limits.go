package jobspec

import (
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
)

// LimitNames are the resource limits that a script can be given.
var LimitNames = []string{"AS", "CORE", "CPU", "DATA", "FSIZE", "MEMLOCK", "NOFILE", "NPROC", "RSS", "STACK"}

func checkUmaskAndLimits(script *tuttiv1.Script) error {
	if script.GetUmask() > 0o777 {
		return fmt.Errorf("the umask %#o is over 0777", script.GetUmask())
	}
	left := slices.Clone(LimitNames)
	for _, limit := range script.Limits {
		i := slices.Index(left, limit.GetName())
		if i < 0 {
			return fmt.Errorf("the resource limit %.40q is repeated, or is none of %s", limit.GetName(), strings.Join(LimitNames, ", "))
		}
		left = slices.Delete(left, i, i+1)
	}
	return nil
}
