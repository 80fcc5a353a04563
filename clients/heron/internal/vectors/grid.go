package vectors

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func runCollector(in *input) (output object, err error) {
	key, period := toFixed[[32]byte](in.NodeKey, &err), grid.ComputeCollectorPeriod(int(in.NodeCount), int(in.MemberCount)-1)
	isCollector := make([]bool, len(in.Slots))
	for i, slot := range in.Slots {
		isCollector[i] = grid.IsCollector(key, period, uint64(slot))
	}
	return object{"collector_period": formatNumber(period), "is_collector": isCollector}, err
}

// gridNode is a vote pool on a chain that has only the genesis block. It implements grid.Chain.
type gridNode struct {
	*history
	pool                   *grid.Pool
	clock                  types.ManualClock
	committees             map[types.Root]*state.Committee
	bannedLinks, offenders []uint64
}

func (n *gridNode) FindCommittee(data *types.VoteData) *state.Committee {
	return n.committees[data.SetsRoot]
}

func (n *gridNode) GetHead() grid.Head { return grid.Head{Root: n.block.Root, State: n.state} }

func (n *gridNode) HasBlock(root types.Root) bool { return root == n.block.Root }

func getLinkKey(index uint64) (key types.EdKey) {
	binary.LittleEndian.PutUint64(key[:], index)
	return key
}

func runGrid(in *input) (object, error) {
	h, err := startHistory(in.Genesis)
	if err != nil {
		return nil, err
	}
	n := &gridNode{history: h, clock: types.ManualClock{UnixMs: h.rules.Config.SlotStartMs(0)},
		committees: map[types.Root]*state.Committee{h.state.Committee.Root: h.state.Committee}}
	n.pool = grid.NewPool(grid.Options{
		Rules: h.rules, Clock: &n.clock, Chain: n, Self: grid.Origin{Key: getLinkKey(math.MaxUint64), Member: uint64(in.Member)},
		Random: rand.New(rand.NewPCG(0, 0)),
	})
	for index, member := range in.LinkMembers {
		n.pool.OpenLink(grid.Origin{Key: getLinkKey(uint64(index)), Member: uint64(member)}, 1)
	}
	outputs := make([]object, len(in.Steps))
	for i := range in.Steps {
		outputs[i] = n.runStep(&in.Steps[i])
	}
	return object{"steps": outputs}, nil
}

func (n *gridNode) runStep(s *step) object {
	result := n.applyStep(s)
	n.pool.RunDuties()
	n.pool.RunTimers()
	actions, certificates, sums := n.pool.TakeActions(), []string{}, []string{}
	for _, ban := range actions.Bans {
		n.bannedLinks = append(n.bannedLinks, binary.LittleEndian.Uint64(ban.Origin.Key[:]))
	}
	for _, evidence := range actions.Evidence {
		n.offenders = append(n.offenders, evidence.First.GroupID)
	}
	for _, verified := range actions.Results {
		certificates = append(certificates, types.FormatHex(ssz.Marshal(verified.Certificate)))
	}
	for _, message := range actions.Messages {
		isAnswer := byte(s.Frame) == wire.KindSumRequest && message.Frame.Kind == wire.KindSum && message.To.Key == getLinkKey(uint64(s.Link))
		if isAnswer && len(sums) == 0 {
			sums = append(sums, types.FormatHex(message.Frame.Payload))
		}
	}
	return object{"result": result, "banned_links": formatSet(n.bannedLinks), "certificates": certificates, "sums": sums, "offenders": formatSet(n.offenders)}
}

func (n *gridNode) applyStep(s *step) string {
	switch {
	case s.ClockMs != nil:
		n.clock.Advance(time.Duration(int64(*s.ClockMs)-n.clock.UnixMs) * time.Millisecond)
		return "ok"
	case s.Sets != nil:
		return formatResult(ssz.DecodeThen(*s.Sets, func(sets *types.Sets) error {
			n.committees[ssz.Root(sets)] = state.NewCommittee(*sets)
			return nil
		}))
	}
	switch err := n.pool.HandleFrame(getLinkKey(uint64(s.Link)), wire.Frame{Kind: byte(s.Frame), Payload: s.Data}); {
	case err == nil || rule.GetCode(err) == rule.CodeBadVoteSignature:
		return "ok"
	case errors.Is(err, rule.ErrReject):
		return "violation:" + formatResult(err)
	default:
		return "drop:" + formatResult(err)
	}
}

func formatSet(values []uint64) []string {
	texts := []string{}
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		texts = append(texts, formatNumber(value))
	}
	return texts
}
