package pki

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"tutti/internal/text/textfile"
)

// The environment variables that say where a site's files are.
const (
	DirEnv        = "TUTTI_DIR"
	CredentialEnv = "TUTTI_CREDENTIAL"
)

// CredentialFile is the name of the credential in a site's or process's folder.
const CredentialFile = "credential.pem"

// Dir returns the site's folder: dir if it is set, else $TUTTI_DIR, else ~/.tutti.
func Dir(dir string) (string, error) {
	dir = cmp.Or(dir, os.Getenv(DirEnv))
	if dir != "" {
		return textfile.Abs(dir)
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("give a folder with --dir or %s: %w", DirEnv, err)
	}
	return filepath.Join(home, ".tutti"), nil
}

// CredentialPath returns the file that a client is to use. What the user typed
// beats the environment: file, then the credential in dir, then
// $TUTTI_CREDENTIAL, then the credential in the default [Dir].
func CredentialPath(file, dir string) (string, error) {
	if dir == "" {
		file = cmp.Or(file, os.Getenv(CredentialEnv))
	}
	if file != "" {
		return file, nil
	}
	dir, err := Dir(dir)
	return filepath.Join(dir, CredentialFile), err
}
