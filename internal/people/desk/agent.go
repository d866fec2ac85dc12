package desk

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
	"qmesh/internal/people/passkey"
)

// A desk keeps nothing for a key that is at an agent. The agent says which browsers may read the page, and the desk forwards their taps.

// A seat is the key that a browser answers for.
type seat struct {
	Request
	// atAgent means that the agent holds the key, and has lent its record.
	atAgent bool
	record  []byte
	// successor is the agent's key, while the browser's own has yet to be replaced by it.
	successor *Request
}

func (s seat) key() wire.Key { return s.Desk.Admin }

// seatOf returns the agent's seat if that is an admin's, and otherwise the browser's own. If neither is, it fails with one that the browser has.
func (d *Desk) seatOf(r *http.Request) (seat, error) {
	agents, errAgent := d.agentSeat(r)
	if errAgent == nil {
		return agents, nil
	}
	request, err := d.admit(r)
	if err == nil {
		err = d.serves(r.Context(), request.Desk.Admin)
	}
	if err != nil && !errors.Is(errAgent, passkey.ErrUnpaired) {
		return agents, errAgent
	}
	own := seat{Request: request}
	if agents.atAgent {
		own.successor = &agents.Request
	}
	return own, err
}

func (d *Desk) agentSeat(r *http.Request) (seat, error) {
	if d.cfg.Agent == nil {
		return seat{}, passkey.ErrUnpaired
	}
	lent, err := d.cfg.Agent.Seat(r.Context(), tokenOf(r))
	if err != nil {
		return seat{}, err
	}
	request, err := d.request(lent.Admin)
	if err != nil {
		return seat{}, err
	}
	return seat{Request: request, atAgent: true, record: lent.Record}, d.serves(r.Context(), lent.Admin)
}

// whose returns what a seat's cards are laid for.
func (d *Desk) whose(s seat) (wallet.Admin, error) {
	if s.atAgent {
		return wallet.Admin{Key: s.key(), Record: s.record, AtAgent: true}, nil
	}
	v, err := d.pairingDir.vault(s.key())
	return wallet.Admin{Key: s.key(), Record: v.Record}, err
}

func (d *Desk) routeAgent() {
	agent := d.cfg.Agent
	if agent == nil {
		return
	}
	d.mux.Handle("POST /api/agent/challenge", d.handle(forward(agent.Challenge)))
	d.mux.Handle("POST /api/agent/admit", d.handle(forward(agent.Admit)))
	d.mux.Handle("POST /api/agent/tap", d.handle(func(w http.ResponseWriter, r *http.Request) error {
		if _, err := d.agentSeat(r); err != nil {
			return err
		}
		return forward(d.tap)(w, r)
	}))
}

func (d *Desk) tap(ctx context.Context, proof passkey.Proof) (passkey.Outcome, error) {
	outcome, err := d.cfg.Agent.Tap(ctx, proof)
	if err == nil {
		_ = d.sound(ctx) // the next state reports a daemon that is down
	}
	return outcome, err
}

func forward[In, Out any](to func(context.Context, In) (Out, error)) call {
	return func(w http.ResponseWriter, r *http.Request) error {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, passkey.MaxCall)).Decode(&in); err != nil {
			return err
		}
		out, err := to(r.Context(), in)
		return answer(w, out, err)
	}
}
