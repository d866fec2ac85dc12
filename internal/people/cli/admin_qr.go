package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	qrcode "github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"

	"qmesh/internal/base/store"
)

// qrOptions say whether text goes out as a QR code, and where.
type qrOptions struct {
	draw bool
	png  string
}

func (o *qrOptions) pngFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.png, "png", "", "write the QR code to an image `FILE`")
}

// emit prints text that the tool made itself, as it is or as a QR code.
func (a *app) emit(text string, o qrOptions) error {
	if !o.draw && o.png == "" {
		_, err := io.WriteString(a.Stdout, text)
		return err
	}
	code, err := qrcode.New(strings.TrimSpace(text), qrcode.Low)
	if err != nil {
		return withNext(fmt.Errorf("%d bytes do not fit a QR code: %w", len(text), err), "send it as text")
	}
	if o.png != "" {
		if err := mayReplace(o.png, "image", func(start []byte) bool { return bytes.HasPrefix(start, []byte("\x89PNG")) }); err != nil {
			return err
		}
		const pixelsPerModule = 8
		image, err := code.PNG(-pixelsPerModule)
		if err != nil {
			return err
		}
		defer giveToCaller(o.png, a.Getenv)
		return store.WriteFile(o.png, image)
	}
	// The blocks are the light modules, so the colours are set for any theme.
	start, end := "", "\n"
	if _, ok := terminal(a.Stdout); ok {
		start, end = "\x1b[97;40m", "\x1b[0m\n"
	}
	for line := range strings.Lines(code.ToSmallString(false)) {
		if _, err := io.WriteString(a.Stdout, start+strings.TrimSuffix(line, "\n")+end); err != nil {
			return err
		}
	}
	return nil
}
