package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
)

// directoryDropIn completes the packaged unit.
const directoryDropIn = "/etc/systemd/system/qmesh-directory.service.d/source.conf"

// install starts the timer only once the source has given a plan that a run would carry out.
func (y *staffSync) install(ctx context.Context) error {
	if y.state != serviceState || os.Geteuid() != 0 {
		return usagef("--install needs sudo, and the packaged service in %s", serviceState)
	}
	if y.source.csv == "-" || y.source.caFile == "-" || y.source.passwordFile == "-" {
		return usagef("a timer cannot read standard input")
	}
	keyFile, err := realPath(y.keyFile)
	if err != nil {
		return err
	}
	y.keyFile, y.dryRun = keyFile, true
	if err := y.run(ctx); err != nil && !y.sound {
		return err
	}
	if err := y.confirm(ctx, "Carry that out now, and then sync every 15 minutes without asking?"); err != nil {
		return err
	}
	credential, err := y.sealPassphrase(ctx, keyFile)
	if err != nil {
		return err
	}
	args := lists.Map(y.arguments(), func(arg string) string { return strings.ReplaceAll(unitWord(arg), "$", "$$") })
	unit := fmt.Appendf(nil, "# Written by qmesh's --install.\n[Service]\nReadWritePaths=%s\nExecStart=\nExecStart=%s %s\n%s",
		unitWord(filepath.Dir(keyFile)), directoryExec, strings.Join(args, " "), credential)
	if err := errors.Join(os.MkdirAll(filepath.Dir(directoryDropIn), 0o755), store.WriteFile(directoryDropIn, unit)); err != nil {
		return err
	}
	if err := errors.Join(systemctl(ctx, "enable", "qmesh-directory.timer"), systemctl(ctx, "restart", "qmesh-directory.timer")); err != nil { // enabling reads the unit again
		return err
	}
	y.notef("qmesh-directory.timer runs the sync now, and every 15 minutes. See 'journalctl -u qmesh-directory'. This machine can now unlock %s by itself.", keyFile)
	return nil
}

const directoryExec = `/bin/sh -c 'exec /usr/bin/qmesh directory sync --state /var/lib/qmesh --yes "$$@" <"$$CREDENTIALS_DIRECTORY/passphrase"' qmesh`

// unitWord quotes one word for systemd, which reads Go's escapes.
func unitWord(word string) string { return strings.ReplaceAll(strconv.Quote(word), "%", "%%") }
