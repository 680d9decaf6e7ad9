package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

func (f Folder) holdersFile() string { return f.join("holders") }

// NoteHolder records that a user is given a credential. It needs no lock.
func (f Folder) NoteHolder(user string) error {
	file, err := os.OpenFile(f.holdersFile(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, user)
	return errors.Join(err, file.Close())
}

// Holders lists the users that NoteHolder was given.
func (f Folder) Holders() ([]string, error) {
	text, err := os.ReadFile(f.holdersFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n"), err
}
