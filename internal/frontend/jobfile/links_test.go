package jobfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPathsBehindALinkMeanWhatTheyDoToTheShell(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	for _, place := range []string{"/home", "/project"} {
		err = errors.Join(err, os.MkdirAll(root+place+"/out", 0o700), os.WriteFile(root+place+"/air.sh", []byte(place), 0o600))
	}
	err = errors.Join(err, os.Mkdir(root+"/project/run", 0o700), os.Symlink(root+"/project/run", root+"/home/run"),
		os.WriteFile(root+"/project/run/w.toml", []byte(piece+"script = '../air.sh'\ndir = '../out'\n"), 0o600),
		os.WriteFile(root+"/project/w.toml", []byte(piece+"script = 'air.sh'\ndir = 'out'\n"), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	for _, here := range []string{"/home/run", "/project/run"} {
		t.Chdir(root + here)
		for _, file := range []string{"w.toml", "../w.toml", root + "/home/run/w.toml"} {
			spec, err := Load(file)
			if err != nil || spec.Pieces[0].Script.Text != "/project" || spec.Pieces[0].Script.Dir != root+"/project/out" {
				t.Errorf("from %s, %s gives %v, %v", here, file, spec, err)
			}
		}
	}
}
