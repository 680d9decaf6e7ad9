package batchjob

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// finder returns which folder's program a piece would run, if it was submitted with the given folders as its PATH.
func finder(t *testing.T, folders string) func(program string) string {
	root := t.TempDir()
	for _, file := range []string{"usr/srun", "usr/python", "links/srun", "venv/python", "both/srun", "both/python"} {
		file = filepath.Join(root, file)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, nil, 0o700)); err != nil {
			t.Fatal(err)
		}
	}
	script := &tuttiv1.Script{Env: []string{"PATH=" + root + "/" + strings.ReplaceAll(folders, " ", ":"+root+"/")}}
	env := batchEnv(&wire.StartShare{Task: &wire.Task{Script: script}}, filepath.Join(root, "usr"))
	t.Setenv("PATH", jobenv.Value(jobenv.Merge(script.Env, env), "PATH"))
	return func(program string) string {
		found, _ := exec.LookPath(program)
		return filepath.Base(filepath.Dir(found))
	}
}

// Tutti's own srun passes on to Slurm's.
func TestAPieceFindsAnSrunAndItsUsersOwnPrograms(t *testing.T) {
	for folders, want := range map[string]string{"venv usr": "usr venv", "links venv usr": "links venv", "both usr": "both both", "venv": "usr venv"} {
		if find := finder(t, folders); find("srun")+" "+find("python") != want {
			t.Errorf("with %q it runs %s/srun and %s/python", folders, find("srun"), find("python"))
		}
	}
}

func TestAPieceThatBringsNoPathKeepsItsLoginShells(t *testing.T) {
	commands := t.TempDir()
	if err := os.WriteFile(filepath.Join(commands, "srun"), nil, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", commands)
	if path := jobenv.Value(batchEnv(&wire.StartShare{Task: &wire.Task{Script: &tuttiv1.Script{Login: true}}}, commands), "PATH"); path != "" {
		t.Errorf("it is given %q", path)
	}
}
