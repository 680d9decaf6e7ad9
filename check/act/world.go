package act

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"tutti/check/record"
)

// joinWorld meets the step's other tasks through PMI-1, as MPI_Init does, and leaves again.
// It returns nil if they could not meet.
func joinWorld(task Part) *record.World {
	if task.Library != "" {
		return runRank(task)
	}
	fd, err := strconv.Atoi(os.Getenv("PMI_FD"))
	if err != nil {
		return nil
	}
	socket := os.NewFile(uintptr(fd), "pmi")
	replies := bufio.NewReader(socket)
	for _, turn := range [][2]string{{"init pmi_version=1 pmi_subversion=1", "response_to_init"}, {"barrier_in", "barrier_out"}, {"finalize", "finalize_ack"}} {
		fmt.Fprintf(socket, "cmd=%s\n", turn[0])
		if reply, _ := replies.ReadString('\n'); !strings.HasPrefix(reply, "cmd="+turn[1]) {
			return nil
		}
	}
	return &record.World{Rank: int(number("PMI_RANK")), Size: int(number("PMI_SIZE"))}
}

// leaveStray starts a process in a session of its own, which would outlive the script by far. Its note is that of a task.
func leaveStray(script Part) error {
	stray := exec.Command(os.Args[0], "act", Part{Act: record.Act{Seconds: 60}, Notes: script.Notes, Task: true}.String())
	stray.Env = append(os.Environ(), "TUTTI_NODE="+record.Expand(os.Getenv("TUTTI_NODES"))[0])
	stray.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return stray.Start()
}
