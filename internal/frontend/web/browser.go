package web

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// Open shows the page in the browser, if there is a desktop. Every user of a
// machine can read a command's arguments, so the browser is given a private file
// that leads to the URL. The file is removed when the server closes.
func (s *Server) Open() error {
	if os.Getenv("DISPLAY") == "" && os.Getenv("WAYLAND_DISPLAY") == "" {
		return nil
	}
	file, err := os.CreateTemp("", "tutti-web-*.html")
	if err != nil {
		return err
	}
	s.forward = file.Name()
	_, err = fmt.Fprintf(file, `<!doctype html><meta http-equiv="refresh" content="0;url=%s"><title>Tutti</title>`, s.URL)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	opener := exec.Command("xdg-open", file.Name())
	opener.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // or Ctrl-C would close the browser too
	if err := opener.Start(); err != nil {
		return fmt.Errorf("could not open a browser: %w", err)
	}
	go opener.Wait() //nolint:errcheck // the URL has been printed anyway
	return nil
}
