package api

import (
	"context"
	"net/http"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/enrol"
)

// Enrolling is the part of a Service that deals with the hubs about one-time codes. No code ever reaches the daemon.
// Each call takes up to enrol.MaxCodes items, and waits a few seconds for a hub that is silent.
type Enrolling interface {
	// IssueCodes has the hubs take requests under some codes. It fails if none will.
	IssueCodes(ctx context.Context, tickets []enrol.Ticket) (Issued, error)
	// Gather returns the requests that the hubs hold. The caller must verify them. It fails if no hub answers.
	Gather(ctx context.Context, q enrol.Query) (Gathered, error)
}

// Issued is the outcome of IssueCodes.
type Issued struct {
	// Invitation names the hubs that have taken the codes, before any others.
	Invitation string    `json:"invitation"`
	Ends       time.Time `json:"ends"`
	Hubs       []string  `json:"hubs"`
	Warnings   []string  `json:"warnings"`
}

// Gathered is the outcome of Gather.
type Gathered struct {
	// Slips and Logged are those of enrol.Gathered.
	Slips    map[enrol.Ticket][]enrol.Slip `cbor:"1,keyasint,omitempty"`
	Warnings []string                      `cbor:"2,keyasint,omitempty"`
	Logged   map[enrol.Ticket][]wire.Key   `cbor:"4,keyasint,omitempty"`
}

func enrollingHandlers(s Service) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"issue-codes": answer(func(ctx context.Context, encoded []byte) (Issued, error) {
			tickets, err := wire.Decode[[]enrol.Ticket](encoded)
			if err != nil {
				return Issued{}, err
			}
			return s.IssueCodes(ctx, tickets)
		}),
		"gather": func(w http.ResponseWriter, r *http.Request) {
			answer(func(ctx context.Context, encoded []byte) ([]byte, error) {
				q, err := wire.Decode[enrol.Query](encoded)
				if err != nil {
					return nil, err
				}
				gathered, err := s.Gather(ctx, q)
				if !r.URL.Query().Has("logged") { // the previous release refuses a field that it does not know
					gathered.Logged = nil
				}
				return wire.Encode(gathered), err
			})(w, r)
		},
	}
}

// IssueCodes implements Service.
func (c *Client) IssueCodes(ctx context.Context, tickets []enrol.Ticket) (Issued, error) {
	return call[Issued](ctx, c, "issue-codes", wire.Encode(tickets))
}

// Gather implements Service.
func (c *Client) Gather(ctx context.Context, q enrol.Query) (Gathered, error) {
	encoded, err := call[[]byte](ctx, c, "gather?logged", wire.Encode(q))
	if err != nil {
		return Gathered{}, err
	}
	return wire.DecodeUnsigned[Gathered](encoded)
}
