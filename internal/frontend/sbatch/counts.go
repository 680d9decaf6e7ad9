package sbatch

// CountGPUs reads the value of --gpus and its like, as "4" or "a100:4".
func CountGPUs(text string) (int64, error) {
	g, err := parseGPUs(text)
	return g.count, err
}

// CountGres reads the GPUs in the value of --gres.
func CountGres(text string) (int64, error) {
	g, err := parseGres(text)
	return g.count, err
}

// CountPerTask reads the value of --tres-per-task.
func CountPerTask(text string) (cpus, gpus int64, err error) {
	var a ask
	g, err := a.parseTresPerTask(text)
	return a.cpusPerTask, g.count, err
}
