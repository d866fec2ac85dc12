//go:build !linux

package disk

import "os"

func shutDown(string) error      { return ErrUnavailable }
func grow(*os.File, int64) error { return ErrUnavailable }
