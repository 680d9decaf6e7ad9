package judge

import (
	"tutti/check/record"
)

// serve makes the workflow's first piece a service that is stopped at 112, and its second one that waited for it.
func (f *forge) serve() (service, model *record.Note) {
	pieces := f.ask("flow").Pieces
	pieces[0].Service, pieces[0].ReadyAfter, pieces[1].Waits = true, 1, true
	service, model = &f.Notes[2], &f.Notes[3]
	service.Exit, service.Term, model.Start = nil, 112, 111
	return service, model
}
