package staffpage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/reports"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
)

const token = "SECRET"

// A daemon has one site of 30 devices, and counts what it is asked to do.
type daemon struct {
	api.Reception
	mu         sync.Mutex
	connection api.Connection
	down       error
	acts       atomic.Int32
	// heard is the word of the other devices.
	heard atomic.Bool
	// cut is set while no other site answers.
	cut    atomic.Bool
	reason atomic.Pointer[string]
}

func (d *daemon) set(c api.Connection, down error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.connection, d.down = c, down
}

func (d *daemon) Connection(context.Context) (api.Connection, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.connection, d.down
}

func (d *daemon) Reportable(context.Context, string) ([]api.Reportable, error) {
	all := []api.Reportable{{Name: "odd", Owner: "<img src=x onerror=document.write(1)> José\u202e", Site: "clinic"}}
	for i := range 29 {
		all = append(all, api.Reportable{Name: fmt.Sprint("pc-", i), Site: "clinic"})
	}
	all[1].Reported, all[2].Removed = true, true
	return all, nil
}

func (d *daemon) Report(_ context.Context, q api.ReportQuery) (api.Filed, error) {
	d.acts.Add(1)
	if d.reason.Store(&q.Reason); strings.HasPrefix(q.Reason, "é") {
		return api.Filed{}, api.ErrSilent
	}
	return api.Filed{Report: api.Report{Device: "odd", Hash: wire.Hash{1}}}, nil
}

func (d *daemon) ImportOrders(context.Context, []string) (api.Outcome, error) {
	return api.Outcome{}, nil
}

func (d *daemon) ReadOrders(context.Context, []string) (api.Orders, error) {
	return api.Orders{Barred: []wire.Key{{2}}, Names: []string{"tablet"}}, nil
}

func (d *daemon) Confirm(_ context.Context, n api.News) (bool, error) {
	if n.At == api.Elsewhere && n.Report == (wire.Hash{}) {
		return !d.cut.Load(), nil
	}
	report := n.At == api.Elsewhere && n.Report == wire.Hash{1}
	removal := n.At == api.AtSite && slices.Equal(n.Barred, []wire.Key{{2}})
	return (report || removal) && d.heard.Load(), nil
}

func serve(t *testing.T) (*daemon, *httptest.Server) {
	t.Parallel()
	d := &daemon{connection: api.Connection{Name: "desk", Touch: api.TouchAll}}
	s := httptest.NewServer(Handler(d, token, func() {}))
	t.Cleanup(s.Close)
	return d, s
}

func TestThePageFollowsTheConnection(t *testing.T) {
	d, s := serve(t)
	tab := browser.Open(t)
	tab.Go(s.URL + "/#token=" + token)
	tab.See("This computer is desk", "in touch with the other sites")

	d.cut.Store(true)
	tab.See("No answer from the other sites")

	d.set(api.Connection{Touch: api.TouchSite}, nil)
	tab.Type("Name", "pc")
	tab.Click("Find")
	tab.See("Connected to this site only", "9 more match", "already reported", "already removed")
	tab.Type("Name", "jose")
	tab.Click("Find")
	tab.Miss("pc-1")
	tab.Click("odd")
	tab.See(`which belongs to <img src=x onerror=document.write(1)> José\u202e`)
	tab.Click("Report it to the admins")
	tab.See("Phone an admin now", "no other site has confirmed it")

	d.set(api.Connection{Touch: api.TouchAll, Refusal: "its lease has lapsed"}, nil)
	tab.See("Not connected", "Its lease has lapsed.")
	d.set(api.Connection{}, errors.New("no daemon"))
	tab.See("qmesh is not running")
	s.Close()
	tab.See("This page has closed")
}

// The device believes itself connected throughout, as it does for a while after its cable is pulled.
func TestThePageAwaitsAnotherDevicesWord(t *testing.T) {
	d, s := serve(t)
	tab := browser.Open(t)
	tab.Go(s.URL + "/#token=" + token)
	choose := func() {
		tab.Type("Name", "jose")
		tab.Click("Find")
		tab.Click("odd")
	}
	choose()
	tab.Type("Taken from the front desk", "left on the bus")
	tab.Click("Report it to the admins")
	tab.See("Phone an admin now")
	tab.Miss("on its way")
	browser.Read(tab, chromedp.Evaluate[string](`document.getElementById("message").value = "qmesh-order4:AAAA"`))
	tab.Click("Enter the removal")
	tab.See("Not finished", "has cut off tablet", "Leave this computer on")

	d.heard.Store(true)
	tab.See("You have reported odd", "on its way", "the site has confirmed")
	tab.Miss("Not finished")
	tab.Miss("Phone an admin now")
	if choose(); browser.Read(tab, chromedp.Evaluate[string](`document.getElementById("reason").value`)) != "" {
		t.Error("the last reason goes with the next device")
	}
}

func TestALongReasonAtAPausedDaemon(t *testing.T) {
	d, s := serve(t)
	tab := browser.Open(t)
	tab.Go(s.URL + "/#token=" + token)
	tab.Type("Name", "jose")
	tab.Click("Find")
	tab.Click("odd")
	tab.Type("Taken from the front desk", strings.Repeat("é", 120))
	tab.Click("Report it to the admins")
	tab.See("cannot say whether your report has gone")
	if got := *d.reason.Load(); got != strings.Repeat("é", reports.MaxReason/2) {
		t.Errorf("the box took %d bytes", len(got))
	}
}

func TestAnotherSiteCannotUseThePage(t *testing.T) {
	d, s := serve(t)
	var served atomic.Int32
	framed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Handler(d, token, func() { served.Add(1) }).ServeHTTP(w, r)
	}))
	defer framed.Close()
	// The other site is even given the token.
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		_, _ = fmt.Fprintf(w, `<body><script type="module">
			const url = %q, body = '{"device":"odd"}';
			const tries = await Promise.allSettled([
				fetch(url, {method: "POST", body, mode: "no-cors"}),
				fetch(url, {method: "POST", body, headers: {Authorization: "Bearer %s"}}),
				new Promise((onload) => document.body.append(Object.assign(document.createElement("iframe"), {src: %q, onload}))),
			]);
			setTimeout(() => document.body.append("tried"), 500);
		</script>`, s.URL+"/data/report", token, framed.URL+"/#token="+token)
	}))
	defer other.Close()
	tab := browser.Open(t, chromedp.Flag("host-resolver-rules", "MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	tab.Go(other.URL)
	tab.See("tried")

	tab.Go(strings.Replace(framed.URL, "127.0.0.1", "rebound.test", 1) + "/#token=" + token)
	tab.See("by its IP address")
	tab.Go(framed.URL + "/#token=guess")
	tab.See("This page has closed")
	if d.acts.Load() > 0 || served.Load() > 0 {
		t.Errorf("another site made %d reports, and had %d requests served", d.acts.Load(), served.Load())
	}
}

type importer struct {
	api.Reception
	orders api.Orders
	err    error
	heard  bool
}

func (i importer) ImportOrders(context.Context, []string) (api.Outcome, error) {
	return api.Outcome{}, i.err
}
func (i importer) ReadOrders(context.Context, []string) (api.Orders, error) { return i.orders, nil }
func (i importer) Confirm(context.Context, api.News) (bool, error)          { return i.heard, nil }

func TestARemovalIsDoneOnlyWhenNothingIsLeft(t *testing.T) {
	barred, replayed := []wire.Key{{1}}, fmt.Errorf("%w: held", wire.ErrReplayed)
	for _, c := range []struct {
		importer
		want string
	}{
		{importer{orders: api.Orders{Barred: barred}, heard: true}, "good"},
		{importer{orders: api.Orders{Barred: barred}}, "warn"},
		{importer{orders: api.Orders{Barred: barred, Short: 1}, heard: true}, "warn"},
		{importer{orders: api.Orders{Barred: barred, Unread: 1}, heard: true}, "warn"},
		{importer{orders: api.Orders{Barred: barred}, err: replayed, heard: true}, "good"},
		{importer{orders: api.Orders{Barred: barred}, err: replayed}, "warn"},
		{importer{orders: api.Orders{Short: 1}, err: replayed, heard: true}, "warn"},
		{importer{err: wire.ErrForged}, ""},
	} {
		if got, _ := (page{reception: c.importer}).removal(t.Context(), "qmesh-order4:AAAA"); got.Tone != c.want {
			t.Errorf("%+v gave %+v", c.importer, got)
		}
	}
}

func TestAHugeTextIsRefused(t *testing.T) {
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://127.0.0.1/data/removal", strings.NewReader(`"`+strings.Repeat("x", maxBody)+`"`))
	r.Header.Set("Authorization", "Bearer "+token)
	w := httptest.NewRecorder()
	if Handler(nil, token, func() {}).ServeHTTP(w, r); !strings.Contains(w.Body.String(), "paste only the message") {
		t.Errorf("it gave %d: %s", w.Code, w.Body)
	}
}
