// Tutti-pmix runs libpmix for a static build of tutti, which cannot load a library. Only tutti starts it.
package main

import (
	"fmt"
	"os"

	"tutti/internal/scripts/pmix/library"
)

func main() {
	if err := library.Serve(); err != nil {
		fmt.Fprintln(os.Stderr, "tutti-pmix:", err)
		os.Exit(1)
	}
}
