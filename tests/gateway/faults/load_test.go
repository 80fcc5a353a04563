//go:build gatewayfaults && linux

package faults_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/tests/launch/consortium"
)

const (
	maxAmount       = 10_000
	paymentInterval = 20 * time.Millisecond
	recoveryTime    = 2 * time.Second
)

var (
	seed       = flag.Uint64("seed", 1, "selects the workload, and the order, targets and durations of the faults")
	recordPath = flag.String("record", "", "a file for the record, as JSON")
)

func TestInstantPaymentsUnderFaults(t *testing.T) {
	n := startNetwork(t, "")
	for _, b := range n.banks {
		b.beforeAnswer = delayAnswer
	}
	stopBanks := n.startBanks()
	ctx, stopLoad := context.WithCancel(n.Ctx)
	var load sync.WaitGroup
	load.Go(func() { n.sendLoad(ctx, rand.New(rand.NewPCG(*seed, 0))) })
	n.injectFaults(rand.New(rand.NewPCG(*seed, 1)))
	stopLoad()
	load.Wait()
	stopBanks()
	n.waitUntilHealthy()
	n.repeatAtEveryGateway()

	c := checkRecord(n.readRecord())
	if *recordPath != "" {
		encoded, err := json.Marshal(c.record)
		n.Must(err)
		n.Must(os.WriteFile(*recordPath, encoded, 0o600))
	}
	n.checkNoCustomerData()
	n.reportViolations(c)
	n.checkCoverage(c)
	n.checkPlantedErrors(c)
}

func (n *network) reportViolations(c *checker) {
	for rule, violations := range c.violations {
		n.Errorf("rule=%q has %d violations, such as:\n%s", rule, len(violations), strings.Join(violations[:min(len(violations), 5)], "\n"))
	}
}

// delayAnswer lets one item in 16 take up to 7.5 s, so that some acceptances race the timeout and the expiry.
func delayAnswer(offered item) {
	if strings.HasSuffix(offered.ID, "0") {
		time.Sleep(time.Duration(strings.IndexByte("0123456789abcdef", offered.ID[3])) * 500 * time.Millisecond)
	}
}

// sendLoad starts payments until ctx ends, and returns when all are final.
func (n *network) sendLoad(ctx context.Context, random *rand.Rand) {
	var customers sync.WaitGroup
	defer customers.Wait()
	for ticks := time.Tick(paymentInterval); ctx.Err() == nil; <-ticks {
		sender := random.IntN(5) / 2 // The third bank sends less.
		p := newPayment(sender, (sender+1+random.IntN(memberCount-1))%memberCount, 100+random.Uint64N(maxAmount-100))
		customerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		customers.Go(func() { n.runPayment(p, customerRandom) })
	}
}

func (n *network) runPayment(p payment, random *rand.Rand) {
	var requests sync.WaitGroup
	defer requests.Wait()
	payer, gatewayIndex, kind := n.banks[p.sender], random.IntN(gatewayCount), random.IntN(10)
	delay := time.Duration(random.ExpFloat64() * float64(30*time.Millisecond))
	sendLater := func(gatewayIndex int, line, body string) {
		requests.Go(func() {
			time.Sleep(delay)
			payer.repeatRequest(gatewayIndex, 1, line, body)
		})
	}
	switch rival := p; kind {
	case 0:
		p.creditor = closedCustomer
	case 1:
		sendLater(gatewayIndex+1, payLine, p.formatMessage())
	case 2:
		sendLater(random.IntN(gatewayCount), p.formatCancelLine(), "")
	case 3:
		rival.creditor += " rival"
		rival.amount += random.Uint64N(2)
		sendLater(gatewayIndex+1, payLine, rival.formatMessage())
		sendLater(gatewayIndex, payLine, rival.formatMessage())
		sendLater(gatewayIndex+1, payLine, p.formatMessage())
	case 4:
		if random.IntN(5) == 0 {
			p.amount = memberCount * consortium.InitialBalance
		}
	}
	if payer.waitForOutcome(gatewayIndex, payLine, p.formatMessage()).Status != statusSettled || kind != 5 {
		return
	}
	// Two messages compete for number 1, and any three exceed the original.
	for index, number := range []int{1, 1, 2, 3} {
		message := p.formatReturn(p.amount * (35 + random.Uint64N(30)) / 100)
		requests.Go(func() { n.banks[p.recipient].waitForOutcome(index, p.formatReturnLine(number), message) })
	}
}

// fault returns the function that ends it.
type fault func(targets []*process) (end func())

func (n *network) killProcess(p *process) {
	if !p.killProcess() {
		n.Errorf("process=%s has exited by itself", p.name)
	}
}

func (n *network) killProcesses(targets []*process) (end func()) {
	for _, p := range targets {
		n.killProcess(p)
	}
	return func() {
		for _, p := range targets {
			n.startProcess(p)
		}
	}
}

func (n *network) loseOutboxes(targets []*process) (end func()) {
	end = n.killProcesses(targets)
	for _, p := range targets {
		paths, err := filepath.Glob(n.GetPath(p.name + ".outbox*"))
		n.Must(err)
		for _, path := range paths {
			n.Must(os.RemoveAll(path))
		}
	}
	return end
}

func (n *network) pauseProcesses(targets []*process) (end func()) {
	sendSignal := func(signal syscall.Signal) {
		for _, p := range targets {
			n.Must(p.command.Process.Signal(signal))
		}
	}
	sendSignal(syscall.SIGSTOP)
	return func() { sendSignal(syscall.SIGCONT) }
}

func (n *network) partitionProcesses(targets []*process) (end func()) {
	for _, p := range targets {
		p.heldWriteCount.Store(0)
		p.partition.Store(1)
	}
	return func() {
		var heldWriteCount int64
		for _, p := range targets {
			p.partition.Store(0)
			heldWriteCount += p.heldWriteCount.Load()
		}
		if heldWriteCount == 0 {
			n.Errorf("the partition of process=%s has held no data", targets[0].name)
		}
	}
}

// injectFaults applies each kind of fault to each kind of target. The next one starts before the network has recovered fully.
func (n *network) injectFaults(random *rand.Rand) {
	type step struct {
		action  string
		targets []*process
	}
	faults := map[string]fault{"kill": n.killProcesses, "pause": n.pauseProcesses, "partition": n.partitionProcesses, "lose outbox": n.loseOutboxes}
	var steps []step
	for _, action := range []string{"kill", "pause", "partition", "lose outbox"} {
		member := random.IntN(2)
		gateways, other := &n.gateways[member], &n.gateways[1-member]
		steps = append(steps,
			step{action, []*process{&gateways[0].process}}, step{action, []*process{&other[0].process, &gateways[1].process}},
			step{action, []*process{&other[0].process, &other[1].process}})
		if nodes := &n.nodes[member]; action != "lose outbox" {
			steps = append(steps,
				step{action, []*process{&nodes[0], &n.nodes[1-member][0]}}, step{action, []*process{&nodes[0], &nodes[1], &nodes[2]}},
				step{action, n.listMemberProcesses(1 - member)},
				step{action, n.listBlockingSigners()})
		}
	}
	random.Shuffle(len(steps), func(a, b int) { steps[a], steps[b] = steps[b], steps[a] })
	for _, s := range steps {
		time.Sleep(recoveryTime)
		duration := time.Duration(1500+random.IntN(3000)) * time.Millisecond
		if random.IntN(4) == 0 {
			duration += 7 * time.Second // Payments expire meanwhile.
		}
		var names []string
		for _, p := range s.targets {
			names = append(names, p.name)
		}
		n.Logf("%s fault: %s %s for %s", formatTime(time.Now()), s.action, names, duration)
		end := faults[s.action](s.targets)
		time.Sleep(duration)
		end()
	}
}

// checkCoverage fails a run that could not have violated the rules.
func (n *network) checkCoverage(c *checker) {
	counts := map[string]int{}
	for _, o := range c.orders {
		kind, result := "payment", o.getOutcome()
		if o.originalUETR != "" {
			kind = "return"
		}
		counts[kind+" "+result.Status]++
		if result.Status == statusRejected && !o.acceptedAt.IsZero() {
			counts["RJCT after an acceptance"]++
		}
	}
	for _, e := range c.Exchanges {
		result := e.parseOutcome()
		switch o := c.orders[e.Request]; {
		case o != nil && !result.IsFinal:
			counts[fmt.Sprintf("%s after status=%d", o.getOutcome().Status, e.HTTPStatus)]++
		case o != nil && result.Reason != "":
			counts["answer "+result.Reason]++
		case strings.HasPrefix(e.Line, "DELETE") && strings.Contains(e.Response, `"finalized":true`):
			counts[fmt.Sprint("DELETE settled=", strings.Contains(e.Response, `"status":"settled"`))]++
		}
	}
	n.Logf("exchanges=%d messages=%d transfers=%d credits=%d counts=%v", len(c.Exchanges), len(c.orders), len(c.Transfers), len(c.Credits), counts)
	for _, name := range []string{
		"payment ACSC", "payment RJCT", "payment uetr_conflict", "return ACSC", "answer AM09", "answer AC04", "answer AB05", "answer AM04",
		"RJCT after an acceptance", "ACSC after status=0", "DELETE settled=true", "DELETE settled=false",
	} {
		if counts[name] == 0 {
			n.Errorf("the record has no case=%q", name)
		}
	}
}
