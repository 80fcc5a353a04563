package runner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func runCollector(in *input) (object, error) {
	period, isCollector := grid.ComputeCollectorPeriod(uint64(in.NodeCount), uint64(in.MemberCount)), []bool{}
	for _, slot := range in.Slots {
		isCollector = append(isCollector, grid.IsCollector(types.EdKey(in.NodeKey), period, uint64(slot)))
	}
	return object{"collector_period": fmt.Sprint(period), "is_collector": isCollector}, nil
}

// isolatedGrid is a vote pool at genesis, and implements grid.Chain.
type isolatedGrid struct {
	network                *types.Network
	clock                  *clock.Manual
	view                   *chain.View
	committees             map[types.Root]*state.Committee
	pool                   *grid.Pool
	bannedLinks, offenders map[uint64]bool
}

func (g *isolatedGrid) GetView() *chain.View { return g.view }

func (g *isolatedGrid) GetCommittee(root types.Root) *state.Committee { return g.committees[root] }

func getLinkKey(index uint64) types.EdKey {
	key := types.EdKey{31: 1}
	binary.BigEndian.PutUint64(key[:], index)
	return key
}

func runGrid(in *input) (object, error) {
	genesis, err := startChain(in.Genesis)
	if err != nil {
		return nil, err
	}
	entry, committee := &chain.Entry{Header: genesis.block.Header, Root: genesis.block.Root}, genesis.state.Committee
	g := &isolatedGrid{
		network: genesis.Network, clock: clock.NewManual(genesis.GetSlotStart(0)), view: &chain.View{Head: entry, Finalized: entry, HeadState: genesis.state},
		committees: map[types.Root]*state.Committee{committee.Root: committee}, bannedLinks: map[uint64]bool{}, offenders: map[uint64]bool{},
	}
	g.pool = grid.New(grid.Options{Chain: g, Verifier: genesis.Verifier, Clock: g.clock, Random: rand.New(rand.NewPCG(0, 0)), Member: uint64(in.Member)})
	for index, member := range in.LinkMembers {
		g.pool.HandleLinkState(grid.Origin{Key: getLinkKey(uint64(index)), Member: uint64(member)}, 1)
	}
	outputs := []object{}
	for _, current := range in.Steps {
		result := g.runStep(&current)
		output := g.describeActions(uint8(current.Frame) == grid.KindSumRequest)
		output["result"] = result
		outputs = append(outputs, output)
	}
	return object{"steps": outputs}, nil
}

func (g *isolatedGrid) runStep(current *step) string {
	switch {
	case current.ClockMs != nil:
		previousSlot := g.network.GetSlotAt(g.clock.Now())
		g.clock.Set(time.UnixMilli(int64(*current.ClockMs)))
		if g.network.GetSlotAt(g.clock.Now()) != previousSlot {
			g.pool.HandleSlot(true)
		}
	case current.Sets != nil:
		sets, err := types.Decode[types.Sets](*current.Sets)
		if err != nil {
			return formatResult(err)
		}
		committee := state.NewCommittee(*sets)
		g.committees[committee.Root] = committee
	default:
		err := g.pool.HandleFrame(getLinkKey(uint64(current.Link)), uint8(current.Frame), current.Data)
		if errors.Is(err, wire.ErrInvalid) {
			return "violation:" + formatResult(err)
		} else if err != nil {
			return "drop:" + formatResult(err)
		}
	}
	g.pool.HandleTimer()
	return "ok"
}

func (g *isolatedGrid) describeActions(isSumRequest bool) object {
	certificates, sums := []types.Bytes{}, []types.Bytes{}
	for _, action := range g.pool.TakeActions() {
		switch action := action.(type) {
		case grid.BanOrigin:
			g.bannedLinks[binary.BigEndian.Uint64(action.Origin.Key[:])] = true
		case grid.PublishEvidence:
			g.offenders[action.Evidence.First.GroupID] = true
		case grid.DeliverCertificate:
			certificates = append(certificates, types.Encode(action.Certificate))
		case grid.SendFrame:
			if isSumRequest && action.Kind == grid.KindSum {
				sums = append(sums, types.Encode(action.Message))
			}
		}
	}
	return object{"banned_links": formatSorted(g.bannedLinks), "certificates": certificates, "sums": sums, "offenders": formatSorted(g.offenders)}
}

func formatSorted(numbers map[uint64]bool) []string {
	formatted := []string{}
	for _, value := range slices.Sorted(maps.Keys(numbers)) {
		formatted = append(formatted, fmt.Sprint(value))
	}
	return formatted
}
