package console

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"
	_ "time/tzdata" // a gateway may have no zones of its own

	"qmesh/internal/core/access"
	"qmesh/internal/people/audit"
	"qmesh/internal/people/words"
)

const (
	accessPage = 100
	// answerWithin is how long a request waits for an answer that is being worked out. The page then asks again.
	answerWithin = time.Second
)

// An inquirer works out one answer about access at a time, and keeps the last, since a long history takes seconds.
type inquirer struct {
	device audit.Device
	mu     sync.Mutex
	last   *inquiry
}

// An accessQuestion has the zone in which the page shows times, and a version that the page changes when it wants a fresh answer.
type accessQuestion struct{ target, at, zone, version string }

type inquiry struct {
	accessQuestion
	// done is closed once answer and err are set.
	done   chan struct{}
	answer access.Answer
	err    error
}

type accessView struct {
	// Working means that there is no answer yet, and Refused that the question has none.
	Working bool   `json:"working,omitempty"`
	Refused string `json:"refused,omitempty"`

	Heading string         `json:"heading,omitempty"`
	Doubts  []access.Doubt `json:"doubts,omitempty"`
	// Rows holds one page, from Start, of Total.
	Rows  [][]string `json:"rows,omitempty"`
	Start int        `json:"start"`
	Total int        `json:"total"`
}

func (in *inquirer) ask(r *http.Request) (accessView, error) {
	asked := accessQuestion{r.FormValue("target"), r.FormValue("at"), r.FormValue("zone"), r.FormValue("version")}
	q := in.begin(context.WithoutCancel(r.Context()), asked)
	select {
	case <-q.done:
	case <-time.After(answerWithin):
		return accessView{Working: true}, nil
	}
	if q.accessQuestion != asked {
		return accessView{Working: true}, nil
	} else if q.err != nil {
		return accessView{Refused: words.Plainly(q.err)}, nil
	}
	start, _ := strconv.Atoi(r.FormValue("start")) // anything else is the first page
	devices := q.answer.Devices
	v := accessView{Heading: audit.AccessHeading(q.answer), Doubts: q.answer.Doubts, Start: max(0, min(start, len(devices)-1)), Total: len(devices)}
	for i := v.Start; i < min(v.Start+accessPage, len(devices)); i++ {
		v.Rows = append(v.Rows, audit.AccessRow(devices[i]))
	}
	return v, nil
}

// begin returns the inquiry into a question, or another that has to end first.
func (in *inquirer) begin(ctx context.Context, asked accessQuestion) *inquiry {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.last != nil && (in.last.accessQuestion == asked || !in.last.ended()) {
		return in.last
	}
	q := &inquiry{accessQuestion: asked, done: make(chan struct{})}
	in.last = q
	go func() {
		defer close(q.done)
		q.answer, q.err = in.answer(ctx, asked)
	}()
	return q
}

func (q *inquiry) ended() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

func (in *inquirer) answer(ctx context.Context, asked accessQuestion) (access.Answer, error) {
	q, err := audit.ParseQuestion(asked.target)
	if err != nil {
		return access.Answer{}, err
	} else if asked.at == "" {
		return audit.AccessNow(ctx, in.device, q, "type now as the time, in a voucher's console")
	}
	zone, err := time.LoadLocation(asked.zone)
	if err != nil {
		return access.Answer{}, fmt.Errorf("this browser's time zone, %.40q, is not known here; ask with 'qmesh access --at'", asked.zone)
	}
	period, err := audit.ParsePeriod(asked.at, time.Now().In(zone))
	if err != nil {
		return access.Answer{}, err
	}
	return audit.AccessAtVoucher(ctx, in.device, q, period)
}
