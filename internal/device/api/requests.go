package api

import (
	"context"
	"net/http"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
)

// Delegating is the part of a Service that delegates and agents use.
type Delegating interface {
	// Requests returns what delegates have asked for.
	Requests(ctx context.Context) (Requests, error)
	// Lapsed returns their removals that have run out of time unanswered.
	Lapsed(ctx context.Context) ([]delegation.Request, error)
	// Request spreads a delegate's request, or approvals of one.
	Request(ctx context.Context, r delegation.Request) error
	// Alert spreads a delegate's alert.
	Alert(ctx context.Context, a delegation.Alert) error
}

// Requests holds the open ones, oldest first, and the uses that any have taken.
type Requests struct {
	Open  []delegation.Request `cbor:"1,keyasint,omitempty"`
	Taken []roster.Uses        `cbor:"2,keyasint,omitempty"`
	// Version changes whenever Open does, or the log, or anything that waits to be logged.
	Version wire.Hash `cbor:"3,keyasint"`
}

func delegatingHandlers(s Service) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"requests": ask(func(ctx context.Context) ([]byte, error) {
			all, err := s.Requests(ctx)
			return wire.Encode(all), err
		}),
		"lapsed": ask(func(ctx context.Context) ([]byte, error) {
			lapsed, err := s.Lapsed(ctx)
			return wire.Encode(Requests{Open: lapsed}), err
		}),
		"request": answer(func(ctx context.Context, encoded []byte) (none struct{}, _ error) {
			r, err := wire.Decode[delegation.Request](encoded)
			if err != nil {
				return none, err
			}
			return none, s.Request(ctx, r)
		}),
		"alert": answer(func(ctx context.Context, a delegation.Alert) (none struct{}, _ error) { return none, s.Alert(ctx, a) }),
	}
}

// Requests implements Service.
func (c *Client) Requests(ctx context.Context) (Requests, error) {
	encoded, err := call[[]byte](ctx, c, "requests", struct{}{})
	if err != nil {
		return Requests{}, err
	}
	return wire.Decode[Requests](encoded)
}

// Lapsed implements Service.
func (c *Client) Lapsed(ctx context.Context) ([]delegation.Request, error) {
	encoded, err := call[[]byte](ctx, c, "lapsed", struct{}{})
	if err != nil {
		return nil, err
	}
	lapsed, err := wire.Decode[Requests](encoded)
	return lapsed.Open, err
}

// Request implements Service.
func (c *Client) Request(ctx context.Context, r delegation.Request) error {
	_, err := call[struct{}](ctx, c, "request", wire.Encode(r))
	return err
}

// Alert implements Service.
func (c *Client) Alert(ctx context.Context, a delegation.Alert) error {
	_, err := call[struct{}](ctx, c, "alert", a)
	return err
}

// An Alert is a delegate's latest. Its Warning is empty if all is well.
type Alert struct {
	Delegate wire.Key `json:"delegate"`
	Serial   int64    `json:"serial"`
	Text     string   `json:"text"`
	// Due is when the delegate is overdue, unless it has signed another.
	Due     time.Time `json:"due"`
	Warning string    `json:"warning,omitempty"`
}
