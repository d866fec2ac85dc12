package api

import (
	"context"
	"net/http"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/challenge"
)

// Attending is how admins' tools tell restored vouchers what they have signed and seen.
type Attending interface {
	// Challenges returns those that an admin should answer, or for the zero key all that are open.
	Challenges(ctx context.Context, admin wire.Key) ([]challenge.Challenge, error)
	// Answer takes one admin's answer to some of those, and sends it on.
	AnswerChallenges(ctx context.Context, a challenge.Answer) error
}

func attendingHandlers(s Service) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"challenges": answer(func(ctx context.Context, admin wire.Key) ([]byte, error) {
			open, err := s.Challenges(ctx, admin)
			return wire.Encode(open), err
		}),
		"answer": answer(func(ctx context.Context, encoded []byte) (none struct{}, _ error) {
			a, err := wire.Decode[challenge.Answer](encoded)
			if err != nil {
				return none, err
			}
			return none, s.AnswerChallenges(ctx, a)
		}),
	}
}

// Challenges implements Service.
func (c *Client) Challenges(ctx context.Context, admin wire.Key) ([]challenge.Challenge, error) {
	encoded, err := call[[]byte](ctx, c, "challenges", admin)
	if err != nil {
		return nil, err
	}
	return wire.Decode[[]challenge.Challenge](encoded)
}

// Answer implements Service.
func (c *Client) AnswerChallenges(ctx context.Context, a challenge.Answer) error {
	_, err := call[struct{}](ctx, c, "answer", wire.Encode(a))
	return err
}
