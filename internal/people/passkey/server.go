package passkey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
)

// Limits on what a desk sends.
const (
	// MaxCall is in bytes.
	MaxCall                   = 64 << 10
	maxConnections            = 32
	tapsPerSecond, tapsAtOnce = 5, 20
)

// A Signer is the agent's use of its key.
type Signer interface {
	// Record returns what wallet.LendRecord does.
	Record() ([]byte, error)
	// Tap carries out what the admin has authorised. Unless it comes from Unsure, an error means that nothing was signed.
	Tap(ctx context.Context, tap wallet.Tap) (Outcome, error)
}

// A Seat is what a desk needs to lay out the cards.
type Seat struct {
	Admin  wire.Key `json:"admin"`
	Record []byte   `json:"record"`
}

// An Outcome is what came of a tap. Held says why part of it has to wait.
type Outcome struct {
	Answers []wallet.Answer `json:"answers"`
	Held    string          `json:"held,omitempty"`
}

var (
	errUnsure = errors.New("some of the tap may count")
	errBusy   = errors.New("your agent is being asked too often, so try again in a moment")
)

// Unsure returns a failure after which some of a tap may count. Its words must say what does.
func Unsure(format string, args ...any) error {
	return refusal{statuses[errUnsure], fmt.Sprintf(format, args...)}
}

// statuses holds the errors that a desk or a page tells apart.
var statuses = map[error]int{
	ErrUnpaired: http.StatusUnauthorized, ErrRestored: http.StatusLocked, ErrSpent: http.StatusGone, ErrForged: http.StatusNotAcceptable,
	errBusy: http.StatusTooManyRequests, ErrAway: http.StatusServiceUnavailable, errUnsure: http.StatusBadGateway,
}

// Status returns the HTTP status for an error.
func Status(err error) int {
	for known, status := range statuses {
		if errors.Is(err, known) {
			return status
		}
	}
	return http.StatusUnprocessableEntity
}

// Serve answers a desk until it is closed.
func Serve(l net.Listener, g *Guard, s Signer) io.Closer {
	var signing sync.Mutex // taken before a nonce is spent, so that taps are carried out in the order of their unlocks
	mux := http.NewServeMux()
	mux.Handle("POST /challenge", answer(func(_ context.Context, a Act) (Challenge, error) { return g.Challenge(a) }))
	mux.Handle("POST /seat", answer(func(_ context.Context, token string) (Seat, error) {
		if err := g.Admits(token); err != nil {
			return Seat{}, err
		}
		record, err := s.Record()
		return Seat{g.file.Admin, record}, err
	}))
	mux.Handle("POST /admit", answer(func(_ context.Context, p Proof) (struct{}, error) { return struct{}{}, g.Admit(p) }))
	mux.Handle("POST /tap", limited(answer(func(ctx context.Context, p Proof) (Outcome, error) {
		signing.Lock()
		defer signing.Unlock()
		tap, err := g.Authorise(p)
		if err != nil {
			return Outcome{}, err
		}
		return s.Tap(context.WithoutCancel(ctx), tap)
	})))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: tapPatience, MaxHeaderBytes: 4 << 10}
	go server.Serve(netutil.LimitListener(l, maxConnections)) //nolint:errcheck // it ends only when closed
	return server
}

func refuse(w http.ResponseWriter, err error) { http.Error(w, wallet.Plainly(err), Status(err)) }

func answer[In, Out any](call func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxCall)).Decode(&in); err != nil {
			refuse(w, err)
		} else if out, err := call(r.Context(), in); err != nil {
			refuse(w, err)
		} else {
			_ = json.NewEncoder(w).Encode(out) // a desk that has gone needs no answer
		}
	}
}

func limited(h http.Handler) http.HandlerFunc {
	limiter := rate.NewLimiter(tapsPerSecond, tapsAtOnce)
	return func(w http.ResponseWriter, r *http.Request) {
		if limiter.Allow() {
			h.ServeHTTP(w, r)
		} else {
			refuse(w, errBusy)
		}
	}
}
