package desk

import (
	"log/slog"
	"net/http"
	"time"

	"qmesh/internal/base/crowd"
)

// Limits on a desk's server, which anyone on the internet can reach.
const (
	maxConnections = 1024
	slowestPhone   = 5 * time.Minute
)

func newServer(h http.Handler) *http.Server {
	return &http.Server{
		Handler: h, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: slowestPhone, MaxHeaderBytes: 32 << 10,
		ReadTimeout: slowestPhone, WriteTimeout: slowestPhone, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo),
		ConnState: crowd.Limit(maxConnections, crowd.Site),
	}
}
