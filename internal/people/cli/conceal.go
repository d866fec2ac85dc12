package cli

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"unsafe"
)

// commandLine holds the strings that, on Unix, lie in the memory which ps shows.
var commandLine = slices.Clone(os.Args)

// conceal returns a copy of a flag's value, and overwrites the original if that is on the command line.
func conceal(value string) string {
	secret := strings.Clone(value)
	endsWithIt := func(arg string) bool {
		return strings.HasSuffix(arg, value) && unsafe.StringData(arg[len(arg)-len(value):]) == unsafe.StringData(value)
	}
	if slices.ContainsFunc(commandLine, endsWithIt) {
		copy(unsafe.Slice(unsafe.StringData(value), len(value)), bytes.Repeat([]byte{'*'}, len(value)))
	}
	return secret
}
