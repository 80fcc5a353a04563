// Package sdk is the Go client of a Puddlewick network (spec/api.md).
//
// [Client] has one method for each endpoint of one node, and [Pool] fails over
// between several. A Client returns a node's response unverified. [Verifier] checks balances
// and results against finality proofs, and a Pool uses it for feeds and statuses.
//
// A payment system should send through package outbox, which assigns nonces,
// resubmits and never pays one UETR twice from one account, nor from another once its
// first transfer is final. docs/bank/sdk.md is the guide.
package sdk
