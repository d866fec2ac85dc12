package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/people/staff"
)

// staleAfter allows for an export that runs once a week.
const staleAfter = 8 * 24 * time.Hour

// A staffSource is a file or a server, as the flags give it.
type staffSource struct {
	csv                  string
	server               staff.Server
	caFile, passwordFile string
}

func (s *staffSource) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&s.csv, "csv", "", "read the staff from a `FILE` with a column \"owner\", or from standard input for -")
	flags.StringVar(&s.server.URL, "ldap", "", "read them from the server at this `URL`: ldaps://HOST, or ldap://HOST for StartTLS")
	flags.StringArrayVar(&s.server.Bases, "base", nil, "search under this `DN`; repeatable")
	flags.StringVar(&s.server.Bind, "bind", "", "sign in to the server as this `DN` or user")
	flags.StringVar(&s.passwordFile, "password-file", "", "the `FILE` that holds that user's password")
	flags.StringVar(&s.caFile, "ca", "", "trust only the certificates in this PEM `FILE`, and not the system's")
	flags.StringVar(&s.server.Filter, "filter", "", "count only the accounts that match this LDAP `FILTER` (default: all people)")
	flags.StringSliceVar(&s.server.Attributes, "attribute", nil, "the `NAME` of an attribute that owners are written as; repeatable (default: "+strings.Join(staff.DefaultAttributes, ", ")+")")
	cmd.MarkFlagsOneRequired("csv", "ldap")
	cmd.MarkFlagsRequiredTogether("ldap", "base")
	cmd.MarkFlagsRequiredTogether("bind", "password-file")
	for _, name := range []string{"ldap", "bind", "ca", "filter", "attribute"} {
		cmd.MarkFlagsMutuallyExclusive("csv", name)
	}
}

// arguments is the inverse of the flags.
func (s *staffSource) arguments() (args []string) {
	add := func(flag string, values ...string) {
		for _, value := range values {
			if value != "" {
				args = append(args, flag, value)
			}
		}
	}
	add("--ldap", s.server.URL)
	add("--base", s.server.Bases...)
	add("--bind", s.server.Bind)
	add("--filter", s.server.Filter)
	add("--attribute", s.server.Attributes...)
	for _, file := range [][2]string{{"--csv", s.csv}, {"--ca", s.caFile}, {"--password-file", s.passwordFile}} {
		if file[1] != "" {
			add(file[0], absolute(file[1]))
		}
	}
	return args
}

// changesAsItIsRead is true of a server, whose pages can miss an account that is moved meanwhile.
func (s *staffSource) changesAsItIsRead() bool { return s.csv == "" }

func (s *staffSource) read(ctx context.Context, a *app) (staff.List, error) {
	if s.csv != "" {
		return s.readFile(a)
	}
	server, err := s.complete(a)
	if err != nil {
		return staff.List{}, err
	}
	list, err := server.Read(ctx)
	if err != nil {
		return list, fmt.Errorf("reading the directory: %w", err)
	}
	return list, nil
}

func (s *staffSource) readFile(a *app) (list staff.List, _ error) {
	var saved time.Time
	if info, err := os.Stat(s.csv); err == nil && info.Mode().IsRegular() {
		saved = info.ModTime()
	}
	text, err := a.readText(s.csv)
	if err != nil {
		return list, err
	}
	list, unread, err := staff.ParseCSV(text, saved)
	if err != nil {
		return list, fmt.Errorf("%s: %w", s.csv, err)
	}
	if len(unread) > 0 {
		a.notef("These columns are not read: %s.", someOf(unread, 10))
	}
	return list, nil
}

// complete reads the server's files, and fills in the defaults.
func (s *staffSource) complete(a *app) (staff.Server, error) {
	server := s.server
	if server.Filter = cmp.Or(server.Filter, staff.DefaultFilter); len(server.Attributes) == 0 {
		server.Attributes = slices.Clone(staff.DefaultAttributes)
	}
	if s.passwordFile != "" {
		text, err := a.readText(s.passwordFile)
		if err != nil {
			return server, err
		}
		if server.Password = strings.TrimRight(text, "\r\n"); server.Password == "" {
			return server, fmt.Errorf("%s holds no password", s.passwordFile)
		}
	}
	if s.caFile != "" {
		text, err := a.readText(s.caFile)
		if err != nil {
			return server, err
		}
		if server.Roots = x509.NewCertPool(); !server.Roots.AppendCertsFromPEM([]byte(text)) {
			return server, fmt.Errorf("%s holds no certificate in PEM; on Windows, export it as \"Base-64 encoded X.509\"", s.caFile)
		}
	}
	return server, nil
}

// staleness complains of an export that has stopped, which would otherwise keep every later leaver unseen.
func staleness(l staff.List) error {
	if l.File == nil || l.File.Saved.IsZero() || time.Since(l.File.Saved) < staleAfter {
		return nil
	}
	return fmt.Errorf("the list was saved on %s, so it lacks whoever has left since; export it at least once a week", l.File.Saved.Format(time.DateOnly))
}
