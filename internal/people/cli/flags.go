package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A single is the value of a flag that takes one text. Left to itself, such a flag drops all
// but its last value, and takes an empty one, as from an unset variable, for no flag at all.
type single struct {
	pflag.Value
	flag *pflag.Flag
}

func (s single) Set(text string) error {
	switch {
	case s.flag.Changed && text != s.String():
		return errors.New("it is given twice, and takes one value")
	case blank(text) && s.flag.Name != "reason":
		return errEmptyFlag
	}
	return s.Value.Set(text)
}

// A several is the value of a flag that takes a list. Left to itself, such a flag takes an empty text for a list of nothing.
type several struct{ pflag.Value }

func (s several) Set(text string) error {
	if blank(text) {
		return errEmptyFlag
	}
	return s.Value.Set(text)
}

func blank(text string) bool { return strings.TrimSpace(text) == "" }

// checkNotBlank refuses an empty argument or state directory, as from an unset variable.
func (a *app) checkNotBlank(cmd *cobra.Command, args []string) error {
	if blank(a.state) {
		return errors.New("--state is empty")
	}
	if i := slices.IndexFunc(args, blank); i >= 0 && cmd.Name() != cobra.ShellCompRequestCmd {
		return fmt.Errorf("argument %d is empty", i+1)
	}
	return nil
}

var errEmptyFlag = errors.New("it is empty")

// dropNoValue has some commands, and those under them, refuse what a flag would drop.
// It leaves out those that start the daemon, since no slip in a service's settings may stop care.
func dropNoValue(commands []*cobra.Command) {
	for _, cmd := range commands {
		if cmd.Name() == "up" || cmd.Name() == "service" {
			continue
		}
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			switch f.Value.Type() {
			case "string", "int", "": // the last is that of a TextVar
				f.Value = single{f.Value, f}
			case "stringSlice", "stringArray":
				f.Value, f.DefValue = several{f.Value}, "" // or the help would show "[]"
			}
		})
		dropNoValue(cmd.Commands())
	}
}
