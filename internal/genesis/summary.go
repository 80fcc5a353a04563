package genesis

import (
	"fmt"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
)

// MemberSummary is what a founding member has at genesis. Its accounts have consecutive indices.
type MemberSummary struct {
	Index        int         `json:"index"`
	Name         string      `json:"name"`
	PublicKey    types.EdKey `json:"public_key"`
	NodeCount    int         `json:"node_count"`
	Clients      []string    `json:"clients"`
	Stake        uint64      `json:"stake,string"`
	FirstAccount int         `json:"first_account"`
	AccountCount int         `json:"account_count"`
	Balance      uint64      `json:"balance,string"`
}

// Summary is what each member reviews before the launch.
type Summary struct {
	Members       []MemberSummary   `json:"members"`
	TotalStake    uint64            `json:"total_stake,string"`
	StakeByClient map[string]uint64 `json:"stake_by_client"`
	// StakeLackingClients is that of the members with fewer than ExpectedClientCount clients.
	StakeLackingClients uint64 `json:"stake_lacking_clients,string"`
}

// Summarize adds up each member's stake and money.
func (a *Assembly) Summarize() Summary {
	summary, accountCount := Summary{StakeByClient: map[string]uint64{}}, 0
	for index, contribution := range a.Contributions {
		member := MemberSummary{
			Index: index, Name: contribution.Name, PublicKey: contribution.PublicKey, Clients: contribution.ListClients(),
			NodeCount: len(contribution.Nodes), FirstAccount: accountCount, AccountCount: len(contribution.Accounts),
		}
		for _, account := range contribution.Accounts {
			member.Balance += account.Balance
		}
		for _, node := range contribution.Nodes {
			for _, validator := range node.Validators {
				member.Stake += validator.Stake
				summary.StakeByClient[node.Client] += validator.Stake
			}
		}
		accountCount += member.AccountCount
		if member.lacksClients() {
			summary.StakeLackingClients += member.Stake
		}
		summary.TotalStake += member.Stake
		summary.Members = append(summary.Members, member)
	}
	return summary
}

func (m MemberSummary) lacksClients() bool {
	return m.Stake > 0 && len(m.Clients) < ExpectedClientCount
}

// ListWarnings returns one sentence for each concentration that weakens the network's promises.
func (s Summary) ListWarnings() (warnings []string) {
	var namesLackingClients []string
	for _, member := range s.Members {
		if 3*member.Stake >= s.TotalStake {
			warnings = append(warnings, fmt.Sprintf("%q holds a third of the stake or more, so finality is safe only while it is honest.", member.Name))
		}
		if member.lacksClients() {
			namesLackingClients = append(namesLackingClients, strconv.Quote(member.Name))
		}
	}
	if len(namesLackingClients) > 0 {
		warnings = append(warnings, fmt.Sprintf(
			"%.1f%% of the stake belongs to members that run fewer than %d clients, whose signers a bug in one client can stop or mislead: %s.",
			100*float64(s.StakeLackingClients)/float64(s.TotalStake), ExpectedClientCount, strings.Join(namesLackingClients, ", ")))
	}
	return warnings
}

// CheckIncluded fails unless the genesis was assembled from exactly this contribution.
func (a *Assembly) CheckIncluded(own *Contribution) error {
	for _, contribution := range a.Contributions {
		if contribution.PublicKey == own.PublicKey && contribution.Signature == own.Signature {
			return nil
		}
	}
	return fmt.Errorf("the genesis lacks this contribution of %q, with public_key=%s", own.Name, own.PublicKey)
}
