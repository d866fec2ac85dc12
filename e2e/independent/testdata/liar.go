package cli

import (
	"os"
	"sync/atomic"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica/liar"
	"qmesh/internal/device/daemon"
)

// startLiar starts a daemon that lies as the lab's do, while the file "lie" exists. It passes on no news.
func startLiar(config daemon.Config) (*daemon.Daemon, error) {
	identity, err := store.LoadIdentity(config.Dir)
	if err != nil {
		return nil, err
	}
	var running atomic.Pointer[daemon.Daemon]
	lies := liar.New(wire.Scope{Log: identity.Invitation.Log}, identity.Key())
	lying := func() bool {
		_, err := os.Stat("lie")
		return err == nil && running.Load() != nil
	}
	config.Tamper.Incoming = func(from wire.Key, body []byte) []byte {
		if !lying() {
			return body
		}
		replies, handled := lies.Reply(from, body)
		for _, reply := range replies {
			running.Load().Inject(from, reply, true)
			config.Logger.Info("lied")
		}
		if handled {
			return nil
		}
		return body
	}
	config.Tamper.Outgoing = func(_ wire.Key, body []byte) []byte {
		if lying() {
			return nil
		}
		return body
	}
	d, err := daemon.Start(config)
	running.Store(d)
	return d, err
}
