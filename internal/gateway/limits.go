package gateway

import (
	"time"
)

// Limits bounds the work that callers can start.
type Limits struct {
	// RequestCount bounds the requests in progress. Each takes about 40 KiB while it waits.
	RequestCount int64
}

// DefaultLimits let 3,333 payments a second each wait 15 s for finality.
var DefaultLimits = Limits{RequestCount: 50_000}

// DefaultMaxQueuedCount is the outbox.Options.MaxQueuedCount that queues five minutes of those payments in a stall.
const DefaultMaxQueuedCount = 1_000_000

const (
	maxOrderBytes  = 4 << 10
	maxHeaderBytes = 16 << 10

	// At most maxLargeFileCount files above largeFileBytes are parsed at a time. Each can take 300 MiB.
	largeFileBytes    = 64 << 10
	maxLargeFileCount = 4

	// An HTTP/2 connection's receive window exceeds those of all its streams together. Otherwise the
	// unread bodies of files that wait for their turn would block the files that are being read.
	maxStreamCount        = 250
	streamWindowBytes     = 128 << 10
	connectionWindowBytes = (maxStreamCount + 1) * streamWindowBytes

	// An upload times out unless minProgressBytes arrive in each transferTimeout.
	minProgressBytes = 64 << 10

	// maxFeedReaderCount bounds the readers of /v1/incoming, each of which holds a page of blocks.
	maxFeedReaderCount = 64
	defaultPageSize    = 1000

	// maxLagSlots without a finality proof leave a page of credits complete and, before protocol version 3, the gateway healthy.
	maxLagSlots = 8

	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// transferTimeout bounds the transfer of a JSON body, and fileTimeout that of a report.
	transferTimeout = 30 * time.Second
	fileTimeout     = 10 * time.Minute
	// nodeTimeout bounds an answer that needs a node but no block, so that a caller can switch gateways.
	nodeTimeout = 5 * time.Second
	// pollTimeout ends a wait for credits before the usual 30 s timeout of proxies.
	pollTimeout = 25 * time.Second
	// shutdownTimeout is the time for requests in progress to write their errors.
	shutdownTimeout = 2 * time.Second
)
