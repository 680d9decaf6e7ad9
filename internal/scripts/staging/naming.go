package staging

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

// nameAll takes the last steps of files and links, which others can see. One roll call serves all that are ready by then.
func (r *receiver) nameAll() error {
	for {
		var ready []func()
		select {
		case first := <-r.ready:
			ready = append(ready, first)
		case <-r.over.Done():
			return r.over.Err()
		}
		for len(r.ready) > 0 {
			ready = append(ready, <-r.ready)
		}
		if err := cmp.Or(r.callRoll(), r.checkAwake()); err != nil {
			return err
		}
		var naming errgroup.Group
		naming.SetLimit(finishers)
		for _, name := range ready {
			naming.Go(func() error {
				name()
				return nil
			})
		}
		_ = naming.Wait() // Their errors have ended the try.
	}
}

func (t *try) callRoll() error {
	if err := t.control.send(&wire.CopyFrame{Roll: true}); err != nil {
		return err
	}
	select {
	case <-t.rolled:
		return nil
	case <-t.over.Done():
		return t.over.Err()
	}
}

func (t *try) answerRolls() error {
	for {
		select {
		case <-t.rolled:
		case <-t.over.Done():
			return nil
		}
		if err := t.control.send(&wire.CopyFrame{Roll: true}); err != nil {
			return err
		}
	}
}
