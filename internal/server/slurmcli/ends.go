package slurmcli

import (
	"strconv"
	"strings"
	"syscall"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
)

// endFields are those that readEnd needs, beside the state.
var endFields = []string{"exit_code", "StartTime", "EndTime", "TimeLimit"}

// state returns a job's. One that a guard has cancelled has lost a node.
func (r record) state() string {
	if r["State"] == "CANCELLED" && r["Comment"] == pilot.LostMark {
		return "NODE_FAIL"
	}
	return r["State"]
}

// readEnd fills in a job that is over. A batch script whose pilot was killed exits with a code.
func (r record) readEnd(j *bridge.Job) {
	j.State, j.Verdict, j.ExitCode = bridge.Over, verdicts[r.state()], r.exitCode()
	j.Limit, j.Start, j.End = r.limit("TimeLimit"), r.time("StartTime"), r.time("EndTime")
	j.Killed = r.state() == "FAILED" && r.status().Signaled()
	if j.Verdict != 0 {
		j.Reason = r.state()
	}
}

// copyEnd returns the text in which the reaper keeps a job's end.
func (r record) copyEnd() string {
	values := []string{r.state()}
	for _, field := range endFields {
		values = append(values, r[field])
	}
	return strings.Join(values, ",")
}

// readCopy returns the job in such a text, or nil.
func readCopy(id uint64, text string) *bridge.Job {
	r := record{}
	r["State"], text, _ = strings.Cut(text, ",")
	for _, field := range endFields {
		r[field], text, _ = strings.Cut(text, ",")
	}
	if !isOver(r.state()) {
		return nil
	}
	j := &bridge.Job{ID: id}
	r.readEnd(j)
	return j
}

// status returns how a job's script ended. Newer versions print "status:signal", and older ones what wait gave.
func (r record) status() syscall.WaitStatus {
	status := syscall.WaitStatus(r.number("exit_code"))
	if _, signal, both := strings.Cut(r["exit_code"], ":"); both {
		number, _ := strconv.Atoi(signal)
		status = status<<8 | syscall.WaitStatus(number)
	}
	return status
}

// exitCode returns a job's as a shell would.
func (r record) exitCode() int32 {
	status := r.status()
	if status.Exited() {
		return int32(status.ExitStatus())
	}
	return 128 + int32(status&0x7f)
}
