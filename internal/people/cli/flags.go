package cli

import (
	"errors"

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
	case text == "" && s.flag.Name != "reason":
		return errors.New("it is empty")
	}
	return s.Value.Set(text)
}

// dropNoValue has some commands, and those under them, refuse what a flag would drop.
func dropNoValue(commands []*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if f.Value.Type() == "string" {
				f.Value = single{f.Value, f}
			}
		})
		dropNoValue(cmd.Commands())
	}
	return commands
}
