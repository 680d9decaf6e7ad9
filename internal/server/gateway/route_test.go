package gateway

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

func routeOverSSH(t *testing.T, sender *tuttiv1.RouteRequest_Sender, pieces ...*tuttiv1.Piece) (*tuttiv1.RouteResponse, error) {
	t.Helper()
	s, err := site.Parse("site.toml", []byte("name = 'mine'\n[[cluster]]\nname = 'ash'\nnodes = [{ names = 'ash1', cpus = 1, memory = '1G' }]\n"+
		"[[cluster]]\nname = 'elm'\nslurm.ssh = 'login'\n"))
	if err != nil {
		t.Fatal(err)
	}
	request := &tuttiv1.RouteRequest{Spec: &tuttiv1.JobSpec{Pieces: pieces}, Env: [][]byte{[]byte("TOKEN=secret")}, Sender: sender}
	return service{&Gateway{site: s}}.Route(t.Context(), request)
}

func named(cluster string, or ...*tuttiv1.Piece) *tuttiv1.Piece {
	return &tuttiv1.Piece{Cluster: cluster, Or: or, Script: &tuttiv1.Script{Text: "true", Dir: "run", Env: []string{"A=1"}}}
}

func TestOnlyNearScriptsTakeAnythingFromTheirSender(t *testing.T) {
	t.Parallel()
	sender := &tuttiv1.RouteRequest_Sender{Dir: "/work", Umask: new(uint32(0o77)), Gid: new(uint32(7)), CleanEnv: []int32{2}}
	routed, err := routeOverSSH(t, sender, named("ash", &tuttiv1.Piece{Cluster: "elm"}, named("coast/petrel")), named("elm", &tuttiv1.Piece{Cluster: "ash"}), named("ash"))
	if err != nil {
		t.Fatal(err)
	}
	pieces, far := routed.Spec.Pieces, named("").Script
	near := &tuttiv1.Script{Text: "true", Dir: "/work/run", Env: []string{"TOKEN=secret", "A=1"}, Umask: sender.Umask, Gid: sender.Gid}
	for want, options := range map[*tuttiv1.Script][]*tuttiv1.Piece{near: {pieces[0], pieces[1].Or[0]}, far: {pieces[0].Or[0], pieces[0].Or[1], pieces[1]}} {
		for _, option := range options {
			if !proto.Equal(option.Script, want) {
				t.Errorf("%s got %v, want %v", option.Cluster, option.Script, want)
			}
		}
	}
	if env := pieces[2].Script.Env; !slices.Equal(env, far.Env) {
		t.Errorf("the piece that inherits nothing got %q", env)
	}
}

func TestAClientThatWouldMisplaceAScriptIsRefused(t *testing.T) {
	t.Parallel()
	for _, piece := range []*tuttiv1.Piece{named("elm"), named("ash", named("coast/petrel"))} {
		if _, err := routeOverSSH(t, nil, piece); err == nil || !strings.Contains(err.Error(), "upgrade the client") {
			t.Errorf("%v: got %v", piece, err)
		}
	}
	if routed, err := routeOverSSH(t, nil, named("ash"), named("coast/petrel")); err != nil || len(routed.Env) != 1 {
		t.Errorf("a job that it places well got %v and %v", routed, err)
	}
}
