package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

const (
	token  = "0123456789abcdef"
	markup = `<img src=x onerror="document.title='run'">`
)

// coop is a made-up device in an organisation of 140 sites and 9,800 devices.
type coop struct{ frozen, down, quarantine, laptop, counting, busy, reported, gatewaysDown, restarted atomic.Bool }

var admins = strings.Fields("admin1 admin2 admin3 admin4 admin5 admin6 admin7 admin8 admin9")

func (c *coop) Status(context.Context) (api.Status, error) {
	if c.down.Load() {
		return api.Status{}, api.ErrNotRunning
	}
	s := api.Status{
		Name: "clinic-1-gateway", Member: true, Voucher: !c.laptop.Load(), Position: 25_000, Head: wire.Digest("test", 25_000), Members: 9800, Waiting: 1, Admins: admins,
		Lease: api.LeaseValid, LeaseLeft: 171_000, LeaseLength: 172_800, Thresholds: api.Thresholds{K: 5, V: 140, Q: 74},
	}
	for i := 1; i <= 140; i++ {
		site := api.Site{
			Network: fmt.Sprint("clinic-", i), Voucher: fmt.Sprintf("clinic-%d-gateway", i), Devices: 70,
			Health: "ok", Up: new(40 + i%30), Release: "0.3.0", Heard: new(float64(40 + i%20)), LeaseLeft: new(172_800.0),
		}
		if silence, dark := map[int]float64{17: 150_000, 88: 61_000}[i]; dark {
			site.Health, site.Why, site.Up, site.Heard, site.LeaseLeft = "dark", "not answering", nil, &silence, new(172_800-silence)
		}
		if c.restarted.Load() {
			site.Health, site.Why, site.Up, site.Heard = "degraded", "not heard yet", nil, nil
		}
		s.Sites = append(s.Sites, site)
	}
	if c.reported.Load() {
		s.Waiting, s.Reported, s.Links = 0, []string{"clinic-1-laptop-2"}, []api.Link{{Device: "clinic-9-gateway", Voucher: true}}
	}
	if c.quarantine.Load() {
		s.Quarantined = []string{"clinic-1-laptop-1"}
	}
	if s.Frozen = c.frozen.Load(); s.Frozen {
		s.Convicted, s.Warnings = admins[3:4], []string{markup}
	}
	return s, nil
}

func (c *coop) Seen(context.Context) (api.Seen, error) {
	if c.gatewaysDown.Load() {
		return api.Seen{}, api.ErrNotRunning
	}
	key := func(i int) wire.Key { return wire.Key(wire.Digest("test", i)) }
	return api.Seen{Silent: []string{"clinic-88-gateway"}, Devices: map[wire.Key]api.Sighting{
		key(1): {LastSeen: time.Date(2027, 3, 15, 12, 0, 0, 0, time.UTC), Release: "<b>0.5", Unseen: new(0.0)}, key(2): {Unseen: new(120.0)},
	}}, nil
}

func (c *coop) Devices(context.Context) (all []api.Device, _ error) {
	for i := range 9800 {
		network := fmt.Sprint("clinic-", i/70+1)
		d := api.Device{
			Name: fmt.Sprintf("%s-laptop-%d", network, i%70), Networks: []string{network}, Key: wire.Key(wire.Digest("test", i)),
			Address: netip.AddrFrom4([4]byte{100, 64, byte(i / 70), byte(i%70 + 1)}),
		}
		if d.Voucher = i%70 == 0; d.Voucher {
			d.Name = network + "-gateway"
		} else if i%3 == 0 {
			d.Tags = []string{"clinician"}
		}
		all = append(all, d)
	}
	all[500].Owner = "Ann Lee"
	all[501].Name = strings.Repeat("w", 63)
	all[1].Quarantined = c.quarantine.Load()
	all[2].Expires, all[2].Expired = time.Date(2020, 6, 15, 12, 0, 0, 0, time.UTC), true
	all[4].Expires = time.Date(2099, 6, 15, 12, 0, 0, 0, time.UTC)
	return all, nil
}

func (c *coop) Log(_ context.Context, q api.LogQuery) (page []api.Entry, _ error) {
	for p := q.From; p <= 25_000 && len(page) < q.Limit; p++ {
		name := fmt.Sprint("phone-", p)
		change := api.Change{Text: []string{"add " + name + " to clinic-7"}}
		if c.busy.Load() && p == 25_000 {
			change.Text, change.Reason, change.Delegated = slices.Repeat(change.Text, 9), "ticket 4711", &api.Delegated{Delegate: "night-desk"}
			change.Approvals, change.Amended = []account.Signature{{Admin: "approver"}}, true
		} else if p%10 == 0 && (p < 24_900 || !c.busy.Load()) {
			change = api.Change{Text: []string{"remove " + name}, Removed: []string{name}}
			change.Removals = []account.Removal{{Device: name, Key: wire.Key(wire.Digest("removed", p)), Signers: []account.Signature{}}}
		}
		change.Deciders = api.Entry{}.NameDeciders(change, change.Removals != nil)
		page = append(page, api.Entry{Position: p, Hash: wire.Digest("test", p), Signers: admins[p%5:][:5], Changes: []api.Change{change}})
	}
	return page, nil
}

func (c *coop) Receipts(ctx context.Context, device string) (api.Receipts, error) {
	var key wire.Key
	_ = key.UnmarshalText([]byte(device)) // a name leaves it zero
	switch device {
	case "phone-25000":
		return api.Receipts{}, errors.New("its replacement has that name too")
	case wire.Key(wire.Digest("removed", uint64(25_000))).String():
		device = "phone-25000"
	}
	r := api.Receipts{Device: device, Key: key, Counting: c.counting.Load(), Unheard: []string{"clinic-17", "clinic-88"}, LeasesEnd: time.Now().Add(31 * time.Hour)}
	all, err := c.Devices(ctx)
	for _, d := range all {
		if d.Networks[0] == r.Unheard[0] || d.Networks[0] == r.Unheard[1] {
			r.Missing = append(r.Missing, d.Name)
		} else {
			r.Signed = append(r.Signed, d.Name)
		}
	}
	return r, err
}

func (*coop) Barred(context.Context) ([]Barred, error) { return nil, nil }

func (*coop) Waiting(context.Context) (signer.Situation, error) {
	return signer.Situation{Waiting: []signer.Item{{
		ID: "5d41402abc4b", Summary: "remove clinic-7-phone-2", Stage: signer.Waiting, Signed: admins[:3], Needs: 5, Next: "qmesh approve 5d41402abc4b",
	}, {
		ID: "7d793037a076", Summary: "replace clinic-9-laptop-1", Stage: signer.Waiting, Signed: admins[5:6], Needs: 5,
		Order: &signer.OrderCount{Signed: admins[:5], Needs: 5, Complete: true},
	}}}, nil
}

func TestOnlyTheLinksHolderGetsData(t *testing.T) {
	for name, c := range map[string]struct {
		method, url, token string
		want               int
	}{
		"the holder":          {"GET", "http://127.0.0.1:81/data/status", token, http.StatusOK},
		"through ssh":         {"GET", "http://localhost:8080/data/status", token, http.StatusOK},
		"over IPv6":           {"GET", "http://[::1]:81/data/status", token, http.StatusOK},
		"another user":        {"GET", "http://127.0.0.1:81/data/status", "", http.StatusUnauthorized},
		"a wrong guess":       {"GET", "http://127.0.0.1:81/data/devices", token[1:], http.StatusUnauthorized},
		"a rebound name":      {"GET", "http://rebound.test:81/data/status", token, http.StatusMisdirectedRequest},
		"a look-alike's page": {"GET", "http://127.0.0.1.rebound.test/", "", http.StatusMisdirectedRequest},
		"a write":             {"POST", "http://127.0.0.1:81/data/status", token, http.StatusMethodNotAllowed},
		"a bad position":      {"GET", "http://127.0.0.1:81/data/log?from=-1", token, http.StatusUnprocessableEntity},
	} {
		r := httptest.NewRequestWithContext(t.Context(), c.method, c.url, nil)
		r.Header.Set("Authorization", "Bearer "+c.token)
		w := httptest.NewRecorder()
		Handler(new(coop), token).ServeHTTP(w, r)
		if leaked := strings.Contains(w.Body.String(), "clinic"); w.Code != c.want || leaked != (c.want == http.StatusOK) {
			t.Errorf("%s: got %d, with data: %v; want %d", name, w.Code, leaked, c.want)
		}
	}
}
