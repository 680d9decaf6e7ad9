package bridge

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A looker is a Machine that gives some findings in turn, and then repeats the last.
type looker struct {
	Machine
	findings []wire.Finding
}

func (m *looker) FindReceipt(*wire.Receipt) *wire.Receipt {
	answer := &wire.Receipt{Finding: m.findings[0]}
	m.findings = m.findings[min(1, len(m.findings)-1):]
	return answer
}

func TestAPieceRunsAgainOnlyIfALookHasRuledItsReceiptOut(t *testing.T) {
	t.Parallel()
	const failed, none, noFolder = wire.Finding_FINDING_UNSPECIFIED, wire.Finding_FINDING_NONE, wire.Finding_FINDING_NO_FOLDER
	shared := &tuttiv1.FileIdentity{Shared: true}
	for story, test := range map[string]struct {
		findings []wire.Finding
		folder   *tuttiv1.FileIdentity
		want     jobspec.Fate
	}{
		"the folder has none":                {[]wire.Finding{none}, shared, jobspec.RunsAgain},
		"every look fails":                   {[]wire.Finding{failed}, shared, jobspec.InDoubt},
		"the first looks fail":               {[]wire.Finding{failed, noFolder, none}, shared, jobspec.RunsAgain},
		"a shared folder is not mounted":     {[]wire.Finding{noFolder}, shared, jobspec.InDoubt},
		"the folder is on the node's own":    {[]wire.Finding{noFolder}, &tuttiv1.FileIdentity{}, jobspec.RunsAgain},
		"the pilot never told of its folder": {[]wire.Finding{noFolder}, nil, jobspec.InDoubt},
	} {
		f := started(t)
		f.UseMachine(&looker{findings: test.findings})
		f.book.find(1000, 1).row.Tasks[0].Script = &tuttiv1.Script{Text: "true"}
		f.call.Share.Folder = test.folder
		f.pass(1)
		f.loseFirstNode()
		f.pass(120)
		for _, m := range f.heard {
			if end := m.GetReport().GetPieces(); end != nil && end[0].Ended != 0 && end[0].Fence == 0 &&
				jobspec.Decide(false, jobspec.Attempt{Outcome: end[0].Outcome, Runs: end, Work: end}).Fate != test.want {
				t.Errorf("if %s, the parent hears %v", story, end[0])
			}
		}
		if f.piece().Ended == 0 || f.piece().Fence != 0 {
			t.Errorf("if %s, its fate is never known: %v", story, f.piece())
		}
	}
}
