package adminkey

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/crypto/ssh/agent"

	"qmesh/internal/base/wire"
)

// An agentKey signs through ssh-agent. It connects for each signature, so it
// outlives a restart of the agent.
type agentKey struct {
	socket string
	public wire.Key
}

// An agent may be forwarded from a laptop that sleeps, or wait for a token to be touched.
// The vote record is locked during a signature, so no removal by this key can go ahead meanwhile.
var listPatience, signPatience = 5 * time.Second, 20 * time.Second

func findInAgent(socket string, public wire.Key) (agentKey, error) {
	k := agentKey{socket: socket, public: public}
	if k.socket == "" {
		return k, errors.New("SSH_AUTH_SOCK names no ssh-agent: start one, or give the private key file; sudo hides it unless given --preserve-env=SSH_AUTH_SOCK")
	}
	conn, err := k.dial(listPatience)
	if err != nil {
		return k, err
	}
	defer conn.Close()
	held, err := agent.NewClient(conn).List()
	if err != nil {
		return k, fmt.Errorf("ssh-agent did not list its keys: %w", err)
	}
	blob := sshKey(public).Marshal()
	if !slices.ContainsFunc(held, func(h *agent.Key) bool { return bytes.Equal(h.Blob, blob) }) {
		return k, errors.New("ssh-agent does not hold it: load it with `ssh-add`, or plug in the token")
	}
	return k, nil
}

func (k agentKey) dial(patience time.Duration) (net.Conn, error) {
	conn, err := net.DialTimeout("unix", k.socket, patience)
	if err != nil {
		return nil, fmt.Errorf("ssh-agent does not answer: %w", err)
	}
	return conn, conn.SetDeadline(time.Now().Add(patience))
}

func (k agentKey) Public() wire.Key { return k.public }

func (k agentKey) Sign(message []byte) (wire.Sig, error) {
	conn, err := k.dial(signPatience)
	if err != nil {
		return wire.Sig{}, err
	}
	defer conn.Close()
	sig, err := agent.NewClient(conn).Sign(sshKey(k.public), message)
	if err != nil {
		return wire.Sig{}, fmt.Errorf("ssh-agent did not sign: %w", err)
	}
	if len(sig.Blob) != len(wire.Sig{}) {
		return wire.Sig{}, fmt.Errorf("%w: ssh-agent gave a signature of %d bytes", wire.ErrMalformed, len(sig.Blob))
	}
	return wire.Sig(sig.Blob), nil
}
