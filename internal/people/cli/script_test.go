package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding/unicode"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"qmesh": func() { os.Exit(Main()) }})
}

// TestScripts runs real commands against real daemons on loopback.
func TestScripts(t *testing.T) {
	t.Parallel()
	params := scriptParams(t)
	params.Dir = "testdata/script"
	testscript.Run(t, params)
}

func scriptParams(t *testing.T) testscript.Params {
	// Left to itself, testscript keeps this folder if -run passes over a script. A test's own is too long for a socket's name.
	root, err := os.MkdirTemp("", "scripts")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(root) })
	return testscript.Params{
		Condition: func(name string) (bool, error) {
			if name != "root" {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			return os.Geteuid() == 0, nil
		},
		WorkdirRoot:         root,
		RequireExplicitExec: true,
		Setup:               setUpScript,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"await": awaitOutput, "capture": captureOutput, "get": httpGet, "knock": knock, "mangle": mangleFile,
		},
	}
}

// Scripts take ports below the range from which the kernel gives them to other
// tests, since a port is free between being chosen and being used. Each holds the
// port above its own, which keeps off another run of these tests on the machine.
const firstPort = 7000

var portsTaken atomic.Int32

// setUpScript gives a script the addresses $ADDR1 to $ADDR4, and a state
// directory that commands use unless told otherwise.
func setUpScript(env *testscript.Env) error {
	env.Setenv("QMESH_STATE", "gateway")
	env.Setenv("GOMAXPROCS", "2")
	for i := 1; i <= 4; {
		port := firstPort + 2*portsTaken.Add(1)
		claim, err := new(net.ListenConfig).Listen(context.Background(), "tcp", fmt.Sprint("127.0.0.1:", port+1))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			return err
		}
		env.Defer(func() { _ = claim.Close() })
		l, err := new(net.ListenConfig).Listen(context.Background(), "tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			continue
		}
		defer l.Close()
		if udp, err := new(net.ListenConfig).ListenPacket(context.Background(), "udp", l.Addr().String()); err == nil {
			defer udp.Close()
			env.Setenv(fmt.Sprint("ADDR", i), l.Addr().String())
			i++
		}
	}
	return nil
}

func retry(ts *testscript.TestScript, try func() error) {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			ts.Check(err)
			return
		}
	}
}

// await PATTERN COMMAND... repeats a command until it succeeds with matching output.
func awaitOutput(ts *testscript.TestScript, _ bool, args []string) {
	want := regexp.MustCompile("(?m)" + args[0])
	retry(ts, func() error {
		if err := ts.Exec(args[1], args[2:]...); err != nil || want.MatchString(ts.ReadFile("stdout")) {
			return err
		}
		return fmt.Errorf("no output matched %s", want)
	})
}

// capture NAME [PATTERN] sets a variable to the last output, or to a pattern's group in it.
func captureOutput(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(append(args, `^(.+)\n$`)[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("nothing to capture")
	}
	ts.Setenv(args[0], match[1])
}

// get URL prints a page.
func httpGet(ts *testscript.TestScript, _ bool, args []string) {
	retry(ts, func() error {
		req, err := http.NewRequestWithContext(context.Background(), http.MethodGet, args[0], nil)
		ts.Check(err)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		_, err = io.Copy(ts.Stdout(), resp.Body)
		return err
	})
}

// knock ADDRESS opens a TCP connection, and waits until the other end closes it.
func knock(ts *testscript.TestScript, _ bool, args []string) {
	c, err := new(net.Dialer).DialContext(context.Background(), "tcp", args[0])
	if errors.Is(err, syscall.ECONNRESET) {
		return
	}
	ts.Check(err)
	defer c.Close()
	_, _ = io.Copy(io.Discard, c) // a reset ends it too
}

// mangle HOW FROM TO copies a file as mail, Notepad or an accident would leave it.
func mangleFile(ts *testscript.TestScript, _ bool, args []string) {
	text := ts.ReadFile(args[1])
	switch args[0] {
	case "mail":
		text = "Here it is:\r\n\r\n" + regexp.MustCompile(`.{1,50}`).ReplaceAllString(strings.TrimSpace(text), "> $0\r\n") + "\r\nThanks\r\n"
	case "reply": // above whatever TO holds
		earlier, _ := os.ReadFile(ts.MkAbs(args[2]))
		text = "[02:10] Ann: " + text + "Thanks, Ann\n-- \nAnn\n> " + strings.ReplaceAll(string(earlier), "\n", "\n> ")
	case "utf16":
		var err error
		text, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		ts.Check(err)
	case "cut":
		text = text[:len(text)-9]
	default: // the offset of a bit to flip, from the end
		n, err := strconv.Atoi(args[0])
		ts.Check(err)
		data := []byte(text)
		data[len(data)-n] ^= 1
		text = string(data)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[2]), []byte(text), 0o600))
}
