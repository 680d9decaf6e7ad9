package fleet

// Jobs returns those that have a run which is not over, or which may yet be corrected. They are in no order, and may repeat.
func (f *Fleet) Jobs() []uint64 {
	jobs := make([]uint64, 0, len(f.runs))
	for id := range f.runs { //nolint:gocritic // the caller makes a set
		jobs = append(jobs, id.Job)
	}
	return jobs
}
