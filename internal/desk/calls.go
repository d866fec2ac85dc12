package desk

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"qmesh/internal/api"
	"qmesh/internal/reports"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

// Limits on what a browser sends.
const (
	maxSmall  = 4 << 10
	maxSigned = 32 << 20
)

// A call answers a browser that has shown its token.
type call func(w http.ResponseWriter, r *http.Request) error

func (d *Desk) routeCalls() {
	d.mux.Handle("GET /api/hello", d.handle(d.hello))
	d.mux.Handle("POST /api/pair", d.handle(d.pair))
	for pattern, c := range map[string]call{
		"GET /api/snapshot": d.snapshot, "POST /api/import": d.take, "POST /api/dismiss": d.dismiss,
		"GET /api/progress": d.progress, "GET /api/holds": d.holds, "GET /api/receipts": d.receipts,
	} {
		d.mux.Handle(pattern, d.handle(d.forAdmin(c)))
	}
}

var errUnknown = errors.New("this browser is not paired with this desk; open the whole link that 'qmesh desk' printed")

func tokenOf(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (d *Desk) handle(c call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		switch err := c(w, r); {
		case errors.Is(err, errUnknown):
			http.Error(w, err.Error(), http.StatusUnauthorized)
		case errors.Is(err, errNotEnrolled):
			http.Error(w, err.Error(), http.StatusForbidden)
		case err != nil:
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		}
	}
}

func (d *Desk) forAdmin(c call) call {
	return func(w http.ResponseWriter, r *http.Request) error {
		request, ok := d.door.admits(tokenOf(r))
		if !ok {
			return errUnknown
		}
		if err := d.serves(r.Context(), request.Desk.Admin); err != nil {
			return err
		}
		return c(w, r)
	}
}

func answer[T any](w http.ResponseWriter, v T, err error) error {
	if err == nil {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(v) // a browser that has gone needs no answer
	}
	return err
}

type greeting struct {
	Admin string    `json:"admin"`
	Log   wire.Hash `json:"log"`
	// Request is empty until the browser is paired.
	Request string `json:"request"`
}

func (d *Desk) hello(w http.ResponseWriter, r *http.Request) error {
	g := greeting{Admin: d.cfg.Admin, Log: d.log}
	if request, ok := d.door.admits(tokenOf(r)); ok {
		g.Request = request.String()
	} else if !d.door.invited(tokenOf(r)) {
		return errUnknown
	}
	return answer(w, g, nil)
}

func (d *Desk) pair(w http.ResponseWriter, r *http.Request) error {
	if !d.door.invited(tokenOf(r)) {
		return errUnknown
	}
	var in struct {
		Key   wire.Key `json:"key"`
		Token string   `json:"token"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSmall)).Decode(&in); err != nil {
		return err
	}
	here, err := d.cfg.Site.describe(in.Key, d.device)
	if err = errors.Join(err, in.Key.Check(), d.checkAlone(r.Context())); err != nil {
		return err
	}
	request := Request{Log: d.log, Name: d.cfg.Admin, Desk: here}
	if err := d.door.pair(request, in.Token); err != nil {
		return err
	}
	d.cfg.Paired(request)
	return answer(w, request.String(), nil)
}

// snapshot is not sent again if the browser has it, since it holds the whole membership.
func (d *Desk) snapshot(w http.ResponseWriter, r *http.Request) error {
	data, err := d.cfg.Device.Export(r.Context(), api.Signing)
	if err != nil {
		return err
	}
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(data)))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	return nil
}

func (d *Desk) take(w http.ResponseWriter, r *http.Request) error {
	outcome, err := d.cfg.Device.ImportFrom(r.Context(), http.MaxBytesReader(w, r.Body, maxSigned))
	if errors.Is(err, wire.ErrReplayed) || errors.Is(err, wire.ErrOlder) {
		err = nil // the log got there first
	}
	return answer(w, outcome, err)
}

func (d *Desk) dismiss(w http.ResponseWriter, r *http.Request) error {
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxSmall))
	if err != nil {
		return err
	}
	dismissal, err := wire.Decode[reports.Dismissal](data)
	if err != nil {
		return err
	}
	return d.cfg.Device.Dismiss(r.Context(), dismissal)
}

type report struct {
	api.Report
	Grounds string `json:"grounds"`
}

// progress is for showing only. The page signs nothing on its say-so.
type progress struct {
	signer.Situation
	Reports []report `json:"reports"`
	// Linked is false if the desk reaches no other device.
	Linked bool `json:"linked"`
}

func (d *Desk) progress(w http.ResponseWriter, r *http.Request) error {
	l, err := d.cfg.Device.Ledger(r.Context())
	if err != nil {
		return err
	}
	status, err := d.cfg.Device.Status(r.Context())
	if err != nil {
		return err
	}
	p := progress{Situation: signer.Survey(l), Linked: len(status.Links) > 0 || status.Members == 1}
	open, err := d.cfg.Device.Reports(r.Context())
	for _, each := range open {
		p.Reports = append(p.Reports, report{each, each.Grounds()})
	}
	return answer(w, p, err)
}

func (d *Desk) holds(w http.ResponseWriter, r *http.Request) error {
	holds, err := d.cfg.Device.Holds(r.Context())
	return answer(w, holds, err)
}

// A cutOff counts the receipts for a removal.
type cutOff struct {
	Signed  int      `json:"signed"`
	Total   int      `json:"total"`
	Unheard []string `json:"unheard"`
}

func (d *Desk) receipts(w http.ResponseWriter, r *http.Request) error {
	got, err := d.cfg.Device.Receipts(r.Context(), r.FormValue("key"))
	return answer(w, cutOff{Signed: len(got.Signed), Total: len(got.Signed) + len(got.Missing), Unheard: got.Unheard}, err)
}
