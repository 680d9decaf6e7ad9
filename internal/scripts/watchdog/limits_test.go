package watchdog

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/scripts/step"
)

// Under such a limit Go can get no more memory, and a large environment is the surest way to need some.
func TestAProgramStartsUnderALimitThatItsLauncherIsOver(t *testing.T) {
	t.Parallel()
	for i := range 60 {
		task := step.Self("watchdog", limitWord, `{"9":104857600}`, "/bin/sh", "sh", "-c", "ulimit -Sv")
		for n := range 12 {
			task.Env = append(task.Env, fmt.Sprint("V", n, "=", strings.Repeat("x", 2000*i)))
		}
		if said, err := task.CombinedOutput(); string(said) != "102400\n" {
			t.Fatalf("start %d said %.200q: %v", i, said, err)
		}
	}
}
