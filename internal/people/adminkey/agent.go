package adminkey

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/crypto/ssh/agent"

	"qmesh/internal/base/wire"
)

// An agentKey signs through ssh-agent. It connects for each signature, so it
// outlives a restart of the agent.
type agentKey struct {
	socket string
	public wire.Key
}

func findInAgent(socket string, public wire.Key) (agentKey, error) {
	k := agentKey{socket: socket, public: public}
	if k.socket == "" {
		return k, errors.New("SSH_AUTH_SOCK names no ssh-agent: start one, or give the private key file")
	}
	conn, err := k.dial()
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

func (k agentKey) dial() (net.Conn, error) {
	conn, err := net.Dial("unix", k.socket)
	if err != nil {
		return nil, fmt.Errorf("ssh-agent does not answer: %w", err)
	}
	return conn, nil
}

func (k agentKey) Public() wire.Key { return k.public }

func (k agentKey) Sign(message []byte) (wire.Sig, error) {
	conn, err := k.dial()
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
