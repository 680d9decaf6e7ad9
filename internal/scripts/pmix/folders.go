package pmix

import (
	"path/filepath"
	"strings"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// Folder names one node's folder of shared memory, for the job with this mark. Nobody who lacks
// the secret can foresee the name.
func Folder(mark, secret string) string {
	return folderPrefix(mark) + strings.TrimPrefix(step.PublicName(secret), "tutti")
}

func folderPrefix(mark string) string {
	return jobenv.SharedMemory + strings.TrimPrefix(step.PublicName(mark), "tutti-")
}

// UseFolder returns the variables that lead Open MPI 4 to such a folder. It names its files by
// host, so several nodes on one host would overwrite each other's.
func UseFolder(folder string) []string {
	return []string{"OMPI_MCA_btl_vader_backing_directory=" + folder, "OMPI_MCA_osc_sm_backing_directory=" + folder}
}

// Folders lists those that the job with this mark has left, and any that a stranger has named like them.
func Folders(mark string) []string {
	folders, _ := filepath.Glob(folderPrefix(mark) + "-*") // The pattern is sound.
	return folders
}
