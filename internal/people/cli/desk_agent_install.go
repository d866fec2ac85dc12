package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/desk"
	"qmesh/internal/people/passkey"
)

// agentKeyDir holds the keys that "qmesh desk --install --agent" makes. It is root's alone, and outside the directory that the desk's user owns.
const agentKeyDir = "/var/lib/qmesh-agent"

// agentTakesTaps is in the unit of an agent that serves a desk.
const agentTakesTaps = "QMESH_TAPS=true"

// otherAgentsAdmin names any other admin who has a key there.
func otherAgentsAdmin(admin string) string {
	keys, _ := filepath.Glob(filepath.Join(agentKeyDir, "*.key")) // the pattern is well formed
	for _, key := range keys {
		if name := strings.TrimSuffix(filepath.Base(key), ".key"); name != admin {
			return name
		}
	}
	return ""
}

// passkeyStays fails if a passkey may be paired with an agent of this desk, and --new-browser would leave it so.
// Only whoever has the agent's key can shut that out, which the desk's command does when it installs the agent too.
func (a *app) passkeyStays(o deskOptions) error {
	if o.agent && o.install {
		return nil
	}
	const advice = "run this again with --install --agent, or without the package run 'qmesh agent pair'"
	stays := errors.New("the phone is NOT shut out, since its passkey is paired with an agent")
	if o.agent {
		return withNext(stays, advice)
	}
	traces := []string{passkey.Socket(agentSocketDir(a.state))}
	if a.state == serviceState {
		traces = append(traces, agentKeyDir)
		if unit, _ := os.ReadFile(agentDropIn); strings.Contains(string(unit), agentTakesTaps) {
			traces = append(traces, agentDropIn)
		}
	}
	for _, trace := range traces {
		if _, err := os.Lstat(trace); !errors.Is(err, fs.ErrNotExist) {
			return withNext(stays, advice+"; if that agent's key is retired, delete %s", trace)
		}
	}
	return nil
}

// installDesksAgent has the packaged agent hold an admin's key, which it makes the first time.
// It returns how to show the page's link, which pairs a passkey unless one works there and is to stay.
func (a *app) installDesksAgent(ctx context.Context, site *desk.Site, admin string, o deskOptions) (showLink func() error, _ error) {
	keyFile := filepath.Join(agentKeyDir, admin+".key")
	credential, err := a.sealedKey(ctx, keyFile, admin)
	if err != nil {
		return nil, err
	}
	public, err := adminkey.ReadPublic(keyFile + ".pub")
	if err != nil {
		return nil, err
	}
	file, link := passkey.File{KeyFile: keyFile, Admin: public.Key}, ""
	if o.afresh || !file.Paired(site.URL) {
		if link, err = file.Invite(site.URL); err != nil {
			return nil, err
		}
	}
	showLink = func() error {
		if err := awaitAgent(ctx, a.state); err != nil {
			return err
		}
		if link == "" {
			a.printf("%s", site.URL)
			return nil
		}
		return a.showInvitation(file, link)
	}
	return showLink, a.startAgent(ctx, agentService{keyFile: keyFile, delegates: o.delegates, desk: true, credential: credential})
}

// awaitAgent returns once the agent refuses a stranger, and so is ready for the phone.
func awaitAgent(ctx context.Context, state string) error {
	const patience = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for agent := passkey.NewClient(agentSocketDir(state)); wait.For(ctx, time.Second/10) == nil; {
		if _, err := agent.Seat(ctx, ""); errors.Is(err, passkey.ErrUnpaired) {
			return nil
		}
	}
	return withNext(errors.New("the agent has not started, though its service will keep trying"), "see 'journalctl -u qmesh-agent', and run this again")
}

// sealedKey makes a key unless there is one, under a passphrase that nobody sees. It returns that as only this machine can read it.
func (a *app) sealedKey(ctx context.Context, keyFile, admin string) ([]byte, error) {
	sealed := keyFile + ".sealed"
	if _, err := os.Lstat(keyFile); !errors.Is(err, fs.ErrNotExist) {
		credential, err := os.ReadFile(sealed)
		return credential, withNext(err, "restore it, or move %s away to make a new key", filepath.Dir(keyFile))
	}
	passphrase := rand.Text()
	credential, err := a.seal(ctx, passphrase)
	if err == nil {
		err = errors.Join(os.MkdirAll(filepath.Dir(keyFile), 0o700), store.WriteFile(sealed, credential))
	}
	if err == nil {
		_, err = adminkey.Generate(keyFile, admin, []byte(passphrase))
	}
	return credential, err
}
