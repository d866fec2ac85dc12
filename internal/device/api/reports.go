package api

import (
	"context"
	"net/http"
	"strings"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/reports"
)

// Incidents is the part of a Service that comes before a removal and after it.
type Incidents interface {
	Confirmer
	// Report asks the admins to remove a device, and returns once that is on disk here.
	Report(ctx context.Context, q ReportQuery) (Report, error)
	// Reports lists the open reports, oldest first.
	Reports(ctx context.Context) ([]Report, error)
	// Granted lists the latest reports that were closed by the removal that they asked for.
	Granted(ctx context.Context) ([]Report, error)
	// Dismiss closes a report everywhere.
	Dismiss(ctx context.Context, d reports.Dismissal) error
	// Spared returns the members on which an admin has dismissed a report.
	Spared(ctx context.Context, admin wire.Key) ([]wire.Key, error)
	// Evidence returns what this device holds about a removal, under its own signature, for package incident.
	Evidence(ctx context.Context, device string) ([]byte, error)
}

// A ReportQuery names a device, and says why it should go.
type ReportQuery struct {
	Device string `json:"device"`
	Reason string `json:"reason"`
}

// A Report is a member's request that the admins remove a device.
type Report struct {
	// ID is the start of Hash.
	ID       string    `json:"id"`
	Hash     wire.Hash `json:"hash"`
	Device   string    `json:"device"`
	Key      wire.Key  `json:"key"`
	Reason   string    `json:"reason"`
	Reporter string    `json:"reporter"`
	// Time is by the reporter's clock, and zero if that gave no date.
	Time time.Time `json:"time"`
}

// Grounds is the reason to log for the removal that a report asks for.
func (r Report) Grounds() string {
	return strings.TrimSuffix("reported by "+r.Reporter+": "+r.Reason, ": ")
}

func incidentHandlers(s Service) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"report":   answer(s.Report),
		"reports":  ask(s.Reports),
		"granted":  ask(s.Granted),
		"confirm":  answer(s.Confirm),
		"spared":   answer(s.Spared),
		"evidence": answer(s.Evidence),
		"dismiss": answer(func(ctx context.Context, encoded []byte) (none struct{}, _ error) {
			d, err := wire.Decode[reports.Dismissal](encoded)
			if err != nil {
				return none, err
			}
			return none, s.Dismiss(ctx, d)
		}),
	}
}

// Report implements Service.
func (c *Client) Report(ctx context.Context, q ReportQuery) (Report, error) {
	return call[Report](ctx, c, "report", q)
}

// Reports implements Service.
func (c *Client) Reports(ctx context.Context) ([]Report, error) {
	return call[[]Report](ctx, c, "reports", struct{}{})
}

// Granted implements Service.
func (c *Client) Granted(ctx context.Context) ([]Report, error) {
	return call[[]Report](ctx, c, "granted", struct{}{})
}

// Dismiss implements Service.
func (c *Client) Dismiss(ctx context.Context, d reports.Dismissal) error {
	_, err := call[struct{}](ctx, c, "dismiss", wire.Encode(d))
	return err
}

// Spared implements Service.
func (c *Client) Spared(ctx context.Context, admin wire.Key) ([]wire.Key, error) {
	return call[[]wire.Key](ctx, c, "spared", admin)
}

// Evidence implements Service.
func (c *Client) Evidence(ctx context.Context, device string) ([]byte, error) {
	return call[[]byte](ctx, c, "evidence", device)
}

const sincePrefix = "since:"

// Since is Signing with the accepted entries from a key's removal on, if the device holds them.
func Since(removed wire.Key) What { return What(sincePrefix + removed.String()) }

// Removed is the inverse of Since.
func (w What) Removed() (key wire.Key, ok bool) {
	text, ok := strings.CutPrefix(string(w), sincePrefix)
	return key, ok && key.UnmarshalText([]byte(text)) == nil
}
