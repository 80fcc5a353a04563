package grid

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	testMemberCount = 6
	testNodeCount   = 3 * testMemberCount
	// deliveryDelay is the time that every frame takes.
	deliveryDelay = 10 * time.Millisecond
)

// testGrid is a production network of fully linked pools in virtual time. Node i has the signer of group i.
type testGrid struct {
	*fixture.Network
	data  types.VoteData
	head  Head
	nodes []*testNode
}

type testNode struct {
	*Pool
	// distort, if set, replaces or withholds each frame that the node sends.
	distort      func(Message) (wire.Frame, bool)
	results      []Result
	bans         []Ban
	pairingCount int
}

func (g *testGrid) FindCommittee(data *types.VoteData) *state.Committee {
	if data.SetsRoot != g.Genesis.State.Committee.Root {
		return nil
	}
	return g.Genesis.State.Committee
}

func (g *testGrid) GetHead() Head { return g.head }

func (g *testGrid) HasBlock(root types.Root) bool { return root == g.data.BlockRoot }

func getLinkOrigin(index int) Origin {
	return Origin{Key: types.EdKey{byte(index)}, Member: uint64(index % testMemberCount)}
}

func getSignerOrigin(index int) Origin {
	return Origin{Member: uint64(index % testMemberCount), SignerID: 1}
}

func newTestGrid(t testing.TB) *testGrid {
	config := fixture.NewConfig()
	config.SlotDurationMs, config.IsDevelopment = 6000, false
	g := &testGrid{Network: fixture.NewNetworkOf(t, config, fixture.Shape{MemberCount: testMemberCount, GroupCount: testNodeCount, Version: 2})}
	g.head = Head{Root: g.Genesis.Root, State: g.Genesis.State}
	g.Clock.Advance(config.Slots(1))
	g.data = types.VoteData{Position: types.NewPlainPosition(1), BlockRoot: types.Root{1}, SetsRoot: g.Genesis.State.Committee.Root}
	for index := range testNodeCount {
		p := NewPool(Options{Rules: g.Rules, Clock: g.Clock, Chain: g, Self: getLinkOrigin(index), Random: rand.New(rand.NewPCG(uint64(index), 0))})
		p.SetCollectorPeriod(2)
		p.AttachSigner(getSignerOrigin(index), uint64(index))
		for other := range testNodeCount {
			if other != index {
				p.OpenLink(getLinkOrigin(other), 2)
			}
		}
		g.nodes = append(g.nodes, &testNode{Pool: p})
	}
	return g
}

func (g *testGrid) submitVote(t *testing.T, index int) {
	fixture.CheckError(t, g.nodes[index].SubmitVote(getSignerOrigin(index), &wire.SubmittedVote{Vote: *g.MakeVote(g.data, uint64(index)), IsCarrier: true}))
}

func (g *testGrid) runFor(duration time.Duration) {
	for range duration / deliveryDelay {
		g.Clock.Advance(deliveryDelay)
		for _, n := range g.nodes {
			if deadline, _ := n.GetDeadline(); deadline <= g.Clock.Monotonic() {
				n.RunTimers()
			}
			actions := n.TakeActions()
			n.results, n.bans, n.pairingCount = append(n.results, actions.Results...), append(n.bans, actions.Bans...), n.pairingCount+actions.PairingCount
			for _, message := range actions.Messages {
				frame, isSent := message.Frame, !message.To.IsSigner()
				if n.distort != nil {
					frame, isSent = n.distort(message)
				}
				if isSent {
					_ = g.nodes[message.To.Key[0]].HandleFrame(n.Self.Key, frame) // A violation shows in the bans.
				}
			}
		}
	}
}

// checkCertified verifies a node's certificate without the caches that the pools share.
func (g *testGrid) checkCertified(t *testing.T, index int) {
	t.Helper()
	if results := g.nodes[index].results; len(results) != 1 {
		t.Fatalf("node %d has %d certificates, expected 1", index, len(results))
	}
	rules := transition.NewRules(g.Rules.Config, g.Rules.GenesisRoot)
	fixture.CheckError(t, rules.VerifyCertificate(g.Genesis.State.Committee, g.nodes[index].results[0].Certificate))
}

func TestHealthyRoundCostsEachNodeAtMostTwoPairings(t *testing.T) {
	g := newTestGrid(t)
	for _, expectedCount := range []int{3, 2} { // A signer's first vote is also verified singly.
		for index := range g.nodes {
			g.submitVote(t, index)
		}
		g.runFor(5 * deliveryDelay)
		for index, n := range g.nodes {
			g.checkCertified(t, index)
			// A collector that has a quorum before its own flush saves one.
			if n.pairingCount != expectedCount && n.pairingCount != expectedCount-1 {
				t.Errorf("node %d has pairing count=%d, expected %d or one fewer", index, n.pairingCount, expectedCount)
			}
			n.results, n.pairingCount = nil, 0
		}
		g.data = types.NewFinalizeData(types.NewPlainPosition(g.data.GetBlockSlot()), g.data.BlockRoot, g.data.SetsRoot)
	}
}

func TestAThirdOfTheMembersCannotPreventACertificate(t *testing.T) {
	forge := func(message Message) (wire.Frame, bool) {
		sum, err := ssz.Decode[wire.MemberSum](message.Frame.Payload)
		if message.Frame.Kind != wire.KindSum || err != nil {
			return message.Frame, message.Frame.Kind == wire.KindVote
		}
		point := bls.ParsePoint(&sum.Votes.Commit.Signature)
		sum.Votes.Commit.Signature = types.BLSPoint(bls.AddSignatures([]*bls.Signature{point, point}).Serialize())
		return wire.NewFrame(wire.KindSum, sum), true
	}
	withhold := func(message Message) (wire.Frame, bool) { return message.Frame, false }
	for name, distort := range map[string]func(Message) (wire.Frame, bool){"forging": forge, "withholding": withhold} {
		const faultyMemberCount = testMemberCount / 3
		g, banCount := newTestGrid(t), 0
		for index, n := range g.nodes {
			if n.Self.Member < faultyMemberCount {
				n.distort = distort
			}
			g.submitVote(t, index)
		}
		g.runFor(2 * time.Second)
		for index, n := range g.nodes {
			if n.distort == nil {
				g.checkCertified(t, index)
				banCount += len(n.bans)
			}
			if slices.ContainsFunc(n.bans, func(ban Ban) bool { return ban.Origin.Member >= faultyMemberCount }) {
				t.Errorf("%s: node %d has banned a correct link", name, index)
			}
		}
		if (banCount > 0) != (name == "forging") {
			t.Errorf("%s: ban count=%d", name, banCount)
		}
	}
}

func TestProposerCollectsTheVotesThatCameAfterTheCertificate(t *testing.T) {
	g := newTestGrid(t)
	for index := range g.nodes {
		if index == 2*testNodeCount/3 {
			g.runFor(time.Second)
			g.checkCertified(t, 0)
		}
		g.submitVote(t, index)
	}
	g.runFor(time.Second)
	g.nodes[0].RequestSums(&g.data)
	g.runFor(time.Second)
	if first, again := g.nodes[0].results[0].Certificate, g.nodes[0].CollectAgain(&g.data); first.Commit.Bits.Count() != 2*testNodeCount/3 ||
		again.Commit.Bits.Count() != testNodeCount {
		t.Fatalf("signer counts=%d and %d, expected a bare quorum and then all", first.Commit.Bits.Count(), again.Commit.Bits.Count())
	}
}

func TestReconnectingWithNewKeysLeavesNothingBehind(t *testing.T) {
	g := newTestGrid(t)
	p := g.nodes[0]
	for index := range 200 {
		origin, data := Origin{Key: types.EdKey{100, byte(index)}, Member: 1}, g.data
		data.SetsRoot = types.Root{byte(index)}
		p.OpenLink(origin, 1)
		err := p.HandleFrame(origin.Key, wire.NewFrame(wire.KindCertificateRequest, &data))
		if expectedCount := min(index+1, p.getQuota(origin).roundsPerMember); len(p.rounds) != expectedCount {
			t.Fatalf("round count=%d with error=%v, expected %d", len(p.rounds), err, expectedCount)
		}
		p.CloseLink(origin.Key)
	}
	p.RunDuties()
	if usage := p.GetUsage(); usage.Bytes != 0 {
		t.Fatalf("bytes=%d, expected 0", usage.Bytes)
	}
	g.Clock.Advance(p.Rules.Config.Slots(40))
	p.RunDuties()
	if len(p.positions) != 0 {
		t.Fatalf("%d slots remain after their window, expected 0", len(p.positions))
	}
}

// FuzzHandleFrame checks that one link's frame gives no certificate that fails to verify, and bans nobody else.
func FuzzHandleFrame(f *testing.F) {
	g := newTestGrid(f)
	empty := wire.PointAggregate{Bits: ssz.NewBitlist(testNodeCount), Signature: types.BLSPoint{0x40}}
	full := wire.PointAggregate{Bits: ssz.Bitlist{0xff, 0xff, 0x07}, Signature: g.MakeVote(g.data, 0).Signature}
	votes := wire.PointCertificate{Data: g.data, Commit: full, Plain: empty}
	for kind, message := range map[byte]any{wire.KindVote: g.MakeVote(g.data, 0), wire.KindSum: &wire.MemberSum{Votes: votes},
		wire.KindUnverifiedSum: &wire.MemberSum{Votes: votes}, wire.KindCertificate: &votes, wire.KindSumRequest: &g.data} {
		f.Add(true, kind, ssz.Marshal(message))
		f.Add(false, kind, ssz.Marshal(message))
	}
	f.Fuzz(func(t *testing.T, isOwn bool, kind byte, payload []byte) {
		p, origin := NewPool(g.nodes[0].Options), getLinkOrigin(1)
		if isOwn {
			origin = getLinkOrigin(testMemberCount)
		}
		p.OpenLink(origin, 1)
		err := p.HandleFrame(origin.Key, wire.Frame{Kind: kind, Payload: payload})
		if actions := p.TakeActions(); len(actions.Results) > 0 || errors.Is(err, rule.ErrReject) &&
			(len(actions.Bans) != 1 || actions.Bans[0].Origin != origin) {
			t.Fatalf("error=%v gave %d certificates and bans=%v", err, len(actions.Results), actions.Bans)
		}
	})
}
