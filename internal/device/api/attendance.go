package api

import (
	"context"
	"net/http"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/seal"
)

// Attending is how admins' tools tell a restored voucher that its log is current.
type Attending interface {
	// Challenge returns zero unless the device waits for that.
	Challenge(ctx context.Context) (wire.Hash, error)
	// Attend takes one admin's answer.
	Attend(ctx context.Context, a seal.Attendance) error
	// Forgot says that an admin's vote record is old too. It returns the admins who must answer before that is recovered.
	Forgot(ctx context.Context, admin wire.Key) ([]wire.Key, error)
}

func attendingHandlers(s Service) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"challenge": ask(s.Challenge),
		"forgot":    answer(s.Forgot),
		"attend": answer(func(ctx context.Context, encoded []byte) (none struct{}, _ error) {
			a, err := wire.Decode[seal.Attendance](encoded)
			if err != nil {
				return none, err
			}
			return none, s.Attend(ctx, a)
		}),
	}
}

// Challenge implements Service.
func (c *Client) Challenge(ctx context.Context) (wire.Hash, error) {
	return call[wire.Hash](ctx, c, "challenge", struct{}{})
}

// Attend implements Service.
func (c *Client) Attend(ctx context.Context, a seal.Attendance) error {
	_, err := call[struct{}](ctx, c, "attend", wire.Encode(a))
	return err
}

// Forgot implements Service.
func (c *Client) Forgot(ctx context.Context, admin wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "forgot", admin)
}
