package cli

import (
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
func (g *agent) install(ctx context.Context) error {
	if g.state != serviceState || os.Geteuid() != 0 {
		return usagef("--install needs sudo, and the packaged service in %s", serviceState)
	}
	keyFile, err := filepath.Abs(g.keyFile)
	if err == nil {
		keyFile, err = filepath.EvalSymlinks(keyFile)
	}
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
	unit := fmt.Appendf(nil, "# Written by 'qmesh agent --install'.\n[Service]\nEnvironment=QMESH_KEY=%s QMESH_DELEGATES=%t\nReadWritePaths=%s\n%s",
		keyFile, g.delegates, filepath.Dir(keyFile), credential)
	if err := errors.Join(os.MkdirAll(filepath.Dir(agentDropIn), 0o755), store.WriteFile(agentDropIn, unit)); err != nil {
		return err
	}
	if err := errors.Join(systemctl(ctx, "enable", "qmesh-agent"), systemctl(ctx, "restart", "qmesh-agent")); err != nil { // enabling reads the unit again
		return err
	}
	g.notef("The agent runs as qmesh-agent.service. This machine can now unlock %s by itself, so encrypt its disk.", keyFile)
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
	// By default a TPM would refuse it after an update of Secure Boot's keys.
	seal := exec.CommandContext(ctx, "systemd-creds", "encrypt", "--tpm2-pcrs=", "--pretty", "--name=passphrase", "-", "-")
	seal.Stdin, seal.Stderr = strings.NewReader(passphrase+"\n"), a.Stderr
	credential, err := seal.Output()
	if err != nil {
		return nil, fmt.Errorf("sealing the passphrase with systemd-creds, which came with systemd 250: %w", err)
	}
	return credential, nil
}
