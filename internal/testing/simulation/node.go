package simulation

import (
	"math/rand/v2"

	"puddlewick.example/puddlewick/protocol/types"
)

// nodeMachine is one node's disk and its current process.
type nodeMachine struct {
	*machine
	current *nodeProcess // nil while the node is down
	image   diskImage
	// corruptsResponses flips a bit in each response with data that the node sends.
	corruptsResponses bool
	// The next three faults apply to what the node sends on links to other members.
	forgesSums, losesForeignFrames, sendsOnlyCertificates bool
}

// diskImage is a disk with what the node has promised to keep on it (NODE-STORE-2).
type diskImage struct {
	disk Disk // nil stands for an empty one
	// mayHaveSynced is false only if the store cannot have the record of SYNC-READY-2.
	mayHaveSynced    bool
	finalized        *block
	finalizedHorizon types.Position
	// bestOffer is the best-ranked block that the node has offered to a signer, or nil.
	bestOffer *block
	// certified is the latest block that the node has reported to a signer as certified, or nil.
	certified *block
}

// nodeProcess connects one instance of the adapter to the network and to the checks.
type nodeProcess struct {
	*process
	owner   *nodeMachine
	adapter Node
	host    *Host

	sessions    [maxNodeCount]*session
	grid        [maxNodeCount]gridPeer
	signerLinks map[int]*signerLink
	// seenUntilMs is gossipsub's seen cache, by topic and data.
	seenUntilMs map[string]int64
	// bannedUntilMs and hasCorruptResponse are by peer.
	bannedUntilMs      [maxNodeCount]int64
	hasCorruptResponse [maxNodeCount]bool

	view                 Observation
	certifiedAtStart     *block
	hasReportedCertified bool
	syncMonitor
}

func (m *nodeMachine) startProcess() {
	w := m.world
	if m.image.disk == nil {
		disk, err := w.options.NewDisk(w.scratchDirectory)
		if err != nil {
			w.reportViolation("FATAL", "create the disk of %s: %v", m.name, err)
			return
		}
		m.image = diskImage{disk: disk, finalized: w.history.genesis}
	}
	n := &nodeProcess{process: m.newProcess(), owner: m, signerLinks: map[int]*signerLink{}, seenUntilMs: map[string]int64{}}
	n.host, n.syncStartMs, n.certifiedAtStart = &Host{node: n}, w.nowMs, m.image.certified
	m.image.mayHaveSynced = m.image.mayHaveSynced || n.getClockSlot() < 0
	adapter, err := w.options.NewNode(Environment{
		Genesis: w.genesisBytes, GenesisRoot: w.chain.GenesisRoot, Index: m.index, Peers: w.peers,
		Disk: m.image.disk, Host: n.host, Seed: w.random.Uint64(), Logger: w.newLogger(m.name),
	})
	if err != nil {
		w.reportViolation("FATAL", "start %s: %v", m.name, err)
		return
	}
	n.adapter, m.current = adapter, n
	n.callAdapter(func() {})
	n.checkRecoveredHead()
	n.scheduleTick()
}

// takeSnapshot returns what a power loss would leave of the node's disk.
func (m *nodeMachine) takeSnapshot() diskImage {
	image := m.image
	if image.disk != nil {
		var err error
		// A separate generator keeps the schedule independent of how many values the disk draws.
		image.disk, err = image.disk.Snapshot(rand.New(rand.NewPCG(m.world.random.Uint64(), 0)))
		if err != nil {
			m.world.reportViolation("FATAL", "snapshot the disk of %s: %v", m.name, err)
		}
	}
	return image
}

func (m *nodeMachine) crashProcess() {
	n := m.current
	m.image, m.current = m.takeSnapshot(), nil
	n.markCrashed()
	n.adapter.Close()
}

func (m *nodeMachine) pauseProcess() { m.current.isPaused = true }

func (m *nodeMachine) resumeProcess() { m.current.resumeActions(m.current.handleTick) }

func (n *nodeProcess) getHorizon() types.Position {
	return types.DecodePosition(n.view.FinalizedHorizon)
}

func (n *nodeProcess) getClockSlot() int64 { return n.world.chain.Config.SlotAt(n.getUnixMs()) }

// scheduleTick aligns ticks with the node's own clock, so that one falls on the start of each slot.
func (n *nodeProcess) scheduleTick() {
	n.world.scheduleAction(tickMs-n.getUnixMs()%tickMs, func() {
		if n.isResponsive() {
			n.handleTick()
		}
		if !n.isCrashed {
			n.scheduleTick()
		}
	})
}

func (n *nodeProcess) handleTick() {
	n.callAdapter(n.adapter.Tick)
	n.checkReturnToSyncing()
}

// callAdapter runs a function of the adapter, checks the node's new view, and then executes its outputs.
func (n *nodeProcess) callAdapter(function func()) {
	function()
	previous := n.view
	n.view, n.wasReady = n.adapter.Observe(), previous.State == Ready
	if n.view.State != previous.State || n.view.HeadRoot != previous.HeadRoot || n.view.FinalizedRoot != previous.FinalizedRoot {
		n.world.writeTrace("%s state=%d head=%s finalized=%s horizon=%d", n.name, n.view.State,
			n.world.history.describeBlock(n.view.HeadRoot), n.world.history.describeBlock(n.view.FinalizedRoot), n.view.FinalizedHorizon)
	}
	if n.checkView() {
		n.checkSyncState()
	}
	for _, output := range n.host.takeOutputs() {
		if n.world.violation == nil {
			output()
		}
	}
	if n.view.State != Ready {
		n.closeLinks()
	} else if !n.wasReady {
		n.dialLinks()
	}
}

func (n *nodeProcess) getHead() types.BlockHeader {
	return n.world.history.blocks[n.view.HeadRoot].header
}
