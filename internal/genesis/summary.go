package genesis

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

// MemberSummary is what a founding member has at genesis. Its accounts have consecutive indices.
type MemberSummary struct {
	Index        int         `json:"index"`
	Name         string      `json:"name"`
	PublicKey    types.EdKey `json:"public_key"`
	NodeCount    int         `json:"node_count"`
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
}

// Summarize adds up each member's stake and money.
func (a *Assembly) Summarize() Summary {
	summary, accountCount := Summary{StakeByClient: map[string]uint64{}}, 0
	for index, contribution := range a.Contributions {
		member := MemberSummary{
			Index: index, Name: contribution.Name, PublicKey: contribution.PublicKey,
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
		summary.TotalStake, summary.Members = summary.TotalStake+member.Stake, append(summary.Members, member)
	}
	return summary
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
