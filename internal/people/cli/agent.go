package cli

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/view"
)

// For busyFor after news of a request, an agent looks every busyEvery, since the entry that follows announces itself to nobody.
const busyFor, busyEvery = 10 * time.Second, 100 * time.Millisecond

var errPaused = withNext(errors.New("this agent is paused, and approves no request"), "see 'qmesh agent resume'")

// An agent signs for an admin who is not there. It outlasts restarts of the daemon, and says each trouble once.
type agent struct {
	*sitting
	every     time.Duration
	delegates bool

	pace     signer.Pace
	currency currency
	calls    rollCalls
	codes    codeChecks
	// said holds the troubles of the last round.
	said map[string]bool
	// seen is the version of the requests at the last round.
	seen      wire.Hash
	busyUntil time.Time
}

// run signs until ctx ends.
func (g *agent) run(ctx context.Context) {
	g.isAgent, g.codes = true, codeChecks{}
	go func() { _ = g.key.Attend(ctx) }() // without it, commands with this key only vote sooner
	requested := make(chan struct{}, 1)
	if g.delegates {
		go g.watchRequests(ctx, requested)
	}
	for early := false; ; early = g.rest(ctx, requested) {
		troubles := g.round(ctx, early)
		if ctx.Err() != nil {
			return
		}
		g.tell(troubles)
	}
}

// jitter lets one agent's proposal reach the others before they make their own.
func jitter(d time.Duration) <-chan time.Time { return time.After(d/2 + rand.N(d)) }

// rest returns when the next round is due, or early if there is news.
func (g *agent) rest(ctx context.Context, requested <-chan struct{}) (early bool) {
	for due := jitter(g.every); ; {
		var look <-chan time.Time
		if time.Now().Before(g.busyUntil) {
			look = jitter(busyEvery)
		}
		select {
		case <-look:
			if requests, err := g.svc.Requests(ctx); err == nil && requests.Version != g.seen {
				return true
			}
		case <-requested:
			g.busyUntil = time.Now().Add(busyFor)
			return true
		case <-due:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

func (g *agent) watchRequests(ctx context.Context, requested chan<- struct{}) {
	for {
		_ = g.svc.Watch(ctx, func(e view.Event) error { // a round reports a daemon that is down
			if e.Kind == view.Requested && len(requested) == 0 {
				requested <- struct{}{}
			}
			return nil
		})
		if wait.For(ctx, g.every) != nil {
			return
		}
	}
}

func (g *agent) tell(troubles []error) {
	said := map[string]bool{}
	for _, err := range troubles {
		if err == nil {
			continue
		}
		line := failureLine(err)
		if said[line] = true; !g.said[line] {
			g.notef("Waiting: %s.", line)
		}
	}
	g.said = said
}
