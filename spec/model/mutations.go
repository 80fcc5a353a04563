package model

// Mutation selects a deliberately weakened rule. The zero value selects the rules as specified.
type Mutation string

// The mutations of the vote and the epoch proof.
const (
	NoLock                     Mutation = "no_lock"
	AlwaysCommit               Mutation = "always_commit"
	BreakSlotForgotten         Mutation = "break_slot_forgotten"
	RestartPassesTest          Mutation = "restart_passes_checkpoint_test"
	DescendantPassesTest       Mutation = "descendant_of_last_target_passes_test"
	CertificateInNonDescendant Mutation = "certificate_valid_in_non_descendant"
	QuorumOfOneHalf            Mutation = "quorum_of_one_half"
	LostLock                   Mutation = "group_0_loses_its_lock"
	QuorumOfActiveOnly         Mutation = "quorum_of_active_only"
	QuorumOfPendingOnly        Mutation = "quorum_of_pending_only"
	PromotionOnJustification   Mutation = "promotion_on_justification"
	PromotionOnAnyProof        Mutation = "promotion_on_any_proof"
)

// The mutations of the finalize vote and the block proof.
const (
	NoEarlyLock             Mutation = "no_early_lock"
	EarlyLockLostInRestart  Mutation = "early_lock_lost_in_restart"
	EarlyLockAfterLaterVote Mutation = "early_lock_after_later_vote"
	OpenNotPruned           Mutation = "open_not_pruned"
	OpenRebuiltAfterRestart Mutation = "open_rebuilt_after_restart"
	OpenInferredFromCommit  Mutation = "open_inferred_from_commit"
	FinalizeWithoutVote     Mutation = "finalize_vote_without_vote"
	BlockProofOfOneHalf     Mutation = "block_proof_of_one_half"
	BlockProofOfActiveOnly  Mutation = "block_proof_of_active_only"
	BlockProofOfPendingOnly Mutation = "block_proof_of_pending_only"
	OneRound                Mutation = "one_round"
	HorizonAlwaysRounded    Mutation = "horizon_always_rounded"
	HorizonNeverRounded     Mutation = "horizon_never_rounded"
)

var blockProofQuorumMutations = map[Mutation]Mutation{
	BlockProofOfOneHalf:     QuorumOfOneHalf,
	BlockProofOfActiveOnly:  QuorumOfActiveOnly,
	BlockProofOfPendingOnly: QuorumOfPendingOnly,
}

// The mutations of version 3. Most read a position as its slot.
const (
	NoChainRule                 Mutation = "no_chain_rule"
	NoChainRuleForBlocks        Mutation = "no_chain_rule_for_blocks"
	RestartResumesSlot          Mutation = "restart_resumes_slot"
	RestartResumesSlotForBlocks Mutation = "restart_resumes_slot_for_blocks"
	BreakAtRestartSlot          Mutation = "break_at_restart_slot"
	LockComparedBySlot          Mutation = "lock_compared_by_slot"
	LockComparedAsInteger       Mutation = "lock_compared_as_integer"
	LockStoredOncePerSlot       Mutation = "lock_stored_once_per_slot"
	BlockVoteLockNotStored      Mutation = "block_vote_lock_not_stored"
	OpenMatchedBySlot           Mutation = "open_vote_matched_by_slot"
	FinalizeVoteBySlot          Mutation = "finalize_vote_by_slot"
	CertificateMatchedBySlot    Mutation = "certificate_matched_by_slot"
	PromotionComparedBySlot     Mutation = "promotion_compared_by_slot"
	CheckpointInBoundarySlot    Mutation = "checkpoint_in_boundary_slot"
	HorizonAtSlotEnd            Mutation = "horizon_at_slot_end"
	FenceLockAtSlotEnd          Mutation = "fence_lock_at_slot_end"
	StrandedComparedBySlot      Mutation = "stranded_compared_by_slot"
)

// The mutations of the rules that keep a failure from costing a slot.
const (
	NoParentWait             Mutation = "builder_does_not_wait_for_certificate"
	BackupNeedsVoteForParent Mutation = "backup_needs_vote_for_parent"
	BackupRefusesAfterChild  Mutation = "backup_refuses_after_vote_for_child"
)

// The mutations of spec/polls.md.
const (
	NoPromise               Mutation = "no_promise"
	SelectionNamesNoSegment Mutation = "selection_names_no_segment"
	OldSelectionObeyed      Mutation = "old_selection_obeyed"
	HighestViewSelected     Mutation = "highest_named_view_selected"
	AnswerIgnoresLock       Mutation = "answer_ignores_lock"
	ParentVoteIgnoresLock   Mutation = "vote_for_parent_ignores_lock"
	LateVoteIgnoresPromise  Mutation = "late_vote_ignores_promise"
	OrderIgnoresParent      Mutation = "order_of_attempts_ignores_parent"
	PromiseOutlivesSlot     Mutation = "promise_outlives_its_slot"
)

// The mutations of the rules that release an early lock.
const (
	NoStrandedParent             Mutation = "stranded_certificate_does_not_choose_parent"
	NoParentExemption            Mutation = "age_limit_applies_to_parent"
	CertificateLostInRestart     Mutation = "certificate_lost_in_restart"
	CertifiedBlockLostInRestart  Mutation = "certified_block_lost_in_restart"
	LockWithoutCertificate       Mutation = "lock_without_certificate"
	CertificateDeletedAtFinality Mutation = "certificate_deleted_at_finality"
)
