//go:build !linux

package api

import "errors"

// SpareDir fails, since only Linux has a place for the socket of a state directory whose own disk cannot hold it.
func SpareDir(string) (string, error) { return "", errors.ErrUnsupported }
