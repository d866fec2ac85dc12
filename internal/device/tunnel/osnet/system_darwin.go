package osnet

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
)

const (
	defaultName = "utun"
	// resolverDir holds a file for each suffix. One that a crash leaves affects only the mesh's names.
	resolverDir = "/etc/resolver"
)

func explainTUN(err error) error { return err }

func (d *device) setAddress(old, next netip.Addr) error {
	if !next.IsValid() {
		return run("ifconfig", d.name, "inet", old.String(), "-alias")
	}
	return run("ifconfig", d.name, "inet", single(next).String(), next.String(), "up")
}

func (d *device) route(verb string, prefix netip.Prefix) error {
	return run("route", "-q", "-n", verb, "-inet", prefix.String(), "-interface", d.name)
}

func (n *names) set(z zone) error {
	if err := n.forget(); err != nil || !z.Server.IsValid() {
		return err
	}
	if err := os.MkdirAll(resolverDir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(resolverDir, z.Suffix), fmt.Appendf(nil, "nameserver %s\n", z.Server), 0o644)
}

func (n *names) forget() error {
	if !n.applied.Server.IsValid() {
		return nil
	}
	if err := os.Remove(filepath.Join(resolverDir, n.applied.Suffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
