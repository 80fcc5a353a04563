package vectors

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func runCollector(in *input) (object, error) {
	key, err := types.Decode[types.EdKey](in.NodeKey)
	if err != nil {
		return nil, err
	}
	period, isCollector := grid.ComputePeriod(int(in.NodeCount), int(in.MemberCount)), make([]bool, len(in.Slots))
	for index, slot := range in.Slots {
		isCollector[index] = grid.IsCollector(*key, period, uint64(slot))
	}
	return object{"collector_period": jsontext.Uint(period), "is_collector": isCollector}, nil
}

// gridRunner is the vote pool of a ready node that has only the genesis block.
type gridRunner struct {
	pool       *grid.Pool
	chain      grid.ChainChanged
	committees map[types.Root]*committee.Committee
	links      []*grid.Origin
	nowMs      int64

	bannedLinks, offenders []uint64
}

func runGrid(in *input) (object, error) {
	genesis, err := openGenesis(in)
	if err != nil {
		return nil, err
	}
	schedule := genesis.state.GetSchedule(&genesis.verifier.Config)
	r := &gridRunner{committees: map[types.Root]*committee.Committee{schedule.Root: schedule.Committee}, nowMs: genesis.verifier.GetSlotStartMs(0)}
	r.pool = grid.NewPool(grid.Parameters{
		Verifier: genesis.verifier, Self: wire.PeerEntry{Member: uint64(in.Member)},
		Random: rand.New(rand.NewPCG(0, 0)), GetVoteLimit: new(faults.Injector).GetVoteLimit,
	})
	r.chain = grid.ChainChanged{IsReady: true, HeadSchedule: schedule,
		FindCommittee: func(data *types.VoteData) *committee.Committee { return r.committees[data.SetsRoot] }}
	r.handleEvent(r.chain)
	for index, member := range in.LinkMembers {
		r.links = append(r.links, &grid.Origin{Entry: wire.PeerEntry{PublicKey: merkle.PackUint(uint64(index + 1)), Member: uint64(member)}, Period: 1})
		r.handleEvent(grid.OriginOpened{Origin: r.links[index]})
	}
	outputs := make([]object, len(in.Steps))
	for index := range in.Steps {
		actions, err := r.runStep(&in.Steps[index])
		if err != nil {
			return nil, fmt.Errorf("steps[%d]: %w", index, err)
		}
		outputs[index] = r.describeActions(&in.Steps[index], actions)
	}
	return object{"steps": outputs}, nil
}

func (r *gridRunner) handleEvent(event grid.Event) []grid.Action {
	return r.pool.Handle(event, grid.Instant{Monotonic: time.UnixMilli(r.nowMs), UnixMs: r.nowMs})
}

func (r *gridRunner) runStep(current *step) ([]grid.Action, error) {
	switch {
	case current.ClockMs != nil:
		previousSlot := r.pool.Verifier.GetSlotAt(r.nowMs)
		r.nowMs = int64(*current.ClockMs)
		if r.pool.Verifier.GetSlotAt(r.nowMs) != previousSlot {
			return r.handleEvent(grid.SlotStarted{}), nil
		}
		return r.handleEvent(grid.TimerExpired{}), nil
	case current.Sets != nil:
		sets, err := types.Decode[types.Sets](*current.Sets)
		if err != nil {
			return nil, err
		}
		voters := committee.New(*sets)
		r.committees[voters.Root] = voters
		return r.handleEvent(r.chain), nil
	case uint64(current.Link) >= uint64(len(r.links)):
		return nil, fmt.Errorf("link=%d, expected below %d", current.Link, len(r.links))
	}
	return r.handleEvent(grid.FrameReceived{Origin: r.links[current.Link], Kind: uint8(current.Frame), Payload: current.Data}), nil
}

func (r *gridRunner) describeActions(current *step, actions []grid.Action) object {
	result, certificates, sums := "ok", []jsontext.Bytes{}, []jsontext.Bytes{}
	isSender := func(origin *grid.Origin) bool { return current.Frame != 0 && origin == r.links[current.Link] }
	for _, action := range actions {
		switch typed := action.(type) {
		case grid.Drop:
			result = "drop:" + string(typed.Code)
		case grid.Ban:
			r.bannedLinks = append(r.bannedLinks, uint64(slices.Index(r.links, typed.Origin)))
			if cause, _ := errors.AsType[*types.RuleError](typed.Cause); isSender(typed.Origin) && strings.HasPrefix(cause.Rule, "GRID-FRAME-") {
				result = "violation:" + string(cause.Code)
			}
		case grid.Certified:
			certificates = append(certificates, ssz.Encode(typed.Certificate))
		case grid.EvidenceFound:
			r.offenders = append(r.offenders, typed.Evidence.First.GroupID)
		case grid.Send:
			if current.Frame == wire.KindSumRequest && isSender(typed.Origin) && typed.Frame[wire.FrameHeaderSize-1] == wire.KindMemberSum {
				sums = append(sums, typed.Frame[wire.FrameHeaderSize:])
			}
		}
	}
	return object{"result": result, "banned_links": formatSet(r.bannedLinks), "certificates": certificates, "sums": sums, "offenders": formatSet(r.offenders)}
}
