package daemon

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// ShedCode unmaps the pages of the program that starting up has brought in. What is used again
// comes back from the page cache.
//
// The program has every role's libraries, and their initialisers each touch a few bytes of it. The
// kernel maps 64 kB or more around each of those, so most of the file would stay in an agent's memory.
func ShedCode() {
	for _, pages := range unchangedPages() {
		_, _, _ = syscall.Syscall(unix.SYS_MADVISE, pages.start, pages.end-pages.start, unix.MADV_DONTNEED) // It only saves memory.
	}
}

type mapping struct{ start, end uintptr }

// unchangedPages lists the read-only mappings of files. It leaves out those with changes that
// would be lost, as a dynamic linker makes before it protects them.
func unchangedPages() (all []mapping) {
	smaps, err := os.Open("/proc/self/smaps")
	if err != nil {
		return nil
	}
	defer smaps.Close()
	var latest mapping
	readOnlyFile := false
	for lines := bufio.NewScanner(smaps); lines.Scan(); {
		switch fields := strings.Fields(lines.Text()); {
		case !strings.HasSuffix(fields[0], ":"):
			_, err := fmt.Sscanf(fields[0], "%x-%x", &latest.start, &latest.end)
			readOnlyFile = err == nil && !strings.Contains(fields[1], "w") && len(fields) > 5 && strings.HasPrefix(fields[5], "/")
		case fields[0] == "Anonymous:" && fields[1] == "0" && readOnlyFile:
			all = append(all, latest)
		}
	}
	return all
}
