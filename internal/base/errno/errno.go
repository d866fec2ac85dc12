// Package errno recognises a system's errors by their Unix names. On Windows the syscall package
// makes up numbers for those names, which no call ever returns, so errors.Is never matches them.
package errno

import (
	"errors"
	"slices"
	"syscall"
)

// Is reports whether err is one of the named errors, or this system's equivalent.
func Is(err error, names ...syscall.Errno) bool {
	number, ok := errors.AsType[syscall.Errno](err)
	return ok && slices.Contains(names, unixName(number))
}
