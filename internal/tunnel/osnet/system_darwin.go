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

func (i *Interface) setAddress(plan Plan) error {
	if !plan.Address.IsValid() {
		return run("ifconfig", i.name, "inet", i.applied.Address.String(), "-alias")
	}
	return run("ifconfig", i.name, "inet", single(plan.Address).String(), plan.Address.String(), "up")
}

func (i *Interface) route(verb string, prefix netip.Prefix) error {
	return run("route", "-q", "-n", verb, "-inet", prefix.String(), "-interface", i.name)
}

func (i *Interface) setResolver(plan Plan) error {
	if err := os.MkdirAll(resolverDir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(resolverDir, plan.Suffix), fmt.Appendf(nil, "nameserver %s\n", plan.Resolver), 0o644)
}

func (i *Interface) forgetResolver() error {
	if !i.applied.Resolver.IsValid() {
		return nil
	}
	if err := os.Remove(filepath.Join(resolverDir, i.applied.Suffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
