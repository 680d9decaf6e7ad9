package jobenv

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// noArrayIndex is what Slurm writes for %a in a job that is not part of an array.
const noArrayIndex = math.MaxUint32 - 1

// widestPadding is the most digits that a pattern can ask for.
const widestPadding = 10

// A Place is where in its job a process runs.
type Place struct {
	// Step numbers the commands that a script has run on its nodes. It is -1 for the script.
	Step int
	// Rank is the task's number in its step, and NodeID that of its Node.
	Rank, NodeID int
	Node         string
	// Group is the het group, or 0 in any other job.
	Group int
}

// PlaceOfScript returns the place of the script itself.
func PlaceOfScript(order *wire.StartShare) Place {
	place := Place{Step: -1}
	if names := NodeNames(order.Setting.GetNodes()); len(names) > 0 {
		place.Node = NamingOf(order).Machine(names[0])
	}
	return place
}

// NamingOf says how the names of an order's nodes are read.
func NamingOf(order *wire.StartShare) hostlist.Naming {
	return hostlist.Naming(order.GetSetting().GetWithSlices())
}

// ownNodes returns an order's host list as its script knows it.
func ownNodes(order *wire.StartShare) string {
	return NamingOf(order).ForScript(order.Setting.GetNodes())
}

// FileName fills in Slurm's patterns, such as %j and %3a, and leaves other text
// as it is. A backslash anywhere turns them all off, and is itself dropped.
func FileName(pattern string, order *wire.StartShare, at Place) string {
	if strings.Contains(pattern, `\`) {
		return strings.NewReplacer(`\\`, `\`, `\`, "").Replace(pattern)
	}
	task := order.Task
	array, index := order.Job, uint64(noArrayIndex)
	if task.ArrayId != 0 {
		array, index = task.ArrayId, uint64(task.ArrayIndex)
	}
	numbers := map[byte]uint64{
		'j': order.Job, 'J': order.Job, 'A': array, 'a': index, 'b': index % 10, 'r': uint64(jobspec.RestartsOf(order)),
		's': uint64(at.Step), 't': uint64(at.Rank), 'n': uint64(at.NodeID),
	}
	words := map[byte]string{'%': "%", 'x': oneName(task.Name), 'u': oneName(task.User), 'N': oneName(at.Node)}
	if at.Step < 0 {
		words['s'] = "batch"
	}
	return regexp.MustCompile(`%\d*[%jJAabrstnxuN]`).ReplaceAllStringFunc(pattern, func(field string) string {
		letter := field[len(field)-1]
		if word, ok := words[letter]; ok {
			return word
		}
		width, _ := strconv.Atoi(field[1 : len(field)-1]) // No digits give 0, and too many the largest number.
		digits := strconv.FormatUint(numbers[letter], 10)
		digits = strings.Repeat("0", max(0, min(width, widestPadding)-len(digits))) + digits
		switch {
		case letter == 'J' && at.Step >= 0:
			digits += "." + strconv.Itoa(at.Step)
		case letter == 'j' || letter == 'A':
			digits += groupSuffix(at.Group)
		}
		return digits
	})
}

var jobField = regexp.MustCompile(`%\d*[jJA]`)

// Pieces returns how many an order's workflow has, or at most 1 for an ordinary job.
func Pieces(order *wire.StartShare) int {
	return max(len(order.Task.Sizes), len(order.Setting.GetMeeting().GetLeads()))
}

// HasPartnerScripts reports whether other scripts run under an order's job id.
func HasPartnerScripts(order *wire.StartShare) bool {
	return Pieces(order) > 1 && !order.Task.Script.GetHetjob()
}

// NamesTheJob reports whether a pattern has the job's id, so that no other job has its files.
func NamesTheJob(pattern string) bool {
	return !strings.Contains(pattern, `\`) && jobField.MatchString(strings.ReplaceAll(pattern, "%%", ""))
}

// MeantAsPattern reports whether a name that may be plain text has the job's id, or a field that begins
// no word. So 10%noise and my%20table are text, as is any name with a backslash, which a pattern would lose.
func MeantAsPattern(name string) bool {
	return !strings.Contains(name, `\`) && regexp.MustCompile(`%\d*([%jJA]|[abrstnxuN](\PL|$))`).MatchString(name)
}

// ExpectedName is FileName for the script of a job that has not started, and so has no node.
func ExpectedName(pattern string, job *tuttiv1.Summary, restarts uint32) string {
	return ExpectedNameOn("%N", pattern, job, restarts)
}

// ExpectedNameOn is ExpectedName for a script whose node is known.
func ExpectedNameOn(node, pattern string, job *tuttiv1.Summary, restarts uint32) string {
	task := &wire.Task{Name: job.Name, User: job.User, ArrayId: job.ArrayId, ArrayIndex: job.ArrayIndex}
	return FileName(pattern, &wire.StartShare{Job: job.Id, Attempt: restarts + 1, Task: task}, Place{Step: -1, Node: node})
}

// UsualOutput names the output file of a script that names none. Piece is its name or index.
func UsualOutput(job uint64, piece string, pieces int) string {
	if pieces > 1 {
		return fmt.Sprintf("tutti-%d-%s.out", job, piece)
	}
	return fmt.Sprintf("tutti-%d.out", job)
}

// oneName keeps a word from leading to another folder, wherever in a path it stands.
func oneName(word string) string {
	if strings.Trim(word, ".") == "" {
		return "_"
	}
	return strings.ReplaceAll(word, "/", "_")
}

// OpenOutput opens a file to which several processes may add. Unless keep is set,
// it is emptied. With folders set, those that lead to it are made, as in Slurm.
func OpenOutput(name string, keep, folders bool) (*os.File, error) {
	if dir, _ := filepath.Split(name); folders {
		if err := os.MkdirAll(cmp.Or(dir, "."), 0o777); err != nil {
			return nil, err
		}
	}
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND | syscall.O_NOCTTY
	if !keep {
		flags |= os.O_TRUNC
	}
	return os.OpenFile(name, flags, 0o666)
}
