// Package signer runs a signer process: it connects the decision logic of package core to
// sockets, files and the system clock.
package signer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/core"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/internal/signer/store"
)

// ErrDuplicate reports that another process signs with this group's key.
var ErrDuplicate = errors.New("SIGNER-DUPLICATE-1: another copy of this signer is running")

// Options are the inputs of Run.
type Options struct {
	Config *signerconfig.File
	// Client is the signer's name/version in Hello.
	Client string
	Logger *slog.Logger
	Faults FaultOptions
	// StopRequests starts the handover when it delivers a value (SIGNER-STOP-1). It may be nil.
	StopRequests <-chan struct{}
}

// process executes a core's actions. One goroutine, that of Run, owns all its fields.
type process struct {
	config       *signerconfig.File
	logger       *slog.Logger
	core         *core.Core
	store        *store.Store
	signatureLog *store.SignatureLog // nil if there is none
	dialer       *dialer
	faults       *faultInjector
	startTime    time.Time

	links          map[int]*link // by node index
	events         chan linkEvent
	statusRequests chan chan core.Status
	goroutines     sync.WaitGroup
	// lastFailures is the latest logged error for each node, so that a retry does not repeat it.
	lastFailures map[int]string
}

// Run signs until ctx is cancelled or a handover has ended, and then returns nil. Any failure to write is returned at once.
func Run(ctx context.Context, options Options) (err error) {
	config := options.Config
	p := &process{config: config, logger: options.Logger, startTime: time.Now(),
		links: map[int]*link{}, events: make(chan linkEvent), statusRequests: make(chan chan core.Status), lastFailures: map[int]string{}}
	group, err := loadGroup(config)
	if err != nil {
		return err
	}
	p.faults, err = newFaultInjector(options.Faults, group.network.Config)
	if err != nil {
		return err
	}
	defer p.faults.stop()
	if err := config.CheckTrust(group.network.Config.IsDevelopment); err != nil {
		return err
	}
	p.dialer, err = newDialer(config, group.network, options.Client)
	if err != nil {
		return err
	}
	p.store, err = store.Open(config.DataDirectory, group.owner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.store.Close()) }()
	if config.SignatureLog != "" {
		p.signatureLog, err = store.OpenSignatureLog(config.SignatureLog)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.signatureLog.Close()) }()
	}
	if config.MetricsPort != 0 {
		server, err := (&monitor{config: config, genesisRoot: group.network.GenesisRoot, dialer: p.dialer, statusRequests: p.statusRequests}).startServer()
		if err != nil {
			return err
		}
		defer server.Close()
	}
	record := p.store.GetRecord()
	p.core = core.New(core.Config{
		Chain: group.network.Config, GenesisRoot: group.network.GenesisRoot, GroupID: *config.GroupID, Key: group.key,
		RequiredClients: config.RequiredClients, Nodes: config.Nodes, Logger: options.Logger,
	}, record)
	p.logger.Info("signer started", "group_id", *config.GroupID, "public_key", group.owner.GroupKey, "required_clients", config.RequiredClients,
		"last_block_slot", record.LastBlockSlot, "last_vote_slot", record.LastVoteSlot, "lock_slot",
		record.LockPosition.GetSlot(), "lock_position", record.LockPosition)
	if group.network.Config.IsDevelopment {
		p.logger.Warn("this is a development network: its keys are public")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer p.goroutines.Wait()
	defer cancel()
	return p.runEventLoop(ctx, options.StopRequests)
}

func (p *process) readTime() core.Time {
	now := time.Now()
	return core.Time{UnixMs: now.UnixMilli() + p.faults.getClockOffsetMs(), MonotonicMs: now.Sub(p.startTime).Milliseconds()}
}

func (p *process) runEventLoop(ctx context.Context, stopRequests <-chan struct{}) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	p.faults.applyFaults(p)
	for !p.core.IsHandoverComplete() {
		var actions []core.Action
		select {
		case <-ctx.Done():
			return nil
		case <-stopRequests:
			actions = p.core.HandleStopRequest(p.readTime())
		case <-timer.C:
			actions = p.core.HandleTimer(p.readTime())
		case event := <-p.events:
			actions = p.handleLinkEvent(event)
		case answer := <-p.statusRequests:
			actions = p.core.HandleTimer(p.readTime())
			answer <- p.core.GetStatus()
		case <-p.faults.getTicks():
			isChanged := p.faults.reloadFile(p)
			if isChanged {
				actions = p.core.HandleTimer(p.readTime())
			}
		}
		if err := p.executeActions(ctx, actions); err != nil {
			return err
		}
		if len(actions) > 0 {
			runtime.Gosched() // The links write their queued frames first, because the process has one processor.
			p.core.PrecomputeFinalizeVote()
		}
		timer.Reset(time.Until(p.startTime.Add(time.Duration(p.core.GetWakeTimeMs()) * time.Millisecond)))
	}
	return nil
}

func (p *process) handleLinkEvent(event linkEvent) []core.Action {
	node := event.link.node
	switch {
	case p.links[node] != event.link:
		return nil // The core has closed that link.
	case event.err != nil:
		p.closeLink(node)
		if text := event.err.Error(); text != p.lastFailures[node] {
			p.lastFailures[node] = text
			p.logger.Warn("connection failed", "node", p.config.Nodes[node].String(), "error", text)
		}
		return p.core.HandleDisconnected(p.readTime(), node)
	case event.hello != nil:
		return p.core.HandleConnected(p.readTime(), node, event.hello)
	default:
		delete(p.lastFailures, node)
		return p.core.HandleMessage(p.readTime(), node, event.message)
	}
}

// executeActions also tells the core how long the writes among them took. No other action blocks.
func (p *process) executeActions(ctx context.Context, actions []core.Action) error {
	startTime, hasWritten := time.Now(), false
	for _, action := range actions {
		if err := p.executeAction(ctx, action); err != nil {
			return err
		}
		if _, isPersist := action.(core.Persist); isPersist {
			hasWritten = true
		}
	}
	if hasWritten {
		p.core.RecordWriteDuration(p.readTime(), time.Since(startTime).Milliseconds())
	}
	return nil
}

func (p *process) executeAction(ctx context.Context, action core.Action) error {
	switch action := action.(type) {
	case core.Dial:
		p.openLink(ctx, action.Node)
	case core.Close:
		p.closeLink(action.Node)
	case core.Send:
		frame, err := direct.EncodeFrame(action.Message)
		if err != nil {
			return err
		}
		for _, node := range action.Nodes {
			l := p.links[node]
			p.faults.deliverMessage(action.Message, func() { l.queueFrame(frame) })
		}
	case core.Persist:
		if err := p.store.Save(action.Record); err != nil {
			return err
		}
		p.faults.crashAfterRecord(action)
	case core.LogSignature:
		return p.logSignature(action)
	case core.Stop:
		return fmt.Errorf("%w: nodes report a vote by group %d for slot %d that this process did not sign",
			ErrDuplicate, action.Vote.GroupID, action.Vote.Vote.Data.Position.GetSlot())
	}
	return nil
}

func (p *process) logSignature(action core.LogSignature) error {
	if p.signatureLog == nil {
		return nil
	}
	entry := store.LogEntry{TimeMs: p.readTime().UnixMs, GroupID: *p.config.GroupID}
	if action.Header != nil {
		entry.SetBlock(action.Header)
	} else {
		entry.SetVote(action.Vote, action.VotedHeader)
	}
	for _, node := range action.Nodes {
		entry.Nodes = append(entry.Nodes, p.config.Nodes[node].PublicKey)
	}
	return p.signatureLog.Append(entry)
}
