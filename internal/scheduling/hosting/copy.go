package hosting

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/jobspec"
)

// copy passes on this site's end of a transfer. It needs no guest: inputs come before there is one, and results may be
// fetched long after. The home could run anything as that account anyway.
func (l *link) copy(sent *wire.CopyOrder) {
	l.spend(guestEffort)
	order := crossing.Copy(l.rules, sent, crossing.Conversion{})
	user, _, err := l.grant(sent.GetOwner())
	if err == nil && (order.Script == nil || proto.Size(order) > jobspec.MaxSize) {
		err = errMalformed
	}
	if err = cmp.Or(err, jobspec.CanStage(l.cluster), jobspec.CheckStaged(order.Paths), jobspec.CheckStaged(order.Outputs)); err != nil {
		l.tell(&wire.ToParent{Body: &wire.ToParent_Copied{Copied: &wire.CopyReport{Token: order.Token, Finished: true, Trouble: err.Error()}}})
		return
	}
	order.Script = &tuttiv1.Script{Dir: order.Script.Dir, Env: order.Script.Env, Guest: true}
	if sent.Script.Umask != nil {
		order.Script.Umask = new(*sent.Script.Umask & 0o777)
	}
	order.Owner, order.Partner, order.Limit = user, int32(l.number), cmp.Or(l.partnership.Offer.StageLimit, jobspec.UsualStageLimit)
	l.pass(&wire.ToChild{Body: &wire.ToChild_Copy{Copy: order}})
}
