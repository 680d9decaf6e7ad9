package hosting

import (
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func TestSlurmsRefusalsNameNothingOfTheHosts(t *testing.T) {
	const plain = "its Slurm takes no such job from your account there"
	l := &link{cluster: &site.Cluster{Name: "petrel", Slurm: &site.Slurm{}}}
	for reason, want := range map[string]string{
		"it asks for 9 nodes, and petrel's partition secret has 3: 6 too few":                                  "it asks for 9 nodes, and petrel has 3: 6 too few",
		"Slurm's limit GrpTRES node of the account secret is 2, and it asks for 3 beside the 1 that are taken": "it would pass the limit GrpTRES that Slurm has for your account there",
		`Slurm has no partition "now", only secret`:                                                            plain,
		"Slurm says: Job's account not permitted to use this partition (batch allows secret not guests)":       plain,
	} {
		if got := l.discreet(&wire.Quote{Refused: true, Reason: reason}); got != want {
			t.Errorf("the home is told %q, want %q", got, want)
		}
	}
}

func TestAHoldThatGaveWayToAJobLooksLikeAnyThatWasLost(t *testing.T) {
	if got := whyGivenUp("its hold delayed Slurm's job 7, which ranks higher"); got != whyGivenUp("a node failed") {
		t.Errorf("the home is told %q", got)
	}
}
