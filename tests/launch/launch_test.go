// Package launch_test follows docs/operator as a user would, with the built programs as real processes.
package launch_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

const (
	initialBalance = 100_000_000
	founderCount   = 4
	// paymentCount fills eight blocks, so that the crashes interrupt the import.
	paymentCount = 400
)

// memberNames is in byte order, so member i has index i. The last one joins later.
var memberNames = []string{"alder", "birch", "cedar", "dogwood", "elm"}

// consortium is a real network with one node and one account for each member.
type consortium struct {
	*shell.Shell
	placements []devnet.Placement
	killNode   map[int]func()
	// online selects the network through alder's node, which has TLS.
	online string
	client *sdk.Client
}

func TestLaunchPayAdmitAndRemove(t *testing.T) {
	t.Parallel()
	c := &consortium{Shell: shell.New(t), killNode: map[int]func(){}}
	c.launchNetwork()
	c.importPaymentsAcrossCrashes()
	c.admitMember()
	c.removeMember()
	c.useMemberOperations()
}

func (c *consortium) getClientName(member int) string { return c.Clients[member%len(c.Clients)] }

func (c *consortium) initMember(member int) {
	c.Run(fmt.Sprintf("member init --dir %s --name %[1]s --validators 4 --initial-balance %d %s@127.0.0.1:%d",
		memberNames[member], initialBalance, c.getClientName(member), c.placements[member].FirstPort))
}

func (c *consortium) startNode(member int) {
	c.killNode[member] = c.Start(memberNames[member], fmt.Sprintf("%s --config-file %s/nodes/0/node.yaml", c.getClientName(member), memberNames[member]))
}

func (c *consortium) startSigner(member int) {
	c.Start(memberNames[member]+"-signer", fmt.Sprintf("puddlewick-signer --config-file %s/nodes/0/signer.yaml", memberNames[member]))
}

func (c *consortium) waitForState(description string, isReached func(*types.StateCore) bool) {
	c.Helper()
	c.WaitUntil(description, func() bool {
		manifest, err := c.client.GetManifest(c.Ctx, sdk.Finalized)
		return err == nil && isReached(&manifest.Core)
	})
}

func (c *consortium) launchNetwork() {
	var err error
	c.placements, err = devnet.PlaceOnLoopback(len(memberNames))
	c.Must(err)
	for member := range founderCount {
		c.initMember(member)
	}
	c.Run("genesis assemble --output network --currency CHF --max-transfers-per-block 50 --slot-duration 500ms --slots-per-epoch 8 --slots-per-checkpoint 1 --genesis-time " + time.Now().Format(time.RFC3339) +
		" dogwood/contribution.json birch/contribution.json alder/contribution.json cedar/contribution.json")
	c.Run("genesis verify --network-dir network --contribution birch/contribution.json --clients " + strings.Join(c.Clients, ","))
	for _, name := range memberNames[:founderCount] {
		c.Run("member configure --network-dir network --dir " + name)
		// The genesis time has passed, so that the test does not depend on how fast the nodes start.
		c.WriteFile(name+"/nodes/0/node.yaml", c.ReadFile(name+"/nodes/0/node.yaml")+"assume-synced: true\n")
	}
	c.Run("credential setup-api alder/nodes/0 --member-key alder/member.key --token-output alder/api.token")
	for member := range founderCount {
		c.startNode(member)
		c.startSigner(member)
	}

	url := fmt.Sprintf("https://127.0.0.1:%d", c.placements[0].FirstPort+2)
	withoutToken := "--network-dir network --ca-file alder/nodes/0/api-cert.pem --node " + url
	c.online = withoutToken + " --token-file alder/api.token"
	options, err := sdk.ReadOptions(filepath.Join(c.Directory, "alder/api.token"), filepath.Join(c.Directory, "alder/nodes/0/api-cert.pem"))
	c.Must(err)
	c.client, err = sdk.NewClient(url, options)
	c.Must(err)
	c.waitForState("every group votes", func(core *types.StateCore) bool { return !slices.Contains(core.Participation, 0) })
	c.ExpectFailure("governance status "+withoutToken, "unauthorized")
}

// readColumn returns one column of a CSV text with a header.
func (c *consortium) readColumn(text, name string) (values []string) {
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

func (c *consortium) importPaymentsAcrossCrashes() {
	balances := [founderCount]uint64{initialBalance, initialBalance, initialBalance, initialBalance}
	file := "uetr,sender,recipient,amount\n"
	for row := range uint64(paymentCount) {
		file += fmt.Sprintf("00000000-0000-4000-8000-%012d,0,%d,%s\n", row, 1+row%3, paymentfile.FormatAmount(101+row, 2))
		balances[0] -= 101 + row
		balances[1+row%3] += 101 + row
	}
	c.WriteFile("payments.csv", file)
	line := "transfer import payments.csv --key alder/accounts --outbox alder/outbox.db --wait finalized --output results.csv " + c.online
	killImporter := c.Start("import", "puddlewick "+line)
	c.WaitUntil("a payment is in a block", func() bool {
		account, err := c.client.GetHeadAccount(c.Ctx, 0)
		return err == nil && account.Nonce > 0
	})
	killImporter()
	c.killNode[0]()
	c.Run(line + " --node " + c.getPlainURL(1) + "," + c.getPlainURL(2)) // It fails over to the other two clients.
	firstResults := c.ReadFile("results.csv")
	c.startNode(0)
	c.WaitUntil("the node has caught up", func() bool {
		account, err := c.client.GetAccount(c.Ctx, 0)
		return err == nil && account.Nonce >= paymentCount
	})
	c.Run(line)

	results := c.ReadFile("results.csv")
	if statuses := c.readColumn(results, "status"); results != firstResults || len(statuses) != paymentCount || !slices.Equal(slices.Compact(statuses), []string{"settled"}) {
		c.Fatalf("results=%.1000s, expected the same %d settled payments from both imports", results, paymentCount)
	}
	c.reconcileStatements(balances)
	c.Run("receipt get " + c.readColumn(results, "transfer_id")[7] + " --output receipt " + c.online)
	c.Run("receipt verify receipt --network-dir network")
}

// getPlainURL returns the API of a member other than alder.
func (c *consortium) getPlainURL(member int) string {
	return fmt.Sprintf("http://127.0.0.1:%d", c.placements[member].FirstPort+2)
}

// reconcileStatements has each founder ask its own node, and resumes alder's feed on one node after another.
func (c *consortium) reconcileStatements(expectedBalances [founderCount]uint64) {
	var uetrs []string
	cursor := sdk.Cursor{}
	for member, expectedBalance := range expectedBalances {
		online := c.online
		if member > 0 {
			online = "--network-dir network --node " + c.getPlainURL(member)
		}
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

// applyOperation drafts an operation, has each member sign its own copy offline, and submits the merged file.
func (c *consortium) applyOperation(name, arguments string, approvers ...string) {
	c.Run(fmt.Sprintf("governance create %s --output %s.json %s", arguments, name, c.online))
	var copies []string
	for _, approver := range approvers {
		path := fmt.Sprintf("%s-%s.json", name, approver)
		c.WriteFile(path, c.ReadFile(name+".json"))
		c.Run(fmt.Sprintf("governance sign %s --network-dir network --member-key %s/member.key --member %d", path, approver, slices.Index(memberNames, approver)))
		copies = append(copies, path)
	}
	c.ExpectFailure("governance submit "+copies[0]+" "+c.online, "GOV-5")
	c.Run(fmt.Sprintf("governance merge --network-dir network --output %s.json %s", name, strings.Join(copies, " ")))
	c.Run("governance submit " + name + ".json " + c.online)
}

func (c *consortium) admitMember() {
	c.initMember(4)
	c.applyOperation("admit", "admit-member elm/contribution.json", "alder", "birch", "dogwood")
	c.applyOperation("add", "change-set --add elm/contribution.json", "alder", "birch", "cedar", "elm")
	c.Run("member configure --dir elm " + c.online)
	c.startNode(4)
	c.startSigner(4)
	c.waitForState("the new group is active and votes", func(core *types.StateCore) bool { return core.Sets.SetNumber == 1 && core.Participation[4] > 0 })
	c.WaitUntil("the new node passes every check", func() bool {
		_, err := c.Try("doctor elm/nodes/0")
		return err == nil
	})
	c.Run("doctor elm/nodes/0")
}

func (c *consortium) removeMember() {
	approvers := []string{"alder", "birch", "cedar", "elm"}
	c.applyOperation("leave", "change-set --remove 3", approvers...)
	c.waitForState("the group has left", func(core *types.StateCore) bool { return core.Sets.SetNumber == 2 })
	c.applyOperation("remove", "remove-member 3", approvers...)
	var registry governance.Registry
	c.RunJSON("governance status "+c.online, &registry)
	if registry.Members[3].IsActive || !slices.Equal(registry.Members[4].ActiveGroups, []uint64{4}) || registry.RequiredApprovals != 3 {
		c.Fatalf("registry=%+v, expected elm in place of dogwood", registry)
	}
	c.Run("receipt verify receipt --network-dir network")
	c.Run("audit " + c.online)
	c.Run("checkpoint export --output bundle " + c.online)
	c.Run("checkpoint verify bundle --network-dir network")
}

func (c *consortium) useMemberOperations() {
	publicKey := c.Run("keys generate elm/accounts/new.key")
	c.Run("governance create open-accounts " + publicKey + " --member-key elm/member.key --submit " + c.online)
	c.applyOperation("issue", "issue --account 4 --amount 500", "alder", "cedar", "elm")
	var status sdk.TransferStatus
	c.RunJSON("transfer send --from 4 --to 0 --amount 500 --key elm/accounts --outbox elm/outbox.db --wait finalized "+c.online, &status)
	if status.Status != sdk.StatusSettled {
		c.Fatalf("status=%+v, expected the issued money to settle", status)
	}
	c.Run("receipt get " + status.ID.String() + " --output later-receipt " + c.online)
	c.Run("receipt verify later-receipt --network-dir network") // Across two set changes.

	var tokens []struct{ Serial string }
	c.RunJSON("credential issue token --network-dir network --member-key birch/member.key --output birch/api.token", &tokens)
	asBirch := "governance status " + c.online + " --token-file birch/api.token"
	c.Run(asBirch)
	c.Run("credential revoke " + tokens[0].Serial + " --member-key birch/member.key --submit " + c.online)
	c.ExpectFailure(asBirch, "unauthorized")
}
