package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/check/record"
	"tutti/client"
)

// A person is the holder of one credential.
type person struct {
	credential string
	client     *client.Client
	web        *http.Client
	addresses  map[string][]string
}

func newPerson(credential, site string) (*person, error) {
	var file struct {
		Parent  struct{ Replicas []string }
		Cluster []struct {
			Name     string
			Replicas []string
		}
	}
	text, readErr := os.ReadFile(filepath.Join(site, "site.toml"))
	siteErr := toml.Unmarshal(text, &file)
	addresses := map[string][]string{record.Parent: file.Parent.Replicas}
	for _, cluster := range file.Cluster {
		addresses[cluster.Name] = cluster.Replicas
	}
	c, clientErr := client.Open(credential)
	web, webErr := record.WebClient(credential)
	return &person{credential, c, web, addresses}, errors.Join(readErr, siteErr, clientErr, webErr)
}

// viaHTTPS makes one try of a call at any replica, as curl would.
func (p *player) viaHTTPS(ctx context.Context, who *person, call *record.Call) {
	var jobs []*tuttiv1.Summary
	var err error
	switch call.Op {
	case record.Submit:
		var reply tuttiv1.SubmitResponse
		err = who.post(ctx, call, "Submit", &tuttiv1.SubmitRequest{Spec: p.spec(call.Ask)}, &reply)
		jobs = append(jobs, reply.GetJob())
	case record.Get:
		var reply tuttiv1.GetResponse
		err = who.post(ctx, call, "Get", &tuttiv1.GetRequest{Id: call.ID}, &reply)
		jobs = append(jobs, reply.GetJob().GetSummary())
	case record.Cancel:
		var reply tuttiv1.CancelResponse
		err = who.post(ctx, call, "Cancel", &tuttiv1.CancelRequest{Id: call.ID}, &reply)
		jobs = append(jobs, reply.GetJob())
	case record.Queue:
		var reply tuttiv1.ListResponse
		err = who.post(ctx, call, "List", &tuttiv1.ListRequest{}, &reply)
		jobs = reply.GetJobs()
	}
	if err == nil {
		call.Jobs = p.seen(jobs...)
		return
	}
	call.Outcome, call.Error = record.Unknown, err.Error()
	if slices.Contains([]string{"invalid_argument", "permission_denied", "not_found", "failed_precondition", record.Expired}, call.Code) {
		call.Outcome = record.Refused
	} else if call.Code == "resource_exhausted" {
		call.Outcome = record.Unavailable
	}
}

// post sets the call's code if the answer is an error.
func (who *person) post(ctx context.Context, call *record.Call, method string, request, reply proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	replicas := who.addresses[call.Groups[0]]
	url := "https://" + replicas[rand.IntN(len(replicas))] + "/tutti.v1.Scheduler/" + method
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	post.Header.Set("Content-Type", "application/json")
	response, err := who.web.Do(post)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, reply)
	}
	var failure struct{ Code, Message string }
	err = json.Unmarshal(body, &failure)
	call.Code = failure.Code
	return errors.Join(errors.New(failure.Message), err)
}
