package dashboard

import (
	"cmp"
	"context"
	"slices"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// votingSampleSize nodes are asked who votes. One alone may just have started, and know of no absence.
	votingSampleSize = 3
	// surveyPolls is the interval of the survey of versions, which costs each node four more requests.
	surveyPolls = 8
)

// fetchVoting returns the median observation of a few nodes that follow the head, or nil if none answers.
func (o *observation) fetchVoting(ctx context.Context, rotation int) *health.Voting {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var samples []health.Voting
	for offset := 0; offset < len(o.nodes) && len(samples) < votingSampleSize && ctx.Err() == nil; offset++ {
		node := &o.nodes[(rotation+offset)%len(o.nodes)]
		if !o.isFollowingHead(node) {
			continue
		}
		participation, err := node.Client.GetParticipation(ctx)
		if err == nil {
			samples = append(samples, health.Voting(participation))
		}
	}
	if len(samples) == 0 {
		return nil
	}
	slices.SortFunc(samples, func(first, second health.Voting) int { return cmp.Compare(first.AbsentStake, second.AbsentStake) })
	return &samples[len(samples)/2]
}

// discardStaleVoting drops a report of no quorum that finality has overtaken: after a stall, the nodes need a slot or two to
// see every group's votes again. d.stallSlot is the finalized slot when they first reported no quorum.
func (d *Dashboard) discardStaleVoting(o *observation) {
	switch {
	case o.voting == nil || o.finalized == nil:
	case o.voting.HasQuorum():
		d.stallSlot = nil
	case d.stallSlot == nil:
		d.stallSlot = new(o.finalized.FinalizedSlot)
	case o.finalized.FinalizedSlot > *d.stallSlot && o.getDelaySlots() <= 1:
		o.voting = nil
	}
}

// updateSurvey keeps d.survey current while an upgrade is scheduled.
func (d *Dashboard) updateSurvey(ctx context.Context, o *observation) {
	if !o.getProtocol().IsUpgradeScheduled() {
		d.survey = nil
		return
	}
	if d.survey != nil && d.pollCount%surveyPolls != 0 {
		return
	}
	var clients []*sdk.Client
	for _, node := range o.nodes {
		if node.err == nil {
			clients = append(clients, node.Client)
		}
	}
	d.survey = health.SurveyNetwork(ctx, clients)
}

// getProtocol returns the zero value until a node has served a state.
func (o *observation) getProtocol() health.Protocol {
	if o.core == nil {
		return health.Protocol{}
	}
	return health.GetProtocol(o.network.Config, o.core, o.clockSlot)
}

// getHealth requires o.finalized.
func (o *observation) getHealth() health.Observation {
	result := health.Observation{Chain: o.network.GetChain(), ClockSlot: o.clockSlot, FinalizedSlot: o.finalized.FinalizedSlot}
	if o.head != nil && o.core != nil && o.core.Position.GetSlot() >= o.head.HeadSlot {
		result.Head = o.core
	}
	if o.voting != nil {
		result.Voting = *o.voting
	}
	return result
}
