package cli

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"
)

func TestAShellCanRunTheCommandsForARevokedUsersJobs(t *testing.T) {
	ids := make([]uint64, 220_000)
	for i := range ids {
		ids[i] = uint64(1000*i + 1001)
	}
	shell := exec.Command("sh", "-e")
	shell.Stdin = strings.NewReader(`tutti() { shift; sh -c 'echo $#' sh "$@"; }` + "\n" + commandsFor("release", ids))
	said, err := shell.Output()
	given := 0
	for word := range strings.FieldsSeq(string(said)) {
		n, _ := strconv.Atoi(word) // The sum shows a bad one.
		given += n
	}
	if err != nil || given != len(ids) {
		t.Errorf("the commands were given %d ids: %v", given, err)
	}
}
