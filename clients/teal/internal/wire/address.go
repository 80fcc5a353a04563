package wire

import (
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const maxWarnedAddresses = 1024

// IsDialable reports whether a node that advertises ownAddress may dial an IP address that another
// node has named (FORWARD-2). Otherwise a route could point it at its own machine's services.
func IsDialable(ownAddress []byte, target netip.Addr) bool {
	host, _, _ := net.SplitHostPort(string(ownAddress))
	own, _ := netip.ParseAddr(host)
	target = target.Unmap()
	isLocal := target.IsLoopback() || target.IsLinkLocalUnicast() || target.IsUnspecified()
	return !isLocal || own.IsLoopback() || strings.EqualFold(host, "localhost")
}

// VersionWarner logs the peers that lack this wire version (NET-VERSION-1). It is safe for concurrent use.
type VersionWarner struct {
	logger   *slog.Logger
	interval time.Duration
	warnedAt *lru.Cache[string, time.Time]
}

// NewVersionWarner returns a warner that names each address at most once an epoch.
func NewVersionWarner(config *types.Config, logger *slog.Logger) *VersionWarner {
	return &VersionWarner{logger, config.GetDuration(int64(config.SlotsPerEpoch)), lru.New[string, time.Time](maxWarnedAddresses)}
}

// Warn logs address unless it was logged recently.
func (w *VersionWarner) Warn(address string) {
	if at, _ := w.warnedAt.Get(address); time.Since(at) >= w.interval {
		w.warnedAt.Add(address, time.Now())
		w.logger.Warn("peer does not support wire version 2 (NET-VERSION-1)", "address", address)
	}
}
