package web

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// restPerJob stretches the rest between listings, whose cost grows with the queue.
const restPerJob = time.Second / 8000

// A row is a job as the page lists and draws it.
type row struct {
	ID        uint64  `json:"id"`
	Task      string  `json:"task,omitempty"`
	Name      string  `json:"name"`
	User      string  `json:"user"`
	Account   string  `json:"account"`
	State     string  `json:"state"`
	Where     string  `json:"where"`
	Limit     float64 `json:"limit"`
	Submitted float64 `json:"submitted"`
	Start     float64 `json:"start"`
	Reason    string  `json:"reason"`
}

// rowOf escapes characters that would reorder or hide the text around them.
func rowOf(job *tuttiv1.Summary) row {
	task := ""
	if jobspec.IsTask(job) {
		task = jobspec.Label(job)
	}
	return row{
		job.Id, task, term.Escape(job.Name), term.Escape(job.User), term.Escape(job.Account), jobspec.Word(job.State), job.Where,
		job.Limit, math.Floor(job.Submitted), math.Floor(job.Start*1000) / 1000, term.Escape(job.Reason),
	}
}

// A listing is all that is drawn of one scheduler.
type listing struct {
	// packed is the rows as gzipped JSON, since the browser is often at the far end of SSH.
	packed []byte
	upkeep upkeep
}

func fetchListing(ctx context.Context, c *client.Client, name string) (l listing, rest time.Duration, err error) {
	if name != site.ParentName {
		if l.upkeep, err = fetchUpkeep(ctx, c, name); err != nil {
			return l, 0, err
		}
	}
	jobs, err := c.List(ctx, client.Filter{Schedulers: []string{name}})
	if err != nil {
		return l, 0, err
	}
	rows := make([]row, len(jobs))
	for i, job := range jobs {
		rows[i] = rowOf(job)
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	err = errors.Join(json.NewEncoder(packer).Encode(rows), packer.Close())
	l.packed = packed.Bytes()
	return l, shortestRest + time.Duration(len(jobs))*restPerJob, err
}

func (s *Server) serveListing(w http.ResponseWriter, r *http.Request) {
	var l listing
	if i := slices.IndexFunc(s.schedulers(), func(each *scheduler) bool { return each.name == r.PathValue("scheduler") }); i >= 0 {
		l, _ = s.schedulers()[i].listing.read()
	}
	if l.packed == nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Encoding", "gzip")
	_, _ = w.Write(l.packed) // it fails only if the browser has gone
}

// A detail is a job as the page describes it. Scripts and their environments
// stay out of the browser.
type detail struct {
	row
	Priority int32   `json:"priority"`
	Restarts uint32  `json:"restarts"`
	Ended    float64 `json:"ended"`
	Pieces   []piece `json:"pieces"`
	History  []event `json:"history"`
}

type piece struct {
	Cluster string  `json:"cluster"`
	Count   int32   `json:"count"`
	Need    string  `json:"need"`
	Nodes   string  `json:"nodes"`
	Started float64 `json:"started"`
}

type event struct {
	At    float64 `json:"at"`
	Text  string  `json:"text"`
	Start float64 `json:"start"`
}

func detailOf(job *tuttiv1.Job) detail {
	d := detail{rowOf(job.Summary), job.Spec.GetPriority(), jobspec.Restarts(job.Attempt, job.FalseStarts), job.Ended, []piece{}, []event{}}
	for i, asked := range job.Spec.GetPieces() {
		p := piece{Cluster: asked.Cluster, Count: asked.Nodes, Need: term.Escape(site.Need(asked).String())}
		if i < len(job.Runs) {
			p.Nodes, p.Started = job.Runs[i].Nodes, job.Runs[i].Started
		}
		d.Pieces = append(d.Pieces, p)
	}
	for _, e := range job.History {
		d.History = append(d.History, event{e.At, term.Escape(e.Text), e.Start})
	}
	return d
}

func (s *Server) serveJob(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		http.Error(w, "that is not a job id", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), statusTimeout, errSilent)
	defer cancel()
	switch job, err := s.client.Get(ctx, id); {
	case errors.Is(err, client.ErrRefused):
		http.Error(w, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadGateway)
	default:
		reply(w, detailOf(job))
	}
}
