package parent

import "tutti/api/tuttiv1"

func (p host) Spec(id uint64) *tuttiv1.JobSpec { return p.lookUp(id).GetSpec() }
