package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// version starts every path.
const version = "/v1/"

// maxRequest bounds every request but an import.
const maxRequest = 1 << 20

// failure is an error on the socket.
type failure struct {
	Text   string       `json:"error"`
	Reason wire.Refusal `json:"reason,omitempty"`
}

func (f *failure) Error() string { return f.Text }

func (f *failure) Unwrap() error {
	if f.Reason == "" {
		return nil
	}
	return f.Reason
}

// A line is one item in the stream of events.
type line struct {
	Event *view.Event `json:"event,omitempty"`
	End   *failure    `json:"end,omitempty"`
}

// Handler serves s to a Client.
func Handler(s Service) http.Handler {
	readers := func(ctx context.Context, q readersQuery) ([]wire.Key, error) { return s.Readers(ctx, q.Format, q.Keys) }
	return route(s, incidentHandlers(s), delegatingHandlers(s), attendingHandlers(s), enrollingHandlers(s), map[string]http.HandlerFunc{
		"status":    ask(s.Status),
		"devices":   ask(s.Devices),
		"seen":      ask(s.Seen),
		"invite":    ask(s.Invite),
		"log":       answer(s.Log),
		"ping":      answer(s.Ping),
		"why":       answer(s.Why),
		"receipts":  answer(s.Receipts),
		"answering": answer(s.Answering),
		"readers":   answer(readers),
		"level":     answer(s.Level),
		"aware":     answer(s.Aware),
		"lagging":   answer(s.Lagging),
		"endpoints": answer(s.Endpoints),
		"failover":  answer(s.Failover),
		"introduce": answer(s.Introduce),
		"peer":      answer(s.AddPeer),
		"sign-in":   answer(s.SignIn),
		"export":    func(w http.ResponseWriter, r *http.Request) { serveExport(s, w, r) },
		"import":    func(w http.ResponseWriter, r *http.Request) { serveImport(s, w, r) },
		"watch":     func(w http.ResponseWriter, r *http.Request) { serveWatch(s, w, r) },
	})
}

// A Pulser is a server that may be stuck although its process runs. Pulse returns unless it is.
type Pulser interface{ Pulse() }

// route serves each call under its name.
func route(server any, sets ...map[string]http.HandlerFunc) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+version+"alive", func(http.ResponseWriter, *http.Request) {
		if p, ok := server.(Pulser); ok {
			p.Pulse()
		}
	})
	for _, calls := range sets {
		for name, h := range calls {
			mux.Handle("POST "+version+name, h)
		}
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		fail(w, fmt.Errorf("%w: the daemon is another version of qmesh; restart it", wire.ErrNeedsUpgrade))
	})
	return mux
}

// A client that has gone away needs no answer, so the errors of writes are dropped.

func fail(w http.ResponseWriter, err error) {
	w.WriteHeader(http.StatusUnprocessableEntity)
	_ = json.NewEncoder(w).Encode(failure{err.Error(), wire.Reason(err)})
}

func reply[Out any](w http.ResponseWriter, out Out, err error) {
	var body []byte
	if err == nil {
		body, err = json.Marshal(out)
	}
	if err != nil {
		fail(w, err)
		return
	}
	_, _ = w.Write(append(body, '\n'))
}

func request[In any](w http.ResponseWriter, r *http.Request) (in In, ok bool) {
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&in); err != nil {
		fail(w, fmt.Errorf("%w: %w", wire.ErrMalformed, err))
		return in, false
	}
	return in, true
}

func ask[Out any](f func(context.Context) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		out, err := f(r.Context())
		reply(w, out, err)
	}
}

func answer[In, Out any](f func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if in, ok := request[In](w, r); ok {
			out, err := f(r.Context(), in)
			reply(w, out, err)
		}
	}
}

func serveExport(s Service, w http.ResponseWriter, r *http.Request) {
	what, ok := request[What](w, r)
	if !ok {
		return
	}
	if err := s.Stream(r.Context(), what, func(file io.Reader, size int) error {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		_, _ = io.Copy(w, file) // the client sees that the file is cut short
		return nil
	}); err != nil {
		fail(w, err)
	}
}

// serveImport reads on after it has refused a file, until the client has the answer. One that
// could not finish sending would report only that.
func serveImport(s Service, w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	out, err := s.ImportFrom(r.Context(), r.Body)
	if reply(w, out, err); control.Flush() == nil {
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

func serveWatch(s Service, w http.ResponseWriter, r *http.Request) {
	out, control := json.NewEncoder(w), http.NewResponseController(w)
	err := s.Watch(r.Context(), func(e view.Event) error {
		return errors.Join(out.Encode(line{Event: &e}), control.Flush())
	})
	if err != nil {
		_ = out.Encode(line{End: &failure{err.Error(), wire.Reason(err)}})
	}
}
