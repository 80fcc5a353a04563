package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// The shape of a generated scenario. Its faults start in firstFaultSlot..lastFaultSlot, and quiet slots follow.
const (
	generatedSlotCount            = 80
	firstFaultSlot, lastFaultSlot = 8, 48
	maxFaultDurationSlots         = 20
	minGeneratedNodeCount         = 6
	generatedMemberCount          = 5
	generatedMaxTransfersPerBlock = 10_000
)

// GeneratorOptions selects a generated scenario.
type GeneratorOptions struct {
	Seed uint64
	// NodeCount, if 0, is one node of each client for each member if MemberCount is set, and otherwise drawn from 7 to 12.
	NodeCount int
	// MemberCount, if not 0, replaces generatedMemberCount, and makes the faulty nodes those of whole members.
	MemberCount  int
	SlotDuration time.Duration
	Clients      []string
}

// generator draws faults within the promises' assumptions (docs/promises.md).
type generator struct {
	*rand.Rand
	// inSlot draws what happens within slots. It is a second stream, so that a seed keeps its other faults.
	inSlot                 *rand.Rand
	slotMs                 int64
	nodeCount, memberCount int
	// Only faulty nodes equivocate, lose a signer record or a store, or have a wrong clock.
	// They hold less than a third of the stake.
	faulty, all []int
	client      string
	// clientCount decides whether one client can diverge: signers need two that agree.
	clientCount int
}

// Generate returns the text of a scenario file that depends only on options.
func Generate(options GeneratorOptions) ([]byte, error) {
	g := generator{Rand: rand.New(rand.NewPCG(options.Seed, 0)), memberCount: cmp.Or(options.MemberCount, generatedMemberCount), clientCount: len(options.Clients)}
	g.inSlot, g.slotMs = rand.New(rand.NewPCG(options.Seed, 1)), max(options.SlotDuration.Milliseconds(), 1)
	if options.MemberCount < 0 || options.MemberCount > types.MaxMembers {
		return nil, fmt.Errorf("members=%d, expected 1 to %d", options.MemberCount, types.MaxMembers)
	}
	drawnNodeCount := 7 + g.IntN(6)
	g.nodeCount = cmp.Or(options.NodeCount, options.MemberCount*g.clientCount, drawnNodeCount)
	if g.nodeCount < minGeneratedNodeCount || g.clientCount == 0 {
		return nil, fmt.Errorf("nodes=%d and clients=%q, expected at least %d nodes and one client", g.nodeCount, options.Clients, minGeneratedNodeCount)
	}
	g.all = g.Perm(g.nodeCount)
	g.faulty, g.client = g.all[:(g.nodeCount-1)/3], drawValue(g, options.Clients...)
	var memberFlag string
	if options.MemberCount != 0 {
		g.faulty, memberFlag = g.listFaultyMemberNodes(), fmt.Sprintf(" --members %d", g.memberCount)
		if len(g.faulty) == 0 {
			return nil, fmt.Errorf("members=%d and nodes=%d, expected a member with less than a third of the nodes", g.memberCount, g.nodeCount)
		}
	}
	clients := strings.Join(options.Clients, ",")
	version := types.LatestVersion
	intervalKey := fmt.Sprintf(", segment_interval: %dms", max(g.slotMs/(3+g.inSlot.Int64N(4)), 1))
	if options.Seed%5 == 0 {
		version, intervalKey = version-1, ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "# puddlewick scenario generate --seed %d --nodes %d%s --slot-duration %s --clients %s\n",
		options.Seed, g.nodeCount, memberFlag, options.SlotDuration, clients)
	fmt.Fprintf(&text, "network: {nodes: %d, clients: [%s], validators: %d, members: %d, accounts: 5000, slot_duration: %s, slots_per_epoch: 8, "+
		"slots_per_checkpoint: %d, max_transfers_per_block: %d, protocol_version: %d%s}\n",
		g.nodeCount, clients, 8*g.nodeCount, g.memberCount, options.SlotDuration, drawValue(g, 1, 1, 4, 8), generatedMaxTransfersPerBlock, version, intervalKey)
	fmt.Fprintf(&text, "slots: %d\nload: {rate: %d, seed: %d, unfunded_share: 0.02}\nfaults:\n", generatedSlotCount, drawValue(g, 20, 50, 100), options.Seed)
	slots := make([]int, 3+g.IntN(5))
	for index := range slots {
		slots[index] = g.drawSlot()
	}
	slices.Sort(slots)
	for _, slot := range slots {
		action, keys := g.drawFault(slot)
		if action != recording.Restart && slices.Contains(getActionRules()[action].optional, "after_ms") {
			keys += fmt.Sprintf(", after_ms: %d", g.inSlot.Int64N(g.slotMs))
		}
		fmt.Fprintf(&text, "  - {slot: %d, action: %s, %s}\n", slot, action, keys)
	}
	// These draws are last, so that a seed keeps the faults above.
	g.writeMemberFault(&text, options)
	if g.IntN(4) == 0 {
		fmt.Fprintf(&text, "  - {slot: %d, action: delay, delay_ms: %d, duration_slots: %d}\n",
			g.drawSlot(), options.SlotDuration.Milliseconds()*drawValue[int64](g, 1, 4, 12)/10, 1+g.IntN(maxFaultDurationSlots))
	}
	if version < types.LatestVersion {
		fmt.Fprintf(&text, "  - {slot: 1, action: schedule_upgrade, epoch: %d}\n", 2+g.IntN(5))
	} else {
		g.writeProposerFaults(&text)
	}
	_, err := Parse([]byte(text.String()), Overrides{})
	return []byte(text.String()), err
}

// listFaultyMemberNodes returns the nodes of as many members as hold less than a third of the stake
// together. A faulty node affects every signer of its member, because these use no other member's nodes.
func (g generator) listFaultyMemberNodes() (faulty []int) {
	// Node i belongs to member i mod memberCount, so the low indices of g.all are the members in random order.
	for _, member := range g.all {
		nodes := slices.DeleteFunc(slices.Clone(g.all), func(node int) bool { return node%g.memberCount != member })
		if 3*(len(faulty)+len(nodes)) < g.nodeCount {
			faulty = append(faulty, nodes...)
		}
	}
	return faulty
}

func (g generator) drawSlot() int { return firstFaultSlot + g.IntN(lastFaultSlot-firstFaultSlot+1) }

// writeProposerFaults interrupts four slots' proposers for up to two slots, and half of the time also the first backup.
func (g generator) writeProposerFaults(text *strings.Builder) {
	g.Rand = g.inSlot
	for range 4 {
		slot := g.drawSlot()
		for _, nodes := range []string{"proposer", "backup:1"}[:1+g.IntN(2)] {
			action := drawValue(g, "kill", "kill, process: signer", "kill, process: node", "pause", "pause, process: signer", "partition", "restart", "crash_after_lock")
			fmt.Fprintf(text, "  - {slot: %d, action: %s, nodes: %q, after_ms: %d, duration_ms: %d}\n", slot, action, nodes, g.Int64N(g.slotMs), 1+g.Int64N(2*g.slotMs))
		}
	}
}

// writeMemberFault writes nothing if every member has a third of the stake.
func (g generator) writeMemberFault(text *strings.Builder, options GeneratorOptions) {
	actions := []recording.Action{recording.ForgingAggregator, recording.LieToPeers, recording.LieToBanks, recording.CrashAfterLock}
	network := devnet.Options{NodeCount: g.nodeCount, MemberCount: uint64(g.memberCount), Clients: options.Clients}
	if options.MemberCount != 0 && network.HasOwnNodesOnly() {
		actions = append(actions, recording.LieToSigners)
	}
	if nodes := g.listWholeMemberNodes(); len(nodes) > 0 {
		fmt.Fprintf(text, "  - {slot: %d, action: %s, %s, duration_slots: %d}\n",
			g.drawSlot(), drawValue(g, actions...), g.drawNodes(nodes, g.nodeCount), 1+g.IntN(maxFaultDurationSlots))
	}
}

// listWholeMemberNodes returns the faulty nodes of as many members as hold less than a third of the
// stake together, because a node that lies speaks for its whole member.
func (g generator) listWholeMemberNodes() (nodes []int) {
	isFaultyMember, groupCount := map[int]bool{}, 0
	for _, node := range g.faulty {
		member := node % g.memberCount
		memberGroupCount := (g.nodeCount - member + g.memberCount - 1) / g.memberCount
		if !isFaultyMember[member] && 3*(groupCount+memberGroupCount) < g.nodeCount {
			isFaultyMember[member], groupCount = true, groupCount+memberGroupCount
		}
		if isFaultyMember[member] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func drawValue[T any](g generator, values ...T) T { return values[g.IntN(len(values))] }

// drawNodes returns the nodes key for a non-empty subset of candidates with at most maxCount elements.
func (g generator) drawNodes(candidates []int, maxCount int) string {
	var terms []string
	positions := g.Perm(len(candidates))[:1+g.IntN(min(maxCount, len(candidates)))]
	slices.SortFunc(positions, func(x, y int) int { return candidates[x] - candidates[y] })
	for _, position := range positions {
		terms = append(terms, strconv.Itoa(candidates[position]))
	}
	return fmt.Sprintf("nodes: %q", strings.Join(terms, ","))
}

func (g generator) drawFault(slot int) (recording.Action, string) {
	faulty, anyNodes := g.drawNodes(g.faulty, g.nodeCount), g.drawNodes(g.all, g.nodeCount)
	duration := fmt.Sprintf(", duration_slots: %d", 1+g.IntN(maxFaultDurationSlots))
	process := ", process: " + drawValue(g, "node", "signer", "both", "both")
	action := drawValue(g, recording.Kill, recording.Kill, recording.Pause, recording.Partition,
		recording.Partition, recording.Wipe, recording.Rollback, recording.ClockSkew,
		recording.Join, recording.Equivocate, recording.Diverge, recording.Restart,
		recording.SilentAggregator, recording.DishonestAggregator, recording.WithholdBlocks,
		recording.Censor, recording.CrashAfterRecord, recording.FullDisk, recording.CorruptStore, recording.TruncateStore)
	switch action {
	case recording.Kill, recording.Pause, recording.FullDisk:
		return action, anyNodes + duration + process
	case recording.Partition:
		return action, g.drawNodes(g.all, g.nodeCount/2) + duration
	case recording.Wipe, recording.CorruptStore, recording.TruncateStore:
		return action, faulty + process
	case recording.Rollback:
		return action, fmt.Sprintf("%s, snapshot_slot: %d%s", faulty, 1+g.IntN(slot-1), process)
	case recording.ClockSkew:
		return action, fmt.Sprintf("%s, offset_ms: %d%s", faulty, drawValue(g, -1, 1)*drawValue(g, 300, 1500, 4000, 20_000, 3_600_000), duration)
	case recording.Join:
		return action, fmt.Sprintf("count: %d", 1+g.IntN(3))
	case recording.Diverge:
		if g.clientCount < 3 {
			return g.drawFault(slot)
		}
		return action, "nodes: " + g.client + duration
	case recording.Restart:
		return action, "nodes: all, first: " + g.client + duration
	case recording.Censor:
		return action, fmt.Sprintf("%s, member: %d%s", faulty, g.IntN(g.memberCount), duration)
	case recording.CrashAfterRecord:
		return action, anyNodes + duration
	default:
		return action, faulty + duration
	}
}
