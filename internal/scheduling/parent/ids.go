package parent

// ShunSlurmsIDs has all further ids be unlike a real Slurm's.
func (p *Parent) ShunSlurmsIDs() {
	p.lobby.ShunSlurmsIDs(func(number uint64) { p.counter.Last = number })
}
