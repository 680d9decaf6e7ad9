package act

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"tutti/check/record"
)

// A Chore is the one argument of a prolog, an epilog or a prepare command. Only the last says how it is to go.
type Chore struct {
	record.Act
	Kind string `json:"kind"`
	// Folder is that of the programs.
	Folder string `json:"folder"`
}

// Command gives a shell's words for it.
func (c Chore) Command(program string) string {
	text, _ := json.Marshal(c) // It has nothing that JSON cannot hold.
	return fmt.Sprintf("exec '%s' chore '%s'", program, text)
}

// PlayChore acts one, knowing of its job only what Slurm's would, and returns the code to exit with.
func PlayChore(argument string) (int, error) {
	var part Chore
	if err := json.Unmarshal([]byte(argument), &part); err != nil {
		return 0, err
	}
	log, err := record.Append(filepath.Join(part.Folder, record.ChoresFile))
	if err != nil {
		return 0, err
	}
	note := record.Chore{
		Kind: part.Kind, Node: os.Getenv("SLURMD_NODENAME"), Job: uint64(number("SLURM_JOB_ID")), Piece: int(number("TUTTI_PIECE")), Start: record.Now(),
	}
	if part.Kind != record.Stage {
		part.Seconds = 0.05 + 0.45*rand.Float64()
	}
	switch how, _ := os.ReadFile(filepath.Join(part.Folder, note.Node)); { // A sound node has no such file.
	case string(how) == part.Kind:
		part.Exit = 1
	case string(how) == record.Hang && part.Kind == record.Prolog:
		part.Seconds = 600
	}
	for end := note.Start + part.Seconds; record.Now() < end; time.Sleep(min(beat, record.Duration(end-record.Now()))) {
		note.Last = record.Now()
		log.Add(note)
	}
	note.Last, note.Exit = record.Now(), &part.Exit
	log.Add(note)
	return part.Exit, log.Close()
}
