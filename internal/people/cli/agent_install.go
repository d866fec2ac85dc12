package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"qmesh/internal/base/store"
	"qmesh/internal/people/adminkey"
)

// agentDropIn completes the packaged unit.
const agentDropIn = "/etc/systemd/system/qmesh-agent.service.d/key.conf"

// install has the packaged service run the agent. The key and its vote record stay where they are, so the seat keeps one record.
func (g *agent) install(ctx context.Context, desk bool) error {
	if g.state != serviceState || os.Geteuid() != 0 {
		return usagef("--install needs sudo, and the packaged service in %s", serviceState)
	}
	keyFile, err := realPath(g.keyFile)
	if err != nil {
		return err
	}
	if !plainArgument.MatchString(keyFile) {
		return usagef("a service cannot take the key at %.80q: move it and its record to a path with no spaces or quotes", keyFile)
	}
	credential, err := g.sealPassphrase(ctx, keyFile)
	if err != nil {
		return err
	}
	return g.startAgent(ctx, agentService{keyFile: keyFile, delegates: g.delegates, desk: desk, credential: credential})
}

func realPath(file string) (string, error) {
	file, err := filepath.Abs(file)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(file)
}

// An agentService is what the packaged unit lacks: the agent's flags, and the key's sealed passphrase.
type agentService struct {
	keyFile         string
	delegates, desk bool
	credential      []byte
}

func (a *app) startAgent(ctx context.Context, s agentService) error {
	if old, _ := os.ReadFile(agentDropIn); len(old) > 0 && !bytes.Contains(old, []byte("QMESH_KEY="+s.keyFile+" ")) {
		a.notef("WARNING: this machine's agent had another key, which no longer has an agent.")
	}
	unit := fmt.Appendf(nil, "# Written by qmesh's --install.\n[Service]\nEnvironment=QMESH_KEY=%s QMESH_DELEGATES=%t QMESH_TAPS=%t\nReadWritePaths=%s\n%s",
		s.keyFile, s.delegates, s.desk, filepath.Dir(s.keyFile), s.credential)
	if err := errors.Join(os.MkdirAll(filepath.Dir(agentDropIn), 0o755), store.WriteFile(agentDropIn, unit)); err != nil {
		return err
	}
	if err := errors.Join(systemctl(ctx, "enable", "qmesh-agent"), systemctl(ctx, "restart", "qmesh-agent")); err != nil { // enabling reads the unit again
		return err
	}
	a.notef("The agent runs as qmesh-agent.service. This machine can now unlock %s by itself, so encrypt its disk.", s.keyFile)
	return nil
}

// sealPassphrase checks the key's passphrase, and returns it as a unit's setting that only this machine can read. A service has no ssh-agent.
func (a *app) sealPassphrase(ctx context.Context, keyFile string) ([]byte, error) {
	var passphrase string
	key, err := adminkey.Open(keyFile, "", func() (_ []byte, err error) {
		passphrase, err = a.askSecret(ctx, "Passphrase for "+keyFile+": ")
		return []byte(passphrase), withNext(err, "type the key's passphrase")
	})
	if err == nil {
		err = key.Unlock()
	}
	if err != nil {
		return nil, err
	}
	return a.seal(ctx, passphrase)
}

func (a *app) seal(ctx context.Context, passphrase string) ([]byte, error) {
	// By default a TPM would refuse it after an update of Secure Boot's keys.
	seal := exec.CommandContext(ctx, "systemd-creds", "encrypt", "--tpm2-pcrs=", "--pretty", "--name=passphrase", "-", "-")
	seal.Stdin, seal.Stderr = strings.NewReader(passphrase+"\n"), a.Stderr
	credential, err := seal.Output()
	if err != nil {
		return nil, fmt.Errorf("sealing the passphrase with systemd-creds, which came with systemd 250: %w", err)
	}
	return credential, nil
}
