package sim_test

import "testing"

// A host passes a guest's openings to its home, so its own parent may get none of a survey that it must answer.
// Once the first job has ended early, only another survey can bring the workflow's joint start forward, and keep the low job off ash.
func TestAClusterGoesOnSurveyingAfterItHasToldOnlyOfGuests(t *testing.T) {
	played := playAbroad(t, true, `{"at":0,"id":"first","user":"zed","limit":86400,"runtime":30,"pieces":[{"cluster":"beech","nodes":4}]}
`+wide("w", "north", 3600, `"begin":14400,`, "ash", "beech")+
		`{"at":60,"id":"low","user":"of-north","limit":72000,"runtime":72000,"pieces":[{"cluster":"ash","nodes":4}]}
{"at":70,"stop":true}`)
	if len(played.Runs) != 1 || played.Runs[0].ID != "first" {
		t.Errorf("the runs were %+v", played.Runs)
	}
}
