// Package core is the signer's decision logic (spec/signer.md, spec/segments.md, spec/polls.md). It performs no I/O,
// starts no goroutine and reads no clock, so that the program and a simulator drive the same code.
//
// The caller passes each event to a Handle method, and executes the returned actions in order.
// It calls HandleTimer once after New, and again whenever GetWakeTimeMs is reached. A Core is not
// safe for concurrent use. After a crash, the caller creates a new one from the last persisted record.
package core

import (
	"log/slog"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/types"
)

// Config is a signer's fixed input. Nodes and RequiredClients must pass signerconfig.File.Validate.
type Config struct {
	Chain           types.Config
	GenesisRoot     types.Root
	GroupID         uint64
	Key             *bls.SecretKey
	RequiredClients int
	// Nodes is in order of failover. Events and actions name a node by its index here.
	Nodes []signerconfig.Node
	// Logger may be nil.
	Logger *slog.Logger
}

// Time is one reading of both clocks. UnixMs may step; MonotonicMs never decreases and has any origin.
type Time struct {
	UnixMs      int64
	MonotonicMs int64
}

// Core is the state of one signer process.
type Core struct {
	config    Config
	publicKey types.BLSKey
	logger    *slog.Logger
	slotMs    int64

	// The next fields describe the event that is being handled.
	now        Time
	clockSlot  int64
	actions    []Action
	wakeTimeMs int64
	schedule   schedule

	lists []*failoverList
	// connections is in order of preference, with at most two for each list.
	connections []*connection
	agreedHead  *types.BlockHeader // the best-ranked agreed header, or nil

	// confirmedOffsetMs is the highest getClockOffsetMs that was confirmed (SIGNER-CLOCK-2).
	confirmedOffsetMs int64
	// isClockAhead is set from when the clocks of over a third of the stake are far behind (SIGNER-CLOCK-3).
	isClockAhead bool
	// earliestFence is nil until the round trips of SIGNER-FENCE-1 are complete, and then has the lowest clocks since.
	earliestFence *protection.FenceInput

	// startTimeMs is the monotonic time of the first event.
	startTimeMs int64

	protection protection.State
	// storedRecord is the latest that was persisted, or read at start-up.
	storedRecord       protection.Record
	lastVoteParentRoot types.Root
	pacing             pacing
	isFenced           bool
	// isLockLate is true if the latest early lock followed its deadline.
	isLockLate bool
	// inheritedVoteSlot is the highest slot in which an earlier process may have voted.
	inheritedVoteSlot uint64
	blockVotes        []*signedVote      // this process's votes of the last voteMemorySlots slots
	cachedSignature   *voteSignature     // nil before the first vote
	cachedRecentRoots *hashedRecentRoots // nil before the first offer
	isStopped         bool

	routes            []*routeState // one for each listed proposal slot
	lastRouteSequence uint64
	proposal          *proposal // the proposal in progress, or nil
	lastProposalSlot  uint64    // the slot of the latest proposal that was started
	publication       publication

	attempts []*attempt    // in ascending order
	promise  types.Attempt // the latest that the signer has answered
	ownPoll  ownPoll

	handover handover

	lastWrite diskWrite
	activity  Activity
	// lastVoteTimeMs is the monotonic time of the latest block vote, or else of the first event.
	lastVoteTimeMs int64
	warningTimesMs map[warningKey]int64

	faults faultState
}

// New returns a signer that starts from record, which is zero if none is stored.
func New(config Config, record protection.Record) *Core {
	logger := config.Logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return &Core{
		config:       config,
		publicKey:    config.Key.PublicKey(),
		logger:       logger,
		slotMs:       int64(config.Chain.SlotDurationMs),
		lists:        newFailoverLists(config.Nodes, int64(config.Chain.SlotDurationMs)),
		protection:   protection.NewState(record),
		storedRecord: record,

		confirmedOffsetMs: distantPastMs,
		lastVoteTimeMs:    distantPastMs,
		warningTimesMs:    map[warningKey]int64{},
	}
}

// HandleTimer handles the passing of time. Extra calls are harmless.
func (c *Core) HandleTimer(now Time) []Action {
	return c.handleEvent(now, func() {})
}

// HandleConnected reports that a Dial has completed the Hello exchange for this chain.
func (c *Core) HandleConnected(now Time, node int, hello *direct.Hello) []Action {
	return c.handleEvent(now, func() {
		if conn := c.findConnection(node); conn != nil && !conn.isEstablished {
			c.establishConnection(conn, hello)
		}
	})
}

// HandleDisconnected reports that a Dial has failed or that its connection has ended.
func (c *Core) HandleDisconnected(now Time, node int) []Action {
	return c.handleEvent(now, func() {
		if conn := c.findConnection(node); conn != nil {
			c.removeConnection(conn)
		}
	})
}

// HandleMessage handles a message from a connected node. The Core may retain it.
func (c *Core) HandleMessage(now Time, node int, message direct.Message) []Action {
	return c.handleEvent(now, func() {
		conn := c.findConnection(node)
		if conn == nil || !conn.isEstablished {
			return
		}
		conn.messageTimeMs = now.MonotonicMs
		err := c.dispatchMessage(conn, message)
		if err != nil {
			c.warnAboutNode(conn, "closing the connection after an invalid message", "error", err)
			c.closeConnection(conn)
		}
	})
}

// GetWakeTimeMs returns the monotonic time at which HandleTimer is due. Every event changes it.
func (c *Core) GetWakeTimeMs() int64 { return c.wakeTimeMs }

// handleEvent applies an event and then derives every decision from the resulting state.
func (c *Core) handleEvent(now Time, apply func()) []Action {
	c.now, c.clockSlot, c.actions = now, c.config.Chain.SlotAt(now.UnixMs), nil
	nextSlotStartMs := c.config.Chain.SlotStartMs(0) + (c.clockSlot+1)*c.slotMs
	c.wakeTimeMs = now.MonotonicMs + nextSlotStartMs - now.UnixMs
	if c.lastVoteTimeMs == distantPastMs {
		c.startTimeMs, c.lastVoteTimeMs = now.MonotonicMs, now.MonotonicMs
	}
	if !c.isStopped {
		apply()
	}
	if c.isStopped {
		return c.actions
	}
	usable := c.listUsableConnections()
	c.updateSchedule(usable)
	c.updatePacing(usable)
	c.updateAgreement(usable)
	c.confirmClock(usable)
	c.applyFence(usable)
	c.castVotes()
	c.advanceProposal()
	c.advancePolls()
	c.advanceFaults()
	for _, list := range c.lists {
		c.advanceFailover(list)
	}
	c.publishRoutes()
	c.sendDueSignerStatuses()
	c.warnAboutMissingVote()
	c.advanceHandover()
	return c.actions
}

// hasReached reports whether the monotonic clock has reached deadlineMs, and otherwise sets the timer for it.
func (c *Core) hasReached(deadlineMs int64) bool {
	if c.now.MonotonicMs >= deadlineMs {
		return true
	}
	c.setTimer(deadlineMs)
	return false
}

// setTimer makes HandleTimer due by deadlineMs. It lasts until the next event.
func (c *Core) setTimer(deadlineMs int64) { c.wakeTimeMs = min(c.wakeTimeMs, deadlineMs) }
