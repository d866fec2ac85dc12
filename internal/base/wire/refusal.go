package wire

import "errors"

// A Refusal names why input was turned away. Wrap one with %w to add detail.
// Packages declare further refusals of their own.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// The refusals that several packages share.
const (
	ErrMalformed       Refusal = "malformed"
	ErrTruncated       Refusal = "truncated"
	ErrOversized       Refusal = "oversized"
	ErrForged          Refusal = "forged"
	ErrUnderSigned     Refusal = "under-signed"
	ErrDuplicateSigner Refusal = "duplicate-signer"
	ErrReplayed        Refusal = "replayed"
	ErrOlder           Refusal = "older-than-held"
	ErrForeign         Refusal = "foreign-log"
	ErrNeedsUpgrade    Refusal = "needs-upgrade"
	ErrStranger        Refusal = "stranger"
	ErrBarred          Refusal = "barred"
	ErrRateLimited     Refusal = "rate-limited"
	ErrDamaged         Refusal = "damaged"
)

// Reason returns the first refusal that err wraps, or "" if it wraps none.
func Reason(err error) Refusal {
	r, _ := errors.AsType[Refusal](err)
	return r
}
