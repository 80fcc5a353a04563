package conformance

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

func (h *harness) waitForAbsentGroups(description string, expected ...string) {
	h.waitUntilNoError(description, func() error {
		var participation struct {
			AbsentGroups []struct {
				GroupID string `json:"group_id"`
			} `json:"absent_groups"`
		}
		h.getData("/puddlewick/v1/participation", &participation)
		var actual []string
		for _, group := range participation.AbsentGroups {
			actual = append(actual, group.GroupID)
		}
		return compareValues("absent_groups", actual, expected)
	})
}

// publishTwoCertificates gossips two blocks, each with a certificate of these groups for its parent.
func (h *harness) publishTwoCertificates(commitIDs, plainIDs []uint64) {
	for range 2 {
		certificate := h.Certify(h.chain.GetHead(), commitIDs, plainIDs)
		h.chain = h.chain.Extend(h.getHeadSlot()+1, types.BlockBody{Certificates: []types.Certificate{certificate}})
		h.publishValue(h.peer, "block", h.chain.GetHead().Block)
		h.waitUntilSynced()
	}
}

func checkAbsentGroups(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 5, slotDuration: longSlotDuration, isProduction: true})
	h.waitForAbsentGroups("all groups vote")
	h.publishTwoCertificates([]uint64{0, 1, 3, 4}, nil)
	h.waitForAbsentGroups("two certificates lack member 2", "2", "5")
	h.waitForMetric("puddlewick_absent_groups", 2, "2", "Bank 2")
}

// checkAbsentPendingGroup adds a group that never votes. No vote commits, so its set stays pending.
func checkAbsentPendingGroup(h *harness) {
	const activeStake, addedStake = 60, 20
	h.createNetwork(networkOptions{clockSlot: 5, slotDuration: longSlotDuration, isProduction: true})
	h.extendBy(2)
	h.extendWithOperation(0, types.ChangeSet{Added: []types.NewGroup{h.Keys.NewGroup(unstakedMember, addedStake)}})
	h.joinNetwork("--assume-synced")
	h.waitUntilSynced()
	h.publishTwoCertificates(nil, []uint64{0, 1, 2, 3, 4, 5})
	h.waitForAbsentGroups("two certificates lack the new group", "6")
	participation := requireValue(h.node.GetParticipation(h.ctx))(h)
	expectEqual(h, "absent_stake and total_stake", []uint64{participation.AbsentStake, participation.TotalStake}, []uint64{addedStake, activeStake + addedStake})
	h.waitForMetric("puddlewick_absent_groups", 1, "3", "Bank 3")
	h.waitForMetric("puddlewick_voting_stake_ratio", float64(activeStake)/(activeStake+addedStake))
}

// checkPoll has no certificate for the head. Only group 0 votes, and a link that answers the polls for member 1.
func checkPoll(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 2 * time.Second, isProduction: true})
	data, link := h.chain.GetHead().GetVoteData(), h.dialLink(1)
	h.submitVote(h.attachSigner(0), h.buildVote(0, data), true)
	waitForEqualFrame(h, "the node polls each staked member", link, (*direct.SumRequest)(&data))
	h.sendFrame(link, h.buildSum(data, 1, 4))
	h.waitForAbsentGroups("the result of the polls", "2", "3", "5")
	h.waitForMetric("puddlewick_voting_stake_ratio", 0.5)
	for _, text := range []string{"groups are not voting", "finality has stalled", "Bank 2"} {
		h.node.waitForLogText("NODE-WARN-1", text)
	}
}

// checkAttendance has a head that is too old for polls, so that only the reports can name absent groups.
func checkAttendance(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 50, isProduction: true})
	signer, own, first, second := h.attachSigner(0), h.dialLink(0), h.dialLink(1), h.dialLink(1)
	waitForList := func(description string, link *directClient, expected ...uint64) {
		h.waitUntilNoError(description, func() error {
			reports := append([]*direct.Attendance{{}}, getMessages[*direct.Attendance](link)...)
			return compareValues("the latest group_ids", fmt.Sprint(reports[len(reports)-1].GroupIDs), fmt.Sprint(expected))
		})
	}
	waitForList("an own link gets the attached groups", own, 0)
	waitForList("a foreign link gets the detached groups", first, 3)
	h.sendFrame(own, &direct.Attendance{GroupIDs: []uint64{3}})
	waitForList("a group is attached to an own link", first)
	signer.Close()
	waitForList("a signer has left", first, 0)
	h.sendFrame(first, &direct.Attendance{GroupIDs: []uint64{1, 4}})
	h.sendFrame(second, &direct.Attendance{GroupIDs: []uint64{4}})
	h.waitForAbsentGroups("the groups that all of their member's links list", "0", "4")
}
