// Package launch_test follows docs/operator as a user would, with the built programs as real processes.
package launch_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

const (
	founderCount = 4
	// paymentCount fills eight blocks, so that the crashes interrupt the import.
	paymentCount = 400
)

// The members' indices. The last one joins later.
const (
	alder = iota
	birch
	cedar
	dogwood
	elm
)

// network is a real network in which alder runs all three clients, and each other member one.
type network struct {
	*consortium.Consortium
	// online selects alder's nodes.
	online string
}

func launchNetwork(t *testing.T, options consortium.Options) *network {
	options.NodeCounts = []int{3, 1, 1, 1}
	launched := consortium.Launch(t, options)
	return &network{launched, launched.Members[alder].GetOnlineFlags()}
}

func TestLaunchPayAdmitAndRemove(t *testing.T) {
	t.Parallel()
	c := launchNetwork(t, consortium.Options{GenesisFlags: "--currency CHF --max-transfers-per-block 50"})
	c.ExpectFailure("governance status "+c.online+" --token-file=", "unauthorized")
	c.importPaymentsAcrossCrashes()
	c.admitMember()
	c.removeMember()
	c.useMemberOperations()
	c.revokeTokens()
	c.changeParameters()
}

func (c *network) waitForState(description string, isReached func(*types.StateCore) bool) {
	c.Helper()
	c.Members[alder].Nodes[0].WaitForState(description, isReached)
}

// waitUntilDoctorPasses returns the output of the run that passed.
func (c *network) waitUntilDoctorPasses(member *consortium.Member, node *consortium.Node) (output string) {
	c.Helper()
	defer func() { c.Logf("$ puddlewick doctor %s\n%s", node.Path, output) }()
	c.WaitUntil(node.Path+" passes every check", func() bool {
		var err error
		output, err = c.Try("doctor " + node.Path + " --token-file " + member.TokenPath)
		return err == nil
	})
	return output
}

func (c *network) expectOutput(line, expected string) {
	c.Helper()
	if output := c.Run(line); !strings.Contains(output, expected) {
		c.Fatalf("output=%q, expected %q", output, expected)
	}
}

// readColumn returns one column of a CSV text with a header.
func (c *network) readColumn(text, name string) (values []string) {
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	c.Must(err)
	column := slices.Index(rows[0], name)
	if column < 0 {
		c.Fatalf("header=%q, expected the column %s", rows[0], name)
	}
	for _, row := range rows[1:] {
		values = append(values, row[column])
	}
	return values
}

func (c *network) importPaymentsAcrossCrashes() {
	balances := [founderCount]uint64{consortium.InitialBalance, consortium.InitialBalance, consortium.InitialBalance, consortium.InitialBalance}
	file := "uetr,sender,recipient,amount\n"
	for row := range uint64(paymentCount) {
		file += fmt.Sprintf("00000000-0000-4000-8000-%012d,0,%d,%s\n", row, 1+row%3, paymentfile.FormatAmount(101+row, 2))
		balances[0] -= 101 + row
		balances[1+row%3] += 101 + row
	}
	c.WriteFile("payments.csv", file)
	line := "transfer import payments.csv --key alder/accounts --outbox alder/outbox.db --wait finalized --output results.csv " + c.online
	node := c.Members[alder].Nodes[0]
	killImporter := c.Start("import", "puddlewick "+line)
	c.WaitUntil("a payment is in a block", func() bool {
		account, err := node.Client.GetHeadAccount(c.Ctx, 0)
		return err == nil && account.Nonce > 0
	})
	killImporter()
	node.Kill()
	c.Run(line) // It fails over to the other two clients.
	firstResults := c.ReadFile("results.csv")
	node.Start()
	c.WaitUntil("the node has caught up", func() bool {
		account, err := node.Client.GetAccount(c.Ctx, 0)
		return err == nil && account.Nonce >= paymentCount
	})
	c.Run(line)

	results := c.ReadFile("results.csv")
	if statuses := c.readColumn(results, "status"); results != firstResults || len(statuses) != paymentCount ||
		!slices.Equal(slices.Compact(statuses), []string{"settled"}) {
		c.Fatalf("results=%.1000s, expected the same %d settled payments from both imports", results, paymentCount)
	}
	c.reconcileStatements(balances)
	c.Run("receipt get " + c.readColumn(results, "transfer_id")[7] + " --output receipt " + c.online)
	c.Run("receipt verify receipt --network-dir network")
}

// reconcileStatements has each founder ask its own node, and resumes alder's feed on one node after another.
func (c *network) reconcileStatements(expectedBalances [founderCount]uint64) {
	var uetrs []string
	cursor := sdk.Cursor{}
	for member, expectedBalance := range expectedBalances {
		online := c.Members[member].GetOnlineFlags()
		var account sdk.Account
		c.WaitUntil("the node has finalized the payments", func() bool {
			c.RunJSON("account show 0 "+online, &account)
			return account.Nonce >= paymentCount
		})
		balances := c.readColumn(c.Run(fmt.Sprintf("statement --account %d %s", member, online)), "balance")
		if closing, expected := balances[len(balances)-1], paymentfile.FormatAmount(expectedBalance, 2); closing != expected || account.Nonce != paymentCount {
			c.Fatalf("account %d has closing balance=%s and the sender has nonce=%d, expected %s and %d", member, closing, account.Nonce, expected, paymentCount)
		}
		feed := json.NewDecoder(strings.NewReader(c.Run(fmt.Sprintf("feed --member 0 --json --cursor %s %s", cursor, online))))
		for range paymentCount / founderCount {
			var item struct {
				UETR   string
				Cursor sdk.Cursor
			}
			c.Must(feed.Decode(&item))
			uetrs, cursor = append(uetrs, item.UETR), item.Cursor
		}
	}
	if !slices.Equal(uetrs, c.readColumn(c.ReadFile("payments.csv"), "uetr")) {
		c.Fatalf("feed=%q, expected each payment once, in file order", uetrs)
	}
}
