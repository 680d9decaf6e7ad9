package pmi

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
)

// place reads a mapping as MPICH does.
func place(t *testing.T, text string, ranks int) (nodeOf []int32) {
	blocks := strings.Split(strings.TrimSuffix(strings.TrimPrefix(text, "(vector,("), "))"), "),(")
	for i := 0; len(nodeOf) < ranks; i++ {
		var first, nodes, each int32
		if _, err := fmt.Sscanf(blocks[i%len(blocks)], "%d,%d,%d", &first, &nodes, &each); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		for n := range nodes * each {
			nodeOf = append(nodeOf, first+n/each)
		}
	}
	return nodeOf[:ranks]
}

func TestAMappingPlacesEveryRank(t *testing.T) {
	for want, nodeOf := range map[string][]int32{
		"(vector,(0,2,2),(2,1,1))": {0, 0, 1, 1, 2},
		"(vector,(0,3,1))":         {0, 1, 2, 0, 1, 2, 0},
	} {
		if got := mapping(nodeOf); got != want {
			t.Errorf("%v gives %s, want %s", nodeOf, got, want)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		nodeOf := make([]int32, 1+random.IntN(9))
		for i := range nodeOf {
			nodeOf[i] = random.Int32N(3)
		}
		if got := place(t, mapping(nodeOf), len(nodeOf)); !slices.Equal(got, nodeOf) {
			t.Fatalf("%v gives %s, which is read as %v", nodeOf, mapping(nodeOf), got)
		}
	}
}

// talk has the only rank of a world send some text, and returns the replies and how they ended.
func talk(text string) (string, error) {
	var s *Server
	s = New(&wire.World{Key: "key", NodeOf: []int32{0}, Programs: []int32{1}}, 1, func(news *wire.WireUp) {
		if barrier := news.GetBarrier(); barrier != nil {
			s.Pass(barrier)
		}
	})
	var replies strings.Builder
	err := (&client{Server: s, in: bufio.NewReaderSize(strings.NewReader(text), longestRequest), out: &replies}).serve()
	return replies.String(), err
}

func frames(bodies ...string) string {
	text := "cmd=init pmi_version=2 pmi_subversion=0\n"
	for _, body := range bodies {
		text += fmt.Sprintf("%6d%s", len(body), body)
	}
	return text
}

func TestRequestsAreAnsweredOrNamed(t *testing.T) {
	for text, want := range map[string]string{
		"cmd=put kvsname=a key=k value=two words=\ncmd=barrier_in\ncmd=get kvsname=a key=k\n": "value=two words=\n" + io.EOF.Error(),
		"cmd=get kvsname=a key=absent\n":              "cmd=get_result rc=-1",
		"cmd=get kvsname=a key=PMI_process_mapping\n": "value=(vector,(0,1,1))\n",
		"cmd=lookup_name service=x\n":                 "cmd=lookup_result rc=1",
		"mcmd=spawn\n":                                "needs mpirun",
		"hello\n":                                     "does not know",
		strings.Repeat("x", 5000):                     "over 4096 bytes",
		frames("cmd=kvs-put;key=k;value=a;;b;", "cmd=kvs-get;thrid=7;key=k;"): "cmd=kvs-get-response;thrid=7;rc=0;found=TRUE;value=a;;b;", //nolint:misspell // As in threadKey.
		frames("cmd=info-getnodeattr;key=k;wait=FALSE;"):                      "found=FALSE;",
		frames("cmd=finalize;") + "cmd=get_universe_size\n":                   "size=1 rc=0",
		frames() + "999999": "over 4096 bytes",
		frames() + "-1    ": "does not know",
	} {
		if replies, err := talk(text); !strings.Contains(replies+err.Error(), want) {
			t.Errorf("%.80q gives %q and %v, want %q", text, replies, err, want)
		}
	}
}

func FuzzServe(f *testing.F) {
	f.Add("cmd=init pmi_version=1\ncmd=put key=k value=v\ncmd=barrier_in\n")
	f.Add(frames("cmd=fullinit;", "cmd=ring;ring-left=a;ring-right=b;"))
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "wait") {
			t.Skip("it may rightly wait for ever")
		}
		if _, err := talk(text); err == nil {
			t.Error("the end of the input was not noticed")
		}
	})
}
