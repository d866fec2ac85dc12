package osdns

import "errors"

// macOS has no TUN interface, so its resolver is told nothing.

func (*Manager) set(zone) error { return errors.ErrUnsupported }
func (*Manager) forget() error  { return nil }
func (*Manager) intact() bool   { return true }
