package desk

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
	"qmesh/internal/people/passkey"
)

// Limits on what a browser sends.
const (
	maxSmall  = 4 << 10
	maxSigned = 32 << 20
)

type (
	call func(w http.ResponseWriter, r *http.Request) error
	// An adminCall answers a browser that has shown the token of its own key.
	adminCall func(w http.ResponseWriter, r *http.Request, admin wire.Key) error
)

func (d *Desk) routeCalls() {
	d.mux.Handle("GET /api/hello", d.handle(d.hello))
	d.mux.Handle("POST /api/pair", d.handle(d.pair))
	d.mux.Handle("GET /api/vault", d.handle(d.forBrowser(d.openVault)))
	d.mux.Handle("POST /api/vault", d.handle(d.forBrowser(d.keep)))
	d.mux.Handle("GET /api/state", d.handle(d.state))
	for pattern, c := range map[string]adminCall{
		"GET /api/snapshot": d.snapshot, "GET /api/answering": d.answering, "GET /api/log": d.lendLog, "POST /api/log": d.takeLog,
	} {
		d.mux.Handle(pattern, d.handle(d.forBrowser(d.ifEnrolled(c))))
	}
}

var (
	errUnknown   = errors.New("this browser is not paired with this desk; open the whole link that 'qmesh desk' printed")
	errNoMesh    = errors.New("the mesh is not running on your desk's machine; tell your IT lead")
	errNeedsLink = errors.New("your desk was restored from a backup, so it lets no browser in until you open its new link. Ask your IT lead for that")
)

func tokenOf(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (d *Desk) handle(c call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		switch err := c(w, r); {
		case errors.Is(err, errUnknown):
			http.Error(w, err.Error(), http.StatusUnauthorized)
		case errors.Is(err, errNeedsLink):
			http.Error(w, err.Error(), http.StatusLocked)
		case errors.Is(err, errNotEnrolled):
			http.Error(w, err.Error(), http.StatusForbidden)
		case errors.Is(err, errOvertaken), errors.Is(err, errRefused), errors.Is(err, errRestored):
			http.Error(w, wallet.Plainly(err), http.StatusConflict)
		case errors.Is(err, errUnrecorded):
			http.Error(w, err.Error(), http.StatusInsufficientStorage)
		case errors.Is(InPlainWords(err), errNoMesh):
			http.Error(w, errNoMesh.Error(), http.StatusServiceUnavailable)
		case err != nil:
			http.Error(w, wallet.Plainly(err), passkey.Status(err))
		}
	}
}

// InPlainWords returns a daemon's error as the page is to show it.
func InPlainWords(err error) error {
	if errors.Is(err, api.ErrNotRunning) || errors.Is(err, api.ErrSilent) {
		return errNoMesh
	}
	return err
}

func (d *Desk) forBrowser(c adminCall) call {
	return func(w http.ResponseWriter, r *http.Request) error {
		request, err := d.admit(r)
		if err != nil {
			return err
		}
		return c(w, r, request.Desk.Admin)
	}
}

// linkHeader carries the secret of the last link that a browser has opened.
const linkHeader = "Qmesh-Link"

// admit lets in the paired browser. After a restore, that must also show the new link once.
func (d *Desk) admit(r *http.Request) (Request, error) {
	request, ok := d.pairingDir.knows(tokenOf(r))
	if !ok {
		return Request{}, errUnknown
	}
	if !d.pairingDir.restored() {
		return request, nil
	}
	d.keeping.Lock()
	defer d.keeping.Unlock()
	switch {
	case AdminKey(string(d.pairingDir)) != request.Desk.Admin: // the link has just paired another
		return Request{}, errUnknown
	case !d.pairingDir.restored():
		return request, nil
	case !d.pairingDir.invited(r.Header.Get(linkHeader)):
		return Request{}, errNeedsLink
	}
	return request, d.pairingDir.readmit()
}

func (d *Desk) ifEnrolled(c adminCall) adminCall {
	return func(w http.ResponseWriter, r *http.Request, admin wire.Key) error {
		if err := d.serves(r.Context(), admin); err != nil {
			return err
		}
		return c(w, r, admin)
	}
}

// unlessHeld sends data, unless the browser has it.
func unlessHeld(w http.ResponseWriter, r *http.Request, data []byte, err error) error {
	if err == nil {
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(data)))
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}
	return err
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
	// Request and Key are empty until the browser is paired.
	Request string   `json:"request"`
	Key     wire.Key `json:"key,omitzero"`
	// Agent means that Key is at the agent. Otherwise Successor is the greeting of the agent's key, if the browser is paired with that too.
	Agent     bool      `json:"agent,omitempty"`
	Successor *greeting `json:"successor,omitempty"`
	// Retired means that Key was an admin's, and no longer is.
	Retired bool `json:"retired,omitempty"`
	// Signer changes with an upgrade, upon which an open page loads itself again.
	Signer string `json:"signer"`
	// Restored means that the link also lets the earlier key's browser back in.
	Restored bool `json:"restored,omitempty"`
}

func (d *Desk) hello(w http.ResponseWriter, r *http.Request) error {
	g := greeting{Admin: d.cfg.Admin, Log: d.log, Signer: d.signerTag()}
	switch s, err := d.seatOf(r); {
	case s.key() != wire.Key{}: // whether or not that is an admin's yet
		g.Request, g.Key, g.Agent = s.String(), s.key(), s.atAgent
		g.Retired = errors.Is(err, errRetired)
		if next := s.successor; next != nil {
			g.Successor = &greeting{Request: next.String(), Key: next.Desk.Admin}
		}
	case d.pairingDir.invited(tokenOf(r)):
		g.Restored = d.pairingDir.restored()
	default:
		return err
	}
	return answer(w, g, nil)
}

func (d *Desk) pair(w http.ResponseWriter, r *http.Request) error {
	if !d.pairingDir.invited(tokenOf(r)) {
		return errUnknown
	}
	var in struct {
		Key   wire.Key `json:"key"`
		Token string   `json:"token"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSmall)).Decode(&in); err != nil {
		return err
	}
	request, err := d.request(in.Key)
	if err = errors.Join(err, in.Key.Check(), d.checkAlone(r.Context())); err != nil {
		return err
	}
	if err := d.pairOnce(tokenOf(r), request, in.Token); err != nil {
		return err
	}
	d.cfg.Paired(request)
	return answer(w, request.String(), nil)
}

// request asks the admins to enrol a key at this desk.
func (d *Desk) request(key wire.Key) (Request, error) {
	here, err := d.cfg.Site.describe(key, d.device)
	return Request{Log: d.log, Name: d.cfg.Admin, Desk: here}, err
}

// pairOnce lets only the first of two browsers use a link.
func (d *Desk) pairOnce(link string, request Request, token string) error {
	d.keeping.Lock()
	defer d.keeping.Unlock()
	if !d.pairingDir.invited(link) {
		return errUnknown
	}
	return d.pairingDir.pair(request, token)
}

func (d *Desk) snapshot(w http.ResponseWriter, r *http.Request, _ wire.Key) error {
	data, err := d.cfg.Device.Export(r.Context(), api.Signing)
	return unlessHeld(w, r, data, err)
}

// answering lists the vouchers that could seal an entry now.
func (d *Desk) answering(w http.ResponseWriter, r *http.Request, _ wire.Key) error {
	l, err := d.ledger(r.Context())
	if err != nil {
		return err
	}
	answered, err := d.cfg.Device.Answering(r.Context(), signer.Choosers(l))
	return answer(w, answered, err)
}
