package pmi

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tutti/internal/scripts/step"
)

const (
	// longestValue is what clients are told, and size their buffers by.
	longestValue = 1024
	// longestRequest leaves room for a value in which every character is escaped.
	longestRequest = 4096
)

var (
	errSpawn   = errors.New("it called MPI_Comm_spawn, which needs mpirun")
	errTooLong = fmt.Errorf("it sent a PMI request of over %d bytes", longestRequest)
)

func unknown(command string) error {
	return fmt.Errorf("it sent the PMI request %.40q, which Tutti does not know", command)
}

// serve answers PMI-1, in which each message is a line of key=value words. Every client begins so.
func (c *client) serve() error {
	for {
		line, err := c.in.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return errTooLong
		} else if err != nil {
			return err
		}
		request := parseLine(string(line))
		reply, err := c.answerLine(request)
		if err == nil && reply != "" {
			_, err = fmt.Fprintf(c.out, "cmd=%s\n", reply)
		}
		if err == nil && request["cmd"] == "init" && request["pmi_version"] == "2" {
			err = c.serveFrames()
		}
		if err != nil {
			return err
		}
	}
}

// parseLine takes a value or a message to be all the rest of its line.
func parseLine(line string) map[string]string {
	fields := map[string]string{}
	for rest := strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\x00", ""); rest != ""; {
		var key string
		key, rest, _ = strings.Cut(strings.TrimLeft(rest, " "), "=")
		if key == "value" || key == "message" {
			fields[key], rest = rest, ""
		} else {
			fields[key], rest, _ = strings.Cut(rest, " ")
		}
	}
	return fields
}

func (c *client) answerLine(request map[string]string) (reply string, err error) {
	switch command := cmp.Or(request["cmd"], request["mcmd"]); command {
	case "init":
		c.join()
		if request["pmi_version"] == "2" {
			return "response_to_init pmi_version=2 pmi_subversion=0 rc=0", nil
		}
		return "response_to_init pmi_version=1 pmi_subversion=1 rc=0", nil
	case "get_maxes":
		return fmt.Sprintf("maxes kvsname_max=256 keylen_max=64 vallen_max=%d rc=0", longestValue), nil
	case "get_appnum":
		return fmt.Sprintf("appnum appnum=%d rc=0", step.ProgramOf(c.world, c.rank)), nil
	case "get_universe_size":
		return fmt.Sprintf("universe_size size=%d rc=0", len(c.world.NodeOf)), nil
	case "get_my_kvsname":
		return "my_kvsname kvsname=" + c.name + " rc=0", nil
	case "put":
		c.put(request["key"], request["value"])
		return "put_result rc=0 msg=success", nil
	case "get":
		if value, found := c.get(request["key"]); found {
			return "get_result rc=0 msg=success value=" + value, nil
		}
		return "get_result rc=-1 msg=no_such_key value=unknown", nil
	case "barrier_in":
		c.barrier()
		return "barrier_out rc=0", nil
	case "finalize":
		c.leave()
		return "finalize_ack rc=0", nil
	case "abort":
		code, _ := strconv.Atoi(request["exitcode"]) // Without one, the step's is 1.
		c.abort(code, step.Aborted(code))
		return "", nil
	case "publish_name", "unpublish_name", "lookup_name":
		return strings.TrimSuffix(command, "name") + "result rc=1 msg=srun_has_no_name_service", nil
	case "spawn":
		return "", errSpawn
	default:
		return "", unknown(command)
	}
}
