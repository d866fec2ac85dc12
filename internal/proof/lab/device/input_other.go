//go:build !unix

package device

import "os"

func input() (*os.File, error) { return os.Stdin, nil }
