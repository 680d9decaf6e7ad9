package bridge

import "tutti/internal/contract/wire"

// Retime leaves a start where Slurm has it. Its home gives no go if that has drifted too far.
func (*book) Retime(*wire.Retime) {}
