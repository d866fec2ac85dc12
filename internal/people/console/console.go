// Package console serves a read-only web page about one device's view.
//
// Any local user can reach a loopback port, and so can any web page through the
// browser. So the data needs a secret token. The page reads it from the link's
// fragment and sends it as a header: a cookie would also go to every other port
// of the host, where another user may be listening.
package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

//go:embed web
var embedded embed.FS

// historyPage is how many entries one request returns.
const historyPage = 50

// A Device is the part of api.Service that the console can reach. None of it signs or imports.
type Device interface {
	audit.Device
	Status(ctx context.Context) (api.Status, error)
	Devices(ctx context.Context) ([]api.Device, error)
	Seen(ctx context.Context) (api.Seen, error)
	Log(ctx context.Context, q api.LogQuery) ([]api.Entry, error)
	Receipts(ctx context.Context, device string) (api.Receipts, error)
	Waiting(ctx context.Context) (signer.Situation, error)
	Barred(ctx context.Context) ([]Barred, error)
}

// Barred is a device that is cut off ahead of the log. An earlier one may have had its name.
type Barred struct {
	Name string   `json:"name"`
	Key  wire.Key `json:"key"`
}

// Assets returns the page's files, whose styles and elements other pages use too.
func Assets() fs.FS {
	web, err := fs.Sub(embedded, "web")
	if err != nil {
		panic(err) // the name is a constant
	}
	return web
}

// Handler serves the page and its data. The token must be too long to guess.
func Handler(d Device, token string) http.Handler {
	data := http.NewServeMux()
	data.Handle("/data/status", Answer(func(r *http.Request) (statusView, error) { return viewStatus(d.Status(r.Context())) }))
	data.Handle("/data/devices", Answer(func(r *http.Request) ([]deviceView, error) {
		all, err := d.Devices(r.Context())
		return viewDevices(all, r.FormValue("find")), err
	}))
	data.Handle("/data/seen", Answer(func(r *http.Request) (seenView, error) { return viewSeen(d.Seen(r.Context())) }))
	data.Handle("/data/waiting", Answer(func(r *http.Request) (signer.Situation, error) { return d.Waiting(r.Context()) }))
	data.Handle("/data/barred", Answer(func(r *http.Request) ([]Barred, error) { return d.Barred(r.Context()) }))
	data.Handle("/data/receipts", Answer(func(r *http.Request) (receiptsView, error) {
		return viewReceipts(d.Receipts(r.Context(), r.FormValue("device")))
	}))
	data.Handle("/data/rules", Answer(func(r *http.Request) (rulesView, error) {
		p, err := audit.Present(r.Context(), d)
		if err != nil {
			return rulesView{}, err
		}
		waiting, err := d.Waiting(r.Context())
		return viewRules(p, waiting, r.FormValue("find")), err
	}))
	data.Handle("/data/access", Answer((&inquirer{device: d}).ask))
	data.Handle("/data/log", Answer(func(r *http.Request) ([]api.Entry, error) {
		from, err := strconv.ParseUint(r.FormValue("from"), 10, 64)
		if err != nil {
			return nil, err
		}
		return d.Log(r.Context(), api.LogQuery{From: from, Limit: historyPage})
	}))

	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(Assets()))
	mux.Handle("GET /data/", NeedToken(token, data))
	return Guard(mux)
}

// Answer serves what get returns as JSON, and its error as text.
func Answer[T any](get func(*http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		v, err := get(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(v) // a browser that has gone needs no answer
	}
}

// NeedToken refuses a request that lacks the token. No other site can send that header, since the browser would first ask for leave.
func NeedToken(token string, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if token == "" || subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(w, "open the whole link that qmesh printed", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	}
}

// Guard refuses a request made to a DNS name, since whoever owns a name can point
// it at this port.
func Guard(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
			http.Error(w, "open this page by its IP address", http.StatusMisdirectedRequest)
			return
		}
		Isolate(w.Header(), "require-trusted-types-for 'script'")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	}
}

// Isolate keeps a page from loading or showing in any other. scripts is its policy on those.
func Isolate(h http.Header, scripts string) {
	h.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "+scripts)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
}
