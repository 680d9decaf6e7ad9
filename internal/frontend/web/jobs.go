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
	"time"

	"connectrpc.com/connect/v2"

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
	Comment   string  `json:"comment,omitempty"`
	Marks     marks   `json:"marks,omitempty"`
	// Stopping marks a job that has been told to stop, and still has its nodes.
	Stopping bool `json:"stopping,omitempty"`
	// Stops is when a running one is, unless its scripts have ended.
	Stops float64 `json:"stops,omitempty"`
	// Reservation names the one that it runs in.
	Reservation string `json:"reservation,omitempty"`
	// Limits has each piece's, if they differ. Limit is then the longest.
	Limits []float64 `json:"limits,omitempty"`
	// Choices has every way in which a waiting job could run, and Where the best of them now.
	Choices string `json:"choices,omitempty"`
	// Likely and Latest are a queued job's forecast.
	Likely float64 `json:"likely,omitempty"`
	Latest float64 `json:"latest,omitempty"`
	// Silent names the nodes that make the state unknown, and LastWord is when they were heard.
	Silent   string  `json:"silent,omitempty"`
	LastWord float64 `json:"last_word,omitempty"`
	// Ends has the end of each piece of a workflow, or zero, once any has ended.
	Ends []float64 `json:"ends,omitempty"`
}

// rowOf escapes characters that would reorder or hide the text around them.
func rowOf(job *tuttiv1.Summary) row {
	r := row{
		ID: job.Id, Name: term.Escape(job.Name), User: term.Escape(job.User), Account: term.Escape(job.Account),
		State: jobspec.Word(job.State), Where: job.Where, Limit: job.Limit, Submitted: math.Floor(job.Submitted),
		Start: math.Floor(job.Start*1000) / 1000, Reason: term.Escape(job.Reason), Comment: term.Escape(job.Comment),
		Likely: math.Floor(job.Forecast.GetLikely()), Latest: math.Floor(job.Forecast.GetLatest()),
		Silent: job.Silence.GetNodes(), LastWord: job.Silence.GetSince(), Choices: job.Choices, Limits: job.Limits,
		Marks: marksOfJob(job), Reservation: term.Escape(job.Reservation),
		Stopping: job.State == tuttiv1.State_STATE_RUNNING && job.Stops != 0 && job.Stops == job.Start, Stops: job.Stops,
	}
	if jobspec.IsTask(job) {
		r.Task = jobspec.Label(job)
	}
	for _, use := range job.Uses {
		r.Ends = append(r.Ends, use.Ended)
	}
	return r
}

// A listing is all that is drawn of one scheduler.
type listing struct {
	// packed is the rows as gzipped JSON, since the browser is often at the far end of SSH.
	packed []byte
	upkeep upkeep
}

func fetchListing(ctx context.Context, c *client.Client, name string) (l listing, rest time.Duration, err error) {
	if name != site.ParentName {
		l.upkeep, err = fetchUpkeep(ctx, c, name)
	} else if l.upkeep.Reserved, err = fetchReserved(ctx, c); err == nil {
		l.upkeep.Partners, err = fetchPartners(ctx, c)
	}
	if err != nil {
		return l, 0, err
	}
	jobs, err := c.List(ctx, client.Filter{Schedulers: []string{name}, Partial: true, Stopping: true, Expired: func([]*tuttiv1.Expired) {}})
	if err != nil {
		return l, 0, err
	}
	rows := make([]row, len(jobs))
	for i, job := range jobs {
		rows[i] = rowOf(job)
		rows[i].Stopping = rows[i].Stopping || jobspec.Finished(job.State)
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	err = errors.Join(json.NewEncoder(packer).Encode(rows), packer.Close())
	l.packed = packed.Bytes()
	return l, shortestRest + time.Duration(len(jobs))*restPerJob, err
}

func (s *Server) serveListing(w http.ResponseWriter, r *http.Request) {
	var l listing
	known := s.schedulers()
	if i := slices.IndexFunc(known, func(each *scheduler) bool { return each.name == r.PathValue("scheduler") }); i >= 0 {
		l, _ = known[i].listing.read()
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
	Booking  bool    `json:"booking,omitempty"`
	Deadline float64 `json:"deadline,omitempty"`
	After    string  `json:"after,omitempty"`
	Grace    float64 `json:"grace,omitempty"`
	Restarts uint32  `json:"restarts"`
	Ended    float64 `json:"ended"`
	// ExitCode is set for a job that ended by itself, or whose script was stopped at its limit.
	ExitCode *int32  `json:"exit_code,omitempty"`
	Pieces   []piece `json:"pieces"`
	History  []event `json:"history"`
}

type piece struct {
	option
	Name     string  `json:"name"`
	Marks    marks   `json:"marks,omitempty"`
	Nodes    string  `json:"nodes"`
	Started  float64 `json:"started"`
	ExitCode int32   `json:"exit_code"`
	// Or has the alternatives that a waiting job could take instead.
	Or []option `json:"or,omitempty"`
}

// An option is one way in which a piece could run.
type option struct {
	Cluster string `json:"cluster"`
	Count   int32  `json:"count"`
	// Most is the top of a range of sizes.
	Most  int32   `json:"most,omitempty"`
	Need  string  `json:"need"`
	Limit float64 `json:"limit"`
}

func optionOf(spec *tuttiv1.JobSpec, asked *tuttiv1.Piece) option {
	return option{asked.Cluster, asked.Nodes, asked.MaxNodes, term.Escape(site.Need(asked).String()), jobspec.LimitOf(spec, asked)}
}

type event struct {
	At    float64 `json:"at"`
	Text  string  `json:"text"`
	Start float64 `json:"start"`
}

func detailOf(job *tuttiv1.Job) detail {
	d := detail{
		row: rowOf(job.Summary), Priority: job.Spec.GetPriority(), Booking: job.Spec.GetBook(), Ended: job.Ended,
		Deadline: job.Summary.Deadline, After: jobspec.FormatAfter(job.Spec.GetAfter()...), Grace: job.Spec.GetGrace(),
		Restarts: jobspec.Restarts(job.Attempt, job.FalseStarts), ExitCode: jobspec.ExitOf(job), Pieces: []piece{}, History: []event{},
	}
	if job.Summary.State == tuttiv1.State_STATE_TIMEOUT && job.ExitCode != 0 {
		d.ExitCode = &job.ExitCode
	}
	d.Marks.addIf(jobspec.IsInteractive(job.Spec), "interactive")
	d.Marks.addIf(job.Spec.GetNoRequeue(), "no requeue")
	d.Marks.addIf(len(job.Spec.GetRetryOn()) > 0, "retries "+jobspec.DescribeRetries(job.Spec))
	for i, asked := range job.Spec.GetPieces() {
		var run *tuttiv1.PieceRun
		if i < len(job.Runs) {
			run = job.Runs[i]
		}
		p := piece{
			option: optionOf(job.Spec, asked), Name: asked.Name, Marks: marksOfPiece(asked, run),
			Nodes: run.GetNodes(), Started: run.GetStarted(), ExitCode: run.GetExitCode(),
		}
		for _, other := range jobspec.OtherOptions(job, i) {
			p.Or = append(p.Or, optionOf(job.Spec, other))
		}
		d.Pieces = append(d.Pieces, p)
	}
	for _, e := range job.History {
		d.History = append(d.History, event{e.At, term.Escape(e.Text), e.Start})
	}
	return d
}

func (s *Server) serveJob(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeoutCause(r.Context(), statusTimeout, errSilent)
	defer cancel()
	var job *tuttiv1.Job
	id, err := s.client.Resolve(ctx, r.PathValue("id"))
	if err == nil {
		job, err = s.client.Get(ctx, id)
	}
	switch failure, _ := errors.AsType[*client.Error](err); {
	case failure != nil && failure.Code == connect.CodeInvalidArgument:
		http.Error(w, "that is not a job id", http.StatusBadRequest)
	case errors.Is(err, client.ErrRefused):
		http.Error(w, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadGateway)
	default:
		reply(w, detailOf(job))
	}
}
