// Package act is what the check's jobs run: scripts, and their steps' tasks, that write down their own lives.
package act

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tutti/check/record"
)

const (
	beat = 100 * time.Millisecond
	// stall is the shortest gap between beats, in seconds, that a busy machine does not explain.
	stall = 3
	// stopped is the exit code of a process that was sent SIGTERM.
	stopped = 128 + int(syscall.SIGTERM)
)

// A Part is the one argument of an acting process.
type Part struct {
	record.Act
	Notes string `json:"notes"`
	// Groups is the number of a hetjob's pieces.
	Groups    int  `json:"groups,omitempty"`
	Task      bool `json:"task,omitempty"`
	OwnOutput bool `json:"own_output,omitempty"`
	// Native is set in a job that is given to Slurm itself.
	Native bool `json:"native,omitempty"`
	// Tutti is the program under test, for a script that is chained.
	Tutti string `json:"tutti,omitempty"`
}

// String gives the argument.
func (p Part) String() string {
	text, _ := json.Marshal(p) // It has nothing that JSON cannot hold.
	return string(text)
}

// Play acts a part, and returns the code to exit with.
func Play(argument string) (int, error) {
	terms := make(chan os.Signal, 1)
	signal.Notify(terms, syscall.SIGTERM)
	var part Part
	if err := json.Unmarshal([]byte(argument), &part); err != nil {
		return 0, err
	}
	if part.Again != 0 && os.Getenv("TUTTI_ATTEMPT") != "1" {
		part.Seconds, part.Step = part.Again, min(part.Step, part.Again)
	}
	log, err := introduce(part)
	if err != nil {
		return 0, err
	}
	if part.Stray {
		if err := leaveStray(part); err != nil {
			return 0, err
		}
	}
	world := beside(part.Task && part.MPI, func() *record.World { return joinWorld(part) })
	step := beside(part.Step > 0, func() int { return runStep(part) })
	talked := beside(part.Talks, talk)
	progress := record.Progress{Last: record.Now()}
	beats, over := time.Tick(beat), time.After(record.Duration(part.Seconds))
	for over != nil || world != nil || talked != nil || step != nil && !part.Leave {
		select {
		case <-beats:
		case <-over:
			over = nil
		case progress.World = <-world:
			if world = nil; progress.World == nil && part.Library != "" && !part.Stubborn {
				// It fails as its rank has, but a SIGTERM that ended the rank has time to be noted.
				over, part.Exit = time.After(3*beat), 1
			}
		case progress.Talk = <-talked:
			talked = nil
		case code := <-step:
			progress.Step, step = &code, nil
			if part.Follow && code != 0 {
				over = nil
			} else if code < 0 && over == nil {
				over = time.After(3 * beat) // The SIGTERM that ended srun has time to be noted.
			}
		case <-terms:
			progress.Term, terms = record.Now(), nil
			if !part.Stubborn {
				over, step, world, talked = nil, nil, nil, nil
			}
		}
		now := record.Now()
		if now-progress.Last > stall {
			progress.Stood += now - progress.Last
		}
		progress.Last = now
		log.Add(progress)
	}
	if progress.Term != 0 {
		return stopped, log.Close()
	}
	if part.Follow && progress.Step != nil && *progress.Step != 0 {
		return *progress.Step, log.Close()
	}
	if part.Chained && number("TUTTI_ATTEMPT") == 1 {
		progress.Asking = true
		log.Add(progress)
		progress.Asked = exec.Command(part.Tutti, "requeue").Run() == nil
	}
	progress.Last, progress.Exit = record.Now(), &part.Exit
	log.Add(progress)
	return part.Exit, log.Close()
}

// beside does some work in the background if it is wanted, and otherwise returns nil.
func beside[T any](wanted bool, work func() T) <-chan T {
	if !wanted {
		return nil
	}
	done := make(chan T, 1)
	go func() { done <- work() }()
	return done
}

func number(variable string) float64 {
	value, _ := strconv.ParseFloat(os.Getenv(variable), 64) // One that is missing is 0, which the judge will see.
	return value
}

// introduce starts the note. Its name is random, since process ids come round again.
func introduce(part Part) (*record.Log, error) {
	clock, err := record.ClockName()
	if err != nil {
		return nil, err
	}
	note := record.Note{
		Clock: clock, Job: uint64(number("TUTTI_JOB_ID")), Attempt: int(number("TUTTI_ATTEMPT")), Piece: int(number("TUTTI_PIECE")),
		Index: int(number("TUTTI_ARRAY_INDEX")), Nodes: record.Expand(os.Getenv("TUTTI_NODES")),
		Rendezvous: os.Getenv("TUTTI_RENDEZVOUS"), Launch: number("TUTTI_START"), Start: record.Now(),
		Port: int(number("TUTTI_PORT")), Leads: strings.FieldsFunc(os.Getenv("TUTTI_LEADS"), func(r rune) bool { return r == ',' }),
		RestartCount: os.Getenv("SLURM_RESTART_COUNT"), Devices: os.Getenv("CUDA_VISIBLE_DEVICES"),
	}
	if list := os.Getenv("SLURM_JOB_NODELIST_HET_GROUP_1"); part.Groups > 1 && list != "" {
		note.SecondGroup = record.Expand(list)
	}
	if part.OwnOutput {
		output, err := os.Stdout.Stat()
		if err != nil {
			return nil, err
		}
		note.Output = output.Size()
		fmt.Println("attempt", note.Attempt)
	}
	note.Last = note.Start
	if part.Task {
		note.Task, note.Rank, note.Nodes = true, int(number("TUTTI_RANK")), record.Expand(os.Getenv("TUTTI_NODE"))
	}
	if part.Task && os.Getenv("TUTTI_CLUSTER") == record.Bridged {
		note.Rank, note.Nodes = int(number("SLURM_PROCID")), []string{os.Getenv("SLURMD_NODENAME")}
	}
	if part.Native {
		note.Native, note.Job, note.Nodes = true, uint64(number("SLURM_JOB_ID")), record.Expand(os.Getenv("SLURM_JOB_NODELIST"))
	}
	if err := os.MkdirAll(part.Notes, 0o755); err != nil {
		return nil, err
	}
	log, err := record.Create(filepath.Join(part.Notes, fmt.Sprintf("%d-%.10s.note", note.Job, rand.Text())))
	if err == nil {
		log.Add(note)
	}
	return log, err
}

// runStep runs one task on each node of the script's piece, or of every piece of a hetjob.
func runStep(script Part) int {
	task := Part{Act: record.Act{Seconds: script.Step, Stubborn: script.Stubborn, MPI: script.MPI, Library: script.Library}, Notes: script.Notes, Task: true}
	command := []string{os.Args[0], "act", task.String()}
	args := command
	for range script.Groups - 1 {
		args = append(append(args, ":"), command...)
	}
	srun := exec.Command("srun", args...)
	srun.Stdout, srun.Stderr = os.Stdout, os.Stderr
	if err := srun.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "job", os.Getenv("TUTTI_JOB_ID"), "srun:", err)
	}
	return srun.ProcessState.ExitCode()
}
