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
		return errEmptyFlag
	}
	return s.Value.Set(text)
}

// A several is the value of a flag that takes a list. Left to itself, such a flag takes an empty text for a list of nothing.
type several struct{ pflag.Value }

func (s several) Set(text string) error {
	if text == "" {
		return errEmptyFlag
	}
	return s.Value.Set(text)
}

var errEmptyFlag = errors.New("it is empty")

// dropNoValue has some commands, and those under them, refuse what a flag would drop.
func dropNoValue(commands []*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			switch f.Value.Type() {
			case "string", "int":
				f.Value = single{f.Value, f}
			case "stringSlice":
				f.Value, f.DefValue = several{f.Value}, "" // or the help would show "[]"
			}
		})
		dropNoValue(cmd.Commands())
	}
	return commands
}
